#include "control/table/incident_log.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace corvane::control {
namespace {

constexpr std::size_t kIncidentsAtOnce = 32;

bool is_gap(const Incident& incident) { return std::holds_alternative<media::Gap>(incident.what); }

}  // namespace

IncidentLog::IncidentLog(std::size_t outputs) {
  health_.routes.reserve(outputs);
  incidents_.reserve(kCapacity);
  add({{}, PoweredUp{}});
}

void IncidentLog::note_clock(const timing::ClockStatus& status) {
  const bool changed = status.state != health_.clock.state || status.grandmaster != health_.clock.grandmaster;
  health_.clock = status;
  if (changed) add({time_, status});
}

void IncidentLog::note_carrier(Leg leg, bool up) {
  if (std::exchange(health_.carrier[leg], up) != up) add({time_, CarrierChanged{leg, up}});
}

void IncidentLog::note_gap(const media::Gap& gap) {
  // A long outage is reported piece by piece, and must not fill the log. Nor must steady loss.
  const bool is_hurried = is_in_storm || (is_being_taken && incidents_.size() >= kCapacity / 2);
  const bool joins_all = is_hurried || incidents_.size() == kCapacity;
  for (std::size_t i = incidents_.size(); i > told_; --i) {
    auto* earlier = std::get_if<media::Gap>(&incidents_[i - 1].what);
    if (!earlier || earlier->output != gap.output) continue;
    if (earlier->stream != gap.stream || earlier->cause != gap.cause) {
      if (joins_all) continue;
      break;
    }
    std::optional<media::PacketNumber>& last = incidents_[i - 1].last_of_several;
    const media::PacketNumber next = last ? *last + 1 : earlier->first + earlier->packets;
    if (gap.first < next || (gap.first > next && !joins_all)) break;
    if (last || gap.first > next) last = gap.first + gap.packets - 1;
    earlier->packets += gap.packets;
    gaps_revision_ += is_hurried || !last;
    return;
  }
  gaps_revision_ += incidents_.size() < kCapacity;
  add({time_, gap});
}

void IncidentLog::note_stats(const media::RouteStats& stats) {
  const auto known = std::ranges::find_if(health_.routes, [&](const media::RouteStats& it) {
    return it.output == stats.output && it.stream == stats.stream;
  });
  if (known == health_.routes.end()) {
    health_.routes.push_back(stats);
  } else {
    *known = stats;
  }
}

void IncidentLog::add(const Incident& incident) {
  if (incidents_.size() == kCapacity) {
    ++lost_;
  } else {
    incidents_.push_back(incident);
  }
}

std::vector<Incident> IncidentLog::gaps() const {
  std::vector<Incident> gaps;
  std::ranges::copy_if(incidents_, std::back_inserter(gaps), is_gap);
  return gaps;
}

bool IncidentLog::has_gaps() const { return std::ranges::any_of(incidents_, is_gap); }

bool IncidentLog::has_only_new_gaps() const {
  const bool can_wait = is_in_storm ? forgotten_ >= report_end_ && incidents_.size() < kCapacity - kIncidentsAtOnce
                                    : incidents_.size() < kIncidentsAtOnce;
  return told_ == 0 && !incidents_.empty() && can_wait && std::ranges::all_of(incidents_, is_gap);
}

void IncidentLog::restore(const std::vector<Incident>& gaps) {
  const auto first = static_cast<std::ptrdiff_t>(incidents_.size());
  for (const Incident& gap : gaps) add(gap);
  std::rotate(incidents_.begin() + static_cast<std::ptrdiff_t>(told_), incidents_.begin() + first, incidents_.end());
}

void IncidentLog::describe(Status& status, bool tells_more) {
  const auto is_of = [&](const media::RouteStats& stats, bool selected) {
    const auto playing = std::ranges::lower_bound(status.playing, stats.output, {},
                                                  [](const Playing& it) { return it.feed.outputs.first; });
    if (playing == status.playing.end() || playing->feed.outputs.first != stats.output) return false;
    const Feed& feed = playing->feed;
    return selected ? feed.selected() == stats.stream : feed.backup && feed.unselected() == stats.stream;
  };
  std::vector<media::RouteStats> unselected;
  std::erase_if(health_.routes, [&](const media::RouteStats& stats) {
    if (is_of(stats, true)) return false;
    if (is_of(stats, false)) unselected.push_back(stats);
    return true;
  });
  status.health = health_;
  health_.routes.insert(health_.routes.end(), unselected.begin(), unselected.end());
  status.health.unselected_sources = std::move(unselected);
  status.differing_copies = differing_copies_;
  if (tells_more && forgotten_ >= report_end_) report_end_ = forgotten_ + incidents_.size();
  if (tells_more) told_ = std::min(incidents_.size(), kIncidentsAtOnce);
  status.first_incident = forgotten_;
  status.incidents.assign(incidents_.begin(), incidents_.begin() + static_cast<std::ptrdiff_t>(told_));
  status.open_gaps.clear();
  for (std::size_t each = told_; each < std::min(incidents_.size(), kIncidentsAtOnce); ++each) {
    // Of joined gaps, a controller could not tell where those begin that it has yet to log.
    if (is_gap(incidents_[each]) && !incidents_[each].last_of_several) status.open_gaps.push_back(incidents_[each]);
  }
}

void IncidentLog::taken(std::uint64_t count) {
  if (count <= forgotten_) return;
  const std::size_t more = std::min<std::uint64_t>(count - forgotten_, told_);
  const auto end = incidents_.begin() + static_cast<std::ptrdiff_t>(more);
  gaps_revision_ += std::any_of(incidents_.begin(), end, is_gap);
  incidents_.erase(incidents_.begin(), end);
  forgotten_ += more;
  told_ -= more;
  if (lost_ > 0 && more > 0) add({time_, IncidentsLost{std::exchange(lost_, 0)}});
}

}  // namespace corvane::control

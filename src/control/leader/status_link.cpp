#include "control/session.hpp"

#include <algorithm>

#include "control/table/incident_log.hpp"

namespace corvane::control {
namespace {

constexpr Duration kFirstRepeat = 20ms;
constexpr Duration kSlowestRepeat = 400ms;
/// Three reports missed.
constexpr Duration kSilence = 3500ms;
/// As many as a device's disk can bring back.
constexpr std::size_t kGapsRemembered = IncidentLog::kCapacity;

}  // namespace

Session::News Session::hear(Leg leg, Status&& status, LocalTime arrived, LocalTime now) {
  const bool new_life = !status_ || status.device != status_->device;
  if (new_life) {
    if (status.echo.life != controller_ || status.echo.count <= count_at_binding_) {
      prompted_ = true;
      return News::doubtful;
    }
    const std::uint64_t count = count_;
    auto gaps_taken = std::move(gaps_taken_);
    *this = Session(controller_);
    gaps_taken_ = std::move(gaps_taken);
    count_at_binding_ = count_ = count;
  }

  if (status.sequence < copies_[leg].back().sequence) return News::old;
  note_copy(leg, status, arrived);
  if (status_ && status.sequence <= status_->sequence) return News::old;

  prompted_ |= !status.incidents.empty();
  status_ = std::move(status);
  status_at_ = arrived;
  status_read_at_ = now;
  return new_life ? News::new_life : News::fresh;
}

void Session::note_copy(Leg leg, const Status& status, LocalTime arrived) {
  auto& copies = copies_[leg];
  if (status.sequence > copies.back().sequence) {
    std::shift_left(copies.begin(), copies.end(), 1);
    heard_[leg] = arrived;
  }
  copies.back() = {status.sequence, arrived};

  const auto twin = std::ranges::find(copies_[other(leg)], status.sequence, &Copy::sequence);
  if (twin == copies_[other(leg)].end() || status.switches.empty()) return;
  // The twin of a large one may be from an earlier sending.
  if (status.is_large() && arrived - twin->arrived > kFirstRepeat / 2) return;
  heard_on_both_ = std::max(heard_on_both_, status.switches.back().serial);
}

void Session::hurry() { backoff_ = kFirstRepeat; }

bool Session::reachable(Leg leg, LocalTime now) const { return heard_[leg] && now - *heard_[leg] < kSilence; }

std::optional<ShowTime> Session::device_time(LocalTime now) const {
  if (!status_ || !status_->time) return std::nullopt;
  // Less 100 ppm, for the two oscillators: to guess ahead of the device would fire its cues early.
  // A bad arrival stamp could do that too, so the age is counted from when the status was read.
  const Duration age = now - status_read_at_;
  return *status_->time + age - age / 10'000;
}

std::optional<LocalTime> Session::take_answered() {
  if (status_->echo != Challenge{controller_, count_}) return std::nullopt;
  return std::exchange(unanswered_since_, std::nullopt);
}

std::vector<Incident> Session::take_incidents() {
  std::vector<Incident> taken;
  std::uint64_t number = status_->first_incident;
  for (const Incident& incident : status_->incidents) {
    if (++number <= incidents_taken_) continue;
    incidents_taken_ = number;
    wished_.reset();
    if (const auto* gap = std::get_if<media::Gap>(&incident.what)) {
      const std::tuple key{incident.at, gap->output, gap->first};
      if (std::ranges::count(gaps_taken_, key) > 0) continue;
      if (gaps_taken_.size() == kGapsRemembered) gaps_taken_.pop_front();
      gaps_taken_.push_back(key);
    }
    taken.push_back(incident);
  }
  return taken;
}

LocalTime Session::due(const Wish& wish, LocalTime now) const {
  const bool content = status_ && status_->leader == wish.leader && status_->confirmed && !wish.offered &&
                       !wish.offered_pages && !wish.wants_table && !wish.wants_news;
  if (content && !prompted_) return LocalTime::never();
  if (wished_ != wish) return now;
  return sent_at_ + (prompted_ || lacks_pieces_ ? kFirstRepeat : backoff_);
}

Directive Session::direct(const Wish& wish, LocalTime now) {
  const bool repeat = wished_ == wish;
  if (!repeat) {
    ++count_;
    unanswered_since_ = now;
  }
  backoff_ = repeat ? std::min(2 * backoff_, kSlowestRepeat) : kFirstRepeat;
  wished_ = wish;
  sent_at_ = now;
  prompted_ = lacks_pieces_ = false;
  return {.leader = wish.leader,
          .count = count_,
          .device = status_ ? status_->device : 0,
          .wants_table = wish.wants_table,
          .current = wish.current,
          .incidents_taken = incidents_taken_,
          .wants_pages = wish.wants_pages};
}

}  // namespace corvane::control

#include "control/leader/status_link.hpp"

#include <algorithm>

#include "control/table/incident_log.hpp"

namespace corvane::control {
namespace {

/// Three reports missed.
constexpr Duration kSilence = 3500ms;
/// A device that has gaps reports every 200 ms.
constexpr Duration kSilenceWithGaps = 500ms;
/// As many as a device's disk can bring back.
constexpr std::size_t kGapsRemembered = IncidentLog::kCapacity;

}  // namespace

StatusLink::News StatusLink::hear(Leg leg, Status&& status, LocalTime arrived, LocalTime now) {
  const bool new_life = !status_ || status.device != status_->device;
  if (new_life) {
    if (status.echo.life != controller_ || status.echo.count <= count_at_binding_) {
      is_prompted_ = true;
      repeat_.hurry();
      return News::doubtful;
    }
    const std::uint64_t count = count_;
    std::vector<Incident> left_open = status_ ? take_open_gaps() : std::vector<Incident>();
    auto gaps_taken = std::move(gaps_taken_);
    *this = StatusLink(controller_);
    gaps_taken_ = std::move(gaps_taken);
    left_open_ = std::move(left_open);
    count_at_binding_ = count_ = count;
    // The first Poll may have been repeated for long, so only the answer to a second bounds the time of a journey.
    is_prompted_ = true;
  }

  if (status.sequence <= sequence_[leg]) return News::old;
  sequence_[leg] = status.sequence;
  heard_[leg] = arrived;
  if (status_ && status.sequence <= status_->sequence) return News::old;

  if (!status.incidents.empty()) {
    is_prompted_ = true;
    repeat_.hurry();
  }
  status_ = std::move(status);
  status_at_ = arrived;
  status_read_at_ = now;
  return new_life ? News::new_life : News::fresh;
}

void StatusLink::hear_again(Leg leg, LocalTime arrived) {
  if (std::exchange(sequence_[leg], status_->sequence) < status_->sequence) heard_[leg] = arrived;
}

bool StatusLink::reachable(Leg leg, LocalTime now) const { return heard_[leg] && now - *heard_[leg] < kSilence; }

std::optional<ShowTime> StatusLink::device_time(LocalTime now) const {
  if (!status_ || !status_->time) return std::nullopt;
  // Less 100 ppm, for the two oscillators: to guess ahead of the device would fire its cues early.
  // A bad arrival stamp could do that too, so the age is counted from when the status was read.
  const Duration age = now - status_read_at_;
  return *status_->time + age - age / 10'000;
}

std::optional<LocalTime> StatusLink::take_answered() {
  if (status_->echo != Challenge{controller_, count_}) return std::nullopt;
  if (unanswered_since_ && count_ > count_at_binding_) round_trip_ = status_at_ - *unanswered_since_;
  return std::exchange(unanswered_since_, std::nullopt);
}

std::vector<Incident> StatusLink::take_incidents() {
  std::vector<Incident> taken = std::exchange(left_open_, {});
  std::uint64_t number = status_->first_incident;
  for (const Incident& incident : status_->incidents) {
    if (++number <= incidents_taken_) continue;
    incidents_taken_ = number;
    is_new_poll_ = true;
    take(incident, taken);
  }
  return taken;
}

LocalTime StatusLink::open_gaps_due() const {
  return status_ && !status_->open_gaps.empty() ? status_read_at_ + kSilenceWithGaps : LocalTime::never();
}

std::vector<Incident> StatusLink::take_open_gaps() {
  std::vector<Incident> taken;
  for (const Incident& incident : std::exchange(status_->open_gaps, {})) take(incident, taken);
  return taken;
}

/// Of a gap that has been taken before, only what it has grown by.
void StatusLink::take(Incident incident, std::vector<Incident>& taken) {
  if (auto* gap = std::get_if<media::Gap>(&incident.what)) {
    const auto known = std::ranges::find_if(gaps_taken_, [&](const auto& it) {
      return it.first == incident.at && it.second.output == gap->output && it.second.first == gap->first;
    });
    if (known == gaps_taken_.end()) {
      if (gaps_taken_.size() == kGapsRemembered) gaps_taken_.pop_front();
      gaps_taken_.emplace_back(incident.at, *gap);
    } else {
      if (gap->packets <= known->second.packets) return;
      const std::uint32_t before = std::exchange(known->second.packets, gap->packets);
      gap->first += before;
      gap->packets -= before;
    }
  }
  taken.push_back(incident);
}

LocalTime StatusLink::due(bool wants_news) const {
  const LocalTime next = is_new_poll_ ? Backoff::kAtOnce : repeat_.due();
  if (!status_ || is_prompted_ || wants_news) return next;
  // A device that falls silent may be reporting to another store's leader, which has since stood by.
  return std::max(next, status_at_ + kSilence);
}

Poll StatusLink::poll(LocalTime now, Duration lag) {
  if (std::exchange(is_new_poll_, false)) {
    ++count_;
    unanswered_since_ = now;
    repeat_.restart();
  }
  repeat_.note_sent(now, lag);
  is_prompted_ = false;
  return {{controller_, count_}, status_ ? status_->device : 0, incidents_taken_};
}

}  // namespace corvane::control

#include "control/leader/cue_batch.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

/// Long enough for one repeat of a table that was lost on both networks, and for its answer.
constexpr Duration kLongestAnswer = 25ms;

/// For a receiver to get its table after a lost release, and to join the streams.
constexpr Duration kLeadAfterRelease = 120ms;

/// Other changes for the same receivers wait for the release too.
constexpr Duration kLongestOpen = 1s;

}  // namespace

std::optional<media::SampleTime> first_near_cue(const Table& before, const Table& after, ShowTime time) {
  std::optional<media::SampleTime> first;
  const auto consider = [&](media::SampleTime at) {
    if (media::time_of(at) > time && media::time_of(at) < time + kLongestLead) first = std::min(at, first.value_or(at));
  };
  for (const Cue& cue : after.cues) {
    if (const Cue* old = before.cue(cue.request); !old || old->at != cue.at) consider(cue.at);
  }
  for (const Cue& cue : before.cues) {
    if (after.withdrawal(cue.request)) consider(cue.at);
  }
  return first;
}

void CueBatch::add(std::size_t device, Duration lead, LocalTime now) {
  members_.insert(device);
  deadline_ = std::min(deadline_, now + std::clamp(lead - kLeadAfterRelease, kLongestAnswer, kLongestOpen));
}

void CueBatch::note_sent(std::size_t device, bool is_paced, LocalTime now) {
  const auto found = awaited_.find(device);
  if (found != awaited_.end() && !found->second.sent && !is_paced) found->second.sent = now;
}

void CueBatch::hear(std::size_t device, const Status& status) {
  // A device of an older build holds nothing aside.
  const auto found = awaited_.find(device);
  if (found != awaited_.end() && std::max(status.held_aside, status.table.version) >= found->second.version)
    awaited_.erase(found);
}

LocalTime CueBatch::due() const {
  if (!is_open()) return LocalTime::never();
  if (is_incomplete_) return deadline_;
  LocalTime due{};
  for (const auto& [device, awaited] : awaited_) {
    if (!awaited.sent) return deadline_;
    due = std::max(due, *awaited.sent + kLongestAnswer);
  }
  return std::min(due, deadline_);
}

std::uint64_t CueBatch::release() {
  members_.clear();
  awaited_.clear();
  deadline_ = LocalTime::never();
  return number_++;
}

}  // namespace corvane::control

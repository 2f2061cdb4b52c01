#include "nodes/latest_state_check.hpp"

namespace corvane::nodes {
namespace {

/// Several questions fit in the second for which a device waits for a controller.
constexpr Duration kWhileStarting = 150ms;
/// For a keeper that comes into reach later.
constexpr Duration kAfterwards = 2s;

}  // namespace

PerLeg<bool> LatestStateCheck::take_questions(bool has_played, LocalTime now) {
  interval_ = has_played ? kAfterwards : kWhileStarting;
  PerLeg<bool> asks{};
  for (const Leg leg : kLegs) {
    if (ask_at_[leg] == LocalTime::never()) ask_at_[leg] = std::max(now, first_question_) + notice_delay(device_);
    asks[leg] = now >= ask_at_[leg];
    if (asks[leg]) hear_question(leg, now);
  }
  return asks;
}

void LatestStateCheck::hear_question(Leg leg, LocalTime now) {
  if (ask_at_[leg] != LocalTime::never())
    ask_at_[leg] = std::max(now + interval_, first_question_) + notice_delay(device_);
}

void LatestStateCheck::rest() {
  if (due() != LocalTime::never()) *this = LatestStateCheck(device_);
}

void LatestStateCheck::hear(const control::proto::LatestStates& page, const control::Table& table) {
  const auto state = std::ranges::find(page.states(), device_, &control::proto::LatestState::node);
  if (due() == LocalTime::never() || state == page.states().end()) return;
  // Stamps and versions of another history say nothing. A table that is blank or damaged has no history to go by.
  const auto& lineage = table.head().lineage();
  if (!lineage.empty() && lineage[0] != state->origin()) return;
  // A table that differs from the keeper's only in its receipts or its scenes sounds the same.
  const bool is_later = std::is_gt(control::compare(state->stamp(), of_table_ ? of_table_->stamp() : table.stamp()));
  if (is_later) {
    of_table_ = *state;
    if (state->sound() == table.digest_of_sound()) of_table_->clear_sound();
  }
  if (!of_settings_ || state->version() > of_settings_->version()) of_settings_ = *state;
  if (page.playback().version() > playback_.version()) playback_ = page.playback();
}

bool LatestStateCheck::is_table_behind(const control::Table& table) const {
  if (of_settings_ && table.show().number() < of_settings_->version() && table.show().birth() != of_settings_->birth())
    return true;
  return of_table_ && of_table_->has_sound() && std::is_lt(control::compare(table.stamp(), of_table_->stamp()));
}

/// A sender or a neighbour may have told the device of that change, or of a later one.
bool LatestStateCheck::is_latency_behind(const media::LatencyTracker& tracker, std::uint64_t version) const {
  if (!of_settings_ || version >= of_settings_->version()) return false;
  const std::optional<media::LatencyClaim> own = tracker.of_device();
  const Duration wanted{of_settings_->latency()};
  if (wanted != 0ns && !own && tracker.best().version > of_settings_->version()) return false;
  return media::samples_in(own.value_or(tracker.best()).latency) != media::samples_in(wanted);
}

}  // namespace corvane::nodes

#include "control/table/start_up.hpp"

#include <algorithm>
#include <limits>

#include "control/table/take_show.hpp"

namespace corvane::control {
namespace {

/// How long after its first show time a rack waits for the rest of what it has missed.
constexpr Duration kBacklogWait = 200ms;
constexpr Duration kTimeToAskKeepers = 400ms;

}  // namespace

/// With show time, what is left in the inbox waits for a cue that no receiver has switched to yet.
bool StartUp::has_missed_more(LocalTime now, bool has_time) const {
  return inbox_.has_more() && (!has_time || inbox_.ops().empty()) && now < backlog_wait_ends_;
}

void StartUp::review(LocalTime now, bool has_time, bool has_outputs) {
  if (has_time) backlog_wait_ends_ = std::min(backlog_wait_ends_, now + kBacklogWait);
  is_confirmed_ =
      is_confirmed_ ||
      (inbox_.has_heard() && !has_missed_more(now, has_time) && !has_version_that_matters(table_, inbox_.ops()) &&
       (!is_blank(table_) || !has_outputs) && has_settings_of(health_.status(), table_.show()));
  update_status();
}

std::optional<LocalTime> StartUp::wait(LocalTime now, bool has_time) {
  if (has_time && !patience_ends_) patience_ends_ = now + kPatience;
  // A device with no table has not asked the keepers, and the mirror that it has been offered may be old.
  if (std::exchange(was_blank_, is_blank(table_)) && !was_blank_ && patience_ends_)
    patience_ends_ = std::max(*patience_ends_, now + kTimeToAskKeepers);
  if (is_confirmed_) return std::nullopt;
  if (has_missed_more(now, has_time)) return backlog_wait_ends_;
  if (patience_ends_ && now >= *patience_ends_) return std::nullopt;
  return patience_ends_.value_or(LocalTime::never());
}

void StartUp::note_playing(const Switcher& switcher) {
  // Routes that were played unconfirmed keep that mark until the outputs have left them.
  if (!is_confirmed_) {
    stale_until_ = std::numeric_limits<std::uint64_t>::max();
  } else if (stale_until_) {
    stale_until_ = std::min(*stale_until_, switcher.revision());
    if (switcher.held().revision >= *stale_until_) stale_until_.reset();
  }
  table_status_ = {table_.head().version(), !stale_until_};
  update_status();
}

/// The leader exports what a confirmed receiver plays.
void StartUp::update_status() {
  if (is_confirmed_ && !stale_until_ && !std::exchange(health_.status().confirmed, true)) health_.hurry();
}

}  // namespace corvane::control

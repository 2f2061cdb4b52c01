#include "control/show/version_timer.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

/// For a box to act on its settings, and for those of every box to be sent.
constexpr Duration kLeastNotice = 200ms;
constexpr Duration kNoticeForEachBox = 150us;
/// After these the boxes are told late, rather than never.
constexpr int kMostPostponements = 3;
constexpr Duration kLongestHold = 20s;
constexpr Duration kLeastJump = 1s;

Duration time_ahead(ShowTime time, LocalTime now) { return Duration{time.ns - now.ns}; }

}  // namespace

void VersionTimer::begin(const ShowId& version, NamedSample named, LocalTime now, ShowTime time) {
  timed_ = Timed{version, version.version, std::move(named), time_ahead(time, now), now + kLongestHold};
}

VersionTimer::Step VersionTimer::next_step(const Facts& facts) {
  const Timed& timed = timed_.value();
  const bool has_jumped = facts.time && abs(time_ahead(*facts.time, facts.now) - timed.time_ahead) >= kLeastJump;
  const bool can_move = facts.is_committing || (facts.time && !has_jumped && timed.postponements < kMostPostponements);
  if (!can_move || !facts.can_commit || facts.now >= timed.gives_up) {
    end();
    return Step::send;
  }
  if (facts.is_committing || facts.is_time_stale) return Step::hold;
  const Duration to_send = std::min(static_cast<std::int64_t>(facts.boxes) * kNoticeForEachBox, facts.lead / 2);
  if (facts.time.value() + std::max(kLeastNotice, to_send) <= media::time_of(timed.named.sample)) return Step::send;
  // A postponement must reach the keepers, and then the holders of copies.
  if (2 * facts.round_trip + kLeastNotice > facts.lead) return Step::send;
  return facts.is_saving ? Step::hold : Step::postpone;
}

const Postponed& VersionTimer::postpone(const CompiledShow& running, media::SampleTime to) {
  Timed& timed = timed_.value();
  ++timed.postponements;
  return timed.coming.emplace(timed.named.postpone(running, std::exchange(timed.named.sample, to), to));
}

Postponed VersionTimer::take_postponed() {
  Timed& timed = timed_.value();
  timed.version = timed.postponement;
  return std::exchange(timed.coming, std::nullopt).value();
}

}  // namespace corvane::control

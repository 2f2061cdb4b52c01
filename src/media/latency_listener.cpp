#include "media/latency_listener.hpp"

#include <algorithm>

#include "media/sender_info.hpp"

namespace corvane::media {
namespace {

/// Every packet repeats its sender's claim, and control hears of each claim only this often.
constexpr Duration kRepeatInterval = 20ms;

}  // namespace

Duration LatencyListener::hear(const LatencyClaim& claim, ShowTime stamp, LocalTime now) {
  const auto is_recent = [&](const Heard& it) { return it.claim == claim && now - it.at < kRepeatInterval; };
  if (std::ranges::none_of(passed_on_, is_recent) && claims_.push({claim, now})) {
    *std::ranges::min_element(passed_on_, {}, &Heard::at) = {claim, now};
    actions_.latency_claimed();
  }
  if (const Duration own = files_latency_.get(); own != 0ns) return own;
  const bool is_to_come = stamp < claim.from && claim.from < stamp + kFurthestLatencyChange;
  return is_to_come ? claim.before.value_or(0ns) : claim.latency;
}

void LatencyListener::follow(const LatencyTracker& tracker, Duration in_force, bool has_controller) {
  // This device's own file may be the right one, and then it echoes the neighbours that a controller told.
  const bool follows_file = has_controller && tracker.best().version == LatencyClaim::kFromFile;
  files_latency_.set(follows_file && tracker.is_overruled() ? tracker.own().latency : 0ns);

  const std::uint16_t offset = sequence_offset_for(in_force);
  const std::optional<LatencyClaim> plain = latency_in({}, offset, has_controller);
  const bool is_known =
      plain && samples_in(plain->latency) == samples_in(in_force) && !tracker.is_overruled() && plain == last_taken_;
  agreed_offset_.set(is_known ? offset : 0);
}

}  // namespace corvane::media

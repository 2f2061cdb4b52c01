#include "media/latency_listener.hpp"

#include <algorithm>

#include "media/sender_info.hpp"

namespace corvane::media {
namespace {

/// Every packet repeats its sender's claim, and control hears of each claim only this often.
constexpr Duration kRepeatInterval = 20ms;

bool is_to_come(ShowTime change, ShowTime stamp) { return stamp < change && change < stamp + kFurthestLatencyChange; }

Duration latency_at(const LatencyClaim& claim, ShowTime stamp) {
  return is_to_come(claim.from, stamp) ? claim.before.value_or(0ns) : claim.latency;
}

}  // namespace

Duration LatencyListener::hear(const LatencyClaim& claim, ShowTime stamp, LocalTime now) {
  const auto is_recent = [&](const Heard& it) { return it.claim == claim && now - it.at < kRepeatInterval; };
  if (std::ranges::none_of(passed_on_, is_recent) && claims_.push({claim, now})) {
    *std::ranges::min_element(passed_on_, {}, &Heard::at) = {claim, now};
    actions_.latency_claimed();
  }
  if (is_in_doubt(stamp)) return -1ms;
  if (const auto& own_claim = of_device_.get().claim) return latency_at(*own_claim, stamp);
  if (const Duration own = files_latency_.get(); own != 0ns) return own;
  return latency_at(claim, stamp);
}

bool LatencyListener::is_in_doubt(ShowTime stamp) {
  of_device_.update();
  const ShowTime from = of_device_.get().in_doubt_from;
  return from != ShowTime::never() && !is_to_come(from, stamp);
}

void LatencyListener::follow(const LatencyTracker& tracker, Duration in_force, bool has_controller, bool is_settled) {
  // This device's own file may be the right one, and then it echoes the neighbours that a controller told.
  const bool follows_file = has_controller && tracker.best().version == LatencyClaim::kFromFile;
  files_latency_.set(follows_file && tracker.is_overruled() ? tracker.own().latency : 0ns);

  const std::optional<LatencyClaim> own_claim = tracker.of_device();
  of_device_.publish({own_claim, tracker.is_in_doubt() ? tracker.best().from : ShowTime::never()});
  if (own_claim) in_force = tracker.best().latency;

  const std::uint16_t offset = sequence_offset_for(in_force);
  const std::optional<LatencyClaim> plain = latency_in({}, offset, has_controller);
  const bool is_known = plain && samples_in(plain->latency) == samples_in(in_force) && !tracker.is_overruled() &&
                        !tracker.is_in_doubt() && plain == last_taken_;
  agreed_offset_.set(is_known && is_settled ? offset : 0);
}

}  // namespace corvane::media

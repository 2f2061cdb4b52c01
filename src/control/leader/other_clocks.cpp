#include "control/leader/other_clocks.hpp"

#include "media/description.hpp"

namespace corvane::control {
namespace {

/// A receiver whose own clock may be further from show time could be the one that drifts.
constexpr Duration kNearEnough = 100us;

Result<> check_not_taken_in(const media::Stream& foreign, const Plant& plant) {
  for (const Plant::Device& device : plant.devices) {
    for (const StreamId id : device.taken_in) {
      const auto& [name, feed] = plant.stream(id).source;
      if (!media::would_receive(foreign.flows, feed)) continue;
      return fail("that is a feed from another clock, which {} takes in as {}; patch that stream", device.name, name);
    }
  }
  return {};
}

Result<> check_no_drift(const media::Stream& foreign, const Plant& plant, const Receivers& receivers, LocalTime now) {
  if (!foreign.is_foreign_on_show_time()) return {};
  for (const auto& [uid, mirror] : receivers.mirrors()) {
    if (!mirror.link().reachable(now)) continue;
    const Health& health = mirror.link().status()->health;
    if (health.clock.bound > kNearEnough) continue;
    for (const media::FeedClock& clock : health.wrong_clocks) {
      if (clock.drift == 0ns || !plant.knows(clock.stream) ||
          !media::would_receive(foreign.flows, plant.stream(clock.stream).source.stream))
        continue;
      return fail("that stream follows another clock, which {} measures as {:.1f} ppm {}; {}", mirror.device().name,
                  seconds(abs(clock.drift)) * 1e6, clock.drift > 0ns ? "slow" : "fast",
                  media::advice_on_other_clock(foreign.format));
    }
  }
  return {};
}

}  // namespace

Result<> check_clocks(const Request& request, const Plant& plant, const Receivers& receivers, LocalTime now) {
  const auto* patch = std::get_if<Patch>(&request.action);
  if (patch == nullptr || patch->restores) return {};
  const media::Stream* last = nullptr;
  for (const Edit& edit : patch->edits) {
    if (!edit.foreign || (last != nullptr && *last == *edit.foreign)) continue;
    last = &*edit.foreign;
    Result<> sound =
        check_not_taken_in(*last, plant).and_then([&] { return check_no_drift(*last, plant, receivers, now); });
    if (!sound) return sound;
  }
  return {};
}

}  // namespace corvane::control

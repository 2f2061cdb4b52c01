// The least time that recent probes took one way, from the sender's clock to ours, so with the offset between the two.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/time.hpp"
#include "timing/limits.hpp"

namespace corvane::trunk {

/// A probe counts as slower the older it is, by all that two oscillators can part. So the floor is never under the true
/// offset: the sender's time plus the floor is never before that moment by our clock, and no rate has to be estimated.
class TransitFloor {
 public:
  /// Both times are the sender's.
  void add(LocalTime sent, Duration transit) {
    Probe& kept = quickest_[static_cast<std::uint64_t>(sent.ns / kSlice.count()) % quickest_.size()];
    if (!kept.is_known || abs(sent - kept.sent) > kSlice || transit < kept.aged(sent)) kept = {true, sent, transit};
  }

  /// Empty unless a probe was sent near that time.
  std::optional<Duration> at(LocalTime sent) const {
    std::optional<Duration> least;
    for (const Probe& probe : quickest_) {
      if (probe.is_known && abs(sent - probe.sent) <= kSlice * kSlices)
        least = std::min(probe.aged(sent), least.value_or(Duration::max()));
    }
    return least;
  }

 private:
  /// A path that has become longer is believed after a second.
  static constexpr Duration kSlice = 125ms;
  static constexpr int kSlices = 8;

  struct Probe {
    bool is_known = false;
    LocalTime sent;
    Duration transit{};

    Duration aged(LocalTime at) const { return transit + from_seconds(seconds(abs(at - sent)) * timing::kWidestRate); }
  };

  std::array<Probe, kSlices> quickest_{};
};

}  // namespace corvane::trunk

// How far the time that several machines have agreed is ahead of this host's, at any instant of the last half minute.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/timeline.hpp"

namespace corvane::rig {

/// The same in every process of one machine.
using HostTime = Instant<struct HostBase>;

/// One unbroken curve, in memory that a machine's processes share. The kernel's stamps are read late, and by different
/// processes, so the value for an instant must not depend on when it is asked for. One thread extends the curve.
class Correction {
 public:
  /// Zero until the curve has begun.
  Duration at(HostTime time) const {
    const std::uint64_t count = count_.load(std::memory_order_acquire);
    if (count == 0) return 0ns;
    std::uint64_t index = count - 1;
    while (index > 0 && count - index < kReadable && lines_[index % kKept].from > time) --index;
    const Line& line = lines_[index % kKept];
    return line.value + share_of(time - line.from, line.rate);
  }

  /// Bends the curve towards the line through `value` at `now`. To be called about ten times a second.
  void follow(HostTime now, Duration value, double rate) {
    const std::uint64_t count = count_.load(std::memory_order_relaxed);
    Line line{now, value, rate};
    if (count > 0) {
      line = {now + kNotice, at(now + kNotice)};
      line.rate = rate + seconds(value + share_of(kNotice, rate) - line.value) / seconds(kToCatchUp);
    }
    lines_[count % kKept] = line;
    count_.store(count + 1, std::memory_order_release);
  }

 private:
  struct Line {
    HostTime from;
    Duration value{};
    double rate = 0;
  };

  /// A line begins this long after it is made, so that a writer which is held up does not change the past.
  static constexpr Duration kNotice = 100ms;
  static constexpr Duration kToCatchUp = 2s;

  /// The rest are a margin between a reader that is held up and the writer.
  static constexpr std::uint64_t kReadable = 300;
  static constexpr std::uint64_t kKept = 512;

  std::atomic<std::uint64_t> count_;
  std::array<Line, kKept> lines_;
};

}  // namespace corvane::rig

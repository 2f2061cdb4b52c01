// How long a device's packet rings are. A small device's begin short, and are replaced if its streams need more.
#pragma once

#include <algorithm>

#include "native/kernel_leg.hpp"

namespace corvane::native {

class RingSizer {
 public:
  explicit RingSizer(PerLeg<KernelLeg>& legs) : legs_(legs) {}

  /// Opens rings with room for a stream of the shortest packets on every output, through a short stall.
  void open(std::size_t outputs, Duration latency) {
    longest_ = std::max<std::size_t>(8192, 50 * outputs);
    resize(
        std::clamp(platform::packets_to_hold(8000.0 * static_cast<double>(outputs), std::min<Duration>(latency, 4ms)),
                   kShortest, longest_));
  }

  /// Does nothing unless it has been opened.
  void make_room_for(std::size_t packets) {
    if (packets > frames_ && frames_ < longest_) resize(longest_);
  }

 private:
  /// A switch that does not snoop also brings the streams that nobody here has asked for.
  static constexpr std::size_t kShortest = 1024;

  void resize(std::size_t frames) {
    frames_ = frames;
    for (const Leg leg : kLegs) legs_[leg].open_rings(frames);
  }

  PerLeg<KernelLeg>& legs_;
  std::size_t frames_ = 0;
  std::size_t longest_ = 0;  ///< a tenth of a second of stereo streams, and a good many pictures' packets
};

}  // namespace corvane::native

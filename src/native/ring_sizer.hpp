// How long a device's packet rings are. A small device's begin short, and are replaced if its streams need more.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <optional>

#include "native/packet_ring.hpp"
#include "platform/media_thread.hpp"

namespace corvane::native {

/// Each method returns the frames that the rings are now to have, or nothing if they are to stay as they are.
class RingSizer {
 public:
  /// Room for a stream of the shortest packets on every output, through a short stall.
  std::size_t begin(std::size_t outputs, Duration latency) {
    usual_ = std::max<std::size_t>(8192, 50 * outputs);
    frames_ =
        std::clamp(platform::packets_to_hold(8000.0 * static_cast<double>(outputs), std::min<Duration>(latency, 4ms)),
                   kShortest, usual_);
    return frames_;
  }

  std::optional<std::size_t> grow_to_usual(std::size_t packets) {
    if (packets <= frames_ || frames_ >= usual_) return std::nullopt;
    return frames_ = usual_;
  }

  /// A ring that has been outgrown is kept, so each is at least twice as long as the last.
  std::optional<std::size_t> grow_further(std::size_t packets) {
    if (frames_ == 0 || packets <= frames_ || frames_ >= longest_) return std::nullopt;
    return frames_ = std::min(std::max(packets + packets / 4, 2 * frames_), longest_);
  }

 private:
  /// A switch that does not snoop also brings the streams that nobody here has asked for.
  static constexpr std::size_t kShortest = 1024;

  /// 200 MiB, which is 64 streams for the longest latency, but no more than a 32nd of the machine's memory.
  static std::size_t longest_here() {
    const auto memory = static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
    return std::min(std::size_t{200} << 20, memory / 32) / PacketRing::kFrameBytes;
  }

  std::size_t frames_ = 0;
  std::size_t usual_ = 0;  ///< a tenth of a second of stereo streams, and a good many pictures' packets
  std::size_t longest_ = longest_here();
};

}  // namespace corvane::native

// A claim to the bytes of a frame that was left behind, so that only its headers need travel between switches.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace corvane::fabric {

/// Ethernet, IP, UDP, RTP and the longest header of video: all that a switch, or the record of a fault, looks at.
inline constexpr std::size_t kOutlineBytes = 14 + 20 + 8 + 12 + 20;

struct FrameRef {
  std::uint32_t place = 0;
  std::uint32_t serial = 0;  ///< of the use that the place was then put to

  explicit operator bool() const { return serial != 0; }
};

class FrameRefResolver {
 public:
  virtual ~FrameRefResolver() = default;

  /// Fills in what follows the outline of `frame`. False, with rubbish there, if it has been kept for too long.
  virtual bool redeem(FrameRef ref, MutableBytes frame) const = 0;
};

}  // namespace corvane::fabric

// Notices that a sender has left the receiver's time for one that was founded apart, from the names in its packets.
#pragma once

#include <cstdint>
#include <optional>

#include "media/renumbering.hpp"

namespace corvane::media {

/// A sender names its time only while it is adrift. Once a quorum backs the new time, the packets look like slow ones
/// from the receiver's own. A first name proves nothing, as it may be of a time that the sender has already left.
class FoundingWatch {
 public:
  /// Takes a packet of a sender that is adrift, and says whether its part of the name fits the receiver's `own`.
  bool hear(std::uint32_t own, std::uint32_t senders, std::uint16_t sequence, Duration shift) {
    if (founding_of(own) != own_) *this = {};
    own_ = founding_of(own);
    const bool fits = founding_of((senders ^ own) & told_bits(sequence)) == 0;
    if (!fits && (left_with_ || fitted_ == kWhole)) left_with_ = shift;
    fitted_ = fits ? fitted_ | founding_of(told_bits(sequence)) : 0;
    if (fitted_ == kWhole) left_with_.reset();
    return fits;
  }

  /// True if it has left, and neither end has moved towards the other since.
  bool has_left(std::uint32_t own, Duration shift) const { return founding_of(own) == own_ && left_with_ == shift; }

 private:
  static constexpr std::uint32_t kWhole = founding_of(~0u);

  std::uint32_t own_ = 0;
  std::uint32_t fitted_ = 0;           ///< the bits that have fitted since the last that did not
  std::optional<Duration> left_with_;  ///< the right shift, when its name last did not fit
};

}  // namespace corvane::media

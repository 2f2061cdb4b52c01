// What a switch lets in at a port on its edge: nobody else's address, and only so much of what nobody has asked for.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"
#include "wire/frame.hpp"

namespace corvane::fabric {

/// Receivers take a stream only from its sender's address, and the first copy wins. So it is this check of the source
/// that keeps a forged packet on one network from being played. Real switches call it IP source guard.
class PortGuard {
 public:
  /// Many times what a device sends at its busiest, and still little work for whoever gets it.
  static constexpr Duration kBetweenFrames = 200us;
  static constexpr Duration kLongestBurst = 1s;

  /// A trunk's, which lets all in.
  PortGuard() = default;
  static PortGuard for_host(wire::Ipv4 address, bool policed) { return {address, address, true, policed}; }
  /// The plant's own addresses run from `first` to `last`.
  static PortGuard for_guests(wire::Ipv4 first, wire::Ipv4 last) { return {first, last, false, true}; }

  bool is_forged(const wire::Frame& frame) const {
    if (first_.bits == 0) return false;
    const bool mac_within = frame.source >= wire::mac_of(first_) && frame.source <= wire::mac_of(last_);
    const wire::Ipv4 source = frame.datagram.source.address;
    const bool within = frame.content == wire::Content::arp ? mac_within : source >= first_ && source <= last_;
    return mac_within != must_be_within_ || within != must_be_within_;
  }

  /// For each frame that is not media. False when the port has sent more than its share.
  bool has_room(LocalTime arrived) {
    if (!policed_) return true;
    const LocalTime paid_until = std::max(paid_until_.value_or(arrived), arrived) + kBetweenFrames;
    if (paid_until - arrived > kLongestBurst) return false;
    paid_until_ = paid_until;
    return true;
  }

 private:
  PortGuard(wire::Ipv4 first, wire::Ipv4 last, bool must_be_within, bool policed)
      : first_(first), last_(last), must_be_within_(must_be_within), policed_(policed) {}

  wire::Ipv4 first_;
  wire::Ipv4 last_;
  bool must_be_within_ = false;
  bool policed_ = false;
  std::optional<LocalTime> paid_until_;
};

}  // namespace corvane::fabric

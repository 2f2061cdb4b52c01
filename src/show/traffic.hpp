// What streams weigh on the wire, and the load that a set of routes puts on each link.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.hpp"
#include "control/trunk_tally.hpp"
#include "show/show.hpp"
#include "show/tree.hpp"

namespace corvane::show {

using control::kMostLinkShare;

/// A frame costs its time on the line, in `plan`, in the controller and in our switch. But a short one is as much work
/// for that switch as a long one, so however fast its line, a host sends no more often than this.
inline constexpr Duration kLeastBetweenAHostsFrames = 1us;

struct Load {
  std::uint32_t streams = 0;
  double packets_per_second = 0;
  double bits_per_second = 0;       ///< on the wire, with preamble and gap
  double most_bits_per_second = 0;  ///< the same with the longest headers, as with keys or after a change of latency
  double reserved = 0;              ///< of kMostLinkShare: the same, or more if longer headers could fill the rest
  std::uint64_t audio_bytes = 0;    ///< in each millisecond's burst
  std::uint64_t video_bytes = 0;    ///< if every stream sends its largest burst at once

  Load& operator+=(const Load& more);
};

struct LinkLoad {
  Load down;
  Load up;

  Load& operator[](Direction direction) { return direction == Direction::down ? down : up; }
  const Load& operator[](Direction direction) const { return direction == Direction::down ? down : up; }
};

/// Of one copy.
Load load_of(const media::Stream& stream);

/// Of one copy, in a deployed plant.
control::StreamWeight weight_on_trunks(const media::Stream& stream);

/// By LinkId. A stream reaches its sender's switch even if unrouted, and crosses any link once at most.
std::vector<LinkLoad> link_loads(const Show& show, std::span<const Route> routes);

/// The hops that `loads` fills beyond kMostLinkShare.
std::vector<Hop> overloaded(const Show& show, std::span<const LinkLoad> loads);

}  // namespace corvane::show

// Finds where on one network a stream was lost: just before the first node that wanted it and did not get it.
#pragma once

#include "report/finding.hpp"

namespace corvane::report {

/// Two nodes' dates for one instant differ by less than this.
inline constexpr Duration kDating = 10ms;

struct Located {
  Place place;
  bool is_observed = false;   ///< some node saw the fault. Otherwise all that is known is that the rest were sound
  bool is_at_sender = false;  ///< a sender that sent nothing would look the same
};

struct Loss {
  std::span<const Uid> path;  ///< from the sender to the receiver
  Leg leg = Leg::red;
  std::uint32_t group = 0;  ///< zero for the controller's messages, of which only lost links are observed
  Duration at{};
  Duration latency{};  ///< a packet may pass up to so long after its stamp
  Duration run{};      ///< for how long nothing at all came, without a pause
  bool is_late = false;
};

Located locate(const Account& account, const Loss& loss);

/// On a busy machine a node is often held up for less than would cost a packet.
bool is_harmful(const Observation& stall, Duration latency);

/// When the node lost the link on every cable of which anything is known, if that lasted until `life` began.
std::optional<Duration> power_lost(const Account& account, Uid node, const Life& life);

/// Whether the node had no power from that moment until `next` began, as far as its neighbours' links show.
std::optional<bool> was_off(const Account& account, Uid node, Duration at, const Life& next);

}  // namespace corvane::report

// Learns that a node's program has ended from its machine, whose kernel then refuses datagrams to the node's ports.
#pragma once

#include <map>
#include <set>

#include "evidence/true_time.hpp"
#include "native/interface.hpp"

namespace corvane::native {

/// Silence shows nothing, and a paused program keeps its ports. No call waits.
class PeerExitProbe {
 public:
  explicit PeerExitProbe(PerLeg<std::string> interfaces) : interfaces_(std::move(interfaces)) {}

  /// See platform::Network::has_stopped().
  bool has_stopped(PerLeg<wire::Ipv4> addresses, PerLeg<std::uint64_t> cards, TrueTime now);

 private:
  struct Visit {
    TrueTime knocked;
    std::uint16_t udp_port = 0;  ///< of the last knock, if that left on both legs
    int refusals = 0;            ///< in a row, each on both legs
  };

  bool knock(Leg leg, wire::Endpoint target);
  void read_refusals(Leg leg);
  std::uint64_t card_at(Leg leg, wire::Ipv4 address) const;

  PerLeg<std::string> interfaces_;
  PerLeg<Descriptor> sockets_;
  PerLeg<std::set<wire::Endpoint>> refused_;
  std::map<std::pair<wire::Ipv4, wire::Ipv4>, Visit> visits_;
};

}  // namespace corvane::native

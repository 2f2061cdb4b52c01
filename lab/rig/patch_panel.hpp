// Every socket and ring of a plant's cables, and which one each port of each node ends at.
#pragma once

#include <span>
#include <vector>

#include "rig/demand.hpp"
#include "rig/freight.hpp"
#include "rig/memory_cables.hpp"
#include "rig/settings.hpp"
#include "rig/socket_cables.hpp"
#include "show/show.hpp"

namespace corvane::rig {

/// A cable to another machine ends at the gateway, which is wired like one more node.
class PatchPanel {
 public:
  /// A node gets one socket, which costs least to poll, unless the host caps a socket below the node's backlog.
  static Result<PatchPanel> open(const show::Show& show, std::span<const Demand> demands, const Settings& settings);

  Result<> stamp_arrivals() const;

  NodeId gateway() const { return static_cast<NodeId>(leads_.size() - 1); }
  Wiring wiring_of(const show::Show& show, NodeId node) const;
  std::vector<RingPair> rings_of(NodeId node) const { return ring_pairs_[node]; }
  std::optional<FreightPlan> freight_of(NodeId node) const { return freight_[node]; }
  std::vector<std::uint16_t> udp_ports_of(NodeId node) const;

  /// Datagrams that have found one of the node's sockets full, and frames one of its rings.
  std::uint64_t overflowed(NodeId node) const;

  /// Of the cables to other machines, the one whose ring has lost most.
  std::optional<LinkId> fullest_crossing() const;

 private:
  /// Where one port's cable leads on this machine.
  struct Lead {
    show::LinkEnd far;
    show::Hop inwards;
  };

  void trace_cables(const show::Show& show);
  Result<> open_sockets(NodeId node, std::size_t backlog_bytes);
  Result<> lay_rings(const show::Show& show);
  Result<> build_depot(const show::Show& show, Leg network);

  RunToken run_ = 0;
  Settings settings_;
  std::vector<std::vector<Lead>> leads_;             ///< by NodeId and PortId. Empty for a node on another machine
  std::vector<std::vector<CableSocket>> sockets_;    ///< by NodeId. A node's ports take its sockets in turn
  std::vector<std::vector<SharedMemory>> rings_in_;  ///< by NodeId and PortId
  std::vector<std::vector<RingPair>> ring_pairs_;
  std::vector<SharedMemory> depots_;
  std::vector<std::optional<FreightPlan>> freight_;  ///< by NodeId
};

}  // namespace corvane::rig

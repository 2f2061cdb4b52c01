// What a show's routes put on each machine's trunks, kept up to date as nodes are moved between machines.
#pragma once

#include "control/trunk_tally.hpp"
#include "deploy/placement.hpp"

namespace corvane::deploy {

/// Of using that share of something. It rises steeply, so that a sum is mostly the fullest things'.
constexpr double strain_of(double share) { return share * share * share * share; }

class TrunkLoads {
 public:
  struct Load {
    double bits_out = 0;  ///< of both colours, which share the machine's path
    double bits_in = 0;
    PerLeg<double> cores{};  ///< of each switch's one thread
  };

  /// `machines` outlives it.
  TrunkLoads(const show::Show& show, const show::Machines& machines, const Placement& placement);

  Load of(std::size_t machine) const {
    return {tally_.of(machine).bits_out, tally_.of(machine).bits_in, cores_[machine]};
  }
  show::MachineId home_of(NodeId node) const { return nodes_[node].home; }
  bool has_streams(NodeId node) const { return !nodes_[node].parts.empty(); }

  /// The greatest share of any machine's bandwidth, or of any switch's thread.
  double peak() const;

  /// A sum over all those shares, in which the greatest count for most.
  double strain() const;

  void move(NodeId node, show::MachineId to);

 private:
  /// Of one stream, on one machine and on all those below it in one colour's tree.
  struct Branch {
    int senders = 0;
    int receivers = 0;
  };
  struct Stream {
    control::StreamWeight weight;
    double cores = 0;  ///< at each end of a trunk
    int receivers = 0;
    PerLeg<std::vector<Branch>> branches{};  ///< by MachineId
  };
  struct Part {
    StreamId stream = 0;
    bool sends = false;
  };
  struct Node {
    show::MachineId home = 0;
    std::vector<Part> parts;
  };

  /// Adds the node's parts to its home's branches, or with a `sign` of -1 takes them away.
  void count(const Node& node, int sign);
  void charge(const Stream& stream, Leg leg, show::MachineId lower, int sign);
  std::array<double, 4> shares_of(std::size_t machine) const;

  const show::Machines& machines_;
  PerLeg<std::vector<std::optional<show::MachineId>>> parents_;
  std::vector<Stream> streams_;
  std::vector<Node> nodes_;
  control::TrunkTally tally_;
  std::vector<PerLeg<double>> cores_;
};

}  // namespace corvane::deploy

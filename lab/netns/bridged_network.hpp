// A show's red and blue trees in the kernel: a namespace for each node, and a snooping bridge in each switch's.
#pragma once

#include <optional>
#include <vector>

#include "netns/namespaces.hpp"
#include "show/show.hpp"

namespace corvane::netns {

/// Which of the frames that leave a port the kernel does not pass on by itself, so that FaultInjector gets them.
enum class Diverted : std::uint8_t { none, all_but_ptp_events, all };

/// Each port of a node is one end of a veth pair. The other end, its *jack*, lies in one namespace for all the cables,
/// where a tc filter redirects its frames to the jack at the far end of the link. So no node's own interface is ever
/// touched: taking a jack down takes the port's carrier away, and taking its filter away diverts its frames.
class BridgedNetwork {
 public:
  /// No port has a carrier at first. `show` outlives the network.
  static Result<BridgedNetwork> build(const show::Show& show);

  const Namespace& namespace_of(NodeId node) const { return nodes_[node]; }
  const Namespace& cables() const { return cables_; }

  /// The interface index of a port's jack, and the port that a jack belongs to.
  int jack_of(show::LinkEnd port) const;
  std::optional<show::LinkEnd> port_at(int jack) const;
  show::LinkEnd far_end(show::LinkEnd port) const;

  /// The interface beside a switch's bridge on which that port's PTP comes and goes, unless the switch is unaware.
  static std::string ptp_interface(PortId port) { return fmt::format("ptp{}", port); }

  // These take effect at the next apply().
  void set_carrier(show::LinkEnd port, bool up) { wanted_[position_of(port)].carrier = up; }
  void divert(show::LinkEnd port, Diverted which) { wanted_[position_of(port)].diverted = which; }

  bool has_changes() const { return wanted_ != actual_; }

  /// Waits until the kernel has made the changes.
  Result<> apply();

 private:
  struct Jack {
    bool carrier = false;
    Diverted diverted = Diverted::all;

    bool operator==(const Jack&) const = default;
  };

  BridgedNetwork(const show::Show& show, Namespace cables, std::vector<Namespace> nodes);

  std::size_t position_of(show::LinkEnd port) const;
  Result<> lay_cables() const;
  Result<> set_up_host(NodeId node) const;
  Result<> set_up_switch(NodeId node) const;

  const show::Show& show_;
  Namespace cables_;
  std::vector<Namespace> nodes_;
  std::vector<Jack> actual_;  ///< two for each link: its upper end's, then its lower end's
  std::vector<Jack> wanted_;
};

}  // namespace corvane::netns

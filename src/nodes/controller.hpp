// The controller as a host. It keeps no show time of its own, and the show runs on without it.
#pragma once

#include "control/leader/controller.hpp"
#include "nodes/route_outlet.hpp"

namespace corvane::nodes {

struct ControllerConfig {
  control::ControllerSettings routing;
  Peers peers;             ///< whose addresses are fixed. The others' are learned
  bool discovers = false;  ///< listens to SAP
};

class Controller final : public platform::Host {
 public:
  Controller(ControllerConfig config, const platform::Platform& platform, platform::Network& network);

  control::ControllerApi& desk() { return controller_; }

  void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) override;
  void on_departure(Leg, platform::StampTag, LocalTime) override {}
  void on_carrier(Leg, bool) override {}
  LocalTime run() override;

 private:
  platform::Reporter& reporter_;
  platform::Disk& store_;
  platform::Clock& clock_;
  platform::Network& network_;
  AddressBook addresses_;
  RouteOutlet outlet_;
  control::Controller controller_;
};

}  // namespace corvane::nodes

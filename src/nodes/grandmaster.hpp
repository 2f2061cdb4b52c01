// A grandmaster: a host that does nothing but keep show time, and lead it when elected.
#pragma once

#include "nodes/timekeeper.hpp"

namespace corvane::nodes {

class Grandmaster : public platform::Host {
 public:
  Grandmaster(const timing::Settings& settings, const platform::Platform& platform, platform::Network& network)
      : timekeeper_(settings, platform, network) {}

  void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) override {
    if (Timekeeper::wants(datagram)) timekeeper_.on_datagram(port_of(leg), datagram, arrived);
  }
  void on_departure(Leg leg, platform::StampTag tag, LocalTime departed) override {
    timekeeper_.on_departure(port_of(leg), tag, departed);
  }
  void on_carrier(Leg leg, bool up) override { timekeeper_.on_carrier(port_of(leg), up); }
  LocalTime run() override { return timekeeper_.run(); }

 private:
  HostTimekeeper timekeeper_;
};

}  // namespace corvane::nodes

// A grandmaster: a host that does nothing but keep show time, and lead it when elected.
#pragma once

#include "nodes/herald.hpp"
#include "nodes/timekeeper.hpp"

namespace corvane::nodes {

class Grandmaster : public platform::Host {
 public:
  Grandmaster(const timing::Settings& settings, const HeraldConfig& herald, const AddressBook& addresses,
              const platform::Platform& platform, platform::Network& network)
      : clock_(platform.clock),
        timekeeper_(settings, platform, network),
        outlet_(addresses, platform, network),
        herald_(herald, 2, platform, outlet_) {}

  void reconfigure(const timing::Settings& settings, std::vector<Uid> controllers) {
    timekeeper_.reconfigure(settings);
    herald_.set_controllers(std::move(controllers));
  }

  Timekeeper& timekeeper() { return timekeeper_; }

  void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) override {
    if (HostTimekeeper::wants(datagram)) timekeeper_.on_datagram(port_of(leg), datagram, arrived);
    if (RouteOutlet::wants(datagram)) herald_.on_datagram(datagram, &timekeeper_);
  }
  void on_departure(Leg leg, platform::StampTag tag, LocalTime departed) override {
    timekeeper_.on_departure(port_of(leg), tag, departed);
  }
  void on_carrier(Leg leg, bool up) override {
    timekeeper_.on_carrier(port_of(leg), up);
    herald_.on_carrier(port_of(leg), up);
  }
  LocalTime run() override {
    const LocalTime due = timekeeper_.run();
    if (herald_.has_news(timekeeper_)) {
      herald_.bulletin().calendar_error.reset();
      if (const auto& show = timekeeper_.timeline(); show && timekeeper_.is_time_of_day())
        herald_.bulletin().calendar_error = clock_.calendar() - show->show_time(clock_.now());
      herald_.send();
    }
    return std::min(due, herald_.due());
  }

 private:
  platform::Clock& clock_;
  HostTimekeeper timekeeper_;
  RouteOutlet outlet_;
  Herald herald_;
};

}  // namespace corvane::nodes

// A grandmaster: a host that does nothing but keep show time, and lead it when elected.
#pragma once

#include "nodes/status_reporter.hpp"
#include "nodes/timekeeper.hpp"
#include "timing/settings.hpp"

namespace corvane::nodes {

class Grandmaster : public platform::Host {
 public:
  Grandmaster(const timing::Settings& settings, const StatusReporterConfig& herald, const AddressBook& addresses,
              const platform::Platform& platform, platform::Network& network)
      : clock_(platform.clock),
        timekeeper_(settings, platform, network),
        outlet_(addresses, platform, network),
        status_reporter_(herald, 2, platform, outlet_) {}

  void reconfigure(const timing::Settings& settings, std::vector<Uid> controllers) {
    timekeeper_.reconfigure(settings);
    status_reporter_.set_controllers(std::move(controllers));
  }

  Timekeeper& timekeeper() { return timekeeper_; }

  void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) override {
    if (HostTimekeeper::wants(datagram)) timekeeper_.on_datagram(port_of(leg), datagram, arrived);
    if (RouteOutlet::wants(datagram)) status_reporter_.on_datagram(datagram, &timekeeper_);
  }
  void on_departure(Leg leg, platform::StampTag tag, LocalTime departed) override {
    timekeeper_.on_departure(port_of(leg), tag, departed);
  }
  void on_carrier(Leg leg, bool up) override {
    timekeeper_.on_carrier(port_of(leg), up);
    status_reporter_.on_carrier(port_of(leg), up);
  }
  LocalTime run() override {
    const LocalTime due = timekeeper_.run();
    if (status_reporter_.has_news(timekeeper_)) {
      status_reporter_.report().calendar_error.reset();
      if (const auto& show = timekeeper_.timeline(); show && timekeeper_.is_time_of_day())
        status_reporter_.report().calendar_error = clock_.calendar() - show->show_time(clock_.now());
      status_reporter_.send();
    }
    return std::min(due, status_reporter_.due());
  }

 private:
  platform::Clock& clock_;
  HostTimekeeper timekeeper_;
  RouteOutlet outlet_;
  StatusReporter status_reporter_;
};

}  // namespace corvane::nodes

#include "nodes/timekeeper.hpp"

namespace corvane::nodes {

Timekeeper::Timekeeper(const timing::Settings&, const platform::Platform&, TimingPorts&) {}
void Timekeeper::on_datagram(PortId, const wire::Datagram&, LocalTime) {}
void Timekeeper::on_departure(PortId, platform::StampTag, LocalTime) {}
void Timekeeper::on_carrier(PortId, bool) {}
LocalTime Timekeeper::run() { return LocalTime::never(); }

HostTimekeeper::HostTimekeeper(const timing::Settings& settings, const platform::Platform& platform,
                               platform::Network& network)
    : Timekeeper(settings, platform, *this), network_(network) {}

void HostTimekeeper::send_timing(PortId port, const wire::Datagram& datagram, platform::StampTag tag) {
  network_.send(leg_of(port), datagram, tag);
}

}  // namespace corvane::nodes

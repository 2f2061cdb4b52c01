#include "physics/modelled_ports.hpp"

#include <algorithm>

namespace corvane::physics {
namespace {

std::vector<Cable> cables_of(const Backplane& backplane, NodeId node, std::span<const PortId> tapped) {
  const std::size_t ports = backplane.show.nodes[node].ports.size();
  std::vector<Cable> cables;
  cables.reserve(ports);
  for (PortId port = 0; port < ports; ++port)
    cables.emplace_back(backplane, show::LinkEnd{node, port}, std::ranges::count(tapped, port) > 0);
  return cables;
}

}  // namespace

ModelledPorts::ModelledPorts(const Backplane& backplane, NodeId node, std::span<const PortId> tapped,
                             Oscillator& oscillator, Random stamp_noise)
    : backplane_(backplane),
      oscillator_(oscillator),
      cables_(cables_of(backplane, node, tapped)),
      bank_(
          fabric::specs_of(backplane.show, node), [this](PortId port) -> fabric::Line& { return cables_[port]; },
          backplane.frames, *this),
      stamp_noise_(stamp_noise),
      kernel_noise_(stamp_noise),
      written_(cables_.size()) {}

// The stamps of media are spared the noise.
LocalTime ModelledPorts::stamp_media(PortId port, Bytes outline, TrueTime arrives) {
  if (arrivals_) arrivals_->note(port, outline);
  return oscillator_.read(arrives);
}

LocalTime ModelledPorts::stamp_arrival(TrueTime at) {
  const LocalTime reading = oscillator_.read(at);
  return backplane_.stamps == Stamps::phy ? stamp_noise_.by_phy(reading, backplane_.show.stamp_noise)
                                          : stamp_noise_.with_faults(reading);
}

LocalTime ModelledPorts::stamp_departure(TrueTime at) {
  return stamp_arrival(at - (backplane_.stamps == Stamps::modelled_kernel ? kernel_noise_.draw(at) : 0ns));
}

void ModelledPorts::begin_fault(const BeginLinkFault& order, Random random) {
  const TrueTime now = backplane_.witness.now();
  cables_[order.port].begin_fault(order, random, now);
  bank_.stir(order.port, now);
}

void ModelledPorts::end_fault(evidence::FaultId id) {
  for (Cable& cable : cables_) cable.end_fault(id);
  stamp_noise_.end_fault(id);
}

void ModelledPorts::write_counters(bool must_write) {
  if (arrivals_) arrivals_->sweep();
  for (PortId port = 0; port < bank_.count(); ++port) {
    const evidence::PortCounters counters = bank_.counters(port);
    const std::uint64_t frames = counters.frames_in + counters.frames_out + counters.overflowed + counters.no_carrier;
    const std::uint64_t digest = 2 * frames + counters.carrier;
    if (std::exchange(written_[port], digest) != digest || (must_write && port == 0))
      backplane_.witness.write(counters);
  }
}

}  // namespace corvane::physics

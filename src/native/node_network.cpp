#include "native/node_network.hpp"

#include <spdlog/spdlog.h>

#include "native/kernel_leg.hpp"
#include "native/memory_leg.hpp"
#include "native/shared_wake.hpp"

namespace corvane::native {
namespace {

Result<Interface> find_interface(Leg leg, const PerLeg<std::string>& names, PerLeg<wire::Ipv4> fixed) {
  Result<Interface> found = Interface::find(names[leg], fixed[leg]);
  if (found) return found;
  const std::string trouble = fmt::format("--{}: {}", name(leg), found.error().message);
  if (!is_jack(names[other(leg)])) {
    if (const Result<Interface> rest = Interface::find(names[other(leg)], fixed[other(leg)]); !rest)
      return fail("{}; --{}: {}", trouble, name(other(leg)), rest.error().message);
  }
  spdlog::warn("it starts on {} alone; {}", name(other(leg)), trouble);
  return Interface::named(names[leg], fixed[leg]);
}

}  // namespace

Result<std::unique_ptr<NodeNetwork>> NodeNetwork::open(const Settings& settings) {
  const PerLeg<std::string>& names = settings.interfaces;
  if (is_jack(names.red) && names.red == names.blue)
    return fail("--red and --blue are both {}; give a jack of each colour's switch", names.red);
  // On the wrong network a leg finds the time, and none of its streams.
  for (const auto& [leg, other] : {std::pair(Leg::red, Leg::blue), std::pair(Leg::blue, Leg::red)}) {
    if (is_jack(names[leg]) && names[leg].ends_with(fmt::format(".{}", name(other))))
      return fail("--{0} {1} is a jack of {2}'s switch; give one that ends in .{0}", name(leg), names[leg],
                  name(other));
  }
  std::unique_ptr<NodeNetwork> network(new NodeNetwork);
  for (const Leg leg : kLegs) {
    Result<std::unique_ptr<NetworkLeg>> opened = network->open_leg(leg, settings);
    if (!opened) return tl::unexpected(opened.error());
    network->legs_[leg] = std::move(*opened);
  }
  for (const Leg leg : kLegs) spdlog::info("{} is {}", name(leg), network->legs_[leg]->describe());
  if (!is_jack(names.red) && !is_jack(names.blue)) network->exit_probe_.emplace(names);
  network->is_on_memory_ports_ = is_jack(names.red) && is_jack(names.blue);
  return network;
}

Result<std::unique_ptr<NetworkLeg>> NodeNetwork::open_leg(Leg leg, const Settings& settings) {
  if (is_jack(settings.interfaces[leg])) {
    return std::make_unique<MemoryLeg>(leg, settings.interfaces[leg],
                                       settings.port_stamps != nullptr ? *settings.port_stamps : exact_stamps_);
  }
  Result<Interface> interface = find_interface(leg, settings.interfaces, settings.fixed_addresses);
  if (!interface) return tl::unexpected(interface.error());
  Result<Descriptor> claim = interface->claim(leg);
  if (!claim) return tl::unexpected(claim.error());
  return std::make_unique<KernelLeg>(leg, std::move(*interface), std::move(*claim),
                                     KernelLeg::Settings{settings.fixed_addresses[leg], settings.sockets_only}, woken_);
}

void NodeNetwork::follow_latency(TrueTime now) {
  const Duration settled = shortest_latency_.update(now, told_latency_);
  wake_interval_.set(choose_wake_interval(settled, {legs_.red->switches_latency(), legs_.blue->switches_latency()}));
}

void NodeNetwork::wait(TrueTime until, Sleep sleep) {
  watched_.assign(1, woken_.to_watch());
  for (const Leg leg : kLegs) until = std::min(until, legs_[leg]->watch(watched_, sleep));
  const TrueTime now = machine_now();
  follow_latency(now);
  if (wake_interval() > 0ns) {
    until = on_wake_grid(until, now, wake_interval());
  } else if (is_on_memory_ports_ && sleep == Sleep::through_timing) {
    until = with_lane(until, now, lane_woke_.get());
  }
  wait_for(watched_, until - now);
}

void NodeNetwork::collect(Turn& turn) {
  if (watched_.front().revents != 0) woken_.clear();
  for (const Leg leg : kLegs) legs_[leg]->collect(std::span(watched_).subspan(1), turn);
}

std::optional<Error> NodeNetwork::take_trouble() {
  const std::optional<Error> red = legs_.red->take_trouble();
  return red ? red : legs_.blue->take_trouble();
}

void NodeNetwork::listen(std::uint16_t udp_port) {
  for (const Leg leg : kLegs) legs_[leg]->listen(udp_port);
}

PerLeg<std::uint64_t> NodeNetwork::cards() const {
  return {legs_.red->hardware_address(), legs_.blue->hardware_address()};
}

// Nothing answers for a node on a memory port once it has ended.
bool NodeNetwork::has_stopped(PerLeg<wire::Ipv4> addresses, PerLeg<std::uint64_t> cards) {
  return exit_probe_ && exit_probe_->has_stopped(addresses, cards, machine_now());
}

void NodeNetwork::count_discard(PortId port, platform::Discard why) {
  evidence::PortCounters& counters = legs_[leg_of(port)]->counters();
  ++(why == platform::Discard::malformed ? counters.malformed : counters.unwanted);
}

}  // namespace corvane::native

#include "netns/bridged_plant.hpp"

#include "base/overloaded.hpp"
#include "netns/ptp4l.hpp"
#include "physics/draws.hpp"

namespace corvane::netns {
namespace {

/// The checker allows this long from the conductor's record of an order to its effect.
constexpr Duration kOrderLag = 50ms;

/// The conductor numbers its faults from 1.
constexpr evidence::FaultId kFrozenSwitch = 0;

constexpr std::size_t kTapFrames = 32'768;

}  // namespace

std::optional<std::string_view> unsupported(const show::Event& event) {
  const auto* on_node = std::get_if<show::NodeEvent>(&event.action);
  if (!on_node) return std::nullopt;
  if (std::holds_alternative<show::Heat>(on_node->fault)) return "heat";
  if (std::holds_alternative<show::BadStamps>(on_node->fault)) return "bad-stamps";
  const auto* reference = std::get_if<show::ReferenceFault>(&on_node->fault);
  if (!reference) return std::nullopt;
  return reference->lost ? "reference-lost" : reference->ppm != 0 ? "reference-drift" : "reference-jump";
}

Result<std::unique_ptr<BridgedPlant>> BridgedPlant::open(const Parts& parts, BridgedNetwork& network,
                                                         FaultInjector& faults) {
  std::unique_ptr<BridgedPlant> plant(new BridgedPlant(parts, network, faults));
  std::error_code shown_below;
  std::filesystem::create_directories(parts.options.disks, shown_below);
  for (NodeId id = 0; id < parts.show.nodes.size(); ++id) {
    const show::Node& node = parts.show.nodes[id];
    if (node.role != show::Role::network_switch || node.ptp == timing::SwitchKind::unaware) continue;
    Result<std::vector<std::string>> command = ptp4l_command(parts.show, id, parts.options.disks);
    if (!command) return tl::unexpected(command.error());
    plant->ptp4l_[id] = std::move(*command);
  }
  return plant->open_tap().map([&] { return std::move(plant); });
}

Result<> BridgedPlant::open_tap() {
  std::vector<int> jacks;
  for (const LinkId link : parts().options.pcap) {
    jacks.push_back(network_.jack_of(parts().show.links[link].upper));
    jacks.push_back(network_.jack_of(parts().show.links[link].lower));
  }
  if (jacks.empty()) return {};
  return network_.cables().enter([&] {
    return FrameSocket::open_tap(jacks, kTapFrames).map([&](FrameSocket&& opened) { tap_ = std::move(opened); });
  });
}

BridgedPlant::Connection BridgedPlant::connection_of(NodeId host) const {
  return {{"red", "blue"}, network_.namespace_of(host).descriptor()};
}

Result<> BridgedPlant::start_switch(NodeId node) {
  if (!ptp4l_.contains(node)) return {};
  const std::vector<std::string>& command = ptp4l_[node];
  return start(node, {command.begin() + 1, command.end()}, {}, command[0].c_str(),
               network_.namespace_of(node).descriptor());
}

void BridgedPlant::power_off(NodeId node) {
  NativePlant::power_off(node);
  faults_.forget(node);
  for (PortId port = 0; port < parts().show.nodes[node].ports.size(); ++port) network_.set_carrier({node, port}, false);
}

// A bridge cannot be stopped, so a frozen switch keeps its carriers and loses all that it sends.
void BridgedPlant::set_frozen(NodeId node, bool frozen) {
  NativePlant::set_frozen(node, frozen);
  if (parts().show.nodes[node].role != show::Role::network_switch) return;
  if (!frozen) return faults_.end(node, kFrozenSwitch);
  for (PortId port = 0; port < parts().show.nodes[node].ports.size(); ++port) {
    faults_.begin(node, {kFrozenSwitch, port, clock().now(), show::Cut{}}, Random(0));
  }
}

void BridgedPlant::order(NodeId node, const physics::Order& order) {
  std::visit(Overloaded{
                 [&](const physics::SetCarrier& carrier) {
                   network_.set_carrier({node, carrier.port}, carrier.up);
                 },
                 [&](const physics::BeginLinkFault& fault) {
                   const Random random =
                       physics::draws(parts().options.seed, physics::Draw::link_fault, node, power_up_of(node).life);
                   faults_.begin(node, fault, random.fork(fault.id));
                 },
                 [&](const physics::EndFault& fault) { faults_.end(node, fault.id); },
                 [&](const auto&) { order_host(node, order); },
             },
             order);
}

Result<> BridgedPlant::check(const show::Event& event) const {
  const std::optional<std::string_view> word = unsupported(event);
  return word ? fail("--native has no modelled hardware, so it cannot make {}", *word) : Result<>{};
}

void BridgedPlant::settle(TrueTime since) {
  if (network_.has_changes()) {
    if (const Result<> applied = network_.apply(); !applied) failures_.push_back(applied.error().message);
    const TrueTime done = clock().now();
    if (done - since > kOrderLag) late_changes_.emplace_back(since - TrueTime{}, done - TrueTime{});
  }
  lost_frames_ += faults_.take_losses();
  NativePlant::settle(since);
}

show::LinkEnd BridgedPlant::switch_end(show::LinkEnd port) const {
  return parts().show.links[parts().show.nodes[port.node].ports[port.port]].upper;
}

void BridgedPlant::relay() {
  for (const auto& [node, record] : faults_.take_harms()) {
    const auto& harmed = std::get<evidence::Harmed>(record.fact);
    channel(switch_end({node, harmed.port}).node)
        .host_records()
        .write(rig::bytes_of(installed::HostRecord{node, harmed}));
  }
  if (!tap_) return;
  tap_->read(SIZE_MAX, [this](const FrameSocket::Arrival& tapped) {
    const show::LinkEnd end = switch_end(network_.port_at(tapped.interface).value());
    channel(end.node).taps().write(rig::bytes_of(installed::TappedFrame{tapped.at, end.port}), tapped.frame);
  });
  lost_taps_ += tap_->take_losses();
}

void BridgedPlant::measure(evidence::Measurements& measured) const {
  NativePlant::measure(measured);
  std::ranges::copy(failures_, std::back_inserter(measured.failures));
  if (lost_taps_ > 0) {
    measured.failures.push_back(fmt::format(
        "{} frames of --pcap are missing, because the launcher could not write them fast enough", lost_taps_.load()));
  }
  measured.datagrams_lost = lost_frames_;
  if (lost_frames_ > 0) {
    measured.warnings.push_back(
        fmt::format("overloaded: {} frames on faulty links were lost by no fault", lost_frames_));
  }
  measured.late_changes = late_changes_;
  if (late_changes_.empty()) return;
  const auto length = [](const auto& change) { return change.second - change.first; };
  const auto slowest = std::ranges::max(late_changes_, {}, length);
  measured.warnings.push_back(
      fmt::format("the kernel was slow to change a carrier or a filter: {:.0f} ms at worst, at {:.1f} s",
                  1000 * seconds(length(slowest)), seconds(slowest.first)));
}

}  // namespace corvane::netns

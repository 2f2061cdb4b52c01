#include "rig/patch_panel.hpp"

#include <random>

#include "rig/sieve.hpp"
#include "show/latency.hpp"

namespace corvane::rig {
namespace {

constexpr std::size_t kGatewayBacklogBytes = 16 << 20;

/// A switch that fills its bays all the same sends whole frames for a while.
constexpr std::uint32_t kSpareBays = 2;

}  // namespace

Result<PatchPanel> PatchPanel::open(const show::Show& show, std::span<const Demand> demands, const Settings& settings) {
  PatchPanel panel;
  std::random_device entropy;
  panel.run_ = RunToken{entropy()} << 32 | entropy();
  panel.settings_ = settings;
  panel.trace_cables(show);
  panel.sockets_.resize(panel.leads_.size());
  panel.rings_in_.resize(panel.leads_.size());
  panel.ring_pairs_.resize(panel.leads_.size());
  panel.freight_.resize(panel.leads_.size());
  for (NodeId node = 0; node < panel.leads_.size(); ++node) {
    const Result<> opened =
        panel.open_sockets(node, node == panel.gateway() ? kGatewayBacklogBytes : demands[node].backlog_bytes);
    if (!opened) return tl::unexpected(opened.error());
  }
  const Result<> laid = settings.cables == CableKind::memory ? panel.lay_rings(show) : Result<>{};
  return laid.map([&] { return std::move(panel); });
}

void PatchPanel::trace_cables(const show::Show& show) {
  leads_.resize(show.nodes.size() + 1);
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (!settings_.runs_here(node)) continue;
    for (const LinkId id : show.nodes[node].ports) {
      const auto inwards = show.links[id].lower.node == node ? show::Direction::down : show::Direction::up;
      leads_[node].push_back({show.links[id].from(inwards), {id, inwards}});
    }
  }
  if (!settings_.machine_slot) return;
  for (const fleet::Crossing& crossing : crossings_of(show, *settings_.machine_slot)) {
    const auto outwards =
        show.links[crossing.link].upper.node == crossing.near.node ? show::Direction::down : show::Direction::up;
    leads_[crossing.near.node][crossing.near.port].far = {gateway(), static_cast<PortId>(leads_.back().size())};
    leads_.back().push_back({crossing.near, {crossing.link, outwards}});
  }
}

Result<> PatchPanel::open_sockets(NodeId node, std::size_t backlog_bytes) {
  for (std::size_t room = 0; room < backlog_bytes && sockets_[node].size() < leads_[node].size();) {
    Result<CableSocket> socket = CableSocket::open(backlog_bytes);
    if (!socket) return tl::unexpected(socket.error());
    room += socket->backlog_bytes();
    sockets_[node].push_back(std::move(*socket));
  }
  return {};
}

Result<> PatchPanel::lay_rings(const show::Show& show) {
  const std::vector<show::LinkLoad> loads = show::link_loads(show, show.routes);
  for (NodeId node = 0; node < leads_.size(); ++node) ring_pairs_[node].resize(leads_[node].size());
  for (NodeId node = 0; node < leads_.size(); ++node) {
    for (PortId port = 0; const auto& [far, inwards] : leads_[node]) {
      const RingSize size = ring_size(show, inwards, loads[inwards.link][inwards.direction]);
      Result<SharedMemory> ring = SharedMemory::create(Ring::footprint(size.usual + size.reserve));
      if (!ring) return tl::unexpected(ring.error());
      ring_pairs_[node][port].sips = node != gateway() && show.nodes[node].role == show::Role::device;
      ring_pairs_[node][port].in_size = ring_pairs_[far.node][far.port].out_size = size;
      ring_pairs_[node][port++].in = ring->descriptor();
      ring_pairs_[far.node][far.port].out = ring->descriptor();
      rings_in_[node].push_back(std::move(*ring));
    }
  }
  if (!settings_.frame_refs) return {};
  return build_depot(show, Leg::red).and_then([&] { return build_depot(show, Leg::blue); });
}

// Red and blue share nothing, here as elsewhere.
Result<> PatchPanel::build_depot(const show::Show& show, Leg network) {
  const auto belongs = [&](NodeId node) {
    return node != gateway() && settings_.runs_here(node) && show.nodes[node].role == show::Role::network_switch &&
           show.nodes[node].network == network;
  };
  const std::vector<show::LinkLoad> loads = show::link_loads(show, show.routes);
  const double kept_s = seconds(Freight::keep_for(show::latencies(show).longest + kStaleMedia));
  std::vector<FreightPlan*> plans;
  std::uint32_t bays = 0;
  for (NodeId node = 0; node < gateway(); ++node) {
    if (!belongs(node) ||
        std::ranges::none_of(leads_[node], [&](const Lead& lead) { return belongs(lead.far.node); })) {
      continue;
    }
    FreightPlan& plan = *plans.emplace_back(&freight_[node].emplace());
    double bytes = 0;
    for (const auto& [far, inwards] : leads_[node]) {
      plan.trunks.push_back(belongs(far.node));
      if (belongs(far.node)) continue;
      plan.delivers |= far.node == gateway() || show.nodes[far.node].outputs > 0;
      bytes += loads[inwards.link][inwards.direction].bits_per_second / 8 * kept_s;
    }
    plan.bays = {bays, bytes == 0 ? 0 : kSpareBays + static_cast<std::uint32_t>(bytes / FrameStore::kBayBytes)};
    bays += plan.bays.count;
  }
  if (plans.empty()) return {};
  return SharedMemory::create(FrameStore::footprint(std::max(bays, 1u))).map([&](SharedMemory&& depot) {
    depot.touch();
    for (FreightPlan* plan : plans) plan->depot = depot.descriptor();
    depots_.push_back(std::move(depot));
  });
}

Result<> PatchPanel::stamp_arrivals() const {
  for (const std::vector<CableSocket>& sockets : sockets_) {
    for (const CableSocket& socket : sockets) {
      if (Result<> stamping = socket.stamp_arrivals(); !stamping) return stamping;
    }
  }
  return {};
}

Wiring PatchPanel::wiring_of(const show::Show& show, NodeId node) const {
  Wiring wiring{run_, settings_.bundle_bytes.value()};
  for (const CableSocket& socket : sockets_[node]) wiring.sockets.push_back(socket.descriptor());
  for (const auto& [far, inwards] : leads_[node]) {
    const std::vector<CableSocket>& sockets = sockets_[far.node];
    FarEnd& end =
        wiring.far_ends.emplace_back(FarEnd{sockets[far.port % sockets.size()].udp_port(), far.port, 1ns, far.node});
    if (settings_.lockstep || settings_.schedule == Schedule::relay || settings_.schedule == Schedule::chain)
      continue;  // Each turn is there to pass something on.
    end.tick = far.node == gateway() ? settings_.switch_tick_of(show) : settings_.tick_of(show, far.node);
  }
  return wiring;
}

std::vector<std::uint16_t> PatchPanel::udp_ports_of(NodeId node) const {
  std::vector<std::uint16_t> ports;
  for (const CableSocket& socket : sockets_[node]) ports.push_back(socket.udp_port());
  return ports;
}

std::uint64_t PatchPanel::overflowed(NodeId node) const {
  std::uint64_t datagrams = 0;
  for (const CableSocket& socket : sockets_[node]) datagrams += socket.overflowed();
  for (const SharedMemory& ring : rings_in_[node]) datagrams += Ring(ring.bytes()).lost();
  return datagrams;
}

std::optional<LinkId> PatchPanel::fullest_crossing() const {
  const std::vector<SharedMemory>& rings = rings_in_[gateway()];
  if (rings.empty()) return std::nullopt;
  const auto fullest = std::ranges::max_element(rings, {}, [](const auto& ring) { return Ring(ring.bytes()).lost(); });
  return leads_[gateway()][static_cast<std::size_t>(fullest - rings.begin())].inwards.link;
}

}  // namespace corvane::rig

#include "worlds/rig/patch_panel.hpp"

#include <random>

namespace corvane::rig {

Result<PatchPanel> PatchPanel::open(const show::Show& show, std::span<const Demand> demands, const Settings& settings) {
  PatchPanel panel;
  std::random_device entropy;
  panel.run_ = RunToken{entropy()} << 32 | entropy();
  panel.settings_ = settings;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    std::vector<CableSocket>& sockets = panel.sockets_.emplace_back();
    std::size_t room = 0;
    do {
      Result<CableSocket> socket = CableSocket::open(demands[node].backlog_bytes);
      if (!socket) return tl::unexpected(socket.error());
      room += socket->backlog_bytes();
      sockets.push_back(std::move(*socket));
    } while (room < demands[node].backlog_bytes && sockets.size() < show.nodes[node].ports.size());
  }
  panel.rings_in_.resize(show.nodes.size());
  panel.ring_pairs_.resize(show.nodes.size());
  const Result<> laid = settings.cables == CableKind::memory ? panel.lay_rings(show) : Result<>{};
  return laid.map([&] { return std::move(panel); });
}

Result<> PatchPanel::lay_rings(const show::Show& show) {
  const std::vector<show::LinkLoad> loads = show::link_loads(show, show.routes);
  for (NodeId node = 0; node < show.nodes.size(); ++node) ring_pairs_[node].resize(show.nodes[node].ports.size());
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    for (const LinkId id : show.nodes[node].ports) {
      const show::Link& link = show.links[id];
      const auto inwards = link.lower.node == node ? show::Direction::down : show::Direction::up;
      Result<SharedMemory> ring =
          SharedMemory::create(Ring::footprint(ring_bytes(show, {id, inwards}, loads[id][inwards])));
      if (!ring) return tl::unexpected(ring.error());
      ring_pairs_[node][link.to(inwards).port].in = ring->descriptor();
      ring_pairs_[link.from(inwards).node][link.from(inwards).port].out = ring->descriptor();
      rings_in_[node].push_back(std::move(*ring));
    }
  }
  return {};
}

Result<> PatchPanel::stamp_arrivals() const {
  for (const std::vector<CableSocket>& sockets : sockets_) {
    for (const CableSocket& socket : sockets) {
      if (const Result<> stamping = socket.stamp_arrivals(); !stamping) return stamping;
    }
  }
  return {};
}

Wiring PatchPanel::wiring_of(const show::Show& show, NodeId node) const {
  Wiring wiring{run_, settings_.bundle_bytes};
  for (const CableSocket& socket : sockets_[node]) wiring.sockets.push_back(socket.descriptor());
  for (const LinkId id : show.nodes[node].ports) {
    const show::Link& link = show.links[id];
    const show::LinkEnd& far = link.upper.node == node ? link.lower : link.upper;
    const std::vector<CableSocket>& sockets = sockets_[far.node];
    wiring.far_ends.push_back(
        {sockets[far.port % sockets.size()].udp_port(), far.port, settings_.tick_of(show, far.node)});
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

}  // namespace corvane::rig

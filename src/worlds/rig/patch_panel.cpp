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
  return panel;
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
  return datagrams;
}

}  // namespace corvane::rig

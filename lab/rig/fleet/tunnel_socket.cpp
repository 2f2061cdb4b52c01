#include "rig/fleet/tunnel_socket.hpp"

#include "native/host_clock.hpp"

namespace corvane::fleet {
namespace {

constexpr double kLeastBufferBytes = 32 << 20;

/// All that could still play. A gateway that is behind would only fall further behind by asking for it again.
std::size_t buffer_bytes(const show::Machine& machine, Duration latency) {
  const double bytes = static_cast<double>(machine.bits_per_second) / 8 * seconds(latency);
  return static_cast<std::size_t>(std::max(bytes, kLeastBufferBytes));
}

}  // namespace

Result<TunnelSocket> TunnelSocket::open(const MachineSlot& slot, Duration latency) {
  TunnelSocket made;
  for (const show::Machine& machine : slot.machines.list) {
    const Result<wire::Endpoint> address = trunk::resolve(machine.host, machine.port);
    if (!address) return fail("{}: {} as `host`", machine.name, address.error().message);
    made.addresses_.push_back(*address);
  }
  // A machine's own name often leads to loopback, so it listens there alone only when all the others are there too.
  wire::Endpoint own = made.addresses_[slot.here];
  const auto on_loopback = [](wire::Endpoint it) { return it.address.bits >> 24 == 127; };
  if (!std::ranges::all_of(made.addresses_, on_loopback)) own.address = {};

  auto socket = trunk::UdpSocket::open(own, buffer_bytes(slot.machine(), latency));
  if (!socket) return tl::unexpected(socket.error());
  made.socket_ = std::move(*socket);
  return made;
}

void TunnelSocket::send(MachineId to, Bytes datagram) const {
  copy_bytes(datagram, socket_->queue(addresses_[to], datagram.size()).data());
  socket_->send_queue();
}

std::optional<TunnelSocket::Datagram> TunnelSocket::receive() {
  const std::optional<trunk::UdpSocket::Datagram> datagram = socket_->receive();
  if (!datagram) return std::nullopt;
  const Duration age = native::machine_now() - datagram->arrived;
  return Datagram{datagram->bytes, rig::host_now() - age};
}

}  // namespace corvane::fleet

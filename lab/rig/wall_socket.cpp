#include "rig/wall_socket.hpp"
#include "base/log.hpp"

namespace corvane::native {
namespace {

constexpr Duration kBetweenLooks = 100ms;

/// A guest's flood must not keep the node from its turn.
constexpr int kMostFramesInATurn = 256;

}  // namespace

WallSocket::WallSocket(const std::string& name, const platform::Platform& platform, platform::Ports& ports)
    : clock_(platform.clock), reporter_(platform.reporter), ports_(ports), plugs_{{name + "-red"}, {name + "-blue"}} {}

void WallSocket::on_frame(PortId port, Bytes frame, LocalTime /*arrived*/) {
  const Plug& plug = plugs_[leg_of(port)];
  if (!plug.port || !plug.port->send(frame)) reporter_.discarded(port, platform::Discard::unwanted);
}

LocalTime WallSocket::run() {
  if (!looked_ || clock_.now() - *looked_ >= kBetweenLooks) {
    looked_ = clock_.now();
    for (const Leg leg : kLegs) look_for(plugs_[leg]);
  }
  for (const Leg leg : kLegs) take_frames(leg);
  return clock_.now();
}

void WallSocket::look_for(Plug& plug) {
  const auto index = static_cast<int>(if_nametoindex(plug.interface.c_str()));
  const bool is_new = std::exchange(plug.index, index) != index;
  if (is_new) plug.port.reset();
  if (index == 0 || plug.port) return;
  // A refusal may pass: a tap is busy until the program that made it has let go.
  if (Result<RawSocket> opened = RawSocket::attach_to(plug.interface, index)) {
    plug.port = std::move(*opened);
  } else if (is_new) {
    print_log("\ncorvane: {}\n", opened.error().message);
  }
}

void WallSocket::take_frames(Leg leg) {
  std::optional<RawSocket>& from = plugs_[leg].port;
  for (int taken = 0; from && taken < kMostFramesInATurn; ++taken) {
    const std::optional<Stamped> stamped = from->receive();
    if (!stamped) return;
    const Bytes frame = stamped->datagram.payload;
    if (frame.size() < wire::kEthernetHeaderSize) {
      reporter_.discarded(port_of(leg), platform::Discard::malformed);
    } else {
      ports_.send(port_of(leg), frame, platform::kNoStamp);
    }
  }
}

}  // namespace corvane::native

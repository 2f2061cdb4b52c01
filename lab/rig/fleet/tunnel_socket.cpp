#include "rig/fleet/tunnel_socket.hpp"

#include <netdb.h>
#include <sys/socket.h>

#include <array>

namespace corvane::fleet {
namespace {

constexpr int kBufferBytes = 32 << 20;
constexpr int kLargestBuffer = 512 << 20;

Result<sockaddr_in> address_of(const show::Machine& machine) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(machine.host.c_str(), nullptr, &wanted, &found); error != 0) {
    return fail("cannot find {}'s host \"{}\" ({}); give its IPv4 address as `host`", machine.name, machine.host,
                gai_strerror(error));
  }
  sockaddr_in address = *reinterpret_cast<const sockaddr_in*>(found->ai_addr);
  freeaddrinfo(found);
  address.sin_port = htons(machine.port);
  return address;
}

/// All that could still play. A gateway that is behind would only fall further behind by asking for it again.
int inbox_bytes(const show::Machine& machine, Duration latency) {
  const double bytes = static_cast<double>(machine.bits_per_second) / 8 * seconds(latency);
  return static_cast<int>(std::clamp<double>(bytes, kBufferBytes, kLargestBuffer));
}

bool set(const Descriptor& socket, int option, int value) {
  return setsockopt(socket.number(), SOL_SOCKET, option, &value, sizeof value) == 0;
}

/// The kernel stamps on the wall clock, which may be stepped, so the stamp only says how long ago it came.
Duration age_of(msghdr& message) {
  const cmsghdr* part = CMSG_FIRSTHDR(&message);
  if (!part || part->cmsg_type != SO_TIMESTAMPNS) return {};
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(part), sizeof stamp);
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - stamp.tv_sec * 1s - stamp.tv_nsec * 1ns;
  return age > 0ns && age < 1min ? age : 0ns;
}

}  // namespace

Result<TunnelSocket> TunnelSocket::open(const MachineSlot& berth, Duration latency) {
  TunnelSocket made;
  for (const show::Machine& machine : berth.machines.list) {
    const Result<sockaddr_in> address = address_of(machine);
    if (!address) return tl::unexpected(address.error());
    made.addresses_.push_back(*address);
  }
  // A machine's own name often leads to loopback, so it listens there alone only when all the others are there too.
  sockaddr_in own = made.addresses_[berth.here];
  const auto on_loopback = [](const sockaddr_in& address) { return ntohl(address.sin_addr.s_addr) >> 24 == 127; };
  if (!std::ranges::all_of(made.addresses_, on_loopback)) own.sin_addr.s_addr = htonl(INADDR_ANY);

  made.socket_ = Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!made.socket_ || bind(made.socket_.number(), reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0) {
    return refused(fmt::format("listen for the other machines on UDP port {}", berth.machine().port));
  }
  const int inbox = inbox_bytes(berth.machine(), latency);
  if (!set(made.socket_, SO_RCVBUFFORCE, inbox)) set(made.socket_, SO_RCVBUF, inbox);
  if (!set(made.socket_, SO_SNDBUFFORCE, kBufferBytes)) set(made.socket_, SO_SNDBUF, kBufferBytes);
  set(made.socket_, SO_TIMESTAMPNS, 1);
  return made;
}

void TunnelSocket::send(MachineId to, Bytes datagram) const {
  sendto(socket_.number(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&addresses_[to]),
         sizeof(sockaddr_in));
}

std::optional<TunnelSocket::Datagram> TunnelSocket::receive() {
  alignas(cmsghdr) std::array<std::uint8_t, 64> stamp{};
  iovec buffer{inbox_.data(), inbox_.size()};
  msghdr message{.msg_iov = &buffer, .msg_iovlen = 1, .msg_control = stamp.data(), .msg_controllen = stamp.size()};
  const ssize_t size = recvmsg(socket_.number(), &message, 0);
  if (size < 0) return std::nullopt;
  const Duration age = age_of(message);
  return Datagram{Bytes(inbox_).first(static_cast<std::size_t>(size)), rig::host_now() - age};
}

}  // namespace corvane::fleet

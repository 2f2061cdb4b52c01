#include "rig/held_port.hpp"

#include <netdb.h>

#include <memory>

namespace corvane::rig {

Result<HeldPort> HeldPort::hold(const std::string& host, std::uint16_t port) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found)) {
    return fail("cannot listen on {}: {}", host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> address(found, freeaddrinfo);
  Descriptor socket(::socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  setsockopt(socket.number(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(socket.number(), found->ai_addr, found->ai_addrlen) != 0) {
    return refused(fmt::format("listen on {}:{}", host, port));
  }
  getsockname(socket.number(), found->ai_addr, &found->ai_addrlen);
  // The port is in the same place in both families' addresses.
  return HeldPort{std::move(socket), ntohs(reinterpret_cast<sockaddr_in*>(found->ai_addr)->sin_port)};
}

}  // namespace corvane::rig

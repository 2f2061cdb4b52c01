// Small conveniences for calling the kernel's networking.
#pragma once

#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <span>
#include <string>

#include "base/time.hpp"
#include "os/descriptor.hpp"
#include "wire/datagram.hpp"

namespace corvane::native {

inline sockaddr_in socket_address(wire::Endpoint endpoint) {
  return {AF_INET, htons(endpoint.port), {htonl(endpoint.address.bits)}};
}

template <class T>
bool set_option(const Descriptor& socket, int level, int name, const T& value) {
  return setsockopt(socket.number(), level, name, &value, sizeof value) == 0;
}

/// To a tenth of a second of a few hundred streams. Without privilege the kernel may allow less.
inline void enlarge_buffers(const Descriptor& socket) {
  constexpr int kBytes = 32 << 20;
  if (!set_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, kBytes)) set_option(socket, SOL_SOCKET, SO_RCVBUF, kBytes);
  if (!set_option(socket, SOL_SOCKET, SO_SNDBUFFORCE, kBytes)) set_option(socket, SOL_SOCKET, SO_SNDBUF, kBytes);
}

inline void wait_for(std::span<pollfd> watched, Duration longest) {
  longest = std::max(0ns, longest);
  const timespec timeout{longest / 1s, (longest % 1s).count()};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
}

/// Whether the last wait_for() found `wanted`'s descriptor ready.
inline bool is_ready(std::span<const pollfd> polled, const pollfd& wanted) {
  return std::ranges::any_of(polled, [&](const pollfd& each) { return each.fd == wanted.fd && each.revents != 0; });
}

inline ifreq request_for(const std::string& interface, void* data = nullptr) {
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = static_cast<char*>(data);
  return request;
}

}  // namespace corvane::native

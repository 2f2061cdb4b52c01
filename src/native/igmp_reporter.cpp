#include "native/igmp_reporter.hpp"

#include <netinet/ip.h>

#include <array>

namespace corvane::native {

void IgmpReporter::open(int index) {
  constexpr std::array<std::uint8_t, 4> kRouterAlert{IPOPT_RA, 4};  // RFC 3376 section 4
  Descriptor opened(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_IGMP));
  // A raw socket also gets a copy of every IGMP message. This one is never read, so it has the least buffer.
  const bool is_usable = index != 0 && opened && set_option(opened, SOL_SOCKET, SO_RCVBUF, 0) &&
                         set_option(opened, IPPROTO_IP, IP_MULTICAST_IF, ip_mreqn{.imr_ifindex = index}) &&
                         set_option(opened, IPPROTO_IP, IP_MULTICAST_LOOP, 0) &&
                         set_option(opened, IPPROTO_IP, IP_TOS, IPTOS_PREC_INTERNETCONTROL) &&
                         set_option(opened, IPPROTO_IP, IP_OPTIONS, kRouterAlert);
  socket_ = is_usable ? std::move(opened) : Descriptor();
}

void IgmpReporter::add(wire::Membership membership) {
  if (report_.full()) send();
  report_.add(membership, wire::ReportBuilder::Says::joined);
}

void IgmpReporter::send() {
  if (report_.empty()) return;
  const Bytes message = report_.finish(wire::kNoChallenge);
  const sockaddr_in routers = socket_address({wire::kAllIgmpRouters});
  if (socket_)
    sendto(socket_.number(), message.data(), message.size(), 0, reinterpret_cast<const sockaddr*>(&routers),
           sizeof routers);
}

}  // namespace corvane::native

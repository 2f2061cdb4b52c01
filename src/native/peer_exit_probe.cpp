#include "native/peer_exit_probe.hpp"

#include <linux/errqueue.h>
#include <net/if_arp.h>
#include <netinet/ip_icmp.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>

#include "wire/ptp.hpp"

namespace corvane::native {
namespace {

/// Linux refuses one sender no more often than once a second.
constexpr Duration kBetweenKnocks = 1100ms;

/// In turn, so that a firewall which rejects control traffic does not pass for an empty machine.
constexpr std::array<std::uint16_t, 2> kPorts{wire::kControlPort, wire::ptp::kGeneralPort};

/// That takes longer than a service needs to be started again.
constexpr int kRefusalsNeeded = 4;

}  // namespace

bool PeerExitProbe::has_stopped(PerLeg<wire::Ipv4> addresses, PerLeg<std::uint64_t> cards, TrueTime now) {
  const auto [entry, is_new] = visits_.try_emplace({addresses.red, addresses.blue});
  Visit& visit = entry->second;
  if (!is_new && now - visit.knocked < kBetweenKnocks) return false;

  // After a break in the asking, the node may have run since the last answer.
  bool is_refused = !is_new && now - visit.knocked < 2 * kBetweenKnocks;
  for (const Leg leg : kLegs) {
    read_refusals(leg);
    is_refused &= refused_[leg].contains({addresses[leg], visit.udp_port});
    is_refused &= cards[leg] != 0 && card_at(leg, addresses[leg]) == cards[leg];
    for (const std::uint16_t udp_port : kPorts) refused_[leg].erase({addresses[leg], udp_port});
  }
  visit.refusals = is_refused ? visit.refusals + 1 : 0;
  if (visit.refusals == kRefusalsNeeded) {
    visits_.erase(entry);
    return true;
  }
  const std::uint16_t udp_port = kPorts[visit.refusals % kPorts.size()];
  const bool has_left = knock(Leg::red, {addresses.red, udp_port}) && knock(Leg::blue, {addresses.blue, udp_port});
  visit.udp_port = has_left ? udp_port : 0;
  visit.knocked = now;
  return false;
}

bool PeerExitProbe::knock(Leg leg, wire::Endpoint target) {
  Descriptor& it = sockets_[leg];
  if (!it) it = Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // The interface may have been plugged in again, under another number.
  const auto index = static_cast<int>(if_nametoindex(interfaces_[leg].c_str()));
  const in_pktinfo by{.ipi_ifindex = index};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof by)> control{};
  auto* message = reinterpret_cast<cmsghdr*>(control.data());
  *message = {.cmsg_len = CMSG_LEN(sizeof by), .cmsg_level = IPPROTO_IP, .cmsg_type = IP_PKTINFO};
  std::memcpy(CMSG_DATA(message), &by, sizeof by);
  sockaddr_in destination = socket_address(target);
  const msghdr header{&destination, sizeof destination, nullptr, 0, control.data(), control.size()};
  if (index == 0 || !set_option(it, IPPROTO_IP, IP_RECVERR, 1)) return false;
  // A refusal that has not been read makes the next send fail.
  for (int tries = 0; tries < 3; ++tries) {
    if (sendmsg(it.number(), &header, 0) >= 0) return true;
    read_refusals(leg);
  }
  return false;
}

void PeerExitProbe::read_refusals(Leg leg) {
  struct Refusal {
    sock_extended_err error;
    sockaddr_in from;
  };
  for (;;) {
    sockaddr_in target{};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(Refusal))> control{};
    msghdr header{&target, sizeof target, nullptr, 0, control.data(), control.size()};
    if (recvmsg(sockets_[leg].number(), &header, MSG_ERRQUEUE) < 0) return;
    Refusal refusal{};
    std::memcpy(&refusal, CMSG_DATA(reinterpret_cast<cmsghdr*>(control.data())), sizeof refusal);
    const auto& [error, from] = refusal;
    if (error.ee_origin == SO_EE_ORIGIN_ICMP && error.ee_type == ICMP_DEST_UNREACH &&
        error.ee_code == ICMP_PORT_UNREACH && from.sin_addr.s_addr == target.sin_addr.s_addr)
      refused_[leg].insert({{ntohl(target.sin_addr.s_addr)}, ntohs(target.sin_port)});
  }
}

/// Zero if the kernel knows none, as behind a router.
std::uint64_t PeerExitProbe::card_at(Leg leg, wire::Ipv4 address) const {
  arpreq request{};
  const sockaddr_in host = socket_address({address, 0});
  std::memcpy(&request.arp_pa, &host, sizeof host);
  interfaces_[leg].copy(request.arp_dev, sizeof request.arp_dev - 1);
  if (ioctl(sockets_[leg].number(), SIOCGARP, &request) != 0 || (request.arp_flags & ATF_COM) == 0) return 0;
  return load_be<std::uint64_t, 6>(reinterpret_cast<const std::uint8_t*>(request.arp_ha.sa_data));
}

}  // namespace corvane::native

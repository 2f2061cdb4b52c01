#include "native/netlink.hpp"

#include <algorithm>
#include <cstring>
#include <functional>

#include "native/system.hpp"

// After the C library's, with which they would clash.
#include <linux/ip.h>
#include <linux/netconf.h>
#include <linux/rtnetlink.h>

namespace corvane::native {
namespace {

constexpr int kStrict = 1;
constexpr int kLoose = 2;

/// Zero where `bytes` is too short.
template <class T>
T read_as(Bytes bytes) {
  T value{};
  if (bytes.size() >= sizeof value) std::memcpy(&value, bytes.data(), sizeof value);
  return value;
}

Bytes after(Bytes bytes, std::size_t length) { return bytes.subspan(std::min(NLMSG_ALIGN(length), bytes.size())); }

/// Of a message that begins with a `Head`. Empty if it has none of that type.
template <class Head>
Bytes attribute(Bytes message, int type) {
  for (Bytes rest = after(message, sizeof(Head));;) {
    const auto each = read_as<rtattr>(rest);
    if (each.rta_len < sizeof each || each.rta_len > rest.size()) return {};
    if (each.rta_type == type) return rest.first(each.rta_len).subspan(sizeof each);
    rest = after(rest, each.rta_len);
  }
}

/// Gives each message of the kernel's answer to `use`.
template <class Body>
Result<> ask_kernel(std::uint16_t type, std::uint16_t flags, const Body& body, const std::function<void(Bytes)>& use) {
  struct {
    nlmsghdr head;
    Body body;
  } const request{{sizeof request, type, static_cast<std::uint16_t>(NLM_F_REQUEST | flags)}, body};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (!kernel || send(kernel.number(), &request, sizeof request, 0) < 0) return refused("ask the kernel");
  for (std::vector<std::uint8_t> buffer(32 << 10);;) {
    const ssize_t size = recv(kernel.number(), buffer.data(), buffer.size(), MSG_DONTWAIT);
    if (size <= 0) return refused("ask the kernel");
    for (Bytes rest = Bytes(buffer).first(static_cast<std::size_t>(size)); !rest.empty();) {
      const auto head = read_as<nlmsghdr>(rest);
      const Bytes message = rest.first(head.nlmsg_len).subspan(sizeof head);
      if ((head.nlmsg_flags & NLM_F_DUMP_INTR) != 0) return fail("the kernel's list changed while it was read");
      if (head.nlmsg_type == NLMSG_DONE || head.nlmsg_type == NLMSG_ERROR) {
        const int error = -read_as<int>(message);
        return error == 0 ? Result<>() : fail("{}", std::generic_category().message(error));
      }
      use(message);
      rest = after(rest, head.nlmsg_len);
    }
  }
}

/// Zero, which is off, if the kernel does not say.
int path_filter_of(int index) {
  struct {
    netconfmsg head{AF_INET};
    alignas(RTA_ALIGNTO) rtattr which{RTA_LENGTH(sizeof(int)), NETCONFA_IFINDEX};
    int index;
  } const question{.index = index};
  int mode = 0;
  const auto note = [&](Bytes answer) { mode = read_as<int>(attribute<netconfmsg>(answer, NETCONFA_RP_FILTER)); };
  return ask_kernel(RTM_GETNETCONF, NLM_F_ACK, question, note) ? mode : 0;
}

}  // namespace

Result<std::vector<InterfaceAddress>> addresses_of(int interface_index) {
  std::vector<InterfaceAddress> addresses;
  const auto note = [&](Bytes answer) {
    if (std::cmp_not_equal(read_as<ifaddrmsg>(answer).ifa_index, interface_index)) return;
    const Bytes label = attribute<ifaddrmsg>(answer, IFA_LABEL);
    addresses.push_back({{ntohl(read_as<std::uint32_t>(attribute<ifaddrmsg>(answer, IFA_LOCAL)))},
                         {label.begin(), std::ranges::find(label, 0)}});
  };
  return ask_kernel(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{AF_INET}, note).map([&] { return std::move(addresses); });
}

Descriptor watch_interfaces() {
  Descriptor kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl groups{.nl_family = AF_NETLINK,
                           .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | 1U << (RTNLGRP_IPV4_NETCONF - 1)};
  return bind(kernel.number(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups) == 0 ? std::move(kernel)
                                                                                               : Descriptor();
}

Result<bool> loosen_path_filter(int interface_index) {
  // Linux goes by the greater of the machine's setting and the interface's.
  if (std::max(path_filter_of(NETCONFA_IFINDEX_ALL), path_filter_of(interface_index)) != kStrict) return false;
  struct {
    ifinfomsg head;
    rtattr families{4 * sizeof(rtattr) + sizeof(int), IFLA_AF_SPEC};
    rtattr family{3 * sizeof(rtattr) + sizeof(int), AF_INET};
    rtattr settings{2 * sizeof(rtattr) + sizeof(int), IFLA_INET_CONF};
    rtattr setting{sizeof(rtattr) + sizeof(int), IPV4_DEVCONF_RP_FILTER};
    int mode = kLoose;
  } const change{{.ifi_index = interface_index}};
  return ask_kernel(RTM_SETLINK, NLM_F_ACK, change, [](Bytes) {}).map([] { return true; });
}

}  // namespace corvane::native

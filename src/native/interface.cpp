#include "native/interface.hpp"

#include <arpa/inet.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/un.h>

#include "native/netlink.hpp"

namespace corvane::native {

wire::Ipv4 Interface::choose_address(const std::string& name, wire::Ipv4 preferred) {
  const auto addresses = addresses_of(static_cast<int>(if_nametoindex(name.c_str())));
  if (!addresses) return preferred;
  const bool names_a_label = name.find(':') != name.npos;
  const auto is_link_local = [](wire::Ipv4 it) { return it.bits >> 16 == wire::Ipv4::of(169, 254, 0, 0).bits >> 16; };
  wire::Ipv4 chosen;
  for (const auto& [address, label] : *addresses) {
    if (names_a_label && label != name) continue;
    if (address == preferred) return address;
    if (chosen == wire::Ipv4{} || (is_link_local(chosen) && !is_link_local(address))) chosen = address;
  }
  return chosen;
}

Result<Interface> Interface::find(const std::string& name, wire::Ipv4 fixed) {
  if (if_nametoindex(name.c_str()) == 0) return fail("there is no interface \"{}\"; `ip link` lists them", name);
  if (fixed != wire::Ipv4{} && choose_address(name, fixed) != fixed) {
    return fail("{0} lacks the address that the show gives this node; add it with: ip address add {1}/16 dev {0}", name,
                dotted(fixed));
  }
  return named(name, fixed);
}

Result<Interface> Interface::named(const std::string& name, wire::Ipv4 fixed) {
  Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!control) return refused("open a socket");
  return Interface(name, choose_address(name, fixed), std::move(control));
}

// A name in the abstract namespace belongs to the network namespace, and goes with the process however that ends.
Result<Descriptor> Interface::claim(Leg leg) const {
  Descriptor holder(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_un where{.sun_family = AF_UNIX};
  fmt::format_to_n(&where.sun_path[1], sizeof where.sun_path - 1, "corvane {} {} {}", corvane::name(leg), name_,
                   dotted(address_));
  const bool is_bound = holder && bind(holder.number(), reinterpret_cast<const sockaddr*>(&where), sizeof where) == 0;
  if (is_bound || errno != EADDRINUSE) return holder;
  return fail(
      "another node is running on {} with the same address; give each node a machine, a network namespace or "
      "fixed addresses of its own",
      name_);
}

LinkState Interface::state() const {
  ifreq request = request_for(name_);
  if (ioctl(control_.number(), SIOCGIFINDEX, &request) != 0) return {};
  const int index = request.ifr_ifindex;
  return {index, ioctl(control_.number(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_RUNNING) != 0};
}

std::uint64_t Interface::hardware_address() const {
  ifreq request = request_for(name_);
  if (ioctl(control_.number(), SIOCGIFHWADDR, &request) != 0) return 0;
  return load_be<std::uint64_t, 6>(reinterpret_cast<const std::uint8_t*>(request.ifr_hwaddr.sa_data));
}

}  // namespace corvane::native

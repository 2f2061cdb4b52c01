#include "worlds/native/memberships.hpp"

#include <netinet/in.h>

#include <algorithm>
#include <cstring>

#include "worlds/native/interface.hpp"

namespace corvane::native {

Result<> Memberships::join(wire::Membership membership) {
  const auto holds_it = [&](const Holder& holder) { return std::ranges::count(holder.held, membership) != 0; };
  if (std::ranges::any_of(holders_, holds_it)) return {};

  // One socket cannot take a group both from any source and from a named one.
  auto holder = std::ranges::find_if(holders_, [&](const Holder& each) {
    return each.held.size() < each.held.capacity() &&
           std::ranges::count(each.held, membership.group, &wire::Membership::group) == 0;
  });
  if (holder == holders_.end()) {
    Descriptor fresh(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (!fresh) return refused("open a socket");
    holder = holders_.insert(holder, {std::move(fresh)});
  }
  holder->held.push_back(membership);
  if (index_ != 0 && !tell_kernel(*holder, membership, true)) return refused("join " + dotted(membership.group));
  return {};
}

void Memberships::leave(wire::Membership membership) {
  for (Holder& holder : holders_) {
    const auto found = std::ranges::find(holder.held, membership);
    if (found == holder.held.end()) continue;
    holder.held.erase(found);
    if (index_ != 0) tell_kernel(holder, membership, false);
  }
}

Result<> Memberships::move_to(int index) {
  index_ = index;
  Result<> outcome;
  for (const Holder& old : std::exchange(holders_, {})) {
    for (const wire::Membership membership : old.held) {
      if (Result<> joined = join(membership); !joined) outcome = joined;
    }
  }
  return outcome;
}

bool Memberships::tell_kernel(const Holder& holder, wire::Membership membership, bool wanted) const {
  const sockaddr_in group = socket_address({membership.group});
  const sockaddr_in source = socket_address({membership.source});
  if (membership.any_source()) {
    const ip_mreqn request{.imr_multiaddr = group.sin_addr, .imr_ifindex = index_};
    return set_option(holder.socket, IPPROTO_IP, wanted ? IP_ADD_MEMBERSHIP : IP_DROP_MEMBERSHIP, request);
  }
  group_source_req request{.gsr_interface = static_cast<std::uint32_t>(index_)};
  std::memcpy(&request.gsr_group, &group, sizeof group);
  std::memcpy(&request.gsr_source, &source, sizeof source);
  return set_option(holder.socket, IPPROTO_IP, wanted ? MCAST_JOIN_SOURCE_GROUP : MCAST_LEAVE_SOURCE_GROUP, request);
}

}  // namespace corvane::native

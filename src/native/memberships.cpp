#include "native/memberships.hpp"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "native/local_groups.hpp"
#include "wire/address_text.hpp"

namespace corvane::native {
namespace {

bool set_membership(const Descriptor& socket, int index, wire::Membership membership, bool wanted) {
  const sockaddr_in group = socket_address({membership.group});
  const sockaddr_in source = socket_address({membership.source});
  if (membership.any_source()) {
    const ip_mreqn request{.imr_multiaddr = group.sin_addr, .imr_ifindex = index};
    return set_option(socket, IPPROTO_IP, wanted ? IP_ADD_MEMBERSHIP : IP_DROP_MEMBERSHIP, request);
  }
  group_source_req request{.gsr_interface = static_cast<std::uint32_t>(index)};
  std::memcpy(&request.gsr_group, &group, sizeof group);
  std::memcpy(&request.gsr_source, &source, sizeof source);
  return set_option(socket, IPPROTO_IP, wanted ? MCAST_JOIN_SOURCE_GROUP : MCAST_LEAVE_SOURCE_GROUP, request);
}

}  // namespace

Memberships::Memberships(std::string interface)
    : interface_(std::move(interface)), thread_([this](const std::stop_token& stop) { serve(stop); }) {}

Memberships::~Memberships() {
  thread_.request_stop();
  wake_thread();
}

void Memberships::ask(const Request& request) {
  if (!overflow_.empty() || !requests_.push(request)) overflow_.push_back(request);
  wake_thread();
}

bool Memberships::catch_up() {
  if (overflow_.empty()) return requests_.write_available() == kRoom;
  while (!overflow_.empty() && requests_.push(overflow_.front())) overflow_.pop_front();
  wake_thread();
  return false;
}

void Memberships::wake_thread() {
  ++wakes_;
  wakes_.notify_one();
}

void Memberships::serve(const std::stop_token& stop) {
  for (std::uint32_t seen = wakes_; !stop.stop_requested(); seen = wakes_) {
    requests_.consume_all([this](const Request& request) { carry_out(request); });
    reporter_.send();
    reports_directly_.reset();
    wakes_.wait(seen);
  }
}

void Memberships::carry_out(const Request& request) {
  const auto& [verb, membership, index] = request;
  if (verb == Verb::move) {
    index_ = index;
    reporter_.open(index);
    for (const Holder& old : std::exchange(holders_, {})) {
      for (const wire::Membership each : old.held) add(each);
    }
    return;
  }
  Holder* holder = holder_of(membership);
  if (holder == nullptr) return verb == Verb::join ? add(membership) : void();
  if (verb == Verb::join) return;
  if (verb == Verb::report_again && reports_directly()) return reporter_.add(membership);
  // IGMPv3 holds a leave back for some milliseconds, so a join that follows at once is all that it sends.
  set_membership(holder->socket, index_, membership, false);
  holder->held.erase(std::ranges::find(holder->held, membership));
  holder->is_full = false;
  if (verb == Verb::report_again) add(membership);
}

// The kernel repeats a report only if the group is left and joined. Each takes its one lock for all network settings,
// which other programs may hold for seconds, and between the two the group is lost.
bool Memberships::reports_directly() {
  if (!reports_directly_) reports_directly_ = reporter_.is_open() && speaks_igmp_v3(index_);
  return *reports_directly_;
}

Memberships::Holder* Memberships::holder_of(wire::Membership membership) {
  const auto holds_it = [&](const Holder& holder) { return std::ranges::count(holder.held, membership) != 0; };
  const auto found = std::ranges::find_if(holders_, holds_it);
  return found == holders_.end() ? nullptr : &*found;
}

void Memberships::add(wire::Membership membership) {
  // One socket cannot take a group both from any source and from a named one.
  const auto has_room = [&](const Holder& each) {
    return !each.is_full && each.held.size() < each.held.capacity() &&
           std::ranges::count(each.held, membership.group, &wire::Membership::group) == 0;
  };
  for (;;) {
    auto holder = std::ranges::find_if(holders_, has_room);
    if (holder == holders_.end())
      holder = holders_.insert(holder, {Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0))});
    const bool is_refused = index_ != 0 && !set_membership(holder->socket, index_, membership, true);
    holder->is_full = is_refused && errno == ENOBUFS && !holder->held.empty();
    if (holder->is_full) continue;
    if (is_refused) spdlog::warn("{}: {}", interface_, refused("join " + dotted(membership.group)).value().message);
    return holder->held.push_back(membership);
  }
}

}  // namespace corvane::native

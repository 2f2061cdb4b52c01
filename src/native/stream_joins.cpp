#include "native/stream_joins.hpp"

#include <bit>

#include "wire/stream_group.hpp"

namespace corvane::native {

StreamJoins::StreamJoins(const platform::Joins& all, std::vector<std::uint16_t> unicast_ports)
    : unicast_ports_(std::move(unicast_ports)) {
  all.for_each([this](wire::Endpoint group, wire::Ipv4 source) {
    if (wire::is_stream(group)) joins_.push_back({group, source});
  });
  slots_ = std::vector<Slot>(std::bit_ceil(2 * joins_.size() + 1));
  for (const Join& join : joins_) {
    std::size_t slot = first_slot(join.group.address);
    while (slots_[slot].group != wire::Ipv4{}) slot = next_slot(slot);
    slots_[slot].group = join.group.address;
    slots_[slot].source = join.source;
    slots_[slot].port = join.group.port;
  }
}

std::size_t StreamJoins::first_slot(wire::Ipv4 group) const {
  return next_slot(group.bits * 0x9e37'79b9'7f4a'7c15 >> 40);
}

// A join that names the sender is preferred.
bool StreamJoins::cover(const wire::Datagram& datagram, wire::Ipv4 own_address) const {
  const auto& [group, port] = datagram.destination;
  const wire::Ipv4 unnamed = platform::Joins::unnamed_source(datagram, own_address);
  const Slot* found = nullptr;
  for (std::size_t each = first_slot(group); slots_[each].group != wire::Ipv4{}; each = next_slot(each)) {
    const Slot& slot = slots_[each];
    if (slot.group != group || slot.port != port) continue;
    if (slot.source == unnamed || slot.source == datagram.source.address) found = &slot;
    if (slot.source == datagram.source.address) break;
  }
  if (found != nullptr && !found->heard.load(std::memory_order_relaxed))
    found->heard.store(true, std::memory_order_relaxed);
  return found != nullptr || (group == own_address && std::ranges::count(unicast_ports_, port) > 0);
}

}  // namespace corvane::native

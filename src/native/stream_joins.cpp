#include "native/stream_joins.hpp"

#include "wire/stream_group.hpp"

namespace corvane::native {

StreamJoins::StreamJoins(const platform::Joins& all) {
  all.for_each([this](wire::Endpoint group, wire::Ipv4 source) {
    if (wire::is_stream(group)) joins_.push_back({group, source});
  });
  heard_ = std::vector<std::atomic<bool>>(joins_.size());
  for (std::uint32_t each = 0; each < joins_.size(); ++each)
    numbers_[platform::Joins::key(joins_[each].group, joins_[each].source)] = each;
}

bool StreamJoins::cover(const wire::Datagram& datagram, wire::Ipv4 own_address) const {
  return hear(datagram.destination, datagram.source.address) ||
         hear(datagram.destination, platform::Joins::unnamed_source(datagram, own_address));
}

bool StreamJoins::hear(wire::Endpoint group, wire::Ipv4 source) const {
  const auto found = numbers_.find(platform::Joins::key(group, source));
  if (found == numbers_.end()) return false;
  std::atomic<bool>& heard = heard_[found->second];
  if (!heard.load(std::memory_order_relaxed)) heard.store(true, std::memory_order_relaxed);
  return true;
}

}  // namespace corvane::native

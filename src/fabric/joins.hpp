// The groups that a host has joined on one leg, counted, and so which multicast datagrams are meant for it.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "base/assert.hpp"
#include "wire/igmp.hpp"

namespace corvane::fabric {

class Joins {
 public:
  void add(wire::Endpoint group, wire::Ipv4 source) { ++counts_[key(group, source)]; }

  /// True when that was the membership's last join, on any UDP port.
  bool remove(wire::Endpoint group, wire::Ipv4 source) {
    const Key gone = key(group, source);
    const auto found = counts_.find(gone);
    CORVANE_ASSERT(found != counts_.end());
    if (--found->second == 0) counts_.erase(found);
    return std::none_of(counts_.begin(), counts_.end(), [&](auto& join) { return join.first.first == gone.first; });
  }

  /// A host hears its own datagrams only if it names itself as their source.
  bool cover(const wire::Datagram& datagram, wire::Ipv4 own_address) const {
    return counts_.contains(key(datagram.destination, datagram.source.address)) ||
           (datagram.source.address != own_address && counts_.contains(key(datagram.destination, {})));
  }

 private:
  using Key = std::pair<std::uint64_t, std::uint16_t>;

  static Key key(wire::Endpoint group, wire::Ipv4 source) {
    return {wire::Membership{group.address, source}.key(), group.port};
  }

  /// The table mixes the bits itself.
  struct Hash {
    std::size_t operator()(const Key& key) const { return key.first + key.second; }
  };

  boost::unordered_flat_map<Key, std::uint32_t, Hash> counts_;
};

}  // namespace corvane::fabric

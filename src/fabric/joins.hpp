// The groups that a host has joined on one leg, counted, and so which multicast datagrams are meant for it.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <utility>

#include "base/assert.hpp"
#include "wire/igmp.hpp"

namespace corvane::fabric {

class Joins {
 public:
  static constexpr wire::Ipv4 kThisHost = wire::Ipv4::of(127, 0, 0, 1);

  void add(wire::Endpoint group, wire::Ipv4 source) { ++counts_[key(group, source)]; }

  /// True when that was the membership's last join, on any UDP port.
  bool remove(wire::Endpoint group, wire::Ipv4 source) {
    const Key gone = key(group, source);
    const auto found = counts_.find(gone);
    CORVANE_ASSERT(found != counts_.end());
    if (--found->second == 0) counts_.erase(found);
    covered_ = {};
    return std::none_of(counts_.begin(), counts_.end(), [&](auto& join) { return join.first.first == gone.first; });
  }

  /// A host hears its own datagrams only if it names itself as their source.
  bool cover(const wire::Datagram& datagram, wire::Ipv4 own_address) const {
    const Key exact = key(datagram.destination, datagram.source.address);
    if (covered_ == exact) return true;
    if (!counts_.contains(exact)) {
      return counts_.contains(
          key(datagram.destination, datagram.source.address == own_address ? kThisHost : wire::Ipv4{}));
    }
    covered_ = exact;
    return true;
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

  mutable std::optional<Key> covered_;  ///< the last that was found: most hosts have one stream, and a cold cache
  boost::unordered_flat_map<Key, std::uint32_t, Hash> counts_;
};

}  // namespace corvane::fabric

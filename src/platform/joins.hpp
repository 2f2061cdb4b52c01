// The groups that a host has joined on one leg, counted, and so which multicast datagrams are meant for it.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <utility>

#include "base/assert.hpp"
#include "wire/igmp.hpp"

namespace corvane::platform {

class Joins {
 public:
  static constexpr wire::Ipv4 kThisHost = wire::Ipv4::of(127, 0, 0, 1);

  using Key = std::pair<std::uint64_t, std::uint16_t>;

  static Key key(wire::Endpoint group, wire::Ipv4 source) {
    return {wire::Membership{group.address, source}.key(), group.port};
  }

  /// The table mixes the bits itself.
  struct Hash {
    std::size_t operator()(const Key& key) const { return key.first + key.second; }
  };

  /// The source of the join that takes `datagram` without naming its sender's address.
  static wire::Ipv4 unnamed_source(const wire::Datagram& datagram, wire::Ipv4 own_address) {
    return datagram.source.address == own_address ? kThisHost : wire::Ipv4{};
  }

  void add(wire::Endpoint group, wire::Ipv4 source) { ++joins_[key(group, source)].count; }

  /// True when that was the membership's last join, on any UDP port.
  bool remove(wire::Endpoint group, wire::Ipv4 source) {
    const Key gone = key(group, source);
    const auto found = joins_.find(gone);
    CORVANE_ASSERT(found != joins_.end());
    if (--found->second.count == 0) joins_.erase(found);
    covered_ = {};
    return !has(group.address, source);
  }

  /// On any UDP port.
  bool has(wire::Ipv4 group, wire::Ipv4 source) const {
    const std::uint64_t wanted = wire::Membership{group, source}.key();
    return std::any_of(joins_.begin(), joins_.end(), [&](auto& join) { return join.first.first == wanted; });
  }

  /// A host hears its own datagrams only if it names itself as their source.
  bool cover(const wire::Datagram& datagram, wire::Ipv4 own_address) const {
    const Key exact = key(datagram.destination, datagram.source.address);
    if (covered_ == exact) return true;
    if (!hear(exact)) {
      return hear(key(datagram.destination, unnamed_source(datagram, own_address)));
    }
    covered_ = exact;
    return true;
  }

  /// For a datagram that another thread has taken.
  void note_heard(wire::Endpoint group, wire::Ipv4 source) const { hear(key(group, source)); }

  /// Calls `visit(group, source)` for each join.
  template <class Visit>
  void for_each(const Visit& visit) const {
    for (const auto& [joined, join] : joins_) visit(group_of(joined), source_of(joined));
  }

  /// Calls `visit(group, source, silences)` for each join. `silences` counts the calls in a row, this one included,
  /// at which nothing had come for that join since the call before.
  template <class Visit>
  void count_silences(const Visit& visit) {
    covered_ = {};
    for (auto& [joined, join] : joins_) {
      join.silences = std::exchange(join.heard, false) ? 0 : join.silences + 1;
      visit(group_of(joined), source_of(joined), join.silences);
    }
  }

  /// Begins a new period for for_each_quiet().
  void tick() {
    covered_ = {};
    ++ticks_;
  }

  /// Calls `visit(group, source)` for each join for which nothing has come in this period or in the one before.
  template <class Visit>
  void for_each_quiet(const Visit& visit) const {
    for (const auto& [joined, join] : joins_) {
      if (ticks_ - join.heard_in > 1) visit(group_of(joined), source_of(joined));
    }
  }

 private:
  static wire::Endpoint group_of(const Key& joined) {
    return {{static_cast<std::uint32_t>(joined.first >> 32)}, joined.second};
  }
  static wire::Ipv4 source_of(const Key& joined) { return {static_cast<std::uint32_t>(joined.first)}; }

  struct Join {
    std::uint32_t count = 0;
    std::uint32_t silences = 0;
    mutable bool heard = false;
    mutable std::uint32_t heard_in = 0;  ///< a count of ticks
  };

  bool hear(const Key& joined) const {
    const auto found = joins_.find(joined);
    if (found == joins_.end()) return false;
    found->second.heard = true;
    found->second.heard_in = ticks_;
    return true;
  }

  mutable std::optional<Key> covered_;  ///< the last that was found: most hosts have one stream, and a cold cache
  boost::unordered_flat_map<Key, Join, Hash> joins_;
  std::uint32_t ticks_ = 0;
};

}  // namespace corvane::platform

// Finds the subscriptions that a datagram is for. Control compiles it, and the engine only reads it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "media/subscription.hpp"
#include "wire/datagram.hpp"

namespace corvane::media {

class SubscriptionIndex {
 public:
  SubscriptionIndex() = default;
  explicit SubscriptionIndex(std::vector<Subscription*> subscriptions);

  std::span<Subscription* const> all() const { return subscriptions_; }

  /// Several subscriptions share a group while a route changes to another format, or to a corrected SDP.
  template <class Visit>
  void for_each_taker(Leg leg, const wire::Datagram& datagram, const Visit& visit) const {
    const std::uint64_t key = key_of(leg, datagram.destination);
    for (const Membership& each : memberships_from(key)) {
      if (each.key != key) return;
      if (each.source == datagram.source.address || each.source == wire::Ipv4{}) visit(*each.subscription);
    }
  }

  /// Asks the cache for what the next packet of every stream will need.
  void prefetch() const;

  /// The same and more, for a lane that is about to sleep.
  void forecast(Forecast& forecast, bool sweeps) const;

 private:
  struct Membership {
    std::uint64_t key;
    wire::Ipv4 source;  ///< or none, for any
    Subscription* subscription;
  };

  static constexpr std::uint64_t key_of(Leg leg, wire::Endpoint group) {
    return std::uint64_t{group.address.bits} << 32 | std::uint64_t{group.port} << 1 | port_of(leg);
  }

  std::span<const Membership> memberships_from(std::uint64_t key) const {
    // A console's streams come in no order that a branch could learn, so this search has none. It may end one short.
    auto found = memberships_.begin();
    for (auto left = std::ssize(memberships_); left > 1; left -= left / 2)
      found += (found[left / 2].key < key) * (left / 2);
    return {found != memberships_.end() && found->key < key ? found + 1 : found, memberships_.end()};
  }

  std::vector<Membership> memberships_;  ///< sorted
  std::vector<Subscription*> subscriptions_;
  std::size_t longest_packet_ = 0;
};

}  // namespace corvane::media

// Where the other ends of the control protocols are, on each network.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "wire/datagram.hpp"

namespace corvane::nodes {

using Peers = std::map<Uid, PerLeg<wire::Ipv4>>;

/// Any box of the plant can forge a beacon, and every report goes to every controller.
inline constexpr std::size_t kMostControllers = 8;

class AddressBook {
 public:
  /// An address is kept until it has been silent for this long, so that a replay from elsewhere diverts nothing.
  static constexpr Duration kTimeout = 1200ms;

  /// The `fixed` addresses never change.
  explicit AddressBook(const Peers& fixed) {
    for (const auto& [peer, addresses] : fixed) {
      for (const Leg leg : kLegs) entries_[peer][leg] = {addresses[leg], LocalTime::never()};
    }
  }

  /// From an authentic datagram. One that is proved to be no recording moves an address at once.
  void learn(Uid peer, Leg leg, wire::Ipv4 address, LocalTime now, bool is_proved = false) {
    std::optional<Entry>& entry = entries_[peer][leg];
    if (entry && entry->kept_until == LocalTime::never()) return;
    if (is_proved || !entry || entry->address == address || now >= entry->kept_until) entry = {address, now + kTimeout};
  }

  std::optional<wire::Ipv4> find(Uid peer, Leg leg) const {
    const auto found = entries_.find(peer);
    if (found == entries_.end() || !found->second[leg]) return std::nullopt;
    return found->second[leg]->address;
  }

  std::vector<Uid> peers() const {
    std::vector<Uid> all;
    for (const auto& [peer, legs] : entries_) all.push_back(peer);
    return all;
  }

 private:
  struct Entry {
    wire::Ipv4 address;
    LocalTime kept_until;
  };

  std::map<Uid, PerLeg<std::optional<Entry>>> entries_;
};

}  // namespace corvane::nodes

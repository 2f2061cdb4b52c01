// A switch's multicast table: which ports want each stream, and which neighbours to ask for it.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <span>
#include <vector>

#include "base/prefetch.hpp"
#include "fabric/querier.hpp"
#include "fabric/subscriber.hpp"

namespace corvane::fabric {

enum class PortKind : std::uint8_t {
  host,   ///< one of our own hosts, which may be routed its own streams
  trunk,  ///< another switch, to which joins are passed on
  guest,  ///< other people's gear
};

/// Nobody tells a switch where senders are. It asks every trunk for a new stream, and once the stream arrives it
/// withdraws the question from the others. If the stream falls silent it asks them all again.
class Multicast final : private Querier::Listener {
 public:
  Multicast(std::span<const PortKind> ports, std::uint64_t entropy, IgmpPorts& out);
  Multicast(const Multicast&) = delete;

  /// Calls `send(port)` once for each port that wants a packet. False when none does.
  template <class Send>
  bool forward(PortId ingress, wire::Membership packet, Send&& send);

  /// False when the message is of no use here.
  bool on_igmp(PortId port, const wire::IgmpMessage& message, LocalTime now);
  void on_carrier(PortId port, bool up, LocalTime now);

  LocalTime run(LocalTime now) { return now < due_ ? due_ : run_timers(now); }
  /// Before so many packets are forwarded. It does nothing if they would meet only a small part of the table.
  void prefetch(std::size_t packets) const {
    if (4 * packets < entries_.size()) return;
    for (const auto& entry : entries_) corvane::prefetch(&entry, sizeof entry);
  }

  bool has_news() const { return due_ == kAtOnce; }

 private:
  struct Port {
    PortKind kind;
    Querier querier;
    std::optional<Subscriber> subscriber;  ///< on a trunk

    LocalTime due() const { return std::min(querier.due(), subscriber ? subscriber->due() : LocalTime::never()); }
  };

  struct Entry {
    wire::Membership membership;
    std::optional<PortId> upstream;  ///< where its packets come in
    bool flowing = false;            ///< since the last sweep
    boost::container::small_vector<PortId, 12> members;
  };

  Entry* find(wire::Membership membership) {
    const auto found = entries_.find(membership.key());
    return found == entries_.end() ? nullptr : &found->second;
  }

  static std::uint64_t bit_of(wire::Ipv4 group) { return std::uint64_t{1} << group.bits % 64; }

  void on_membership(PortId port, wire::Membership membership, bool wanted) override;
  void found_upstream(Entry& entry, PortId port);
  void ask_trunks(const Entry& entry);
  void sweep();
  LocalTime run_timers(LocalTime now);

  std::vector<Port> ports_;
  std::vector<PortId> trunks_;
  boost::unordered_flat_map<std::uint64_t, Entry> entries_;
  std::uint64_t any_source_ = 0;  ///< a bit of each group that anyone has joined so. It spares most packets a search
  LocalTime sweep_due_ = kAtOnce;
  LocalTime due_ = kAtOnce;
};

template <class Send>
bool Multicast::forward(PortId ingress, wire::Membership packet, Send&& send) {
  bool sent = false;
  Entry* exact = packet.any_source() ? nullptr : find(packet);
  if (exact != nullptr) {
    if (!exact->upstream) [[unlikely]]
      found_upstream(*exact, ingress);
    exact->flowing |= exact->upstream == ingress;
    for (const PortId port : exact->members) {
      if (port == ingress && ports_[port].kind != PortKind::host) continue;
      send(port);
      sent = true;
    }
  }
  if ((any_source_ & bit_of(packet.group)) == 0) return sent;
  if (const Entry* any = find({packet.group, {}})) {
    for (const PortId port : any->members) {
      if (port == ingress || (exact != nullptr && std::ranges::binary_search(exact->members, port))) continue;
      send(port);
      sent = true;
    }
  }
  return sent;
}

}  // namespace corvane::fabric

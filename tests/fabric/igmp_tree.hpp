// A tree of multicast tables with subscribers at its leaves, whose IGMP a test can lose, delay and repeat.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "fabric/multicast.hpp"

namespace corvane::fabric {

class IgmpTree {
 public:
  using Id = std::size_t;
  static constexpr Duration kHop = 50us;

  struct Message {
    Id to;
    PortId port;
    std::vector<std::uint8_t> bytes;
  };

  /// Node n + 1 hangs from `parents[n]`. Nodes with no children are hosts.
  explicit IgmpTree(const std::vector<Id>& parents) : nodes_(parents.size() + 1) {
    for (Id child = 1; child < nodes_.size(); ++child) {
      const Id parent = parents[child - 1];
      nodes_[child].far_ends.emplace_back(parent, nodes_[parent].far_ends.size());
      nodes_[parent].far_ends.emplace_back(child, nodes_[child].far_ends.size() - 1);
      nodes_[parent].is_switch = true;
    }
    for (Id id = 0; id < nodes_.size(); ++id) restart(id);
  }

  /// When each copy of a message arrives.
  std::function<std::vector<Duration>(const Message&)> cable = [](const Message&) { return std::vector{kHop}; };

  /// Strips the challenge from every report, so that switches fall back on RFC 3376's timers.
  bool stock = false;

  bool is_host(Id id) const { return !nodes_[id].is_switch; }
  void set(Id host, wire::Membership membership, bool wanted) { nodes_[host].subscriber->set(membership, wanted); }
  void inject(const Message& message) { in_flight_.emplace(now_, message); }

  /// Of the one link above `child`.
  void carrier(Id child, bool up) {
    tell_carrier(child, 0, up);
    tell_carrier(nodes_[child].far_ends[0].first, nodes_[child].far_ends[0].second, up);
  }

  /// The neighbours are not told.
  void restart(Id id) {
    Node& node = nodes_[id];
    node.tree = this;
    std::vector<PortKind> kinds;
    for (const auto& [far, port] : node.far_ends) kinds.push_back(is_host(far) ? PortKind::host : PortKind::trunk);
    if (node.is_switch) {
      node.table.emplace(kinds, ++lives_, node);
    } else {
      node.subscriber.emplace(0, node);
    }
    for (PortId port = 0; port < kinds.size(); ++port) tell_carrier(id, port, true);
  }

  /// Sends one packet in no time, and returns every node that it reaches, as often as it does.
  std::multiset<Id> send(Id host, wire::Membership stream) {
    std::multiset<Id> reached;
    pass_on(host, 0, stream, reached);
    return reached;
  }

  /// Calls `each_millisecond` as a sender's clock would.
  void run_for(
      Duration span, const std::function<void()>& each_millisecond = [] {}) {
    for (const LocalTime end = now_ + span; now_ < end; now_ += kHop) {
      while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
        deliver(in_flight_.extract(in_flight_.begin()).mapped());
      }
      for (Node& node : nodes_) {
        if (node.is_switch) node.table->run(now_);
        if (!node.is_switch && now_ >= node.subscriber->due()) node.subscriber->run(now_);
      }
      if (now_.ns % 1'000'000 == 0) each_millisecond();
    }
  }

 private:
  struct Node : IgmpPorts {
    void send_igmp(PortId port, wire::Ipv4, Bytes bytes) override {
      Message message{far_ends[port].first, far_ends[port].second, {bytes.begin(), bytes.end()}};
      if (tree->stock && bytes[0] == 0x22) message.bytes[4] = 0;
      for (const Duration delay : tree->cable(message)) tree->in_flight_.emplace(tree->now_ + delay, message);
    }

    IgmpTree* tree = nullptr;
    bool is_switch = false;
    std::vector<std::pair<Id, PortId>> far_ends;
    std::optional<Multicast> table;
    std::optional<Subscriber> subscriber;
  };

  void tell_carrier(Id id, PortId port, bool up) {
    is_host(id) ? nodes_[id].subscriber->on_carrier(up) : nodes_[id].table->on_carrier(port, up, now_);
  }

  void deliver(const Message& message) {
    const auto parsed = wire::IgmpMessage::parse(message.bytes).value();
    if (is_host(message.to)) return nodes_[message.to].subscriber->on_query(parsed);
    nodes_[message.to].table->on_igmp(message.port, parsed, now_);
  }

  void pass_on(Id from, PortId port, wire::Membership stream, std::multiset<Id>& reached) {
    const auto far = nodes_[from].far_ends[port];
    reached.insert(far.first);
    if (is_host(far.first)) return;
    nodes_[far.first].table->forward(far.second, stream, [&](PortId out) { pass_on(far.first, out, stream, reached); });
  }

  std::vector<Node> nodes_;
  std::multimap<LocalTime, Message> in_flight_;
  LocalTime now_;
  std::uint64_t lives_ = 0;
};

}  // namespace corvane::fabric

// One network: two rings for each node, and the work of the one process that stands for all its switches.
#pragma once

#include <array>
#include <span>

#include "ring.hpp"
#include "shape.hpp"

namespace floor_plant {

/// A frame begins with this.
struct Label {
  std::uint32_t flow = 0;
  std::uint32_t period = 0;  ///< in which it was sent
  std::uint32_t number = 0;

  static Label in(const Ring::Entry& entry) {
    Label label;
    std::memcpy(&label, entry.frame(), sizeof label);
    return label;
  }
};

class Network {
 public:
  explicit Network(const Shape& shape) : free_at_(2 * (shape.leaves.size() + shape.uplinks.size())) {
    require(shape.leaves.size() <= kWords * kBits, "carry so many nodes");
    std::vector<std::size_t> sent(shape.nodes());
    std::vector<std::size_t> taken(shape.nodes());
    for (const Flow& flow : shape.flows) {
      const std::size_t bytes = (flow.bytes + Ring::length_of(0) + sizeof(Ring::Entry)) * flow.per_second;
      sent[flow.from] += bytes;
      for (const int node : flow.to) taken[node] += bytes;
      ways_.push_back(way_of(shape, flow));
    }
    for (const std::size_t bytes : sent) up_.emplace_back(bytes * kRingTime / kSecond);
    for (const std::size_t bytes : taken) down_.emplace_back(bytes * kRingTime / kSecond);
    leaves_at_.resize(free_at_.size());
  }

  void touch(int node) const {
    up_[node].touch();
    down_[node].touch();
  }

  // In a node's process.
  void send(int node, std::span<const std::uint8_t> frame) { up_[node].write({0, frame.size()}, frame.data()); }
  void flush(int node) {
    if (up_[node].is_published()) return;
    up_[node].publish();
    desk_->calls[node / kBits] |= std::uint64_t{1} << node % kBits;
    desk_->bell.ring();
  }
  void receive(int node, auto take) { down_[node].read(take); }

  /// In the switches' process. It first waits for a sender.
  void take_turn() {
    desk_->bell.wait(now() + 50 * kMs, [&] { return std::ranges::any_of(desk_->calls, std::identity{}); });
    for (std::size_t word = 0; word < kWords; ++word) {
      if (desk_->calls[word] == 0) continue;
      for (std::uint64_t calls = desk_->calls[word].exchange(0); calls != 0; calls &= calls - 1) {
        const Ns began = now();
        up_[kBits * word + std::countr_zero(calls)].read([&](const Ring::Entry& entry) { forward(entry, began); });
      }
    }
    for (Ring* ring : written_) ring->publish();
    written_.clear();
  }

 private:
  static constexpr Ns kRingTime = 64 * kMs;
  static constexpr std::size_t kWords = 16;
  static constexpr std::size_t kBits = 64;

  struct Desk {
    Bell bell;
    std::array<std::atomic<std::uint64_t>, kWords> calls;  ///< a bit for each node that has sent
  };

  /// One egress queue on a frame's way. The first is the sender's own.
  struct Hop {
    std::int16_t before;
    std::int16_t queue;
    std::int16_t receiver;  ///< or -1
  };

  /// Each node's cable, and then each switch's uplink, has an even queue that goes up and an odd one that goes down.
  static std::vector<Hop> way_of(const Shape& shape, const Flow& flow) {
    std::vector<Hop> way;
    const auto step = [&](int before, int queue, int receiver = -1) {
      const auto place = std::ranges::find(way, queue, &Hop::queue) - way.begin();
      using Short = std::int16_t;
      if (place == std::ssize(way))
        way.push_back({static_cast<Short>(before), static_cast<Short>(queue), static_cast<Short>(receiver)});
      return static_cast<int>(place);
    };
    for (const int receiver : flow.to) {
      std::vector<int> up = shape.switches_above(flow.from);
      std::vector<int> down = shape.switches_above(receiver);
      for (; !up.empty() && !down.empty() && up.back() == down.back(); down.pop_back()) up.pop_back();
      int last = step(-1, 2 * flow.from);
      for (const int at : up) last = step(last, 2 * (shape.nodes() + at));
      for (auto at = down.rbegin(); at != down.rend(); ++at) last = step(last, 2 * (shape.nodes() + *at) + 1);
      step(last, 2 * receiver + 1, receiver);
    }
    return way;
  }

  /// Each copy is stamped with when it would leave the last of the tree's queues, which all run at 10 Gb/s.
  void forward(const Ring::Entry& sent, Ns began) {
    constexpr std::size_t kAhead = 6;
    constexpr std::size_t kFraming = 24;
    const auto on_wire = static_cast<Ns>((sent.bytes + kFraming) * 8 / 10);
    const std::vector<Hop>& way = ways_[Label::in(sent).flow];
    for (std::size_t each = 0; each < way.size(); ++each) {
      if (each + kAhead < way.size() && way[each + kAhead].receiver >= 0)
        down_[way[each + kAhead].receiver].prepare_to_write(sent.bytes);
      const Hop hop = way[each];
      const Ns comes = hop.before < 0 ? began : leaves_at_[hop.before];
      leaves_at_[each] = free_at_[hop.queue] = std::max(comes, free_at_[hop.queue]) + on_wire;
      if (hop.receiver < 0) continue;
      Ring& ring = down_[hop.receiver];
      if (ring.is_published()) written_.push_back(&ring);
      ring.write({leaves_at_[each], sent.bytes}, sent.frame());
    }
  }

  Desk* desk_ = shared<Desk>();
  std::vector<Ring> up_;
  std::vector<Ring> down_;
  std::vector<std::vector<Hop>> ways_;  ///< by flow
  std::vector<Ns> free_at_;             ///< by queue
  std::vector<Ns> leaves_at_;           ///< by hop, for the present frame
  std::vector<Ring*> written_;
};

}  // namespace floor_plant

#include "physics/port_bank.hpp"

#include <algorithm>

namespace corvane::physics {
namespace {

/// From a frame's last bit to the egress queue, in a store-and-forward switch.
constexpr Duration kForwardingTime = 1us;

constexpr std::int64_t kStampTickNs = 8;

}  // namespace

PortBank::PortBank(const Backplane& backplane, NodeId node, std::span<const PortId> tapped, Oscillator& oscillator,
                   Random stamp_noise)
    : backplane_(backplane), oscillator_(oscillator), stamp_noise_(stamp_noise), kernel_noise_(stamp_noise) {
  const std::vector<LinkId>& links = backplane.show.nodes[node].ports;
  outputs_.reserve(links.size());
  for (PortId port = 0; port < links.size(); ++port) {
    const show::Link& link = backplane.show.links[links[port]];
    const auto direction = link.upper.node == node ? show::Direction::down : show::Direction::up;
    outputs_.emplace_back(backplane, link, direction, std::ranges::count(tapped, port) > 0, stamps_);
    inputs_.push_back({.picoseconds_per_byte = 8'000'000'000'000 / link.bits_per_second, .counters = {port}});
  }
  next_in_.assign(links.size(), TrueTime::never());
  next_out_ = next_in_;
  busy_.reserve(links.size());
  carrier_news_.reserve(2 * links.size());
  stamps_.reserve(4 * links.size());
}

void PortBank::reserve(std::size_t frames) {
  for (Input& input : inputs_) input.inbox.reserve(frames);
  for (Transmitter& output : outputs_) output.reserve(frames);
}

// ---- Out

void PortBank::send(PortId port, Bytes frame, platform::StampTag tag) {
  const bool passed_on = receiving_ != nullptr && frame.data() == receiving_->frame.bytes().data() &&
                         frame.size() == receiving_->frame.size();
  TrueTime ready = passed_on ? receiving_->at + kForwardingTime : own_at_;
  if (passed_on && ready >= missed_) ready = std::max(ready, passed_on_from_);
  outputs_[port].offer(passed_on ? Frame(receiving_->frame) : backplane_.frames.copy(frame), ready, tag);
  next_out_[port] = std::min(next_out_[port], ready);
}

void PortBank::transmit(PortRange ports, TrueTime horizon) {
  for (PortId port = ports.first; port < ports.end; ++port) {
    if (next_out_[port] <= horizon) next_out_[port] = outputs_[port].transmit(horizon);
  }
}

// ---- In

TrueTime PortBank::next_delivery() const {
  return carrier_news_.empty() ? std::min(earliest(next_in_), stamps_.next()) : backplane_.witness.now();
}

void PortBank::deliver(platform::Node& node, PortRange ports, TrueTime now) {
  for (const SetCarrier& news : carrier_news_) node.on_carrier(news.port, news.up);
  carrier_news_.clear();
  while (stamps_.next() <= now) {
    const DepartureStamp left = stamps_.pop();
    const Duration early = backplane_.stamps == Stamps::modelled_kernel ? kernel_noise_.draw(left.at) : 0ns;
    node.on_departure(left.port, left.tag, stamp(left.at - early));
  }

  for (PortId port = ports.first; port < ports.end; ++port) {
    if (next_in_[port] <= now) busy_.push_back(port);
  }
  while (!busy_.empty()) {
    const auto first = std::ranges::min_element(busy_, {}, [this](PortId port) { return next_in_[port].ns; });
    deliver_frame(node, *first);
    if (next_in_[*first] > now) busy_.erase(first);
  }
}

void PortBank::deliver_frame(platform::Node& node, PortId port) {
  Input& input = inputs_[port];
  const Arrival arrival = input.inbox.pop();
  next_in_[port] = input.inbox.next();
  if (const Arrival* next = input.inbox.peek()) next->frame.prefetch();
  ++input.counters.frames_in;
  receiving_ = &arrival;
  // Nanoseconds mean nothing to media, so its stamps are spared the noise.
  node.on_frame(port, arrival.frame.bytes(),
                arrival.frame.is_media() ? oscillator_.read(arrival.first_bit) : stamp(arrival.first_bit));
  receiving_ = nullptr;
}

LocalTime PortBank::stamp(TrueTime at) {
  const LocalTime exact = oscillator_.read(at);
  if (backplane_.stamps != Stamps::phy) return exact;
  const std::int64_t most = backplane_.show.stamp_noise.count();
  const std::int64_t noisy = exact.ns - most + static_cast<std::int64_t>(stamp_noise_.below(2 * most + 1));
  return {noisy - noisy % kStampTickNs};
}

// ---- Orders and counters

void PortBank::set_carrier(const SetCarrier& order) {
  Transmitter& output = outputs_[order.port];
  if (output.carrier() == order.up) return;
  output.set_carrier(order.up);
  carrier_news_.push_back(order);
}

void PortBank::begin_fault(const BeginLinkFault& order, Random random) {
  const TrueTime now = backplane_.witness.now();
  outputs_[order.port].begin_fault(order, random, now);
  next_out_[order.port] = std::min(next_out_[order.port], now);
}

void PortBank::end_fault(evidence::FaultId id) {
  for (Transmitter& output : outputs_) output.end_fault(id);
}

void PortBank::count_discard(PortId port, platform::Discard why) {
  evidence::PortCounters& counters = inputs_[port].counters;
  ++(why == platform::Discard::malformed ? counters.malformed : counters.unwanted);
}

void PortBank::write_counters() {
  for (PortId port = 0; port < count(); ++port) {
    evidence::PortCounters& counters = inputs_[port].counters;
    outputs_[port].count_into(counters);
    const std::uint64_t frames = counters.frames_in + counters.frames_out + counters.overflowed + counters.no_carrier;
    const std::uint64_t digest = 2 * frames + counters.carrier;
    if (std::exchange(inputs_[port].written, digest) != digest) backplane_.witness.write(counters);
  }
}

}  // namespace corvane::physics

#include "physics/port_bank.hpp"

#include <algorithm>

#include "wire/classify.hpp"

namespace corvane::physics {
namespace {

/// From a frame's last bit to the egress queue, in a store-and-forward switch.
constexpr Duration kForwardingTime = 1us;

constexpr std::int64_t kStampTickNs = 8;

}  // namespace

PortBank::PortBank(const Backplane& backplane, NodeId node, std::span<const PortId> tapped, Oscillator& oscillator,
                   Random stamp_noise)
    : next_in_(backplane.show.nodes[node].ports.size(), TrueTime::never()),
      next_out_(next_in_),
      backplane_(backplane),
      oscillator_(oscillator),
      tournament_(next_in_.size()),
      stamp_noise_(stamp_noise),
      kernel_noise_(stamp_noise) {
  const std::vector<LinkId>& links = backplane.show.nodes[node].ports;
  outputs_.reserve(links.size());
  inboxes_.reserve(links.size());
  for (PortId port = 0; port < links.size(); ++port) {
    const show::Link& link = backplane.show.links[links[port]];
    const auto direction = link.upper.node == node ? show::Direction::down : show::Direction::up;
    outputs_.emplace_back(backplane, link, direction, std::ranges::count(tapped, port) > 0, stamps_);
    inboxes_.emplace_back(link.bits_per_second, next_in_[port]);
    tallies_.push_back({.counters = {port}});
  }
  carrier_news_.reserve(2 * links.size());
  stamps_.reserve(4 * links.size());
  bad_stamps_.reserve(4);
}

void PortBank::reserve(std::size_t frames) {
  for (Inbox& inbox : inboxes_) inbox.reserve(frames);
  for (Transmitter& output : outputs_) output.reserve(frames);
}

// ---- Out

void PortBank::send(PortId port, Bytes frame, platform::StampTag tag) {
  const bool passed_on = receiving_ != nullptr && receiving_->is(frame);
  const TrueTime ready = passed_on ? receiving_->ready : own_at_;
  if (passed_on && receiving_->is_timing && tag == platform::kNoStamp) [[unlikely]] {
    outputs_[port].offer_at_own_time(receiving_->fan_out.share(), ready);
  } else {
    outputs_[port].offer(passed_on ? receiving_->fan_out.share() : backplane_.frames.copy(frame), ready, tag);
  }
  next_out_[port] = std::min(next_out_[port], ready);
}

void PortBank::transmit(PortRange ports, TrueTime horizon) {
  for (PortId port = ports.first; port < ports.end; ++port) {
    if (next_out_[port] <= horizon) next_out_[port] = outputs_[port].transmit(horizon);
  }
}

// ---- In

std::optional<wire::Frame> PortBank::open(Bytes frame) const {
  const bool checked = receiving_ != nullptr && receiving_->is(frame) && receiving_->fan_out.frame().is_plain_udp();
  if (checked || wire::is_plain_udp(frame)) return wire::open_plain_udp(frame);
  return wire::parse_frame(frame);
}

void PortBank::deliver(platform::Node& node, PortRange ports, TrueTime now) {
  if (!carrier_news_.empty() || stamps_.next() <= now) deliver_news(node, now);

  tournament_.open(now);
  for (PortId port = ports.first; port < ports.end; ++port) {
    if (next_in_[port] <= now) tournament_.enter(port);
  }
  if (tournament_.entrants().empty()) return;
  if (tournament_.entrants().size() == 1) {
    for (const PortId port = tournament_.entrants()[0]; next_in_[port] <= now;) deliver_frame(node, port);
    return;
  }
  for (const PortId port : tournament_.entrants()) inboxes_[port].prefetch();
  for (tournament_.start(next_in_); !tournament_.is_over();) {
    const PortId port = tournament_.winner();
    deliver_frame(node, port);
    tournament_.replay(next_in_[port]);
  }
}

void PortBank::deliver_in_place(platform::Node& node, PortId port, Bytes frame, TrueTime arrives, TrueTime due) {
  if (next_in_[port] <= due || !carrier_news_.empty()) deliver(node, {port, static_cast<PortId>(port + 1)}, due);
  inboxes_[port].count_taken();
  if (arrivals_) arrivals_->note(port, frame);
  node.on_frame(port, frame, oscillator_.read(arrives));
}

void PortBank::deliver_news(platform::Node& node, TrueTime now) {
  for (const SetCarrier& news : carrier_news_) node.on_carrier(news.port, news.up);
  carrier_news_.clear();
  while (stamps_.next() <= now) {
    const DepartureStamp left = stamps_.pop();
    const Duration early = backplane_.stamps == Stamps::modelled_kernel ? kernel_noise_.draw(left.at) : 0ns;
    node.on_departure(left.port, left.tag, stamp(left.at - early));
  }
}

[[gnu::always_inline]] inline void PortBank::deliver_frame(platform::Node& node, PortId port) {
  Inbox::Arrival arrival = inboxes_[port].take();
  // Nanoseconds mean nothing to media, so its stamps are spared the noise.
  const LocalTime arrived = arrival.frame.is_media() ? oscillator_.read(arrival.first_bit) : stamp(arrival.first_bit);
  const Bytes bytes = arrival.frame.outline();
  if (arrivals_ && arrival.frame.is_media()) arrivals_->note(port, bytes);
  const TrueTime ready = arrival.at + kForwardingTime;
  const bool is_timing = arrival.frame.traffic() == wire::Traffic::timing;
  Receiving receiving{FanOut(std::move(arrival.frame)), bytes,
                      ready < missed_ || is_timing ? ready : std::max(ready, passed_on_from_), is_timing};
  receiving_ = &receiving;
  node.on_frame(port, bytes, arrived);
  receiving_ = nullptr;
}

LocalTime PortBank::stamp(TrueTime at) {
  const auto up_to = [this](Duration most) { return Duration{stamp_noise_.below(2 * most.count() + 1)} - most; };
  LocalTime reading = oscillator_.read(at);
  for (const auto& [id, bad] : bad_stamps_) {
    if (stamp_noise_.chance(bad.share)) reading += up_to(bad.most);
  }
  if (backplane_.stamps != Stamps::phy) return reading;
  const std::int64_t noisy = (reading + up_to(backplane_.show.stamp_noise)).ns;
  return {noisy - noisy % kStampTickNs};
}

// ---- Orders and counters

void PortBank::set_carrier(const SetCarrier& order) {
  Transmitter& output = outputs_[order.port];
  if (output.carrier() == order.up) return;
  output.set_carrier(order.up);
  carrier_news_.push_back(order);
}

void PortBank::allow_for_stall(TrueTime until) {
  for (Transmitter& output : outputs_) output.allow_for_stall(until);
}

void PortBank::abandon_queues() {
  for (Transmitter& output : outputs_) output.abandon_queue();
}

void PortBank::begin_fault(const BeginLinkFault& order, Random random) {
  const TrueTime now = backplane_.witness.now();
  outputs_[order.port].begin_fault(order, random, now);
  next_out_[order.port] = std::min(next_out_[order.port], now);
}

void PortBank::end_fault(evidence::FaultId id) {
  for (Transmitter& output : outputs_) output.end_fault(id);
  std::erase_if(bad_stamps_, [id](const BeginBadStamps& order) { return order.id == id; });
}

void PortBank::count_discard(PortId port, platform::Discard why) {
  evidence::PortCounters& counters = tallies_[port].counters;
  ++(why == platform::Discard::malformed ? counters.malformed : counters.unwanted);
}

void PortBank::write_counters(bool must_write) {
  if (arrivals_) arrivals_->sweep();
  for (PortId port = 0; port < count(); ++port) {
    evidence::PortCounters& counters = tallies_[port].counters;
    counters.frames_in = inboxes_[port].taken();
    outputs_[port].count_into(counters);
    const std::uint64_t frames = counters.frames_in + counters.frames_out + counters.overflowed + counters.no_carrier;
    const std::uint64_t digest = 2 * frames + counters.carrier;
    if (std::exchange(tallies_[port].written, digest) != digest || (must_write && port == 0))
      backplane_.witness.write(counters);
  }
}

}  // namespace corvane::physics

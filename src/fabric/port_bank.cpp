#include "fabric/port_bank.hpp"

#include <algorithm>

#include "wire/classify.hpp"

namespace corvane::fabric {
namespace {

/// From a frame's last bit to the egress queue, in a store-and-forward switch.
constexpr Duration kForwardingTime = 1us;

}  // namespace

PortBank::PortBank(std::span<const PortSpec> specs, const std::function<Line&(PortId)>& line_of, FramePool& frames,
                   Stamper& stamper)
    : next_in_(specs.size(), TrueTime::never()),
      next_out_(next_in_),
      chosen_(specs.size()),
      frames_(frames),
      stamper_(stamper),
      tournament_(next_in_.size()),
      discards_(next_in_.size()) {
  outputs_.reserve(specs.size());
  inboxes_.reserve(specs.size());
  for (PortId port = 0; port < specs.size(); ++port) {
    outputs_.emplace_back(port, specs[port], line_of(port), frames, stamps_);
    inboxes_.emplace_back(specs[port].bits_per_second, next_in_[port]);
  }
  carrier_news_.reserve(2 * specs.size());
  stamps_.reserve(4 * specs.size());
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
    outputs_[port].offer(passed_on ? receiving_->fan_out.share() : frames_.copy(frame), ready, tag);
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

[[gnu::flatten]] void PortBank::deliver(platform::Node& node, PortRange ports, TrueTime now) {
  if (!carrier_news_.empty() || stamps_.next() <= now) deliver_news(node, now);

  tournament_.open(now);
  for (PortId port = ports.first; port < ports.end; ++port) {
    if (next_in_[port] <= now) tournament_.enter(port);
  }
  if (tournament_.entrants().empty()) return;
  // The node's crystal is not true time, but is nearer to it than this.
  if (table_ != nullptr) {
    doubtful_before_ = own_at_ - table_->audio_lifetime() * 63 / 64;
    std::size_t frames = 0;
    for (const PortId port : tournament_.entrants()) frames += inboxes_[port].waiting().size();
    table_->expect(frames);
  }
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
  node.on_frame(port, frame, stamper_.stamp_media(port, frame, arrives));
}

[[gnu::noinline]] void PortBank::deliver_news(platform::Node& node, TrueTime now) {
  for (const CarrierNews& news : carrier_news_) node.on_carrier(news.port, news.up);
  carrier_news_.clear();
  while (stamps_.next() <= now) {
    const DepartureStamp left = stamps_.pop();
    node.on_departure(left.port, left.tag, stamper_.stamp_departure(left.at));
  }
}

inline TrueTime PortBank::ready_to_pass_on(const Inbox::Arrival& arrival) const {
  const TrueTime ready = arrival.at + kForwardingTime;
  return ready < missed_ ? ready : std::max(ready, passed_on_from_);
}

[[gnu::always_inline]] inline void PortBank::forward_stream(PortId ingress, Inbox::Arrival&& arrival) {
  const PortId* port = chosen_.data();
  const PortId* const end = table_->choose_ports(ingress, arrival.frame.outline(), chosen_.data());
  const TrueTime ready = ready_to_pass_on(arrival);
  const Transmitter::Burst alone = Transmitter::burst_of_stream(arrival.frame);
  Transmitter* const outputs = outputs_.data();
  TrueTime* const next_out = next_out_.data();
  for (FanOut fan_out(std::move(arrival.frame)); port != end; ++port) {
    outputs[*port].offer_stream(fan_out.share(), ready, alone);
    next_out[*port].ns = std::min(next_out[*port].ns, ready.ns);
  }
}

[[gnu::always_inline]] inline void PortBank::deliver_frame(platform::Node& node, PortId port) {
  Inbox::Arrival arrival = inboxes_[port].take();
  if (table_ != nullptr && arrival.frame.is_stream() &&
      (arrival.first_bit >= doubtful_before_ || arrival.frame.traffic() != wire::Traffic::audio)) {
    return forward_stream(port, std::move(arrival));
  }
  tell(node, port, std::move(arrival));
}

[[gnu::noinline]] void PortBank::tell(platform::Node& node, PortId port, Inbox::Arrival&& arrival) {
  const Bytes bytes = arrival.frame.outline();
  const LocalTime arrived = arrival.frame.is_media() ? stamper_.stamp_media(port, bytes, arrival.first_bit)
                                                     : stamper_.stamp_arrival(arrival.first_bit);
  const bool is_timing = arrival.frame.traffic() == wire::Traffic::timing;
  const TrueTime ready = is_timing ? arrival.at + kForwardingTime : ready_to_pass_on(arrival);
  Receiving receiving{FanOut(std::move(arrival.frame)), bytes, ready, is_timing};
  receiving_ = &receiving;
  node.on_frame(port, bytes, arrived);
  receiving_ = nullptr;
}

// ---- Carrier and counters

void PortBank::set_carrier(PortId port, bool up) {
  Transmitter& output = outputs_[port];
  if (output.carrier() == up) return;
  output.set_carrier(up);
  carrier_news_.push_back({port, up});
}

void PortBank::allow_for_stall(TrueTime until) {
  for (Transmitter& output : outputs_) output.allow_for_stall(until);
}

void PortBank::abandon_queues() {
  for (Transmitter& output : outputs_) output.abandon_queue();
}

void PortBank::count_discard(PortId port, platform::Discard why) {
  ++(why == platform::Discard::malformed ? discards_[port].malformed : discards_[port].unwanted);
}

evidence::PortCounters PortBank::counters(PortId port) const {
  evidence::PortCounters counters{.port = port,
                                  .frames_in = inboxes_[port].taken(),
                                  .malformed = discards_[port].malformed,
                                  .unwanted = discards_[port].unwanted};
  outputs_[port].count_into(counters);
  return counters;
}

}  // namespace corvane::fabric

#include "switching/host_queue.hpp"

#include <algorithm>

#include "fabric/snooping.hpp"
#include "nodes/timekeeper.hpp"
#include "wire/classify.hpp"
#include "wire/stream_group.hpp"

namespace corvane::switching {
namespace {

/// Half of the shortest packet time that a show may use.
constexpr Duration kBetweenAudioPackets = 62'500ns;
constexpr std::size_t kMostUnknownStreams = 4096;

/// Of a stream's own rate. What it sends beyond that pays off its bursts.
constexpr std::uint64_t kPercentAllowed = 105;

/// A picture may be sent at once, and is of use for longer than the latency.
constexpr Duration kFurtherBurstOfVideo = 100ms;

/// 250 Mb/s. Control goes ahead of audio, so a burst of it at the line's rate would hold up all that its addressee
/// plays.
constexpr Duration kChargeForAByte = 32ns;
constexpr Duration kLeastCharge = 10us;
constexpr Duration kBurstToOne = 200us;

/// One report can make a switch change 120 memberships.
constexpr int kIgmpSurcharge = 8;

/// Each of these may wake every node of the plant.
constexpr Duration kBetweenFramesToMany = 2ms;
constexpr Duration kBurstToMany = 4 * kBetweenFramesToMany;

/// Control traffic has long since been sent again by this age.
constexpr Duration kLongestWait = 500ms;

constexpr std::size_t kUsualBurst = 64;

bool is_igmp(Bytes frame) {
  constexpr std::size_t kProtocolAt = wire::kEthernetHeaderSize + 9;
  return frame.size() > kProtocolAt && load_be<std::uint16_t>(&frame[12]) == wire::kEtherTypeIpv4 &&
         frame[kProtocolAt] == 2;
}

}  // namespace

HostQueue::HostQueue(PortId port, const fabric::PortSpec& spec, bool is_paced, fabric::Line& line,
                     fabric::FramePool& frames)
    : line_(line),
      is_paced_(is_paced),
      to_one_{kBurstToOne},
      to_many_{kBurstToMany},
      frames_(frames),
      queue_(port, spec, line, frames, no_stamps_) {
  queue_.set_carrier(true);
  queue_.reserve(kUsualBurst);
  to_one_.waiting.reserve(kUsualBurst);
  to_many_.waiting.reserve(kUsualBurst);
}

bool HostQueue::follow(const fabric::PortSpec& spec, std::span<const control::StreamRate> streams, Duration latency) {
  latency_ = latency;
  for (auto& [group, account] : accounts_) account.picoseconds_per_byte = 0;
  for (const control::StreamRate& stream : streams) {
    const std::uint64_t allowed = std::max<std::uint64_t>(stream.bits_per_second * kPercentAllowed / 100, 1000);
    accounts_[stream.group.bits].picoseconds_per_byte = 8'000'000'000'000 / allowed;
  }
  most_accounts_ = streams.size() + kMostUnknownStreams;
  return queue_.set_spec(spec);
}

[[gnu::flatten]] void HostQueue::offer(fabric::Frame&& frame, TrueTime stamp, TrueTime ready) {
  const Bytes bytes = frame.bytes();
  // Whatever else a frame is, only plain UDP is spared the pacers, so no odd header can pass for a stream or for PTP.
  const std::optional<wire::Datagram> datagram = frame.is_plain_udp() ? wire::peek_udp(bytes) : std::nullopt;
  if (datagram && wire::is_stream(datagram->destination) && fabric::is_snooped(datagram->destination.address))
    return offer_stream(std::move(frame), datagram->destination.address, ready);
  // A PHY stamps after the queue, so these pass it by.
  if (datagram && nodes::Timekeeper::wants(*datagram)) return line_.send(std::move(frame), stamp, 0);
  if (!is_paced_) return enqueue(std::move(frame), ready);

  const Duration charge = std::max<Duration>(kLeastCharge, kChargeForAByte * bytes.size());
  if (is_igmp(bytes)) return pace(to_one_, std::move(frame), ready, kIgmpSurcharge * charge);
  const bool is_to_many = (bytes.front() & 1) != 0;
  pace(is_to_many ? to_many_ : to_one_, std::move(frame), ready, is_to_many ? kBetweenFramesToMany : charge);
}

void HostQueue::offer_stream(fabric::Frame&& frame, wire::Ipv4 group, TrueTime ready) {
  if (accounts_.size() >= most_accounts_) [[unlikely]]
    erase_if(accounts_, [](const auto& each) { return each.second.picoseconds_per_byte == 0; });
  Account& account = accounts_[group.bits];
  const bool is_audio = frame.traffic() <= wire::Traffic::audio;
  const TrueTime limit = ready + latency_;
  if (is_audio) {
    if (account.for_packets > limit) return void(++refused_);
    account.for_packets = std::max(account.for_packets, ready) + kBetweenAudioPackets;
  }
  if (account.for_bytes > (is_audio ? limit : limit + kFurtherBurstOfVideo)) [[unlikely]]
    return demote(frame, ready);
  account.for_bytes = std::max(account.for_bytes, ready) +
                      Duration{wire::line_size(frame.size()) * account.picoseconds_per_byte / 1000};
  enqueue(std::move(frame), ready);
}

// Its mark goes with it, so on every later link it takes only what nobody else wants. To drop it would silence a sender
// whose switch has yet to hear of an apply.
[[gnu::noinline]] void HostQueue::demote(const fabric::Frame& frame, TrueTime ready) {
  ++demoted_;
  wire::Datagram datagram = wire::datagram_in(frame.bytes());
  datagram.dscp = 0;
  wire::FrameBuffer buffer;
  enqueue(frames_.copy(wire::build_udp_frame(buffer, datagram)), ready);
}

[[gnu::noinline]] void HostQueue::pace(Pacer& pacer, fabric::Frame&& frame, TrueTime ready, Duration charge) {
  const TrueTime start = std::max(ready, pacer.charged_until - pacer.burst);
  if (start > ready + kLongestWait) {
    ++refused_;
    return;
  }
  pacer.charged_until = std::max(pacer.charged_until, ready) + charge;
  pacer.waiting.push({start, std::move(frame)});
  due_ = std::min(due_, start);
}

void HostQueue::enqueue(fabric::Frame&& frame, TrueTime ready) {
  queue_.offer(std::move(frame), ready, 0);
  due_ = std::min(due_, ready);
}

void HostQueue::transmit(TrueTime now) {
  for (Pacer* pacer : {&to_one_, &to_many_}) {
    while (pacer->waiting.next() <= now) {
      Pacer::Waiting first = pacer->waiting.pop();
      queue_.offer(std::move(first.frame), first.at, 0);
    }
  }
  due_ = std::min({queue_.transmit(now), to_one_.waiting.next(), to_many_.waiting.next()});
}

std::uint64_t HostQueue::dropped() const {
  evidence::PortCounters counters;
  queue_.count_into(counters);
  return counters.overflowed + refused_;
}

}  // namespace corvane::switching

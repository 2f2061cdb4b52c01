#include "switching/outer_port.hpp"

#include <algorithm>

#include "show/traffic.hpp"

namespace corvane::switching {
namespace {

/// For each ring of a port in one turn. Only the backlog of a stall comes near it.
constexpr std::int64_t kMostInATurn = 4096;

/// Time that a port has left unused for longer than this buys it nothing.
constexpr Duration kLongestCredit = 100ms;

/// Longer than between any two packets of a stream.
constexpr Duration kLongestPause = 100ms;

constexpr std::size_t kUsualBurst = 64;

constexpr std::size_t kMostInABatch = 16;
constexpr std::size_t kMostExpected = 2048;
constexpr std::size_t kRingOverhead = 32;

}  // namespace

OuterPort::OuterPort(ports::Port& port, PortId id, const fabric::PortSpec& spec, fabric::PortBank& bank,
                     fabric::FramePool& frames, std::unique_ptr<HostQueue> host_queue, TrueTime& next_out, TrueTime now)
    : port_(port),
      bank_(bank),
      frames_(frames),
      host_queue_(std::move(host_queue)),
      id_(id),
      least_charge_(host_queue_ ? show::kLeastBetweenAHostsFrames : 1ns),
      now_(now),
      outbox_(fabric::Inbox::outward(spec.bits_per_second, port.stamps_departures(), next_out)) {
  outbox_.reserve(kUsualBurst);
  set_line(spec);
}

void OuterPort::set_line(const fabric::PortSpec& spec) {
  picoseconds_per_byte_ = 8'000'000'000'000 / spec.bits_per_second;
  most_charge_ = std::max(line_time(wire::kMaxFrameSize), least_charge_);
  longest_burst_ = std::max(line_time(spec.buffer_bytes / 2), 2 * most_charge_);
  outbox_.set_rate(spec.bits_per_second);
}

bool OuterPort::follow(const fabric::PortSpec& spec, const control::Forwarding& forwarding) {
  set_line(spec);
  port_.follow({forwarding.latency.shortest, forwarding.latency.longest, forwarding.marks});
  return !host_queue_ || host_queue_->follow(spec, forwarding.lines[id_].streams, forwarding.latency.longest);
}

void OuterPort::list_lines(LineList& to_receive, LineList& to_send) const {
  for (LineList* lines : {&to_receive, &to_send}) lines->add(this, &intake_);
  port_.list_lines(to_receive, to_send);
  if (!host_queue_) return;
  host_queue_->list_lines(to_receive, !is_quiet(now_));
  host_queue_->list_lines(to_send, false);
}

// What a port may not send yet stays in its ring, so a host that sends faster than its line loses only its own frames.
void OuterPort::receive(TrueTime now, Intake& intake) {
  last_turn_ = std::exchange(now_, now);
  intake_ = &intake;
  charged_until_ = std::max({charged_until_, now - kLongestCredit, host_queue_ ? last_turn_ : TrueTime{}});
  // A port is asked for as many frames as its credit surely covers. Short ones leave some, so it is asked again.
  bool has_left_some = true;
  for (std::int64_t left = kMostInATurn; has_left_some && left > 0;) {
    const TrueTime charged = charged_until_;
    const Duration credit = now + longest_burst_ - charged;
    const std::int64_t most = credit >= left * most_charge_ ? left : credit / most_charge_;
    if (most <= 0) break;
    has_left_some = port_.receive(now, static_cast<std::size_t>(most), *this);
    left = charged_until_ == charged ? 0 : left - most;
  }
  intake.has_left_some |= has_left_some;
  if (host_queue_ && host_queue_->next_transmission() <= now) host_queue_->transmit(now);
}

void OuterPort::arrived(Bytes bytes, TrueTime at) {
  ++intake_->frames;
  if (at < intake_->dead_before && frames_.classify(bytes) == wire::Traffic::audio) [[unlikely]] {
    charged_until_ += least_charge_;
    intake_->has_media = true;
    bank_.inbox(id_).count_taken();
    return bank_.count_discard(id_, platform::Discard::unwanted);
  }
  fabric::Frame frame = frames_.copy(bytes);
  if (frame.is_media()) {
    intake_->has_media = true;
    quiet_from_ = now_ + kLongestPause;
  }
  // A frame that was not in the ring at the last turn had not been sent by then, whatever its host says. And of a burst
  // that is longer than the queue, the rest has waited in the ring.
  const TrueTime ready = host_queue_ ? std::max(std::max(at, last_turn_), charged_until_ - longest_burst_) : at;
  charged_until_ = std::max(charged_until_, ready) + std::max(line_time(bytes.size()), least_charge_);
  if (host_queue_) return host_queue_->offer(std::move(frame), at, ready);
  if (frame.is_media()) intake_->lateness = std::max(intake_->lateness, now_ - at);
  bank_.inbox(id_).receive(std::move(frame), at);
}

void OuterPort::prefetch(TrueTime now) {
  std::size_t bytes = 0;
  for (const fabric::Inbox::Arrival& each : outbox_.waiting()) {
    if (each.at > now || bytes >= kMostExpected) break;
    bytes += each.frame.size() + kRingOverhead;
  }
  port_.expect(std::min(bytes, kMostExpected));
}

void OuterPort::hand_over(TrueTime now, Hardware& hardware) {
  static thread_local std::array<ports::TimedFrame, kMostInABatch> batch;
  const std::span<const fabric::Inbox::Arrival> waiting = outbox_.waiting();
  std::size_t sent = 0;
  while (sent < waiting.size() && waiting[sent].at <= now) {
    const fabric::Inbox::Arrival& first = waiting[sent];
    std::size_t count = 0;
    for (const fabric::Inbox::Arrival& each : waiting.subspan(sent)) {
      if (count == batch.size() || each.at > now || !each.frame.is_stream() || each.tag != 0) break;
      batch[count++] = {each.frame.outline(), each.first_bit};
    }
    if (count > 0) {
      port_.send_streams(std::span(batch).first(count));
      hardware.note_streams_sent(id_, std::span(batch).first(count));
    } else {
      port_.send(first.frame.outline(), first.first_bit, first.tag);
    }
    sent += std::max<std::size_t>(count, 1);
  }
  outbox_.drop(sent);
}

TrueTime OuterPort::flush(TrueTime now) {
  return std::min(port_.flush(now), host_queue_ ? host_queue_->next_transmission() : TrueTime::never());
}

}  // namespace corvane::switching

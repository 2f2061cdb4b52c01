#include "switching/outer_port.hpp"

#include <algorithm>

namespace corvane::switching {
namespace {

/// A short frame costs the switch as much work as a long one, so it is charged as if it were this long.
constexpr std::size_t kShortestCharged = 512;

/// However fast its line, a host sends a million frames a second at most.
constexpr Duration kLeastChargeForAHost = 1us;

/// For each ring of a port in one turn. Only the backlog of a stall comes near it.
constexpr std::int64_t kMostInATurn = 4096;

/// Time that a port has left unused for longer than this buys it nothing.
constexpr Duration kLongestCredit = 100ms;

/// Longer than between any two packets of a stream.
constexpr Duration kLongestPause = 100ms;

constexpr std::size_t kUsualBurst = 64;

/// A port's frames wait for the end of the turn, while its memory comes from the host's core.
constexpr std::size_t kMostGathered = 8;
constexpr std::size_t kMostExpected = 2048;
constexpr std::size_t kRingOverhead = 32;

}  // namespace

OuterPort::OuterPort(ports::Port& port, PortId id, const fabric::PortSpec& spec, fabric::PortBank& bank,
                     fabric::FramePool& frames, std::unique_ptr<HostQueue> host_queue, TrueTime now)
    : port_(port),
      bank_(bank),
      frames_(frames),
      host_queue_(std::move(host_queue)),
      id_(id),
      is_on_real_line_(port.stamps_departures()),
      picoseconds_per_byte_(8'000'000'000'000 / spec.bits_per_second),
      least_charge_(std::max(line_time(kShortestCharged), host_queue_ ? kLeastChargeForAHost : 1ns)),
      most_charge_(std::max(line_time(wire::kMaxFrameSize), least_charge_)),
      longest_burst_(std::max(line_time(spec.buffer_bytes / 2), 2 * most_charge_)),
      now_(now) {
  held_.reserve(kUsualBurst);
}

// What a port may not send yet stays in its ring, so a host that sends faster than its line loses only its own frames.
void OuterPort::receive(TrueTime now, Intake& intake) {
  last_turn_ = std::exchange(now_, now);
  intake_ = &intake;
  charged_until_ = std::max({charged_until_, now - kLongestCredit, host_queue_ ? last_turn_ : TrueTime{}});
  const Duration credit = now + longest_burst_ - charged_until_;
  const std::int64_t most = credit >= kMostInATurn * most_charge_ ? kMostInATurn : credit / most_charge_;
  intake.has_left_some |= most <= 0 || port_.receive(now, static_cast<std::size_t>(most), *this);
  if (host_queue_ && host_queue_->next_transmission() <= now) host_queue_->transmit(now);
}

void OuterPort::arrived(Bytes bytes, TrueTime at) {
  fabric::Frame frame = frames_.copy(bytes);
  if (frame.is_media()) {
    intake_->has_media = true;
    quiet_from_ = now_ + kLongestPause;
  }
  // A frame that was not in the ring at the last turn had not been sent by then, whatever its host says.
  const TrueTime ready = host_queue_ ? std::max(at, last_turn_) : at;
  charged_until_ = std::max(charged_until_, ready) + std::max(line_time(bytes.size()), least_charge_);
  if (host_queue_) return host_queue_->offer(std::move(frame), at, ready);
  if (frame.is_media()) intake_->lateness = std::max(intake_->lateness, now_ - at);
  bank_.inbox(id_).receive(std::move(frame), at);
}

void OuterPort::send(fabric::Frame&& frame, TrueTime arrives, std::uint32_t tag, TrueTime now) {
  const TrueTime wholly_in = is_on_real_line_ ? arrives : arrives + line_time(frame.size());
  if (held_.empty()) port_.expect(std::max(sent_in_last_turn_, frame.size()));
  held_.push({wholly_in, arrives, std::move(frame), tag});
  if (held_.size() >= kMostGathered) send_held(now);
}

void OuterPort::send_held(TrueTime now) {
  while (held_.next() <= now) {
    const Held held = held_.pop();
    sent_in_turn_ += held.frame.size() + kRingOverhead;
    port_.send(held.frame.bytes(), held.first_bit, held.tag);
  }
}

TrueTime OuterPort::flush(TrueTime now) {
  send_held(now);
  if (sent_in_turn_ > 0) sent_in_last_turn_ = std::min(std::exchange(sent_in_turn_, 0), kMostExpected);
  return std::min({port_.flush(now), held_.next(), host_queue_ ? host_queue_->next_transmission() : TrueTime::never()});
}

}  // namespace corvane::switching

#include "media/foreign_clock.hpp"

#include <algorithm>
#include <utility>

#include "media/renumbering.hpp"

namespace corvane::media {
namespace {

constexpr Duration kLeastEarly = 20ms;
constexpr Duration kMostEarlyInStep = 200ms;
/// A stalled switch or a stray packet must not move the offset, so all that comes for this long must be out of step.
constexpr Duration kPatience = 200ms;
/// After this long without a packet in step, the next one is from a sender that has started again.
constexpr Duration kSilence = 1s;
/// A packet from a sender on show time that is further than this from its time has another offset, and is not just
/// late.
constexpr Duration kOtherOffset = 1s;

/// The RTP timestamp of the nearest sample to `time`.
std::uint32_t timestamp_at(const Cadence& cadence, ShowTime time) {
  const std::int64_t sample = sample_at(time + Duration{1s} / kSampleRate / 2).n;
  return static_cast<std::uint32_t>(cadence.is_video() ? sample * 90 / 48 : sample);
}

/// Such a packet is kept and played.
bool is_just_early(Duration age) { return age < 0ns && age >= -kMostEarly; }

}  // namespace

ForeignClock::ForeignClock(const Stream& stream, Duration latency)
    : cadence_(stream.format), latency_(latency), described_(stream.dialect->clock_offset), offset_(described_) {}

void ForeignClock::set_latency(Duration latency) {
  latency_ = latency;
  if (!described_) last_in_step_ = {};
}

bool ForeignClock::hear(const wire::RtpHeader& header, ShowTime arrival) {
  if (!described_ && !cadence_.is_video()) rate_.hear(header, arrival);
  const bool slipped = described_ ? follow_show_time(header, arrival) : follow_own_clock(header.timestamp, arrival);
  if (slipped) {
    rate_.note_slip();
    last_in_step_ = last_held_ = arrival;
    adrift_since_.reset();
  }
  return slipped;
}

bool ForeignClock::follow_own_clock(std::uint32_t timestamp, ShowTime arrival) {
  const Duration latest = cadence_.deadline(0, latency_ / 2) - ShowTime{};
  const Duration age = offset_ ? age_by(*offset_, timestamp, arrival) : 0ns;
  if (age >= -std::min(latest + kLeastEarly, kMostEarlyInStep) && age <= latest) {
    last_in_step_ = arrival;
    adrift_since_.reset();
    if (offset_) return false;
  } else {
    if (!adrift_since_) adrift_since_ = arrival;
    if (arrival - *adrift_since_ < kPatience && arrival - last_in_step_ < kSilence) return false;
  }
  const std::uint32_t now = cadence_.place_of(cadence_.first_from(sample_at(arrival))).timestamp;
  return std::exchange(offset_, timestamp - now).has_value();
}

bool ForeignClock::follow_show_time(const wire::RtpHeader& header, ShowTime arrival) {
  if (!is_just_early(age_by(*described_, header.timestamp, arrival))) {
    early_since_.reset();
  } else if (!early_since_) {
    early_since_ = arrival;
  }
  const Duration age = age_by(*offset_, header.timestamp, arrival);
  if (std::chrono::abs(age) >= kOtherOffset) {
    if (arrival - last_in_step_ < kPatience) return false;
    return take_exact_offset(header.timestamp, arrival) || estimate_offset(header, arrival);
  }
  last_in_step_ = arrival;
  adrift_since_.reset();
  ssrc_ = header.ssrc;
  // This near, only an offset that has been given can be told from a delay. The choice must not rest on what this
  // receiver heard earlier, or one that came later would play apart from it.
  if (offset_ == exact_offset(header.timestamp, arrival)) {
    last_held_ = arrival;
  } else if (arrival - last_held_ >= kPatience && take_exact_offset(header.timestamp, arrival)) {
    return true;
  }
  if (offset_ != described_ && offset_ != announced_) return take_exact_offset(header.timestamp, arrival);
  note_age(age, arrival);
  return false;
}

bool ForeignClock::fits(Duration age) const { return age >= 0ns && age <= cadence_.deadline(0, latency_) - ShowTime{}; }

// Every receiver begins with its route's own offset, so that one stands for as long as it plays, even if early.
std::optional<std::uint32_t> ForeignClock::exact_offset(std::uint32_t timestamp, ShowTime arrival) const {
  const Duration age = age_by(*described_, timestamp, arrival);
  if (fits(age) || is_just_early(age)) return described_;
  return announced_ && fits(age_by(*announced_, timestamp, arrival)) ? announced_ : std::nullopt;
}

bool ForeignClock::take_exact_offset(std::uint32_t timestamp, ShowTime arrival) {
  const std::optional<std::uint32_t> offset = exact_offset(timestamp, arrival);
  // The burst after a stall may seem early by the route's own offset for a moment.
  if (!offset || (early_since_ && arrival - *early_since_ < kPatience)) return false;
  offset_ = offset;
  return true;
}

// The path is the same after a restart, so the quickest packets are as old as the quickest were before. Each receiver
// knows its own path, so they all find the same offset, to within the network's jitter.
bool ForeignClock::estimate_offset(const wire::RtpHeader& header, ShowTime arrival) {
  if (!usual_age_ || header.ssrc == ssrc_) return false;
  const std::uint32_t offset = header.timestamp - timestamp_at(cadence_, arrival - *usual_age_);
  if (!adrift_since_ || std::chrono::abs(age_by(estimate_, header.timestamp, arrival)) >= kOtherOffset) {
    adrift_since_ = arrival;
    estimate_ = offset;
  }
  if (static_cast<std::int32_t>(offset - estimate_) > 0) estimate_ = offset;
  if (arrival - *adrift_since_ < kPatience) return false;
  offset_ = estimate_;
  return true;
}

void ForeignClock::note_age(Duration age, ShowTime arrival) {
  if (!window_began_) window_began_ = arrival;
  least_age_ = std::min(least_age_, age);
  if (std::chrono::abs(arrival - *window_began_) < kPatience) return;
  window_began_ = arrival;
  usual_age_ = std::exchange(least_age_, Duration::max());
}

}  // namespace corvane::media

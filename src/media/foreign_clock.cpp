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
/// No clock that follows PTP is this far ahead.
constexpr Duration kPlainlyAhead = 5ms;
/// A sample may share a packet of ours with one that is this much older.
constexpr Duration kRepacking = 1ms;
/// Beyond these a sender is off show time. The first leaves some warning before kPlainlyAhead. For the second, AES67
/// lets a sender hold a packet back for 17 ms at most. At a short latency the bound is 5/8 of that, which leaves room
/// for kRepacking.
constexpr Duration kUsualLead = 2ms;
constexpr Duration kUsualLag = 20ms;
/// A drift is told once it has used this much of the latency, or a sixteenth if that is less.
constexpr Duration kNoticeableDrift = 2ms;
/// How much later than the quickest most packets come.
constexpr Duration kUsualJitter = 300us;

/// The RTP timestamp of the nearest sample to `time`.
std::uint32_t timestamp_at(const Cadence& cadence, ShowTime time) {
  const std::int64_t sample = sample_at(time + Duration{1s} / kSampleRate / 2).n;
  return static_cast<std::uint32_t>(cadence.is_video() ? sample * 90 / 48 : sample);
}

/// Such a packet is kept and played.
bool is_just_early(Duration age) { return age < 0ns && age >= -kMostEarly; }

}  // namespace

ForeignClock::ForeignClock(const Stream& stream, Duration latency)
    : cadence_(stream.format),
      latency_(latency),
      described_(stream.dialect->clock_offset),
      offset_(described_),
      earliest_age_(ShowTime{} - cadence_.deadline(0, kPlainlyAhead)) {}

void ForeignClock::hear_announced(std::uint32_t offset, bool from_sender) {
  (from_sender ? announced_ : hearsay_) = offset;
  if (from_sender && offset == offset_ && is_just_early(last_age_))
    earliest_age_ = std::min(earliest_age_, last_age_ - kLeastEarly);
}

void ForeignClock::set_latency(Duration latency) {
  latency_ = latency;
  if (!described_) last_in_step_ = {};
}

std::optional<ForeignClock::Steady> ForeignClock::steady() const {
  if (!offset_ || is_estimated() || is_being_timed() || is_not_as_described()) return std::nullopt;
  return Steady{*offset_, (described_ ? std::min(last_in_step_, last_held_) : last_in_step_) + kPatience};
}

std::optional<SampleTime> ForeignClock::Steady::stamp(const Cadence& cadence, std::uint32_t timestamp,
                                                      ShowTime arrival) const {
  const SampleTime first = cadence.nearest_stamp(timestamp - offset, arrival);
  const bool is_sure = arrival < until && first.n >= 0 && time_of(first) <= arrival + kPlainlyAhead;
  return is_sure ? std::optional(first) : std::nullopt;
}

void ForeignClock::rebase(Duration by) {
  last_in_step_ += by;
  last_held_ += by;
  adrift_since_ = early_since_ = window_began_ = std::nullopt;
  // The sender counts as restarted, so that its offset is found again.
  if (is_estimated()) ssrcs_ = {};
  drift_ = {};
}

bool ForeignClock::hear(Leg leg, const wire::RtpHeader& header, ShowTime arrival) {
  if (!described_ && !cadence_.is_video()) rate_.hear(leg, header, arrival);
  const bool slipped =
      described_ ? follow_show_time(leg, header, arrival) : follow_own_clock(leg, header.timestamp, arrival);
  if (slipped) {
    rate_.note_slip();
    paths_ = {};
    last_in_step_ = last_held_ = arrival;
    adrift_since_.reset();
  }
  if (!first_offset_) first_offset_ = offset_;
  if (described_) {
    watch_drift(last_age_, arrival);
  } else if (first_offset_) {
    watch_drift(age_by(*first_offset_, header.timestamp, arrival), arrival);
  }
  return slipped;
}

void ForeignClock::watch_drift(Duration age, ShowTime arrival) {
  const Duration least_drift = std::min(latency_ / 16, kNoticeableDrift);
  if (!drift_.hear(age, arrival, least_drift)) [[likely]]
    return;
  finding_ = {};
  const auto ages = drift_.last_ages();
  // Another sample rate has its own report.
  if (!ages || (!described_ && is_not_as_described())) return;
  // A sender with a right clock and a timer of its own holds each packet until the next tick. That moves the ages like
  // a drift, by up to one packet's time. One that claims no right clock must be told of before it slips.
  const Duration packet_time = cadence_.deadline(0, 0ns) - ShowTime{} + Duration{1s} * longest_packet_ / kSampleRate;
  const Duration by_a_timer =
      described_ ? packet_time + least_drift : std::min(packet_time + least_drift, latency_ * 3 / 8);
  if (abs(ages->first - drift_.age_before()) > by_a_timer) finding_.drift = drift_.drift();
  if (!described_) return;
  const auto [least, most] = std::minmax(ages->first, ages->second);
  const Duration latest = cadence_.deadline(0, latency_) - ShowTime{};
  // Sound may be lost before the clock is shown to be the cause, so all that can be told is that the packets are late.
  const bool nears_its_deadline =
      finding_.drift == 0ns && drift_.drift() > 0ns && most + kRepacking + kUsualJitter > latest;
  if (most < -kUsualLead || least > std::min(latest * 5 / 8, latest - latency_ + kUsualLag) || nears_its_deadline)
    finding_.behind = ages->first;
  finding_.is_unplayable = most < earliest_age_ || least > latest;
}

// A leg that brings a packet too late has no lag to its credit, since only a slip can make it play.
void ForeignClock::note_lag(Leg leg, std::uint32_t timestamp, ShowTime arrival, Duration age) {
  Path& own = paths_[leg];
  const Path& twin = paths_[other(leg)];
  own.timestamp = timestamp;
  own.arrival = arrival;
  if (age + kRepacking > cadence_.deadline(0, latency_) - ShowTime{}) {
    own.lag = 0ns;
  } else if (offset_ && twin.arrival && abs(arrival - *twin.arrival) < latency_) {
    own.lag = std::clamp(age - age_by(*offset_, twin.timestamp, *twin.arrival), -kMostEarly - latency_, latency_);
  }
}

// Each leg may drift by half of the latency that its lag leaves it, and be early by its lead as far as packets are
// kept.
bool ForeignClock::follow_own_clock(Leg leg, std::uint32_t timestamp, ShowTime arrival) {
  const Duration latest = cadence_.deadline(0, latency_ / 2) - ShowTime{};
  const Duration age = offset_ ? age_by(*offset_, timestamp, arrival) : 0ns;
  note_lag(leg, timestamp, arrival, age);
  const Duration lag = std::max(paths_[leg].lag, 0ns);
  const Duration lead = lag - paths_[leg].lag;
  // Until anything has played, the offset is free to move to a leg that is too quick for it.
  const bool is_too_quick = is_being_timed() && lead > kMostEarlyInStep - kLeastEarly && lead < latency_;
  if (is_too_quick && age < -kLeastEarly) {
    first_offset_.reset();
  } else if (age >= -std::min(latest + kLeastEarly + lead, kMostEarlyInStep) && age <= latest + lag / 2) {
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

bool ForeignClock::follow_show_time(Leg leg, const wire::RtpHeader& header, ShowTime arrival) {
  if (!is_just_early(age_by(*described_, header.timestamp, arrival))) {
    early_since_.reset();
  } else if (!early_since_) {
    early_since_ = arrival;
  }
  const Duration age = age_by(*offset_, header.timestamp, arrival);
  // A delay does not change the SSRC, so a new one that cannot be played has a new offset, however near.
  const bool has_restarted = usual_age_ && ssrcs_.red != header.ssrc && ssrcs_.blue != header.ssrc;
  // A sender that has moved its offset ahead looks just like one that sends early. Only the sender can say which it is.
  is_ahead_ = age < earliest_age_ && (has_restarted || is_just_early(age));
  last_age_ = age;
  const bool can_play = fits(age) || (is_just_early(age) && !is_ahead_);
  if (std::chrono::abs(age) >= kOtherOffset || (has_restarted && !can_play)) {
    if (arrival - last_in_step_ < kPatience) return false;
    if (take_exact_offset(header.timestamp, arrival)) return true;
    if (!has_restarted || early_since_) return false;
    if (!cadence_.is_video()) rate_.hear(leg, header, arrival);
    return estimate_offset(header.timestamp, arrival);
  }
  last_in_step_ = arrival;
  adrift_since_.reset();
  ssrcs_[leg] = header.ssrc;
  // This near, only an offset that has been given can be told from a delay. The choice must not rest on what this
  // receiver heard earlier, or one that came later would play apart from it.
  if (offset_ == exact_offset(header.timestamp, arrival)) {
    last_held_ = arrival;
  } else if (arrival - last_held_ >= kPatience && take_exact_offset(header.timestamp, arrival)) {
    return true;
  }
  if (is_estimated()) return take_exact_offset(header.timestamp, arrival);
  note_age(age, arrival);
  return false;
}

bool ForeignClock::fits(Duration age) const { return age >= 0ns && age <= cadence_.deadline(0, latency_) - ShowTime{}; }

// The sender's own word comes first. Then the route's offset stands even if the packets are just early by it.
std::optional<std::uint32_t> ForeignClock::exact_offset(std::uint32_t timestamp, ShowTime arrival) const {
  const auto is_borne_out = [&](std::optional<std::uint32_t> offset) {
    return offset && fits(age_by(*offset, timestamp, arrival));
  };
  if (is_borne_out(announced_)) return announced_;
  if (is_borne_out(described_) || is_just_early(age_by(*described_, timestamp, arrival))) return described_;
  return is_borne_out(hearsay_) ? hearsay_ : std::nullopt;
}

bool ForeignClock::take_exact_offset(std::uint32_t timestamp, ShowTime arrival) {
  const std::optional<std::uint32_t> offset = exact_offset(timestamp, arrival);
  // The burst after a stall may seem early by the route's own offset for a moment.
  if (!offset || offset == offset_ || (early_since_ && arrival - *early_since_ < kPatience)) return false;
  offset_ = offset;
  return true;
}

// The path is the same after a restart, so the quickest packets are as old as the quickest were before. Each receiver
// knows its own path, so they all find the same offset, to within the network's jitter.
bool ForeignClock::estimate_offset(std::uint32_t timestamp, ShowTime arrival) {
  const std::uint32_t offset = timestamp - timestamp_at(cadence_, arrival - *usual_age_);
  if (!adrift_since_ || std::chrono::abs(age_by(estimate_, timestamp, arrival)) >= kOtherOffset) {
    adrift_since_ = arrival;
    estimate_ = offset;
  }
  if (static_cast<std::int32_t>(offset - estimate_) > 0) estimate_ = offset;
  // An estimate fits a sender at any rate, for a while.
  const bool has_shown_its_rate = cadence_.is_video() || rate_.pace() == RateWatch::Pace::right;
  if (arrival - *adrift_since_ < kPatience || !has_shown_its_rate) return false;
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

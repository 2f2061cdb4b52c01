// Turns a foreign stream's timestamps into show time's.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "media/cadence.hpp"
#include "media/drift_watch.hpp"
#include "media/feed_clock.hpp"
#include "media/rate_watch.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

/// A sender on show time has the offset that its SDP gives, until it restarts with another. A sender with a clock of
/// its own is given the offset at which it is first heard, and plays bit-exact until it has drifted out of the latency.
/// Each move to a new offset is a *slip*. Safe in real time.
class ForeignClock {
 public:
  ForeignClock(const Stream& stream, Duration latency);

  /// Give it every packet. True if this packet caused a slip.
  bool hear(Leg leg, const wire::RtpHeader& header, ShowTime arrival);

  /// Of each packet of sound.
  void note_length(std::uint32_t samples) { longest_packet_ = std::max(longest_packet_, samples); }

  /// A sender with its own clock that is out of step under this one slips at once.
  void set_latency(Duration latency);

  /// True while a sender of audio with its own clock has yet to show its sample rate. It must not be played.
  bool is_being_timed() const {
    return !described_ && !cadence_.is_video() && rate_.pace() == RateWatch::Pace::unproved;
  }

  /// True while the sender has another sample rate, or another offset that cannot be followed. It must not be played.
  bool is_not_as_described() const {
    return (rate_.pace() == RateWatch::Pace::wrong && (!described_ || adrift_since_)) || is_ahead_;
  }

  /// Without the stream's id. It is renewed twice a second while packets come.
  const FeedClock& finding() const { return finding_; }

  /// Whether the offset was worked out from the packets' age, and so holds only in the time in which that was done.
  bool is_estimated() const {
    return described_ && offset_ != described_ && offset_ != announced_ && offset_ != hearsay_;
  }

  /// An announced offset is used only if the packets fit it. Anyone can announce one, so unless it came `from_sender`,
  /// the described offset must also have failed to play them.
  void hear_announced(std::uint32_t offset, bool from_sender);

  /// An offset that no packet which arrives before `until` can change.
  struct Steady {
    std::uint32_t offset = 0;
    ShowTime until;

    /// Of a packet's first sample. Nothing if the packet is not sure to be played so.
    std::optional<SampleTime> stamp(const Cadence& cadence, std::uint32_t timestamp, ShowTime arrival) const;
  };
  std::optional<Steady> steady() const;

  /// From now on, arrivals are given in a time that is later by `by`.
  void rebase(Duration by);

  /// Of a packet's first sample, or of the picture that is nearest to it.
  SampleTime stamp(std::uint32_t timestamp, ShowTime near) const {
    return cadence_.nearest_stamp(timestamp - *offset_, near);
  }

 private:
  struct Path {
    std::uint32_t timestamp = 0;  ///< of its last packet
    std::optional<ShowTime> arrival;
    Duration lag{};  ///< behind the other leg when both last came, and negative if it leads
  };

  void note_lag(Leg leg, std::uint32_t timestamp, ShowTime arrival, Duration age);
  bool follow_own_clock(Leg leg, std::uint32_t timestamp, ShowTime arrival);
  bool follow_show_time(Leg leg, const wire::RtpHeader& header, ShowTime arrival);
  bool fits(Duration age) const;
  std::optional<std::uint32_t> exact_offset(std::uint32_t timestamp, ShowTime arrival) const;
  bool take_exact_offset(std::uint32_t timestamp, ShowTime arrival);
  bool estimate_offset(std::uint32_t timestamp, ShowTime arrival);
  void note_age(Duration age, ShowTime arrival);
  void watch_drift(Duration age, ShowTime arrival);

  /// From the packet's stamp to its arrival, if the stream had this offset.
  Duration age_by(std::uint32_t offset, std::uint32_t timestamp, ShowTime arrival) const {
    return arrival - time_of(cadence_.nearest_stamp(timestamp - offset, arrival));
  }

  Cadence cadence_;
  Duration latency_;
  std::optional<std::uint32_t> described_;  ///< none for a sender with its own clock
  std::optional<std::uint32_t> announced_;  ///< from the sender's own address
  std::optional<std::uint32_t> hearsay_;    ///< announced from any other
  std::optional<std::uint32_t> offset_;
  ShowTime last_in_step_;
  std::optional<ShowTime> adrift_since_;
  PerLeg<Path> paths_;  ///< of a sender with its own clock

  PerLeg<std::optional<std::uint32_t>> ssrcs_;  ///< of the last packet that was in step
  std::optional<Duration> usual_age_;           ///< the least age in the last whole window
  Duration least_age_ = Duration::max();
  std::optional<ShowTime> window_began_;
  std::uint32_t estimate_ = 0;  ///< of a restarted sender's offset, while adrift

  ShowTime last_held_;                   ///< when a packet last bore out the offset of a sender on show time
  std::optional<ShowTime> early_since_;  ///< every packet has been just early by the described offset
  Duration last_age_{};
  Duration
      earliest_age_;  ///< that can be played. The sender's announcement of an offset that makes it early lowers this
  bool is_ahead_ = false;  ///< the last packet was earlier than that

  RateWatch rate_;
  std::optional<std::uint32_t> first_offset_;  ///< of a sender with its own clock, whose drift goes on through slips
  std::uint32_t longest_packet_ = 0;           ///< in samples
  DriftWatch drift_;
  FeedClock finding_;
};

}  // namespace corvane::media

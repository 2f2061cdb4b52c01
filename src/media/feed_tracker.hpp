// Follows the clock of a feed's sender by the arrivals of its packets, and plans where the feed is read.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "base/ids.hpp"
#include "media/arrival_fit.hpp"
#include "media/feed_buffer.hpp"
#include "media/feed_servo.hpp"
#include "media/foreign_feed.hpp"

namespace corvane::media {

/// The buffer is `least`, doubled until it holds the sender's jitter, but no longer than `most`.
struct FeedBufferRange {
  Duration least{};
  Duration most{};

  bool operator==(const FeedBufferRange&) const = default;
};

/// For the first lane. Times are in the count of the device's sample clock. Safe in real time.
class FeedTracker {
 public:
  explicit FeedTracker(FeedBuffer& buffer) : buffer_(buffer) {}

  /// A feed that is playing moves to its new buffer with no gap, unless it is losing sound as it is.
  void set_range(FeedBufferRange range, ShowTime now);

  /// A packet that is sent on this much after its time still plays.
  void set_room(Duration room) { room_ = seconds(room); }

  /// Notes a packet. False if it is too far from the others to be kept. If it `may_lead`, it may begin a new run.
  bool hear(Leg leg, std::uint32_t timestamp, std::size_t frames, ShowTime arrived, bool may_lead);

  /// The next packet begins a new one, which is timed afresh.
  void end_run() {
    is_run_over_ = true;
    wrong_rate_ = 0;
  }

  /// Whether advance() is due. It must come before any packet is made at `now`.
  bool has_window_ended(ShowTime now) const { return sample_at(now).n / FeedBuffer::kSegmentSamples > window_; }

  /// A run that has been timed waits until it `may_play`.
  void advance(ShowTime now, bool may_play);

  /// No packet that is later can be of use.
  Duration longest_wait() const { return buffered_.value_or(range_.most); }

  bool is_playing() const { return buffered_.has_value(); }

  /// Zero until the first packet.
  std::uint32_t run() const { return run_; }

  /// Whether a sample that has not come never will, since later ones have. A leg that lags behind the other is waited
  /// for unless the sample `is_overdue`.
  bool is_lost(FeedBuffer::Place missing, ShowTime now, bool is_overdue) const;

  FeedStatus status(ShowTime now) const;

 private:
  /// Lags and times are in seconds, as for the ArrivalFit. They count from the first packet of the run.
  struct LegState {
    std::optional<ArrivalFit::Point> quickest;  ///< in this window
    double slowest = -1;    ///< in this window, the greatest lag of a packet's first sample, less `usual_lag_`
    double extra_lag = 0;   ///< that its path has, beside the one that the run began with
    int windows_apart = 0;  ///< in a row, from the other leg in spite of that
    std::optional<ShowTime> heard;
    std::int64_t end = 0;      ///< of its newest packet, in the run's samples
    double missed_lately = 0;  ///< samples that it lost or brought late. They fade
  };

  void begin_run(std::uint32_t timestamp, ShowTime arrived);
  bool may_cut_a_burst(ShowTime now) const;
  void end_window();
  void follow_clock(Leg quickest);
  bool has_slowed(bool is_too_late);
  double burst() const;
  void follow_step(Leg quickest, bool must_jump);
  ArrivalFit::Point point_of_window();
  Duration choose_buffer() const;
  double wanted_lag() const;
  void start_playing(ShowTime now);
  void jump();
  void plan_until(std::int64_t end, ShowTime now);
  double time_of_segment(std::int64_t number) const;

  FeedBuffer& buffer_;
  FeedBufferRange range_;
  std::uint32_t run_ = 0;
  std::uint32_t first_timestamp_ = 0;
  SampleTime origin_;  ///< when the first packet came
  ShowTime last_kept_;
  bool is_run_over_ = true;
  double wrong_rate_ = 0;  ///< that has ended the run, if one has
  double room_ = 0;
  double usual_lag_ = 0;  ///< as estimated or, until it plays, that of the last window
  double read_lag_ = 0;   ///< at which it is read: its buffer more, once the servo has got there
  PerLeg<LegState> legs_;

  std::int64_t window_ = 0;  ///< they are numbered as the segments are
  ShowTime window_first_heard_;
  double slowest_ = 0;  ///< in this window, the greatest lag of a packet's first sample
  std::array<double, ArrivalFit::kFewestPoints> spreads_{};          ///< of the lags in each of the last windows
  std::array<double, ArrivalFit::kFewestPoints> bursts_{};           ///< the same on the quickest leg alone
  boost::container::static_vector<ArrivalFit::Point, 600> history_;  ///< each window's quickest, through any steps
  int windows_early_ = 0;
  int windows_late_ = 0;  ///< in a row, without catching up
  double latest_ = 0;     ///< the most by which one of those was late

  ArrivalFit fit_;
  FeedServo servo_;
  std::optional<Duration> buffered_;  ///< while it plays
  std::int64_t next_segment_ = 0;
  SampleTime plays_from_;
};

}  // namespace corvane::media

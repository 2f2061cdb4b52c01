// Goes round a receiver's routes every few milliseconds, and has them report their gaps, outages and statistics.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "media/patcher.hpp"
#include "media/subscription_index.hpp"

namespace corvane::media {

/// Safe in real time. A wide receiver's round is spread over several turns.
class GapSweeper {
 public:
  GapSweeper(const MediaClock& clock, const SubscriptionIndex& index, Patcher& patcher, PlayerActions& actions)
      : clock_(clock), index_(index), patcher_(patcher), actions_(actions) {}

  /// The clock has just been set.
  void start();

  /// The index has been replaced, so a round that is under way goes back to the first stream.
  void start_round_again() { next_stream_ = 0; }

  /// From the sample `from` on, the outputs do not fire what they have been given; or else they do again.
  void note_muted(bool muted, SampleTime from);

  /// Whether the next turn is likely to sweep.
  bool is_due_soon() const { return clock_.now() + 2 * rest_ >= next_round_; }

  bool is_in_round() const { return is_in_round_; }

  /// Whether some muting has yet to be reported.
  bool is_muted() const { return muted_.has_value(); }

  /// Before a turn's packets are taken. After a freeze, they would push the muted ones out of the merges.
  void report_overdue_muting() {
    if (muted_ && clock_.now() >= next_round_ + kSettleAfter) report_muted();
  }

  /// For a lane that will next take a turn after `rest` in any case: a round that falls due before then is done now.
  void expect_rest(Duration rest) { rest_ = rest; }

  /// Says when it next needs to run.
  ShowTime run();

  void forecast(Forecast& forecast) const {
    forecast.will_read(this, &outages_known_until_);
    forecast.will_read(reinterpret_cast<const char*>(this + 1) - 1);  // where `outages_` keeps its size
  }

 private:
  struct Silence {
    Outage outage;
    GapCause cause;
  };

  void begin_round();
  bool go_on();
  std::optional<SampleSpan> take_muted();
  void report_muted();
  void note_muted_everywhere(SampleSpan span);
  void note_outages(Playout& playout) const;

  const MediaClock& clock_;
  const SubscriptionIndex& index_;
  Patcher& patcher_;
  PlayerActions& actions_;
  std::optional<SampleSpan> muted_;  ///< what has yet to be reported of it
  Duration rest_{};
  ShowTime next_round_;
  ShowTime next_stats_;

  // Of the round that is under way.
  bool is_in_round_ = false;
  ShowTime stats_due_;  ///< a stream that has not reported since then does so
  std::size_t next_stream_ = 0;
  std::size_t left_sounding_ = 0;
  SampleTime outages_known_until_;
  boost::container::static_vector<Silence, 16> outages_;
};

}  // namespace corvane::media

// Carries sound between a card, which runs on its own crystal, and show time, by resampling it.
#pragma once

#include <array>
#include <boost/lockfree/spsc_queue.hpp>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "media/outage.hpp"
#include "native/card_channels.hpp"
#include "native/card_pace.hpp"
#include "native/wake_event.hpp"

namespace corvane::native {

/// The card's thread calls exchange(), and the node's uses the rest. All but add_input(), add_output(),
/// change_card() and drop_missed() are safe in real time.
class CardBridge {
 public:
  static constexpr std::size_t kMostChannels = CardChannels::kMost;  ///< each way

  CardBridge(double card_rate, std::size_t period, std::size_t inputs, std::size_t outputs);

  /// From one thread, while the others run. The channel joins in at the first exchange() that has a buffer for it.
  void add_input();
  void add_output();
  std::size_t inputs() const { return inputs_.size(); }
  std::size_t outputs() const { return outputs_.size(); }

  /// From that same thread, while nothing calls exchange(). The rings keep what they hold.
  void change_card(double card_rate, std::size_t period);

  /// The card's word clock is said to follow show time. Until it is seen not to, samples pass unchanged and with no
  /// lookahead. Before the first exchange().
  void expect_word_clock();
  CardClock word_clock() const { return word_clock_; }

  /// One period, which began at `now` by the machine's crystal. Show time is `ahead` of that. It raises `for_inputs` as
  /// soon as they can be captured.
  void exchange(TrueTime now, Duration ahead, std::size_t frames, std::span<const float* const> in,
                std::span<float* const> out, WakeEvent* for_inputs = nullptr);

  /// The card has missed a period. If it lost time by that, it jumps within a few periods, and slides the last samples
  /// within half a second. From any thread.
  void note_xrun() { xrun_ = true; }

  /// The card has been stopped and started again, so it jumps with its next period. From the card's thread.
  void note_restart() {
    xrun_ = true;
    pace_.demand_jump();
  }

  /// For a card that may refuse a period after exchange(), which is then part of an outage. Before the first.
  void expect_receipts() { expects_receipts_ = true; }

  /// The card has taken the last period. From the card's thread.
  void note_receipt() { given_until_ = pace_.position().n; }

  /// Empties the outputs' rings of what was due well before `now`, or it would sound when their laps come round again.
  /// From one thread, every few seconds for as long as nothing calls exchange().
  void drop_missed(media::SampleTime now);

  /// Frames a second, if that is too far from the card's rate to be followed. Its inputs are then not delivered, and
  /// its outputs are silent. From any thread.
  std::optional<double> wrong_rate() const {
    const double rate = wrong_rate_;
    return rate > 0 ? std::optional(rate) : std::nullopt;
  }

  /// False only while the card is measured to be in step. From any thread.
  bool may_be_out_of_step() const { return xrun_ || in_doubt_; }

  /// Empty unless the card has delivered that sample. Both lanes may ask for the same one.
  std::optional<std::int32_t> captured(std::size_t channel, media::SampleTime sample) {
    return has_reached(channel, {sample, sample + 1}) ? inputs_.ring(channel).peek(sample) : std::nullopt;
  }

  /// The same for a packet's L24 of these inputs. False, with any `content`, unless it has delivered all of that.
  bool capture_whole(std::span<const std::size_t> channels, media::SampleTime first, MutableBytes content);

  /// Whether the sound of any of these inputs breaks within `span`, by a jump of the card or a change of its delay.
  bool has_splice(std::span<const std::size_t> channels, media::SampleSpan span) const;

  /// Whether the card has yet to reach `end` on this input.
  bool is_short_of(std::size_t channel, media::SampleTime end) const { return filled_[channel].until < end.n; }

  SoundRing& output(std::size_t channel) { return outputs_.ring(channel); }

  /// In samples of show time: how long before its period began an input's first frame was at the socket, and how long
  /// after that an output's will be. From any thread. A change drops or adds samples on that channel.
  void set_input_delay(std::size_t channel, std::int64_t samples) { inputs_.set_delay(channel, samples); }
  void set_output_delay(std::size_t channel, std::int64_t samples) { outputs_.set_delay(channel, samples); }

  /// Of those of `channels` that it has: the input with the longest delay.
  std::optional<std::size_t> slowest_input(std::span<const std::size_t> channels) const;

  /// How long after its time an input's sample can have to wait for the period that delivers it, and how long before
  /// its time an output's can be taken.
  Duration input_wait(std::size_t channel) const;
  Duration output_lead(std::size_t channel) const;

  /// Whether any of these inputs' samples before `end` are still to come.
  bool is_undelivered(std::span<const std::size_t> channels, media::SampleTime end) const;

  /// Whether the card is so late that it will jump over those.
  bool is_overdue(TrueTime now) const;

  TrueTime next_period() const { return next_period_; }
  double card_rate() const { return card_rate_; }
  std::size_t period() const { return period_; }
  Duration lookahead() const { return lookahead_; }
  Duration period_time() const { return from_seconds(static_cast<double>(period_) / card_rate_); }

  /// The first sample of this output that the card has not yet been given.
  media::SampleTime horizon(std::size_t channel) const { return horizon() + output_delay(channel); }

  /// The same for an output with no delay, and the delay by which an output's is later.
  media::SampleTime horizon() const { return {taken_until_}; }
  std::int64_t output_delay(std::size_t channel) const { return outputs_.delay_in_use(channel); }

  /// After writing to outputs' rings. The card is then sure to get what is not before their horizon().
  void publish_outputs() { taken_until_.fetch_add(0); }

  /// While it is muted, every output gives the card silence in place of what its ring holds.
  void set_muted(bool muted, media::SampleTime from);

  CardLevels& levels() { return levels_; }

  /// Samples that the card has jumped over, is too late for by `now`, or has passed as an output's delay changed.
  /// Each is told once. There must be an output.
  std::optional<media::Outage> take_outage(media::SampleTime now);

  double drift_ppm() const { return drift_ppm_; }

  /// How often the card was so far out of step that it had to jump, which is heard. Jumps in quick succession are one.
  std::uint64_t jumps() const { return jumps_; }

 private:
  /// Of an input. Outside this span its ring may hold sound from many laps ago.
  struct Filled {
    std::atomic<std::int64_t> from = 0;
    std::atomic<std::int64_t> until = 0;
    std::atomic<std::int64_t> broken_from = 0;  ///< where its sound last broke off
    std::atomic<std::int64_t> broken_until = 0;
    bool is_dropping = false;  ///< for the card's thread
  };

  bool has_reached(std::size_t channel, media::SampleSpan span) const {
    return span.until.n <= filled_[channel].until && span.from.n >= filled_[channel].from;
  }
  void deliver(std::size_t channel, media::SampleTime first, std::span<const std::uint32_t> levels);
  void record(std::span<const float* const> in, std::size_t frames, WakeEvent* for_inputs);
  void play(std::span<float* const> out, std::size_t frames);
  void join_outputs(std::size_t count);
  void restart();
  void choose_filters();

  std::atomic<double> card_rate_;
  media::Resampler from_card_;
  media::Resampler to_card_;
  std::atomic<Duration> lookahead_;  ///< of either
  CardChannels inputs_;
  CardChannels outputs_;
  std::vector<Filled> filled_{kMostChannels};
  CardLevels levels_{kMostChannels};
  CardPace pace_;
  media::SampleTime recorded_until_;           ///< for an input with no delay
  std::atomic<std::int64_t> taken_until_ = 0;  ///< for an output with no delay
  std::atomic<std::int64_t> given_until_ = 0;  ///< the end of the last period that the card has. The resampler has more
  std::int64_t dropped_until_ = 0;
  bool expects_receipts_ = false;
  std::atomic<std::int64_t> delivered_until_ = 0;  ///< recorded_until_, once every input has its samples
  std::atomic<TrueTime> next_period_{};
  bool expects_word_clock_ = false;
  std::atomic<CardClock> word_clock_ = CardClock::none;
  std::atomic<std::size_t> period_;
  double pace_of_delays_ = 1;  ///< changed only at a jump, as a change of a delay is heard
  std::uint64_t starts_ = 0;
  std::uint64_t periods_since_start_ = 0;
  std::atomic<bool> xrun_ = false;
  std::atomic<bool> in_doubt_ = true;
  std::atomic<double> wrong_rate_ = 0;
  std::atomic<std::int64_t> last_splice_ = 0;  ///< of any input
  std::atomic<std::int64_t> muted_from_ = 0;
  std::atomic<std::int64_t> muted_until_ = 0;
  std::atomic<double> drift_ppm_ = 0;
  std::atomic<std::uint64_t> jumps_ = 0;
  boost::lockfree::spsc_queue<media::SampleSpan, boost::lockfree::capacity<256>> skipped_;
  boost::lockfree::spsc_queue<media::Outage, boost::lockfree::capacity<kMostChannels>> moved_;  ///< by new delays
  std::optional<media::SampleTime> outages_told_until_;
};

}  // namespace corvane::native

// Decides how many samples of show time each of a sound card's periods covers, and when the card must jump.
#pragma once

#include <cstdint>

#include "media/sample_time.hpp"
#include "native/card_rate_meter.hpp"
#include "native/drift_loop.hpp"
#include "native/slip_watch.hpp"

namespace corvane::native {

/// Whether a card keeps to show time by itself.
enum class CardClock : std::uint8_t {
  none,     ///< it is not said to
  trusted,  ///< it is said to, and has not been seen to drift
  proved,   ///< it has also kept step for two seconds
  lost,     ///< it has drifted, and has not kept step since
};

/// A free card follows two loops. One on word clock has exactly a sample for each frame. Either makes up a small slip
/// by sliding, which is not heard. For the card's thread, and safe in real time.
class CardPace {
 public:
  /// A period, which began at `now` by the machine's crystal. Show time is `ahead` of that.
  struct Period {
    TrueTime now;
    Duration ahead{};
    std::size_t frames = 0;
    double rate = 0;  ///< of the card

    double span() const { return static_cast<double>(frames) / rate; }
  };

  /// A card that is a period and this much out of step jumps.
  static constexpr Duration kMostLag = 1ms;

  /// For a card that is new, or has come back. It jumps with its next period.
  void reset(CardClock word_clock);
  void demand_jump() { must_jump_ = true; }
  void note_xrun();

  /// Takes every period, before the rest. False if the card is too far from its rate to be followed.
  bool measure(const Period& period);

  /// Frames a second, as last measured. Nothing while the card is followed.
  std::optional<double> wrong_rate() const { return wrong_rate_; }

  /// Moves position() to the period's start, if the card must jump there. True if it has.
  bool place(const Period& period);

  /// Moves position() on to the end of that period.
  void advance(const Period& period);

  media::SampleTime position() const { return position_; }
  double fraction() const { return fraction_; }  ///< of a sample, after position()

  /// When the next period should begin. One that is noticed late does not put it off.
  TrueTime next_period() const { return next_period_; }

  bool is_in_step() const;
  bool is_sliding() const { return to_slide_ != 0; }
  CardClock word_clock() const { return word_clock_; }
  bool is_locked() const { return word_clock_ == CardClock::trusted || word_clock_ == CardClock::proved; }

  /// How many times as long as they should the card's frames last, by the crystal.
  double stretch() const { return is_locked() ? 1 : 1 + loop_.drift_ppm() / 1e6; }
  bool is_rate_known() const { return is_rate_known_; }

  /// How much faster show time runs than the card.
  double drift_ppm() const { return loop_.drift_ppm() + offset_.rate_ppm(); }

 private:
  double lag(const Period& period) const;
  void jump(TrueTime to, Duration ahead);
  void slide(double lag);
  void forget_rate();
  void follow(CardRateMeter::Reading reading, double span);
  void lose_word_clock();
  void watch_word_clock(const Period& period, double late, double gain);

  CardRateMeter meter_;
  std::optional<double> wrong_rate_;
  bool is_rate_known_ = false;
  std::size_t readings_ = 0;  ///< since the card or its rate was new
  DriftLoop loop_;
  OffsetLoop offset_;
  SlipWatch slips_;
  int periods_since_watch_ = 0;
  bool must_jump_ = true;
  media::SampleTime position_;
  double fraction_ = 0;
  double to_slide_ = 0;  ///< in samples
  TrueTime next_period_;

  // Of a card that is said to be on word clock.
  CardClock word_clock_ = CardClock::none;
  double behind_loops_ = 0;  ///< in samples, while it is locked
  EarliestLag earliest_;     ///< behind show time
  double gained_ = 0;        ///< samples, by the loops
  double steady_for_ = 0;    ///< seconds, in which that has stayed small
};

}  // namespace corvane::native

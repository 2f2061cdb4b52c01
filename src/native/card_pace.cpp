#include "native/card_pace.hpp"

#include <utility>

namespace corvane::native {
namespace {

constexpr double kRate = media::kSampleRate;

/// Samples for each frame. It is under two cents of pitch, for a quarter of a second at most.
constexpr double kFastestSlide = 1e-3;

// A card is on word clock if it gains or loses no more than so many samples in so many seconds.
constexpr double kSteady = 0.25;
constexpr double kProof = 2;

/// In samples. The loops' own noise is about one.
constexpr double kMostError = 2;

/// A card within 1% of its rate is followed. The rest is room for the machine's own crystal.
constexpr double kMostRateError = 0.0105;

/// A loop that has settled knows a rate better than the meter does, unless they differ by this much more than the
/// meter's doubt, or the loop has let the card get so many samples out.
constexpr double kChangeOfRate = 100e-6;
constexpr double kFarOut = 4;

/// With less doubt of its rate, a card strays by well under a sample while the rest is found.
constexpr double kKnownRate = 40e-6;
constexpr double kMostStrayInAPeriod = 2e-6;         // seconds. A slip is judged over some 30 periods
constexpr std::size_t kMostReadingsUntilKnown = 64;  // on a host that is too busy for that

/// Beyond the doubt, a card that drifts so much is not on word clock.
constexpr double kOffWordClock = 10e-6;

/// A busy host may have noticed every period of a watch late. So for so many more, an early one moves the card.
constexpr int kPeriodsAfterAWatch = 60;
constexpr double kEarly = 0.75;  // samples

/// In samples, by the earliest periods.
constexpr double kInStep = 1.25;

}  // namespace

void CardPace::reset(CardClock word_clock) {
  must_jump_ = true;
  forget_rate();
  meter_ = {};
  wrong_rate_.reset();
  word_clock_ = word_clock;
  gained_ = steady_for_ = 0;
}

void CardPace::note_xrun() {
  meter_.note_xrun();
  slips_.begin(false);
}

bool CardPace::measure(const Period& period) {
  if (!meter_.add(period.now, period.span())) return !wrong_rate_;
  const auto [drift, doubt] = *meter_.reading();
  const auto is_followed = [](double it) { return std::abs(1 / (1 + it) - 1) <= kMostRateError; };
  const double nearest = std::copysign(std::max(std::abs(drift) - doubt, 0.0), drift);
  if (!is_followed(nearest) || (wrong_rate_ && !is_followed(drift + std::copysign(doubt, drift)))) {
    wrong_rate_ = period.rate / (1 + drift);
    must_jump_ = true;
    forget_rate();
    return false;
  }
  wrong_rate_.reset();
  if (is_followed(drift)) follow({drift, doubt}, period.span());
  return true;
}

void CardPace::forget_rate() {
  is_rate_known_ = false;
  readings_ = 0;
}

// The meter gives the rate until it has seen all that it can, and the loop after that.
void CardPace::follow(CardRateMeter::Reading reading, double span) {
  const double error = std::abs(reading.drift - loop_.drift_ppm() / 1e6);
  const bool is_far_out = std::abs(loop_.steady_lag()) * kRate > kFarOut;
  if (is_rate_known_ && error > 2 * reading.doubt + (is_far_out ? 0 : kChangeOfRate)) forget_rate();
  if (++readings_ > CardRateMeter::kMostPoints) return;
  const double doubt = reading.doubt + (is_locked() ? offset_.doubt() : 0);
  const bool is_good = doubt < std::min(kKnownRate, kMostStrayInAPeriod / span) || readings_ >= kMostReadingsUntilKnown;
  if (!is_good && error < reading.doubt) return;
  loop_.set_drift(reading.drift);
  // While the card is watched for a slip, the direct comparison with show time rests.
  const bool has_strayed = !is_rate_known_ || std::abs(behind_loops_) >= 1;
  const bool is_off_word_clock = is_locked() && has_strayed && std::abs(drift_ppm()) / 1e6 > doubt + kOffWordClock;
  if (is_off_word_clock) lose_word_clock();
  if (is_off_word_clock || (!is_rate_known_ && !is_locked())) slips_.begin(true);
  is_rate_known_ = is_rate_known_ || is_good;
}

bool CardPace::is_in_step() const {
  const double out = is_locked() ? std::min(std::abs(behind_loops_), std::abs(earliest_.last()) * kRate)
                                 : std::abs(loop_.steady_lag()) * kRate;
  return is_rate_known_ && !slips_.is_watching() && std::abs(to_slide_) < 1 && out < kInStep;
}

/// In seconds: how long after its place the period was noticed.
double CardPace::lag(const Period& period) const {
  if (!is_locked()) return loop_.lag(period.now);
  return seconds(ShowTime{period.now.ns} + period.ahead - media::time_of(position_)) - (fraction_ + to_slide_) / kRate;
}

bool CardPace::place(const Period& period) {
  const bool is_far_out = std::abs(loop_.lag(period.now)) > period.span() + seconds(kMostLag) ||
                          std::abs(offset_.lag(period.ahead)) > seconds(kMostLag);
  if (std::exchange(must_jump_, false) || is_far_out) {
    jump(period.now, period.ahead);
    slips_.watch(0, period.span());
    return true;
  }
  const double late = lag(period);
  periods_since_watch_ = slips_.is_watching() ? 0 : std::min(periods_since_watch_ + 1, kPeriodsAfterAWatch);
  if (!slips_.is_watching()) {
    if (!is_locked() && periods_since_watch_ < kPeriodsAfterAWatch && late * kRate < -kEarly) slide(late);
    return false;
  }
  const SlipWatch::Slip slip = slips_.watch(late, period.span());
  slip.is_jump ? jump(period.now - from_seconds(late - slip.lag), period.ahead) : slide(slip.lag);
  return slip.is_jump;
}

// The channels begin on a whole sample.
void CardPace::jump(TrueTime to, Duration ahead) {
  const ShowTime exact = ShowTime{to.ns} + ahead;
  position_ = media::sample_at(exact + Duration{1s} / media::kSampleRate / 2);
  fraction_ = 0;
  const double left = seconds(exact - media::time_of(position_)) * kRate;
  to_slide_ = is_locked() ? 0 : left;
  behind_loops_ = left - to_slide_;
  loop_.restart(to);
  offset_.restart(ahead);
  slips_.begin(true);
}

void CardPace::slide(double lag) {
  if (lag == 0) return;
  const double wanted = to_slide_ + lag * kRate;
  const double before = std::exchange(to_slide_, is_locked() ? std::rint(fraction_ + wanted) - fraction_ : wanted);
  loop_.shift((to_slide_ - before) / kRate);
}

void CardPace::advance(const Period& period) {
  const auto frames = static_cast<double>(period.frames);
  const double late = lag(period);
  next_period_ = period.now + from_seconds(period.span() * (1 + loop_.drift_ppm() / 1e6) - std::max(0.0, late));
  const double pace =
      slips_.is_watching() ? loop_.coast(period.now, period.span()) : loop_.pace(period.now, period.span());
  const double by_loops = (pace + offset_.gain(period.ahead, period.span())) * period.span() * kRate;
  if (word_clock_ != CardClock::none) watch_word_clock(period, late, by_loops - frames);

  const double slid = std::clamp(to_slide_, -kFastestSlide * frames, kFastestSlide * frames);
  to_slide_ -= slid;
  const double end = fraction_ + (is_locked() ? frames : by_loops) + slid;
  const double whole = is_locked() && !is_sliding() ? std::rint(end) : std::floor(end);
  position_.n += static_cast<std::int64_t>(whole);
  fraction_ = is_locked() && !is_sliding() ? 0 : end - whole;
}

/// The loops would have the period cover `gain` more samples than it has frames.
void CardPace::watch_word_clock(const Period& period, double late, double gain) {
  gained_ += gain;
  steady_for_ += period.span();
  if (std::abs(gained_) > kSteady) gained_ = steady_for_ = 0;
  if (!is_locked()) {
    if (steady_for_ < kProof || !is_in_step() || period.rate != kRate) return;
    behind_loops_ = fraction_ + to_slide_ - std::rint(fraction_ + to_slide_);
    to_slide_ -= behind_loops_;
    earliest_ = {};
    word_clock_ = CardClock::proved;
    return;
  }
  if (steady_for_ >= kProof) word_clock_ = CardClock::proved;
  behind_loops_ += gain;
  slips_.is_watching() ? void(earliest_ = {}) : earliest_.add(late, period.span());
  // The loops are samples out while they find the crystal's rate, and a busy machine is late for a whole window.
  const bool has_drifted =
      std::abs(behind_loops_) >= kMostError && std::abs(earliest_.last()) * kRate >= kMostError - 0.5;
  if (!has_drifted) return;
  behind_loops_ -= gain;  // this period now goes by the loops
  lose_word_clock();
}

void CardPace::lose_word_clock() {
  to_slide_ += behind_loops_;
  gained_ = steady_for_ = 0;
  word_clock_ = CardClock::lost;
}

}  // namespace corvane::native

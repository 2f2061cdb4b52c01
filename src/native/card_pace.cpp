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

}  // namespace

void CardPace::reset(bool is_on_word_clock) {
  must_jump_ = true;
  loop_.hurry();
  word_clock_ = is_on_word_clock ? CardClock::trusted : CardClock::none;
  gained_ = steady_for_ = 0;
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
  if (!slips_.is_watching()) return false;
  const double late = lag(period);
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
  next_period_ = period.now + from_seconds(period.span() - std::max(0.0, late));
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
  if (!has_drifted && period.rate == kRate) return;
  to_slide_ += behind_loops_;
  gained_ = steady_for_ = 0;
  word_clock_ = CardClock::lost;
}

}  // namespace corvane::native

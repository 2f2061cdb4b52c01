#include "media/alignment.hpp"

#include <algorithm>
#include <utility>

#include "media/fractional_delay.hpp"

namespace corvane::media {
namespace {

/// An output that has sounded for less than this began when a fault ended, before the clocks had heard of each other.
constexpr Duration kJustBegun = 2s;
constexpr Duration kLongestHold = 1500ms;

}  // namespace

Alignment::Move Alignment::decide(bool playable, bool can_slew, ShowTime now) {
  leaving_ &= is_sounding(now) && wanted_ != shift_;
  if (leaving_) return Move::leave;  // or a late copy would keep it sounding
  if (!is_sounding(now)) return playable ? Move::restart : Move::stay;
  if (wanted_ == shift_ || !playable || now - wanted_since_ < kAgreement) return Move::stay;
  leaving_ = wanted_since_ - sounding_since_ < kJustBegun;
  if (leaving_) return Move::leave;
  return can_slew ? Move::slew : Move::restart;
}

void Alignment::restart(Duration right) {
  wanted_ = shift_ = right;
  lag_ = {};
}

void Alignment::slew(Duration right, SampleTime from) {
  lag_ = lag(from - samples_in(right - shift_)) + shift_ - right;
  shift_ = right;
  slewing_from_ = from;
}

Duration Alignment::lag(SampleTime stamp) const { return lag_ == 0ns ? lag_ : lag_after(lag_, stamp - slewing_from_); }

bool Alignment::holds_back_early_packet(ShowTime now) {
  if (is_sounding(now)) return false;
  if (now - std::exchange(last_early_, now) >= kSilence) early_since_ = now;
  return now - early_since_ < kLongestHold;
}

}  // namespace corvane::media

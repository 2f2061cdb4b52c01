#include "media/alignment.hpp"

#include <algorithm>
#include <utility>

namespace corvane::media {
namespace {

/// An output that has sounded for less than this began when a fault ended, before the clocks had heard of each other.
constexpr Duration kJustBegun = 2s;
constexpr Duration kLongestHold = 1500ms;

/// An output must be in its place or silent within 2 s, and a late one has up to kMostEarly still to fire.
constexpr Duration kLongestEcho = 1200ms;
static_assert(kAdriftAfter < kLongestEcho);

}  // namespace

Alignment::Move Alignment::decide(bool playable, Duration clock_error, ShowTime now) {
  leaving_ &= is_sounding(now) && wanted_ != shift_;
  if (leaving_) return Move::leave;  // or a late copy would keep it sounding
  if (!is_sounding(now)) return playable ? Move::restart : Move::stay;
  if (wanted_ == shift_ || now - wanted_since_ < kAgreement) return Move::stay;
  // A sender that is still on the old time is heard in the old place or not at all. Any other's packets are too slow
  // for this output alone, which would echo the rest, unless it is this device's clock that is wrong.
  const bool is_too_slow =
      (sender_is_elsewhere_ || now - doubted_at_ > kLongestEcho) && abs(wanted_ - shift_) > clock_error;
  if (!playable && !(is_too_slow && now - wanted_since_ > kLongestEcho)) return Move::stay;
  leaving_ = !playable || wanted_since_ - sounding_since_ < kJustBegun;
  return leaving_ ? Move::leave : Move::restart;
}

void Alignment::restart(Duration right, ShowTime now) {
  // A late output sounds on while it fires what it has already been handed.
  if (is_sounding(now)) last_sound_ += std::max(shift_ - right, 0ns);
  wanted_ = shift_ = right;
  sender_is_elsewhere_ = false;
}

bool Alignment::holds_back_early_packet(ShowTime now) {
  if (is_sounding(now)) return false;
  if (now - std::exchange(last_early_, now) >= kSilence) early_since_ = now;
  return now - early_since_ < kLongestHold;
}

}  // namespace corvane::media

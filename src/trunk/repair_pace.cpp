#include "trunk/repair_pace.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::trunk {
namespace {

/// Long enough that the least delay in it shows a standing queue, and not jitter.
constexpr Duration kPeriod = 5ms;
constexpr Duration kRateRemembered = 100ms;
constexpr double kLeastPiecesPerSecond = 250;

/// A path has shown that it delivers the new data, so a backlog begins at that pace, and gains this much a round trip.
constexpr double kFirstShare = 1;
constexpr double kGain = 1.5;
constexpr double kMostShare = 8;

/// While a queue drains, repeats have only enough for a little random loss.
constexpr double kShareBehindAQueue = 0.03;

/// A line with a short queue drops instead. Loss that stays when repeats have been cut to this share is not theirs.
constexpr double kLossOfAFullLine = 0.1;
constexpr double kShareUnderLoss = 0.3;
constexpr double kPiecesOfALossRate = 100;

/// A period that loses more has met an outage, and not a full line.
constexpr double kLossOfAnOutage = 0.9;

/// That repeats may add to the delay of new data.
constexpr Duration kMostQueueing = 4ms;
constexpr Duration kJitterRemembered = 2s;

/// With repeats held back, even a line with little to spare empties its queue by this much in this long.
constexpr Duration kLeastDrain = 500us;
constexpr Duration kDrainTime = 50ms;

constexpr double kShareOfCopies = 0.02;
constexpr Duration kCopiesSavedFor = 1s;

/// Turns are at most 4 ms apart, and datagrams that were sent together are lost together.
constexpr Duration kSavedFor = 5ms;
constexpr double kLeastSaved = 4;

double earned(double allowance, double pace, Duration elapsed, Duration saved_for) {
  return std::min(allowance + pace * std::max(0.0, seconds(elapsed)), std::max(pace * seconds(saved_for), kLeastSaved));
}

}  // namespace

RepairPace::RepairPace(Duration patience) : most_queueing_(std::min(patience / 8, kMostQueueing)) {}

void RepairPace::note_delay(Duration queued) { period_.least_delay = std::min(period_.least_delay, queued); }

void RepairPace::advance(LocalTime now, Duration round_trip) {
  if (now - period_.began >= kPeriod && period_.least_delay != Duration::max()) review(now, round_trip);
  const double rate = std::max(pieces_per_second_, kLeastPiecesPerSecond);
  const double share = has_made_a_queue_ ? kShareBehindAQueue : share_;
  allowance_ = earned(allowance_, share * rate, now - advanced_, kSavedFor);
  allowance_for_copies_ = earned(allowance_for_copies_, kShareOfCopies * rate, now - advanced_, kCopiesSavedFor);
  advanced_ = now;
}

// Jitter, a path that has become longer, and a queue that others have made are no reasons to stop repairing.
void RepairPace::watch_queue(Duration delay, double length, LocalTime now, Duration feedback) {
  if (!backlog_began_) {
    const double kept = std::max(0.0, 1 - length / seconds(kJitterRemembered));
    jitter_ = std::max(from_seconds(seconds(jitter_) * kept), delay_before_ - delay);
    delay_before_ = delay;
  }
  delay_before_ = std::min(delay_before_, delay);
  has_made_a_queue_ = delay > delay_before_ + most_queueing_ + jitter_;
  if (!has_made_a_queue_) return drain_due_.reset();
  const bool is_still_filling = !drain_due_ || now < *drain_due_ - kDrainTime;
  if (!drain_due_ || (!is_still_filling && delay <= drain_to_))
    drain_due_ = now + kDrainTime + (is_still_filling ? feedback : 0ns);
  if (now <= *drain_due_ - kDrainTime) drain_to_ = delay - kLeastDrain;
  // A queue that overflows cannot grow, and may take longer to fall.
  if (now >= *drain_due_ && loss_ < loss_before_ + kLossOfAFullLine / 4) delay_before_ = delay;
}

void RepairPace::watch_loss(const Period& period) {
  const auto sent = static_cast<double>(period.sent);
  const auto missing = static_cast<double>(period.missing);
  if (missing > kLossOfAnOutage * sent + kLeastSaved) return;
  loss_ += (missing - loss_ * sent) / std::max(sent, kPiecesOfALossRate);
  pieces_since_cut_ = share_ <= kShareUnderLoss ? pieces_since_cut_ + sent : 0;
  if (!backlog_began_ || pieces_since_cut_ > 3 * kPiecesOfALossRate) loss_before_ = loss_;
}

void RepairPace::review(LocalTime now, Duration round_trip) {
  const Period period = std::exchange(period_, {now});
  const double length = seconds(now - period.began);
  const auto sent = static_cast<double>(period.sent);
  pieces_per_second_ += (sent / length - pieces_per_second_) * std::min(1.0, length / seconds(kRateRemembered));

  const Duration feedback = std::max(round_trip + period.least_delay, kPeriod);
  watch_queue(period.least_delay, length, now, feedback);
  watch_loss(period);
  const double gain = std::pow(kGain, std::min(1.0, length / seconds(feedback)));
  const bool has_shown = backlog_began_ && now - *backlog_began_ > feedback;
  const bool is_dropping = has_shown && loss_ > loss_before_ + kLossOfAFullLine;

  if (has_made_a_queue_ || is_dropping) {
    if (now < cut_shows_at_) return;
    cut_shows_at_ = now + feedback;
    const double least = has_made_a_queue_ ? 2 * kShareBehindAQueue : std::min(share_ * gain, kShareUnderLoss);
    share_ = std::max(share_ / 2, least);
  } else if (period.was_short) {
    if (!backlog_began_) backlog_began_ = now;
    if (has_shown) share_ = std::min(share_ * gain, kMostShare);
  } else if (backlog_began_) {
    share_ = std::min(share_ * gain, kFirstShare);
    if (share_ == kFirstShare) backlog_began_.reset();
  }
}

bool RepairPace::take() {
  if (allowance_ < 1) {
    period_.was_short = true;
    return false;
  }
  --allowance_;
  return true;
}

bool RepairPace::take_for_a_copy() {
  if (backlog_began_ || allowance_ < 1 || allowance_for_copies_ < 1) return false;
  --allowance_for_copies_;
  return take();
}

}  // namespace corvane::trunk

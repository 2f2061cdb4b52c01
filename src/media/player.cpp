#include "media/player.hpp"

namespace corvane::media {
namespace {

constexpr Duration kPrefetchInterval = 700us;

/// A leg that was silent for longer than this before a stall has lost packets of its own.
constexpr Duration kLegIsSilent = 100ms;

/// After a stall, until the lane has made room in its rings.
constexpr Duration kTimeToMakeRoom = 10ms;

}  // namespace

void Player::move_to(LocalTime now) {
  if (mapping_.update()) take_mapping(now);
  clock_.move_to(now);
  if (clock_.now() < next_prefetch_) return;
  next_prefetch_ = clock_.now() + kPrefetchInterval;
  sweeper_.report_overdue_muting();
  if (!is_forecast_) index_.prefetch();
}

// A patch may apply to packets that are waiting.
void Player::read_until(LocalTime time) {
  clock_.read_until(time);
  if (time != LocalTime::never()) steps_.run();
}

// The rings are sized by the latency, so a longer stall may have overflowed them.
void Player::note_stall(LocalTime from) {
  if (!clock_.is_set() || clock_.local_now() - from < latency_ + kTimeToMakeRoom) return;
  const SampleSpan stamps{sample_at(clock_.show_time_of(from) - latency_), sample_at(clock_.now() + kTimeToMakeRoom)};
  for (Subscription* subscription : index_.all()) {
    const auto was_arriving = [&](Leg leg) { return subscription->last_arrival[leg] > from - kLegIsSilent; };
    subscription->merged.note_overflow(stamps, {was_arriving(Leg::red), was_arriving(Leg::blue)});
  }
}

void Player::forecast(Forecast& forecast) {
  forecast.will_read(this, &fence_);
  forecast.will_read(mapping_.news(), &heard_until_);
  if (!index_.all().empty()) intake_.forecast(forecast);
  sweeper_.forecast(forecast);
  steps_.forecast(forecast);
  index_.forecast(forecast, sweeper_.is_due_soon());
  is_forecast_ = !forecast.is_full();
}

void Player::take_mapping(LocalTime now) {
  const bool is_first = !clock_.is_set();
  clock_.set(mapping_.get());
  if (!is_first) return;
  clock_.move_to(now);
  sweeper_.start();
  const SampleTime first = whole_millisecond(sample_at(clock_.now()) + 1);
  for (Subscription* subscription : index_.all()) {
    for (Playout& playout : subscription->merged.playouts()) playout.hold_until(first);
  }
  patcher_.hold_until(first);
}

ShowTime Player::run() {
  steps_.run(kStepsInATurn);
  fence_.before_settling();
  steps_.release();
  heard_until_.set(clock_.local_heard_until());
  if (!clock_.is_set()) return ShowTime::never();
  const ShowTime sweep_due = sweeper_.run();
  // A route that left its stream in the middle of a round would miss that round's outages.
  if (sweeper_.is_in_round() || !patcher_.has_stopped_routes()) return sweep_due;
  return std::min(sweep_due, patcher_.retire(sweeper_.is_muted() ? ShowTime{} : clock_.now() + mute_notice()));
}

}  // namespace corvane::media

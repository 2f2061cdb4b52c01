#include "media/playout.hpp"

#include <algorithm>

#include "media/packetiser.hpp"

namespace corvane::media {
namespace {

/// A copy at least this long after its deadline is still counted as late on its leg; a later one may be a stray.
constexpr Duration kLateMemory = 500ms;

std::size_t ring_packets(const Cadence& cadence, Duration latency) {
  const double remembered = seconds(kMostEarly + latency + kLateMemory) * cadence.packets_per_second();
  // The newest frame's packets all bear its stamp, and a picture's deadline is one frame later.
  return static_cast<std::size_t>(remembered) + 2 * static_cast<std::size_t>(cadence.packets_per_frame());
}

}  // namespace

Playout::Playout(const Route& asked, const Route& route, Duration latency, SampleTime not_before,
                 ReceiverActions& actions)
    : earliest_(not_before),
      asked_(asked),
      route_(route),
      cadence_(route.stream.format),
      latency_(latency),
      actions_(&actions),
      merge_(ring_packets(cadence_, latency)) {}

void Playout::begin(SampleTime from) {
  begun_ = true;
  from_ = std::max(earliest_, from);
  first_ = cadence_.first_heard(from_);
  merge_.start(first_);
  actions_->route_started(route_, from_);
}

SampleTime Playout::stop(SampleTime from) {
  until_ = std::max(from, from_);
  end_ = *until_ == from_ ? first_ : cadence_.first_from(*until_);
  actions_->route_stopped(route_.output, *until_);
  return *until_ + fire_offset();
}

ShowTime Playout::try_to_retire(ShowTime now) {
  const ShowTime last_deadline = cadence_.deadline(end_ - 1, latency_);
  if (now < last_deadline && !merge_.has_all_before(end_)) return last_deadline;
  settle_before(end_);
  report_stats();
  retired_ = true;
  return ShowTime::never();
}

void Playout::offer(const Copy& copy) {
  if (copy.packet < first_ && copy.margin > 0ns && may_begin_sooner()) begin(copy.stamp);
  if (copy.packet < first_ || copy.packet >= end_) return;
  if (merge_.room_for(copy.packet) > merge_.unsettled()) [[unlikely]] {
    settle_before(merge_.room_for(copy.packet));
  }
  merge_.offer(copy.packet, copy.leg, copy.margin, [&] { return hand_over(copy); });
}

// The first packet to arrive need not be the first that was sent: the other leg may be bringing older ones.
bool Playout::may_begin_sooner() const {
  return !begun_ || (from_ > earliest_ && !stopped() && merge_.unsettled() == first_);
}

HandOver Playout::hand_over(const Copy& copy) {
  SampleTime stamp = copy.stamp;
  Bytes content = copy.content;
  if (const auto* audio = std::get_if<AudioFormat>(&route_.stream.format)) {
    const auto bytes_of = [&](std::int64_t samples) { return samples * audio->channels * kSampleBytes; };
    if (copy.packet == end_ - 1) content = content.first(bytes_of(*until_ - stamp));
    if (copy.packet == first_) {
      content = content.subspan(bytes_of(from_ - stamp));
      stamp = from_;
    }
  }
  return actions_->play({route_, copy.packet, stamp, stamp + fire_offset(), content});
}

void Playout::settle(ShowTime time) {
  if (begun_) settle_before(cadence_.first_from(sample_at(time) - cadence_.playout_offset(latency_) + 1));
}

void Playout::settle_before(PacketNumber end) {
  end = std::min(end, end_);
  while (merge_.unsettled() < end) {
    std::optional<Gap> gap = merge_.settle(end);
    if (!gap) continue;
    gap->output = route_.output;
    gap->stream = route_.stream.id;
    if (gap->cause == GapCause::lost && gap->first <= wrong_until_) gap->cause = GapCause::wrong_stream;
    actions_->gap(*gap);
    if (cadence_.is_video()) {
      const std::int64_t first_frame = std::max(gap->first / cadence_.packets_per_frame(), last_damaged_frame_ + 1);
      last_damaged_frame_ = (gap->first + gap->packets - 1) / cadence_.packets_per_frame();
      damaged_frames_ += static_cast<std::uint64_t>(last_damaged_frame_ + 1 - first_frame);
    }
  }
}

void Playout::report_stats() {
  if (!begun_) return;
  RouteStats stats = merge_.take_stats();
  stats.output = route_.output;
  stats.stream = route_.stream.id;
  stats.damaged_frames = damaged_frames_;
  actions_->route_stats(stats);
}

}  // namespace corvane::media

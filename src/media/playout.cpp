#include "media/playout.hpp"

#include <algorithm>
#include <utility>

#include "media/packetiser.hpp"

namespace corvane::media {
namespace {

/// A copy at least this long after its deadline is still counted as late on its leg; a later one may be a stray.
constexpr Duration kLateMemory = 500ms;

/// Two clocks that are further apart than this will be renumbered. What is less, the sample clock slews within 2 s.
constexpr Duration kPlainlyEarly = 750us;

/// Two sample clocks may slew this much further apart while their counts are still those of one time.
constexpr Duration kBothSlews = 1ms;

/// A route keeps its place for this long after it has begun, by when any that it replaced has ended.
constexpr Duration kHandOver = 100ms;

/// A stream may have been joined only just before its receiver got show time.
constexpr Duration kJoinTime = 5ms;

Duration longest_margin(const Stream& stream, Duration latency) {
  const Cadence cadence(stream.format);
  return cadence.is_video() || stream.dialect ? Duration::max()
                                              : cadence.deadline(0, latency) - cadence.send_time(0) + kPlainlyEarly;
}

/// A packet can be muted, or missed by a sound card, until it has fired. So the ring lasts for the route's delay too.
std::size_t ring_packets(const Cadence& cadence, Duration latency, std::int32_t delay_samples) {
  const Duration delay = time_of({delay_samples}) - ShowTime{};
  const double remembered = seconds(kMostEarly + latency + delay + kLateMemory) * cadence.packets_per_second();
  // The newest frame's packets all bear its stamp, and a picture's deadline is one frame later.
  return static_cast<std::size_t>(remembered) + 2 * static_cast<std::size_t>(cadence.packets_per_frame());
}

}  // namespace

Playout::Playout(const Route& asked, const Route& route, Duration latency, SampleTime not_before,
                 ReceiverActions& actions)
    : longest_margin_(longest_margin(route.stream, latency)),
      earliest_(not_before),
      asked_(asked),
      route_(route),
      cadence_(route.stream.format),
      latency_(latency),
      actions_(&actions),
      merge_(ring_packets(cadence_, latency, route.delay_samples)) {}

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
  notice_gaps_before(std::exchange(noticed_until_, 0));  // the earlier notices have lapsed
  return silent_from();
}

ShowTime Playout::try_to_retire(ShowTime now) {
  const ShowTime last_deadline = cadence_.deadline(end_ - 1, latency_);
  if (now < last_deadline && !merge_.has_all_before(end_)) return last_deadline;
  settle_before(end_);
  report_stats();
  retired_ = true;
  return ShowTime::never();
}

bool Playout::offer(const Copy& copy, ShowTime now) {
  if (!alignment_.is_steady(copy.shift)) [[unlikely]]
    return offer_while_astray(copy, now);
  return merge(copy, now);
}

Copy Playout::moved(const Copy& copy, Duration shift) const {
  const PacketNumber sent = copy.packet - cadence_.packets_in(copy.shift);
  Copy other = Copy::place(cadence_, latency_, copy.leg, sent, shift, copy.arrived, copy.content);
  other.senders_latency = copy.senders_latency;
  other.follows_others = copy.follows_others;
  return other;
}

bool Playout::offer_in_old_place(const Copy& copy, Duration old_shift, ShowTime now) {
  Copy old = moved(copy, old_shift);
  old.just_parted = true;
  return offer(old, now);
}

bool Playout::offer_while_astray(const Copy& copy, ShowTime now) {
  const Copy kept = moved(copy, alignment_.shift());
  const bool sounding = alignment_.is_sounding(now);
  const bool is_old = newest_ < 0 ? alignment_.has_passed(kept.stamp) : kept.packet <= newest_;
  if (sounding && (is_old || kept.is_stray(now))) return merge(kept, now);
  if (sounding) alignment_.want(copy.shift, copy.has_new_founding, now);
  if (!copy.shares_time && !(copy.shares_founding && alignment_.is_of_former_founding())) alignment_.note_doubt(now);
  const bool playable = copy.margin > 0ns && !copy.is_stray(now);
  const Alignment::Move move = alignment_.decide(playable, copy.clock_error, now);
  if (move == Alignment::Move::leave) return false;
  if (sounding && (stopped() || kept.stamp < from_ + samples_in(kHandOver))) return merge(kept, now);
  // A packet that one leg has yet to bring would be lost to the move.
  const bool may_move =
      !sounding || cadence_.is_video() || merge_.has_all_in_time_before(kept.packet) || alignment_.is_overdue(now);
  if (move == Alignment::Move::restart && may_move) restart(copy, kept, now);
  return merge(sounding && alignment_.shift() != copy.shift ? kept : copy, now);
}

// Nothing may be played twice, nor land on what has yet to fire.
void Playout::restart(const Copy& copy, const Copy& kept, ShowTime now) {
  if (newest_ >= 0) resume_from_ = newest_ + 1 + cadence_.packets_in(kRestartPause);
  // A silent output too may yet get copies of what it has played. A count from long before is a restarted sender's.
  const bool may_repeat = newest_ >= 0 && newest_ - kept.packet < cadence_.packets_in(latency_ + kLateMemory);
  if (may_repeat || alignment_.is_sounding(now))
    resume_from_ = std::max(resume_from_, newest_ + 1 + copy.packet - kept.packet);
  if (alignment_.is_sounding(now)) {
    // A late output counts again from its right place, so that the packets which it skips are reported.
    if (copy.packet < kept.packet && !cadence_.is_video()) count_again(copy, kept);
    moved_from_ = std::min(newest_ + 1, copy.packet);
    newest_ = resume_from_ - 1;  // so that no route that follows begins in the pause
  }
  alignment_.restart(copy.shift, now);
}

void Playout::count_again(const Copy& copy, const Copy& kept) {
  settle_before(kept.packet);
  actions_->route_renumbered(route_, kept.stamp, copy.stamp);
  earliest_ = from_ = copy.stamp;
  first_ = copy.packet;
  merge_.start_again(first_);
  noticed_until_ = 0;
}

inline bool Playout::merge(const Copy& copy, ShowTime now) {
  const bool is_early = copy.margin > longest_margin_;
  if (is_early && copy.margin - kBothSlews > longest_margin_) [[unlikely]]
    alignment_.note_early_packet();
  if (copy.is_stray(now) || (is_early && alignment_.holds_back_early_packet(now)) ||
      (copy.unsettled && !alignment_.is_sounding(now))) {
    merge_.stray(copy.leg);
    return false;
  }
  const bool in_time = copy.margin > 0ns;
  if (!in_time) last_late_ = now;
  if (copy.packet < resume_from_) return in_time;
  if (copy.packet < first_ && in_time && may_begin_sooner()) {
    begin(first_owed(copy, now));
    // No sweep has seen the wait, and the power may go before the next.
    notice_gaps_before(std::min(copy.packet, first_due_after(copy.arrived)));
  }
  if (copy.packet < first_ || copy.packet >= end_) return in_time;
  if (merge_.room_for(copy.packet) > merge_.unsettled()) [[unlikely]] {
    settle_before(merge_.room_for(copy.packet));
  }
  merge_.offer(copy.packet, copy.leg, copy.margin, [&] { return hand_over(copy, now); });
  return in_time;
}

SampleTime Playout::first_owed(const Copy& copy, ShowTime now) const {
  // A sender that has only just started owed nothing before. Any other's earlier packets have been lost.
  const std::int64_t waited = std::min(copy.stamp, sample_at(now)) - earliest_;
  // A sender with its own clock is stamped by its first arrival, and may send in bursts of up to half the latency.
  const bool has_own_clock = route_.stream.dialect && !route_.stream.dialect->clock_offset;
  const Duration usual_wait = std::max(kJoinTime, has_own_clock ? latency_ / 2 : 0ns);
  const bool has_lost = has_joined_ && !begun_ && copy.follows_others && waited > samples_in(usual_wait);
  // After a freeze, a packet may come before the sweep that would have ended its patience.
  if (has_lost || (!begun_ && waited > samples_in(kRoutePatience))) return earliest_;
  // A picture from a sender that is ahead must not leave its display without a route until then.
  return cadence_.is_video() ? std::min(copy.stamp, sample_at(now)) : copy.stamp;
}

// The first packet to arrive need not be the first that was sent: the other leg may be bringing older ones.
bool Playout::may_begin_sooner() const {
  return !begun_ || (from_ > earliest_ && !stopped() && merge_.unsettled() == first_);
}

HandOver Playout::hand_over(const Copy& copy, ShowTime now) {
  if (copy.packet < noticed_until_) [[unlikely]]
    return HandOver::too_late;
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
  Block block{route_, copy.packet, stamp, stamp + fire_offset(), content, alignment_.is_astray() || copy.unsettled};
  block.unlocked |= copy.just_parted;
  // Some of that sender's other receivers may have its latency, and so echo this output.
  if (copy.senders_latency != 0ns) [[unlikely]]
    block.unlocked |= samples_in(copy.senders_latency) != samples_in(latency_);
  if (copy.shift != 0ns || block.unlocked) [[unlikely]] {
    block.displacement = {cadence_.packets_in(copy.shift), -cadence_.excess_over(copy.shift)};
  }
  newest_ = std::max(newest_, copy.packet);
  const HandOver outcome = actions_->play(block);
  if (outcome == HandOver::played) alignment_.note_sound(copy.stamp, now);
  return outcome;
}

void Playout::note_outage(SampleSpan outage, GapCause cause) {
  const bool is_muted = cause == GapCause::muted;
  if (!begun_ || (cadence_.is_video() && !is_muted)) return;
  const PacketNumber end = std::min({end_, newest_ + 1, cadence_.first_from(outage.until - fire_offset())});
  const PacketNumber first = std::max({first_, taken_back_until_, cadence_.first_heard(outage.from - fire_offset())});
  // A route may begin or end within a packet, and the rest of that packet is not its own.
  if (outage.until <= from_ + fire_offset() || (until_ && outage.from >= *until_ + fire_offset())) return;
  Gap gap{route_.output, route_.stream.id, first, 0, cause};
  for (PacketNumber packet = first; packet <= end; ++packet) {
    if (packet < end && merge_.take_back(packet, is_muted ? HandOver::muted : HandOver::too_late)) {
      ++gap.packets;
      continue;
    }
    if (gap.packets > 0) actions_->gap(gap);
    gap.first = packet + 1;
    gap.packets = 0;
  }
  taken_back_until_ = std::max(taken_back_until_, end);
}

PacketNumber Playout::first_due_after(ShowTime time) const {
  return cadence_.first_from(sample_at(time) - cadence_.playout_offset(latency_) + 1);
}

void Playout::notice_gaps(ShowTime now) {
  if (begun_) notice_gaps_before(first_due_after(now));
}

void Playout::notice_gaps_before(PacketNumber end) {
  while (std::optional<Gap> gap = merge_.first_missing(noticed_until_, std::min(end, end_))) {
    noticed_until_ = gap->first + gap->packets;
    describe(*gap);
    actions_->gap_noticed(*gap);
  }
}

void Playout::settle(ShowTime time) {
  if (begun_) settle_before(first_due_after(time));
}

// When a delay ends, the packets that it still holds are overtaken too, and are late and not lost.
void Playout::settle_overtaken(ShowTime time) {
  if (begun_ && time - last_late_ > kSettleAfter)
    settle_before(std::min(merge_.newest_on_both(), first_due_after(time)));
}

void Playout::describe(Gap& gap) const {
  gap.output = route_.output;
  gap.stream = route_.stream.id;
  if (gap.cause == GapCause::lost && gap.first <= wrong_until_) gap.cause = GapCause::wrong_stream;
  if (gap.first >= moved_from_ && gap.first < resume_from_) gap.cause = GapCause::realigned;
}

void Playout::settle_before(PacketNumber end) {
  end = std::min(end, end_);
  while (merge_.unsettled() < end) {
    std::optional<Gap> gap = merge_.settle(end);
    if (!gap) continue;
    describe(*gap);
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
  stats.out_of_place = alignment_.is_astray() && newest_ >= merge_.unsettled();
  actions_->route_stats(stats);
}

}  // namespace corvane::media

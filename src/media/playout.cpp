#include "media/playout.hpp"

#include <algorithm>
#include <utility>

#include "media/merged_stream.hpp"
#include "media/packetiser.hpp"
#include "media/source_pair.hpp"

namespace corvane::media {
namespace {

/// A stream may have been joined only just before its receiver got show time.
constexpr Duration kJoinTime = 5ms;

/// The first lane learns from the claims what was played while it was stalled: this is 4 s of the usual packets.
constexpr std::size_t kFewestClaims = 4096;

/// After a freeze, the packets before this must be settled first, or the claims would forget what a backup had covered.
std::optional<PacketNumber> about_to_be_forgotten(const Claims& claims, PacketNumber unsettled, PacketNumber end) {
  const PacketNumber kept = end - claims.oldest_beside(end);
  return end - kept * 3 / 4 > unsettled ? std::optional(unsettled + kept / 2) : std::nullopt;
}

GapCause cause_of(HandOver outcome) {
  if (outcome == HandOver::no_table) return GapCause::no_table;
  return outcome == HandOver::muted ? GapCause::muted : GapCause::overrun;
}

}  // namespace

Gap gap_before(const Route& route, SampleSpan stamps) {
  const Cadence cadence(route.selected().format);
  const PacketNumber end = cadence.first_heard(stamps.until);
  const auto packets = static_cast<std::uint32_t>(
      std::clamp<PacketNumber>(end - cadence.first_heard(stamps.from), 0, std::numeric_limits<std::uint32_t>::max()));
  return {route.output, route.selected().id, end - packets, packets, GapCause::waiting};
}

PatchedRoute::PatchedRoute(const Route& asked, Duration in_force, MergedStream& source, PlayerActions& actions)
    : route(asked),
      latency(in_force),
      stream(source),
      meter(asked),
      parts(asked.channels, Playout(*this, latency, source.merge(), actions)),
      stats(asked.channels) {}

std::size_t claims_to_keep(const Stream& stream, Duration wait) {
  return std::max(kFewestClaims, ring_packets(Cadence(stream.format), wait));
}

void PatchedRoute::keep_claims(Duration wait) {
  while (claims.size() < parts.size()) claims.emplace_back(claims_to_keep(route.stream, wait), group_claims.get());
}

void PatchedRoute::set_in_table_from(SampleTime stamp) {
  if (is_grouped && stamp != in_table_from.get()) stream.groups().withdraw();
  in_table_from.set(stamp);
}

// A packet can be muted, or missed by a sound card, until it has fired. So the misses last for the route's delay too.
Playout::Playout(PatchedRoute& whole, Duration latency, const Merge& merge, PlayerActions& actions)
    : actions_(&actions),
      whole_(&whole),
      route_(whole.route),
      merge_(&merge),
      cadence_(route_.stream.format),
      latency_(latency),
      misses_(ring_packets(cadence_, latency + (time_of({route_.delay_samples}) - ShowTime{}))) {
  fire_offset_ = cadence_.playout_offset(latency) + route_.delay_samples;
}

void Playout::assign(std::ptrdiff_t skipped, std::ptrdiff_t channels, SampleTime not_before) {
  route_.first_channel = static_cast<std::uint16_t>(route_.first_channel + skipped);
  route_.output = static_cast<OutputId>(route_.output + skipped);
  route_.channels = static_cast<std::uint16_t>(channels);
  earliest_ = not_before;
  if (!whole_->claims.empty()) claims_ = &whole_->claims[part()];
  if (whole_->pair != nullptr) join_pair();
}

void Playout::forecast(Forecast& forecast, PacketNumber packet, bool settles) const {
  settles ? forecast.will_use(*this) : forecast.will_read(this, &latency_);
  forecast.will_read(&whole_->pair, &whole_->in_table_from);
  if (claims_ != nullptr) claims_->forecast(forecast, packet);
}

std::size_t Playout::part() const { return static_cast<std::size_t>(this - whole_->parts.data()); }

void Playout::tell_standby() const {
  SampleTime from;
  int channels = 0;
  for (const Playout& each : std::span(whole_->parts).first(whole_->parts_used)) {
    from = std::max(from, each.begun_ ? each.from_ : kNoStamp);
    channels += each.route_.channels;
  }
  if (channels == whole_->route.channels) whole_->all_play_from.set(from);
}

void Playout::begin(SampleTime from) {
  begin_alone(from);
  if (Playout* source = other()) source->begin_alone(from_);
}

void Playout::begin_alone(SampleTime from) {
  if (whole_->pair != nullptr && begun_ && from_ <= std::max(earliest_, from)) return;
  begun_ = true;
  from_ = std::max(earliest_, from);
  unsettled_ = first_ = cadence_.first_heard(from_);
  whole_->stream.note_open(first_);
  whole_->stream.groups().note_change();
  report_start(from_);
  if (claims_ != nullptr) tell_standby();
}

SampleTime Playout::stop(SampleTime from) {
  if (unheard_since_) report_wait();
  until_ = std::max(from, from_);
  end_ = *until_ == from_ ? first_ : cadence_.first_from(*until_);
  if (is_selected()) actions_->route_stopped(route_.output, *until_);
  notice_gaps_before(std::exchange(noticed_until_, 0));  // the earlier notices have lapsed
  return silent_from();
}

ShowTime Playout::try_to_retire(ShowTime now) {
  const ShowTime last_deadline = time_of(cadence_.stamp(end_ - 1) + cadence_.playout_offset(latency_) + others_lag_);
  // With the last packet on both legs, neither leg is behind.
  if (now < last_deadline && unsettled_ < end_ &&
      !(merge_->is_in_time_on_both(end_ - 1) && has_all_in_time_before(end_)))
    return last_deadline;
  settle_before(end_);
  report_stats();
  newest_ = newest();  // since its stream may be gone while it sounds out
  grouped_from_ = RouteGroup::kNever;
  return ShowTime::never();
}

bool Playout::has_all_in_time_before(PacketNumber end) const {
  end = std::min(end, end_);
  if (unsettled_ >= end) return true;
  const Merge::Run run = merge_->run_from(unsettled_, end);
  return !run.cause && run.end == end;
}

bool Playout::play(const Copy& copy, bool is_astray, ShowTime now) {
  if (copy.packet < first_ && may_begin_sooner()) [[unlikely]]
    begin_with(copy, now);
  if (copy.packet < unsettled_ || copy.packet >= end_) return false;
  const HandOver outcome = claims_ == nullptr        ? hand_over(copy, is_astray, Precedence::only)
                           : whole_->pair == nullptr ? hand_over_unless_claimed(copy, is_astray, Precedence::only)
                                                     : hand_over_in_pair(copy, is_astray, now);
  if (outcome != HandOver::played) [[unlikely]]
    misses_.note(copy.packet, copy.packet + 1, outcome);
  return outcome == HandOver::played;
}

Playout::Grouped Playout::play_for(const RouteGroup& group, const Copy& copy, bool is_astray) {
  const auto fate = [&] { return group.claims ? group.claims->of(copy.packet) : Claims::Fate::open; };
  bool is_late = false;
  if (fate() == Claims::Fate::open &&
      hand_over(copy, is_astray, Precedence::only, &group, &is_late) == HandOver::played)
    return Grouped::played;
  if (fate() == Claims::Fate::played) return Grouped::played;
  return is_late ? Grouped::late : Grouped::left_to_routes;
}

void Playout::note_late(PacketNumber packet) {
  if (packet < unsettled_ || packet >= end_) return;
  newest_ = std::max(newest_, packet);
  misses_.note(packet, packet + 1, HandOver::too_late);
}

PacketNumber Playout::first_whole_packet() const {
  const SampleTime from = std::max(from_, whole_->in_table_from.get());
  return !begun_ || whole_->parts_used > 1 || from == kNoStamp ? RouteGroup::kNever : cadence_.first_from(from);
}

void Playout::join_group(PacketNumber packet) {
  if (packet >= grouped_from_) return;
  grouped_from_ = packet;
  if (claims_ != nullptr) claims_->join_group(packet);
}

/// That it has handed over, by itself or in a group.
PacketNumber Playout::newest() const {
  if (grouped_from_ == RouteGroup::kNever) return newest_;
  const PacketNumber in_group = std::min(whole_->stream.groups().newest(), end_ - 1);
  return in_group >= grouped_from_ ? std::max(newest_, in_group) : newest_;
}

void Playout::count_unusual(const Copy& copy, const Merge::Outcome& outcome) {
  LegStats& counts = stats_.legs[copy.leg];
  counts.strays += outcome.is_stray;
  if (outcome.is_stray || !covers(copy.packet)) return;
  if (outcome.is_duplicate) {
    ++counts.duplicates;
  } else if (copy.packet < unsettled_ && counts.lost > 0 && !merge_->may_have_dropped(copy.packet, copy.leg)) {
    --counts.lost;
    ++counts.late;
  }
}

// It counts again from its right place, so that the packets which it skips are reported.
void Playout::count_again(const Copy& copy, const Copy& kept) {
  settle_before(kept.packet);
  if (stopped() || first_ > kept.packet || !is_selected()) return;
  actions_->route_renumbered(route_, kept.stamp, copy.stamp);
  earliest_ = from_ = copy.stamp;
  unsettled_ = first_ = copy.packet;
  reports_from_ = 0;
  recounted_until_ = kept.packet;
  whole_->stream.note_open(first_);
  misses_.clear();
  noticed_until_ = 0;
}

// The first packet to arrive need not be the first that was sent: the other leg may be bringing older ones.
bool Playout::may_begin_sooner() const {
  const auto has_only_begun = [](const Playout& it) {
    return it.from_ > it.earliest_ && !it.stopped() && it.unsettled_ == it.first_ && it.covered_until_ == 0;
  };
  return !begun_ || (has_only_begun(*this) && (other() == nullptr || has_only_begun(*other())));
}

void Playout::begin_with(const Copy& copy, ShowTime now) {
  if (!copy.follows_others && other() != nullptr) doubt_wait(copy, now);
  begin(first_owed(copy, now));
  // No sweep has seen the wait, and the power may go before the next.
  notice_gaps_before(std::min(copy.packet, first_due_after(copy.arrived)));
}

bool Playout::has_waited(const Copy& copy, ShowTime now) const {
  // A sender with its own clock is stamped by its first arrival, and may send in bursts of up to half the latency.
  const bool has_own_clock = route_.stream.dialect && !route_.stream.dialect->clock_offset;
  const Duration usual_wait = std::max(kJoinTime, has_own_clock ? latency_ / 2 : 0ns);
  return has_joined_ && !begun_ && std::min(copy.stamp, sample_at(now)) - earliest_ > samples_in(usual_wait);
}

SampleTime Playout::first_owed(const Copy& copy, ShowTime now) const {
  // A sender that has only just started owed nothing before. Any other's earlier packets have been lost.
  // One whose packets were refused until now has only started again, under another id.
  const bool was_refused = merge_->explain(cadence_.first_heard(earliest_), GapCause::lost) == GapCause::wrong_stream;
  const bool has_lost = (copy.follows_others || was_refused) && has_waited(copy, now);
  const std::int64_t waited = std::min(copy.stamp, sample_at(now)) - earliest_;
  // After a freeze, a packet may come before the sweep that would have ended its patience.
  if (has_lost || (!begun_ && waited > samples_in(kRoutePatience))) return earliest_;
  // A picture from a sender that is ahead must not leave its display without a route until then.
  return cadence_.is_video() ? std::min(copy.stamp, sample_at(now)) : copy.stamp;
}

inline HandOver Playout::hand_over(const Copy& copy, bool is_astray, Precedence precedence, const RouteGroup* group,
                                   bool* is_late_for_all) {
  if (copy.packet < noticed_until_) [[unlikely]]
    return HandOver::too_late;
  if (copy.stamp < whole_->in_table_from.get()) [[unlikely]]
    return HandOver::no_table;
  const SampleTime stamp = copy.stamp;
  Block block{route_, copy.packet, stamp, stamp + fire_offset(), copy.content, is_astray || copy.unsettled};
  if (copy.packet == first_ || copy.packet == end_ - 1) [[unlikely]]
    block.cut_to({from_, until_.value_or(kNoStamp)});
  block.unlocked |= copy.just_parted;
  // Some of that sender's other receivers may have its latency, and so echo this output.
  if (copy.senders_latency != 0ns) [[unlikely]]
    block.unlocked |= samples_in(copy.senders_latency) != samples_in(latency_);
  if (copy.shift != 0ns || block.unlocked) [[unlikely]] {
    block.displacement = {cadence_.packets_in(copy.shift), -cadence_.excess_over(copy.shift)};
  }
  block.meter = &whole_->meter;
  block.claims = group != nullptr ? group->claims.get() : claims_;
  block.group = group;
  block.is_late_for_all = is_late_for_all;
  block.precedence = precedence;
  newest_ = std::max(newest_, copy.packet);
  return actions_->play(block);
}

HandOver Playout::hand_over_unless_claimed(const Copy& copy, bool is_astray, Precedence precedence) {
  newest_ = std::max(newest_, copy.packet);
  const bool is_open = claims_->of(copy.packet) == Claims::Fate::open;
  const HandOver own = is_open ? hand_over(copy, is_astray, precedence) : HandOver::too_late;
  return own == HandOver::played || claims_->of(copy.packet) == Claims::Fate::played ? HandOver::played : own;
}

void Playout::note_outage(SampleSpan outage, GapCause cause) {
  const bool is_muted = cause == GapCause::muted;
  if (!begun_ || (cadence_.is_video() && !is_muted)) return;
  const PacketNumber outage_end = std::min({end_, reports_until_, cadence_.first_from(outage.until - fire_offset_)});
  const PacketNumber end = std::min(outage_end, newest() + 1);
  const PacketNumber first =
      std::max({first_, reports_from_, taken_back_until_, cadence_.first_heard(outage.from - fire_offset_)});
  // A route may begin or end within a packet, and the rest of that packet is not its own.
  if (outage.until <= from_ + fire_offset_ || (until_ && outage.from >= *until_ + fire_offset_)) return;
  const auto take_back_all = [&](PacketNumber from, PacketNumber until) {
    Gap gap{route_.output, route_.stream.id, from, 0, cause};
    for (PacketNumber packet = from; packet <= until; ++packet) {
      if (packet < until && take_back(packet, is_muted ? HandOver::muted : HandOver::too_late)) {
        ++gap.packets;
        continue;
      }
      if (gap.packets > 0) actions_->gap(route_.stream, gap);
      gap.first = packet + 1;
      gap.packets = 0;
    }
  };
  if (whole_->pair != nullptr) claim_covered_before(outage_end);
  take_back_all(first, end);
  // The standby may have played packets that this lane has yet to read.
  if (claims_ != nullptr) take_back_all(std::max({first, end, claims_->oldest_beside(outage_end)}), outage_end);
  taken_back_until_ = std::max(taken_back_until_, end);
}

/// A packet did not sound. True if it has been settled as played, and so is now a gap for the caller to report.
bool Playout::take_back(PacketNumber packet, HandOver outcome) {
  const bool is_open = packet >= unsettled_;
  if (claims_ != nullptr && packet > newest()) {
    if (!claims_->take_back(packet)) return false;
  } else {
    const bool was_played = misses_.of(packet) == HandOver::played && (!is_open || merge_->is_in_time(packet));
    // The standby must not claim it afterwards either.
    const bool was_claimed =
        claims_ != nullptr && !claims_->claim(packet, Claims::Fate::missed) && claims_->take_back(packet);
    if (!was_played && !was_claimed) return false;
    misses_.note(packet, packet + 1, outcome);
  }
  if (is_open || stats_.played == 0) return false;
  --stats_.played;
  ++stats_.gaps;
  return true;
}

PacketNumber Playout::first_due_after(ShowTime time) const {
  return cadence_.first_from(sample_at(time) - (fire_offset_ - route_.delay_samples + others_lag_) + 1);
}

template <class Visit>
void Playout::for_each_gap(const Merge::Run& run, const Visit& visit) {
  const auto found = [&](PacketNumber first, PacketNumber end, GapCause cause) {
    first = std::max(first, reports_from_);
    end = std::min(end, reports_until_);
    const auto visit_until = [&](PacketNumber until) {
      while (first < until) {
        const auto [played, played_until] = claims_ ? claims_->played_long_ago(first, until) : std::pair(until, until);
        if (first < played)
          visit(Gap{route_.output, route_.stream.id, first, static_cast<std::uint32_t>(played - first),
                    merge_->explain(first, cause)});
        first = played_until;
      }
    };
    // What the standby has played is no gap, and it may not claim the rest from now on. A move counts some numbers
    // twice.
    if (claims_ != nullptr && (whole_->pair != nullptr || merge_->explain(first, cause) != GapCause::realigned)) {
      if (whole_->pair != nullptr) claim_covered_before(end);
      const PacketNumber counted_once = whole_->pair != nullptr ? recounted_until_ : 0;
      for (PacketNumber packet = std::max({first, counted_once, claims_->oldest_beside(end)}); packet < end; ++packet) {
        if (const PacketNumber missed_until = claims_->miss_run(packet, end); missed_until > packet) {
          packet = missed_until - 1;
          continue;
        }
        if (claims_->claim(packet, Claims::Fate::missed) || claims_->of(packet) != Claims::Fate::played) continue;
        visit_until(packet);
        first = packet + 1;
      }
    }
    visit_until(end);
  };
  if (run.cause) return found(run.first, run.end, *run.cause);
  const PacketNumber last_end = std::min(run.end, misses_.end());
  for (PacketNumber first = run.first, end = first; first < last_end; first = end) {
    const HandOver outcome = misses_.of(first);
    while (end < last_end && misses_.of(end) == outcome) ++end;
    if (outcome != HandOver::played) found(first, end, cause_of(outcome));
  }
}

void Playout::notice_gaps_before(PacketNumber end) {
  end = std::min(end, end_);
  if (const auto old = whole_->pair ? about_to_be_forgotten(*claims_, unsettled_, end) : std::nullopt)
    settle_before(*old);
  for (PacketNumber first = std::max(noticed_until_, unsettled_); first < end;) {
    const Merge::Run run = merge_->run_from(first, end);
    for_each_gap(run, [this](const Gap& gap) {
      noticed_until_ = gap.first + gap.packets;
      whole_->stream.groups().note_judged(noticed_until_);
      actions_->gap_noticed(route_.stream, gap);
    });
    first = run.end;
  }
}

void Playout::settle_before(PacketNumber end) {
  end = std::min(end, end_);
  if (const auto old = whole_->pair ? about_to_be_forgotten(*claims_, unsettled_, end) : std::nullopt)
    settle_before(*old);
  while (unsettled_ < end) {
    const Merge::Run run = merge_->run_from(unsettled_, end);
    for (const Leg leg : kLegs) {
      stats_.legs[leg].received += run.legs[leg].received;
      stats_.legs[leg].late += run.legs[leg].late;
      stats_.legs[leg].lost += run.legs[leg].lost;
    }
    stats_.played += static_cast<std::uint64_t>(run.end - run.first);
    least_margin_ = std::min(least_margin_, run.least_margin);
    for_each_gap(run, [this](const Gap& gap) { report(gap); });
    if (run.cause) misses_.note(run.first, run.end, HandOver::too_late);  // so that no outage reports them again
    unsettled_ = run.end;
    whole_->stream.note_settled(unsettled_);
  }
}

void Playout::report(const Gap& gap) {
  stats_.played -= gap.packets;
  stats_.gaps += gap.packets;
  actions_->gap(route_.stream, gap);
  if (!cadence_.is_video()) return;
  const std::int64_t first_frame = std::max(gap.first / cadence_.packets_per_frame(), last_damaged_frame_ + 1);
  last_damaged_frame_ = (gap.first + gap.packets - 1) / cadence_.packets_per_frame();
  stats_.damaged_frames += static_cast<std::uint64_t>(last_damaged_frame_ + 1 - first_frame);
}

void Playout::report_stats() {
  if (!begun_) return;
  RouteStats stats = stats_;
  stats.output = route_.output;
  stats.stream = route_.stream.id;
  if (least_margin_ != Duration::max()) stats.margin = std::exchange(least_margin_, Duration::max());
  merge_->describe_skew(stats);
  stats.out_of_place = whole_->stream.alignment().is_astray() && newest() >= unsettled_;
  whole_->stats[part()].publish(stats);
  actions_->route_stats(route_.stream, stats);
}

}  // namespace corvane::media

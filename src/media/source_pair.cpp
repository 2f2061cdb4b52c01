#include "media/source_pair.hpp"

#include <algorithm>

#include "media/packetiser.hpp"
#include "media/patcher.hpp"

namespace corvane::media {
namespace {

/// The longest by which the packets of one burst are taken to pass each other.
constexpr Duration kOvertaking = 5ms;

Route with_source(Route route, const Stream& stream, std::uint16_t first_channel) {
  route.stream = stream;
  route.first_channel = first_channel;
  route.backup.reset();
  return route;
}

SampleTime end_of(const Copy& copy, const PatchedRoute& source) {
  return copy.stamp + std::get<AudioFormat>(source.route.stream.format).samples_per_packet;
}

/// A bit for each of the route's channels that is among its stream's `missing`.
std::uint64_t lacking(const Route& route, std::uint64_t missing) {
  return missing == 0 ? 0 : missing >> route.first_channel << (kMaxChannels - route.channels);
}

/// Whether the packet has more than zeros on that channel of the route.
bool sounds(const Route& route, std::size_t channel, Bytes content) {
  const std::size_t frame = std::get<AudioFormat>(route.stream.format).channels * kSampleBytes;
  for (std::size_t at = (route.first_channel + channel) * kSampleBytes; at + kSampleBytes <= content.size();
       at += frame) {
    if ((content[at] | content[at + 1] | content[at + 2]) != 0) return true;
  }
  return false;
}

}  // namespace

SourcePair::SourcePair(const Route& route, Duration latency, MergedStream& first_stream, MergedStream& backup_stream,
                       PlayerActions& actions, std::atomic<bool>& news)
    : first(with_source(route, route.stream, route.first_channel), latency, first_stream, actions),
      backup(with_source(route, route.backup->stream, route.backup->first_channel), latency, backup_stream, actions),
      known(route),
      backup_from_(route.is_on_backup() ? SampleTime{} : kNoStamp),
      backup_leads_from_(backup_from_.get()),
      news_(news),
      actions_(actions) {
  for (PatchedRoute* source : {&first, &backup}) {
    source->pair = this;
    // A packet that the other source stood in for can still be muted, until it has fired.
    source->keep_claims(latency + (time_of({route.delay_samples}) - ShowTime{}));
  }
}

Route SourcePair::route_on(const Route& part) const {
  const auto channel_of = [&](const Route& whole) {
    return static_cast<std::uint16_t>(whole.first_channel + part.output - whole.output);
  };
  Route route = with_source(part, first.route.stream, channel_of(first.route));
  route.backup = Backup{backup.route.stream, channel_of(backup.route), is_on_backup()};
  return route;
}

bool SourcePair::would_fail_again(const Route& route) const {
  const bool overlaps = route.output < known.output + known.channels && known.output < route.output + route.channels;
  if (!overlaps || !known.is_on_backup() || !would_fail_again_.get()) return false;
  Route reverted = route_on(route);
  reverted.backup->is_selected = false;
  return reverted == route && lacking(route, first_lacks_.get()) != 0;
}

bool SourcePair::unselected_lacks_input() const {
  const std::uint64_t of_first = lacking(first.route, first_lacks_.get());
  const std::uint64_t of_backup = lacking(backup.route, backup_lacks_.get());
  return (is_on_backup() ? of_first & ~of_backup : of_backup & ~of_first) != 0;
}

/// The stamp by which the backup has stood in for long enough, in `stamps` of which the first source has brought none.
std::optional<SampleTime> SourcePair::failure_within(SampleSpan stamps) const {
  const Cadence firsts(first.route.stream.format);
  const Cadence backups(backup.route.stream.format);
  const Claims& claims = backup.claims.front();
  const PacketNumber end = backups.first_heard(stamps.until);
  std::int64_t alone = 0;
  for (PacketNumber packet = std::max(backups.first_from(stamps.from), claims.oldest_beside(end)); packet < end;
       ++packet) {
    const PacketNumber of_first = firsts.first_heard(backups.stamp(packet));
    if (first.stream.merge().is_in_time(of_first) || first.stream.merge().may_have_dropped(of_first)) {
      alone = 0;
    } else if (backup.stream.merge().is_in_time(packet) && claims.of(packet) == Claims::Fate::played) {
      alone += backups.stamp(packet + 1) - backups.stamp(packet);
    }
    const SampleTime until = backups.stamp(packet + 1);
    if (until == whole_millisecond(until) && alone >= samples_in(kFailOverAfter)) return until;
  }
  return std::nullopt;
}

// A sender that has only stalled goes on where it left off, and the latency may have covered all of that.
void SourcePair::before_first_plays(const Copy& copy) {
  // A first source that comes later than the backup has a hole which the backup had filled before it fell silent.
  if (copy.stamp >= first_until_ + samples_in(kFailOverAfter) && first_until_ != SampleTime{} && !returned_ &&
      can_fail_over()) [[unlikely]] {
    if (const auto found = failure_within({first_until_, copy.stamp}))
      failed_ = std::min(failed_.value_or(*found), *found);
  }
  if (failed_ && copy.stamp >= *failed_ && can_fail_over()) {
    wait_for_backlog(copy);
  } else {
    forget_failure();
  }
  alone_ = 0;
  first_until_ = std::max(first_until_, end_of(copy, first));
  first_lacks_.set(missing_channels_in(copy.datagram, first_lacks_.get()));
  const bool lacks = lacking(first.route, first_lacks_.get()) != 0;
  if (first_lacks_from_ && (!lacks || copy.stamp > backup_heard_until_ + samples_in(kFailOverAfter + first.latency)))
    would_fail_again_.set(false);
  first_lacks_from_ = lacks ? std::optional(first_lacks_from_.value_or(copy.stamp)) : std::nullopt;
}

/// Whether a leg that has yet to come to `failed_` may still bring the first source's packets in time, or a trunk may.
bool SourcePair::awaits_slower_leg(ShowTime now) const {
  const ShowTime deadline = time_of(*failed_) + first.latency;
  if (now < deadline && actions_.gets_repairs()) return true;
  return now < deadline && std::ranges::any_of(kLegs, [&](Leg leg) {
           const auto [packet, margin] = first.stream.merge().newest_on(leg);
           const SampleTime reached = Cadence(first.route.stream.format).stamp(packet + 1);
           const bool is_alive = margin > 0ns && reached + samples_in(kFailOverAfter + first.latency) > *failed_;
           // Once the first source has played beyond the hole, it costs no further cut to wait until the deadline.
           return is_alive && reached < *failed_ && (first_until_ > *failed_ || now + kOvertaking < deadline - margin);
         });
}

/// What the first source has played beyond its hole stays.
SampleTime SourcePair::first_stamp_for_backup() const { return std::max(*failed_, whole_millisecond(first_until_)); }

// The newest packets of a sender that has stalled can overtake its backlog. The backup plays on meanwhile.
void SourcePair::wait_for_backlog(const Copy& copy) {
  if (!returned_ && awaits_slower_leg(time_of_judging(copy))) return;
  if (!returned_) backup_leads_from_.set(first_stamp_for_backup());
  returned_ = returned_.value_or(copy.arrived);
  end_wait_for_backlog(time_of_judging(copy));
}

void SourcePair::end_wait_for_backlog(ShowTime now) {
  const SampleTime leads_from = backup_leads_from_.get();
  if (now < *returned_ + kOvertaking && now + 2 * kOvertaking < time_of(leads_from) + first.latency) return;
  fail_over(now);
  forget_failure();
}

void SourcePair::forget_failure() {
  failed_.reset();
  if (std::exchange(returned_, std::nullopt)) backup_leads_from_.set(backup_from_.get());
}

// The stamp is chosen ahead, and from the packets alone, so that every receiver of the route switches on one sample.
void SourcePair::weigh_missing_channels(const Copy& copy) {
  backup_lacks_.set(missing_channels_in(copy.datagram, backup_lacks_.get()));
  // A port that has yet to be joined sends zeros, and its desk does not know that it lacks anything.
  bool has_sound = false;
  for (std::size_t channel = 0; channel < backup.route.channels; ++channel) {
    const bool its = sounds(backup.route, channel, copy.content);
    if (!its) backup_sounds_from_[channel] = copy.stamp;
    has_sound |= its;
  }
  if (lacking(backup.route, backup_lacks_.get()) != 0 || !has_sound ||
      copy.stamp > backup_heard_until_ + samples_in(kFailOverAfter))
    backup_is_whole_from_ = copy.stamp;
  backup_heard_until_ = copy.stamp;
  if (!first_lacks_from_) return;
  SampleTime since = std::max(*first_lacks_from_, backup_is_whole_from_);
  for (std::size_t channel = 0; channel < first.route.channels; ++channel) {
    if ((first_lacks_.get() >> (first.route.first_channel + channel) & 1) == 0)
      since = std::max(since, backup_sounds_from_[channel]);
  }
  const bool is_better = copy.stamp >= since + samples_in(kFailOverAfter / 2);
  would_fail_again_.set(is_better);
  if (!is_better || failed_ || is_on_backup()) return;
  failed_ = whole_millisecond(std::max({since + samples_in(kFailOverAfter), first_until_, end_of(copy, backup)}));
  fail_over(time_of_judging(copy));
  failed_.reset();
}

void SourcePair::count_stand_in(const Copy& copy) {
  const Merge& firsts = first.stream.merge();
  const SampleTime end = end_of(copy, backup);
  // A backup that comes later than the first source fills a hole which that has gone past.
  if (copy.stamp < first_until_) {
    if (can_fail_over()) failed_ = failure_within({end - samples_in(kFailOverAfter), end});
    if (failed_) wait_for_backlog(copy);
    return;
  }
  if (firsts.may_have_dropped(Cadence(first.route.stream.format).first_heard(copy.stamp))) return;
  backup_until_ = std::max(backup_until_, end);
  alone_ += end - copy.stamp;
  const std::int64_t beyond = backup_until_.n % samples_in(1ms);  // both sources begin a packet on each millisecond
  const Duration enough = firsts.newest() < 0 ? kFirstSourcePatience : kFailOverAfter;
  if (alone_ - beyond >= samples_in(enough)) failed_ = backup_until_ - beyond;
}

void SourcePair::after_backup_came(const Copy& copy, bool has_played) {
  if (has_played && !failed_ && std::exchange(counted_, copy.packet) != copy.packet) count_stand_in(copy);
  if (returned_) end_wait_for_backlog(time_of_judging(copy));
  if (failed_ && time_of_judging(copy) >= time_of(*failed_) + first.latency) fail_over(time_of_judging(copy));
  weigh_missing_channels(copy);
}

bool SourcePair::can_fail_over() const {
  return !is_on_backup() && first.parts_playing == backup.parts_used &&
         std::ranges::none_of(std::span(first.parts).first(first.parts_used), &Playout::stopped);
}

// The first source stays answerable for the packets whose deadlines have passed, as it may have reported them.
void SourcePair::fail_over(ShowTime now) {
  if (!can_fail_over()) return;
  const auto parts = std::span(first.parts).first(first.parts_used);
  const SampleTime led = returned_ ? backup_leads_from_.get() : first_stamp_for_backup();
  const SampleTime from = std::max(led, whole_millisecond(sample_at(now) - samples_in(first.latency) + 1));
  for (Playout& part : parts) part.report_stats();
  backup_leads_from_.set(from);
  backup_from_.set(from);
  news_.store(true, std::memory_order_release);
  for (Playout& part : parts) part.give_way(from);
}

}  // namespace corvane::media

#include "media/merged_stream.hpp"

#include <algorithm>

namespace corvane::media {
namespace {

/// How long after its deadline a packet is settled, once both legs have brought a later one.
constexpr Duration kSettleOvertakenAfter = 10ms;

/// Two clocks that are further apart than this will be renumbered. What is less, the sample clock slews within 2 s.
constexpr Duration kPlainlyEarly = 750us;

/// Two sample clocks may slew this much further apart while their counts are still those of one time.
constexpr Duration kBothSlews = 1ms;

/// A route keeps its place for this long after it has begun, by when any that it replaced has ended.
constexpr Duration kHandOver = 100ms;

static_assert(kSettleAfter + kSweepInterval < kGapNotice);

}  // namespace

MergedStream::MergedStream(const Stream& stream, Duration latency)
    : merge_(ring_packets(Cadence(stream.format), latency)), cadence_(stream.format), is_foreign_(stream.dialect) {
  set_latency(latency, {});
}

void MergedStream::set_latency(Duration latency, SampleTime from) {
  latency_ = latency;
  latency_from_ = cadence_.first_from(from);
  begun_from_ = std::numeric_limits<PacketNumber>::max();
  longest_before_ = {};
  for (const Playout& playout : playouts_) longest_before_ = std::max(longest_before_, playout.latency());
  longest_margin_ = cadence_.is_video() || is_foreign_
                        ? Duration::max()
                        : cadence_.deadline(0, latency) - cadence_.send_time(0) + kPlainlyEarly;
}

SampleTime MergedStream::first_open() const {
  SampleTime first;
  for (const Playout& playout : playouts_) first = std::max(first, playout.first_open());
  return first;
}

void MergedStream::add(Playout& playout, SampleTime from, const Alignment* kept) {
  if (playouts_.empty()) {
    alignment_ = kept ? *kept : Alignment{};
    newest_ = -1;
    resume_from_ = 0;
    // The last route may have been late, and so ahead in the ring.
    if (merge_.newest() >= cadence_.first_heard(from)) merge_.clear();
    merge_.note_move(0, 0);
    merge_.reset_skew();
  }
  const auto is_grouped = [](const Playout& each) { return each.whole().is_grouped; };
  const bool goes_last = playouts_.empty() || is_grouped(playout) || !is_grouped(playouts_.back());
  playouts_.insert(goes_last ? playouts_.end() : std::find_if(playouts_.begin(), playouts_.end(), is_grouped), playout);
  groups_.note_change();
}

bool MergedStream::offer(const Copy& copy, ShowTime now) {
  if (!alignment_.is_steady(copy.shift)) [[unlikely]]
    return offer_while_astray(copy, now);
  return merge_in(copy, now);
}

Copy MergedStream::moved(const Copy& copy, Duration shift) const {
  const PacketNumber sent = copy.packet - cadence_.packets_in(copy.shift);
  Copy other = Copy::place(cadence_, latency_, copy.leg, sent, shift, copy.arrived, copy.content);
  other.senders_latency = copy.senders_latency;
  other.follows_others = copy.follows_others;
  return other;
}

bool MergedStream::offer_in_old_place(const Copy& copy, Duration old_shift, ShowTime now) {
  Copy old = moved(copy, old_shift);
  old.just_parted = true;
  return offer(old, now);
}

bool MergedStream::offer_while_astray(const Copy& copy, ShowTime now) {
  const Copy kept = moved(copy, alignment_.shift());
  const bool sounding = alignment_.is_sounding(now);
  const bool is_old = newest_ < 0 ? alignment_.has_passed(kept.stamp) : kept.packet <= newest_;
  if (sounding && (is_old || kept.is_stray(now))) return merge_in(kept, now);
  // An output that began in the old place after the renumbering must leave that place when the others do.
  if (sounding) alignment_.want(copy.shift, now - copy.parted_for);
  if (!copy.shares_time) alignment_.note_doubt(now);
  const bool playable = copy.margin > 0ns && !copy.is_stray(now);
  const Alignment::Move move = alignment_.decide(playable, copy.clock_error, now);
  // A picture that moves by less than a frame needs no pause. If it now comes later, it cannot wait either.
  if (sounding && playable && copy.packet == kept.packet && cadence_.is_video() &&
      (move != Alignment::Move::stay || copy.shift > kept.shift)) {
    alignment_.restart(copy.shift, now);
    return merge_in(copy, now);
  }
  if (move == Alignment::Move::leave) return false;
  if (sounding && is_handing_over(kept.stamp, now)) return merge_in(kept, now);
  // A packet that one leg has yet to bring would be lost to the move.
  const auto lacks_none = [&](const Playout& playout) { return playout.has_all_in_time_before(kept.packet); };
  const auto may_move = [&] {
    return !sounding || cadence_.is_video() || alignment_.is_overdue(now) ||
           std::all_of(playouts_.begin(), playouts_.end(), lacks_none);
  };
  if (move == Alignment::Move::restart && may_move()) restart(copy, kept, now);
  return merge_in(sounding && alignment_.shift() != copy.shift ? kept : copy, now);
}

/// A run of edits must not keep the stream's other routes out of place, so those wait only until the move is overdue.
bool MergedStream::is_handing_over(SampleTime stamp, ShowTime now) const {
  bool has_old_route = false;
  bool has_changing_route = false;
  for (const Playout& playout : playouts_) {
    if (playout.ends_after(stamp)) return true;
    const bool is_old = playout.begun() && !playout.stopped() && stamp >= playout.from() + samples_in(kHandOver);
    (is_old ? has_old_route : has_changing_route) = true;
  }
  return !has_old_route || (has_changing_route && !alignment_.is_overdue(now));
}

// Nothing may be played twice, nor land on what has yet to fire.
void MergedStream::restart(const Copy& copy, const Copy& kept, ShowTime now) {
  if (newest_ >= 0) resume_from_ = newest_ + 1 + cadence_.packets_in(kRestartPause);
  // A silent output too may yet get copies of what it has played. A count from long before is a restarted sender's.
  const bool may_repeat = newest_ >= 0 && newest_ - kept.packet < cadence_.packets_in(latency_ + kLateMemory);
  if (may_repeat || alignment_.is_sounding(now))
    resume_from_ = std::max(resume_from_, newest_ + 1 + copy.packet - kept.packet);
  if (alignment_.is_sounding(now)) {
    if (copy.packet < kept.packet && !cadence_.is_video()) {
      for (Playout& playout : playouts_) playout.count_again(copy, kept);
      merge_.clear();
    }
    merge_.note_move(std::min(newest_ + 1, copy.packet), resume_from_);
    newest_ = resume_from_ - 1;  // so that no route that follows begins in the pause
  }
  alignment_.restart(copy.shift, now);
}

/// True if it will sound on any route.
inline bool MergedStream::play(const Copy& copy, ShowTime now) {
  const GroupSchedule::Entry* entry = groups_.find(copy.packet, playouts_);
  using enum Playout::Grouped;
  const auto grouped =
      entry != nullptr ? entry->first->play_for(*entry->group, copy, alignment_.is_astray()) : left_to_routes;
  if (grouped == played) groups_.note_played(copy.packet);
  bool sounds = grouped == played;
  for (Playout& playout : playouts_) {
    if (grouped == left_to_routes || !playout.whole().is_grouped) {
      sounds |= playout.play(copy, alignment_.is_astray(), now);
    } else if (grouped == late) {
      playout.note_late(copy.packet);
    } else {
      break;
    }
  }
  return sounds;
}

inline bool MergedStream::merge_in(const Copy& copy, ShowTime now) {
  const bool is_early = copy.margin > longest_margin_;
  if (is_early && copy.margin - kBothSlews > longest_margin_) [[unlikely]]
    alignment_.note_early_packet();
  if (copy.is_stray(now) || (is_early && alignment_.holds_back_early_packet(now)) ||
      (copy.unsettled && !alignment_.is_sounding(now))) [[unlikely]] {
    count_unusual(copy, {.is_stray = true});
    return false;
  }
  const Duration margin = margin_of(copy);
  const bool in_time = margin > 0ns;
  if (!in_time) last_late_ = now;
  if (copy.packet < resume_from_) return in_time;
  if (merge_.room_for(copy.packet) > open_from_) [[unlikely]]
    make_room(copy.packet);
  const Merge::Outcome outcome = merge_.offer(copy.packet, copy.leg, margin);
  if (outcome.is_stray || outcome.is_duplicate || copy.packet < settled_until_) [[unlikely]]
    count_unusual(copy, outcome);
  if (!outcome.is_to_play) return in_time;

  newest_ = std::max(newest_, copy.packet);
  if (play(copy, now)) alignment_.note_sound(copy.stamp, now);
  return true;
}

Duration MergedStream::latency_of(PacketNumber packet) const {
  if (packet >= latency_from_) return latency_;
  std::optional<Duration> longest;
  for (const Playout& playout : playouts_) {
    if (!playout.covers(packet)) continue;
    if (packet < begun_from_ && playout.latency() == longest_before_) return longest_before_;
    longest = std::max(longest, std::optional(playout.latency()));
  }
  return longest.value_or(latency_);
}

void MergedStream::make_room(PacketNumber packet) {
  for (Playout& playout : playouts_) playout.settle_before(merge_.room_for(packet));
  open_from_ = first_unsettled();
}

PacketNumber MergedStream::first_unsettled() const {
  PacketNumber first = std::numeric_limits<PacketNumber>::max();
  for (const Playout& playout : playouts_) first = std::min(first, playout.unsettled());
  return first;
}

void MergedStream::count_unusual(const Copy& copy, const Merge::Outcome& outcome) {
  for (Playout& playout : playouts_) playout.count_unusual(copy, outcome);
}

// As a rule every route asks the merge the same question, so each question has a pass of its own.
ShowTime MergedStream::sweep(ShowTime now) {
  ShowTime patience_ends = ShowTime::never();
  // When a delay ends, the packets that it still holds are overtaken too, and are late and not lost.
  const PacketNumber overtaken = now - kSettleOvertakenAfter - last_late_ > kSettleAfter ? merge_.newest_on_both() : 0;
  for (Playout& playout : playouts_) {
    if (!playout.begun()) [[unlikely]] {
      const ShowTime gives_up = time_of(playout.earliest()) + kRoutePatience;
      if (now >= gives_up) playout.begin(playout.earliest());
      if (now < gives_up) patience_ends = std::min(patience_ends, gives_up);
    }
    playout.settle_before(std::max(playout.first_due_after(now - kSettleAfter),
                                   std::min(overtaken, playout.first_due_after(now - kSettleOvertakenAfter))));
  }
  for (Playout& playout : playouts_) playout.notice_gaps(now);
  return patience_ends;
}

void MergedStream::forecast(Forecast& forecast, bool sweeps) const {
  if (playouts_.empty()) return;
  merge_.forecast(forecast, sweeps ? std::min(playouts_.front().unsettled(), newest_) : newest_);
  groups_.forecast(forecast, newest_ + 1);
  for (const Playout& playout : playouts_) {
    playout.forecast(forecast, newest_ + 1, sweeps);
    if (playout.whole().is_grouped) break;
  }
}

void MergedStream::report_stats() {
  for (Playout& playout : playouts_) playout.report_stats();
  merge_.reset_skew();
}

}  // namespace corvane::media

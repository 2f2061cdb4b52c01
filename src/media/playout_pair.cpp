// What a Playout does as one of a SourcePair. Each source learns what the other has played from its Claims.
#include "media/merged_stream.hpp"
#include "media/source_pair.hpp"

namespace corvane::media {

Playout* Playout::other() const {
  if (whole_->pair == nullptr) return nullptr;
  PatchedRoute& source = whole_->pair->other_than(*whole_);
  return part() < source.parts_used ? &source.parts[part()] : nullptr;
}

bool Playout::is_selected() const { return whole_->pair == nullptr || whole_->pair->is_selected(*whole_); }

SampleTime Playout::first_awaited(ShowTime now) const {
  const SampleTime own = cadence_.stamp(std::max(newest() + 1, first_due_after(now)));
  const Playout* source = other();
  return source == nullptr ? own : std::max(own, source->cadence_.stamp(source->newest_ + 1));
}

void Playout::join_pair() {
  if (!is_selected()) reports_from_ = std::numeric_limits<PacketNumber>::max();
  const Cadence& others = whole_->pair->other_than(*whole_).parts.front().cadence_;
  others_lag_ = std::max<std::int64_t>(cadence_.stamp(1) - others.stamp(1), 0);
  if (const Playout* begun = other(); begun != nullptr && begun->begun_) begin_alone(begun->from_);
}

void Playout::report_start(SampleTime from) const {
  if (is_selected()) actions_->route_started(whole_->pair ? whole_->pair->route_on(route_) : route_, from);
}

/// `copy` is its sender's first. A backup that has never been selected was not missed before that.
void Playout::doubt_wait(const Copy& copy, ShowTime now) {
  const bool is_main = whole_ == &whole_->pair->first && is_selected();
  if (!is_main && other()->has_waited(copy, now)) other()->unheard_since_ = earliest_;
}

void Playout::report_wait() {
  const Route& selected = (is_selected() ? this : other())->route_;
  const Gap gap = gap_before(selected, {std::exchange(unheard_since_, {}).value_or(from_), from_});
  if (gap.packets > 0) actions_->gap(selected.stream, gap);
  earliest_ = other()->earliest_ = from_;
}

void Playout::give_way(SampleTime from) {
  Playout& backup = *other();
  from = begun_ ? std::max(from, from_) : SampleTime{};
  reports_until_ = cadence_.first_heard(from);
  backup.reports_from_ = backup.cadence_.first_heard(from);
  if (!begun_) return;
  earliest_ = backup.earliest_ = from_;
  actions_->route_stopped(route_.output, from);
  notice_gaps_before(std::exchange(noticed_until_, 0));  // the earlier notices have lapsed
  backup.report_start(from);
}

HandOver Playout::hand_over_in_pair(const Copy& copy, bool is_astray, ShowTime now) {
  SourcePair& pair = *whole_->pair;
  if (unheard_since_) [[unlikely]]
    copy.follows_others ? report_wait() : unheard_since_.reset();
  if (whole_ == &pair.first) pair.before_first_plays(copy);
  const Precedence precedence = pair.precedence(*whole_, copy.stamp);
  // After the deadline, the evidence may already say that the other source sounded.
  const bool is_overdue = now >= cadence_.deadline(copy.packet, latency_);
  const bool yields = precedence == Precedence::fallback || is_overdue;
  const bool is_needless = yields && other_has_played(copy.packet, false);
  const HandOver outcome = is_needless ? HandOver::played : hand_over_unless_claimed(copy, is_astray, precedence);
  // A card that lacks some of the route's outputs refuses every block, and still sounds it on the others.
  const bool may_sound = outcome == HandOver::played || (outcome == HandOver::too_late && !is_overdue);
  if (whole_ == &pair.backup) pair.after_backup_came(copy, !is_needless && may_sound);
  return outcome;
}

/// All of the route's samples in `packet`. If the answer `is_final`, the other source may play none of them afterwards.
bool Playout::other_has_played(PacketNumber packet, bool is_final) const {
  const Playout* source = other();
  if (source == nullptr) return false;
  const SampleTime until = std::min(cadence_.stamp(packet + 1), until_.value_or(kNoStamp));
  bool has_all = true;
  for (PacketNumber its = source->cadence_.first_heard(std::max(cadence_.stamp(packet), from_));
       source->cadence_.stamp(its) < until; ++its) {
    if (is_final) source->claims_->claim(its, Claims::Fate::missed);
    has_all &= source->claims_->of(its) == Claims::Fate::played;
  }
  return has_all;
}

/// Counts what the other source has played in its place as played, just as if a second lane had.
void Playout::claim_covered_before(PacketNumber end) {
  end = std::min({end, end_, reports_until_});
  for (PacketNumber packet = std::max({covered_until_, first_, reports_from_, claims_->oldest_beside(end)});
       packet < end; covered_until_ = ++packet) {
    if (claims_->of(packet) != Claims::Fate::played && other_has_played(packet, true)) claims_->cover(packet);
  }
}

}  // namespace corvane::media

// The part of an OutputAccount that judges a route with two sources.
#include <algorithm>

#include "checker/output_account.hpp"

namespace corvane::checker {
namespace {

/// The promise's figures, and not the product's constants.
constexpr std::int64_t kFailOverAfter = media::samples_in(20ms);
constexpr std::int64_t kFirstSourcePatience = media::samples_in(2s);

/// A route that has been told when to stop leaves a failover to its successor.
constexpr std::int64_t kNoticeOfStop = media::samples_in(700ms);

}  // namespace

OutputAccount::Books::Source& OutputAccount::source(StreamId stream) const {
  return books_.sources[{receiver_, life_, output_, stream}];
}

void OutputAccount::note_failover(media::SampleTime from) {
  if (spells_.empty() || spells_.back().units.upper() != from.n) return;
  std::optional<Pairing>& pairing = spells_.back().pairing;
  if (pairing && pairing->is_first && pairing->is_selected) pairing->failed_over = true;
}

bool OutputAccount::has_other_source_played_first() const {
  return std::ranges::any_of(
      spells_, [&](const Spell& it) { return it.pairing && source(it.pairing->other).first_played < first_played_; });
}

/// Counts what other sources have played in this one's place as played, and returns those units.
Spans OutputAccount::take_from_other_sources(Span units) {
  Spans all;
  for (const Spell& spell : spells_) {
    if (!spell.pairing || !intersects(spell.units, units)) continue;
    forget_before(source(stream_).units, units.lower() - media::samples_in(10s));
    if (!spell.is_selected()) continue;
    const Spans covered = source(spell.pairing->other).units & (spell.units & units);
    complain(Promise::play, judged_until_, packets_of(covered & played_), "played from both its sources");
    if (spell.pairing->is_first) judge_failover(spell, spell.units & units, covered);
    all += covered;
  }
  played_ += all;
  return all;
}

/// A delayed route plays these at the thaw, and no failover reaches back past a deadline.
Spans OutputAccount::stamped_while_frozen() const {
  const std::optional<Duration> offset = clock_offset(judged_until_);
  if (!offset) return {};
  const auto unit_at = [&](TrueTime at) { return media::sample_at(ShowTime{at.ns} + *offset).n; };
  return mapped(books_.context.history.node(receiver_).frozen & between({}, life_ends_), [&](Span span) {
    return Span{unit_at(start_of(span)), unit_at(end_of(span))};
  });
}

// The receiver counts packets as they come, which is up to one latency before they are played.
void OutputAccount::judge_failover(const Spell& spell, Span units, const Spans& covered) {
  if (absence_.spell != spell.units.lower()) absence_ = {spell.units.lower()};
  const std::int64_t in_hand = media::samples_in(spell.latency + 1ms);
  const std::int64_t last = spell.units.upper() - (spell.pairing->failed_over ? 0 : kNoticeOfStop);
  const auto add = [&](Span hole) {
    absence_.units += static_cast<std::int64_t>(count(covered & hole));
    const std::int64_t excess =
        absence_.units - (absence_.has_played ? kFailOverAfter : kFirstSourcePatience) - 2 * in_hand;
    if (excess <= 0) return;
    const Spans overdue = covered & Span{hole.upper() - excess, std::min(hole.upper(), last)};
    complain(Promise::play, judged_until_, packets_of(overdue - stamped_while_frozen()),
             "played from the backup, which should have been selected by then");
  };
  std::int64_t from = units.lower();
  for (const Span own : played_& units) {
    add({from, own.lower()});
    if (absence_.units > 0 && own.lower() - absence_.ended > in_hand) {
      absence_.ended = own.lower();
      absence_.long_enough = own.lower() - absence_.units + kFailOverAfter;
    }
    absence_.units = 0;
    absence_.has_played = true;
    from = own.upper();
  }
  add({from, units.upper()});

  const std::int64_t end = spell.units.upper();
  if (!spell.pairing->failed_over || units.upper() != end || absence_.units >= kFailOverAfter) return;
  if (absence_.ended >= end - in_hand && absence_.long_enough <= end) return;
  complain(Promise::play, time_of(end / units_per_packet_, judged_until_),
           "failed over before 20 ms without its first source");
}

void OutputAccount::judge_covered(const Delivery& delivery, const Spans& units) {
  Spans owed = packets_of(units) - books_.excuses.excused(delivery);
  if (!owed.empty()) owed -= books_.excuses.between_two_times(delivery);
  complain_of_gaps(owed, "owed, but played from the route's other source");
}

Spans OutputAccount::owed_by_other_sources(const Delivery& delivery) {
  Spans owed;
  for (const Spell& spell : spells_) {
    if (!spell.pairing || !spell.is_selected() || !intersects(packets_of(spell.units), delivery.packets)) continue;
    // A packet that the spell has only a part of may have been missed under the route before or after it.
    const Span whole{packets_of(Span{0, spell.units.lower()}).upper(), spell.units.upper() / units_per_packet_};
    owed += books_.excuses.owed_by(spell.pairing->other, delivery) & whole;
  }
  return owed;
}

}  // namespace corvane::checker

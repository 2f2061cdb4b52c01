#include "checker/output_account.hpp"

#include "checker/allowed_routes.hpp"
#include "checker/feed_outages.hpp"
#include "checker/limits.hpp"
#include "checker/reused_names.hpp"
#include "checker/words.hpp"
#include "evidence/condenser.hpp"
#include "show/latency.hpp"

namespace corvane::checker {
namespace {

/// No two oscillators part faster than this.
constexpr double kFastestDrift = 200e-6;

/// An output that cannot move sounds on for at least this long.
constexpr Duration kWaitForSender = 1100ms;

using evidence::Outcome;

constexpr std::string_view kUnreported = "missed, and never reported as a gap";
constexpr std::string_view kUnreportedInAStall = "missed, and never reported as a gap, in a stall that ended in a kill";

/// A node that is running writes a reading of its clock more often than this.
constexpr Duration kBetweenReadings = 300ms;

}  // namespace

OutputAccount::OutputAccount(Books& books, NodeId receiver, std::size_t life, media::OutputId output, StreamId stream)
    : books_(books),
      receiver_(receiver),
      life_(life),
      output_(output),
      stream_(stream),
      cadence_(books.context.format_of(stream)),
      units_per_packet_(cadence_.is_video() ? 1 : cadence_.stamp(1).n),
      playout_(media::time_of({cadence_.playout_offset(books.context.versions.longest_latency_of(receiver))}) -
               ShowTime{}) {
  const Span span = books.context.history.node(receiver).lives[life];
  judged_until_ = start_of(span);
  life_ends_ = std::min(books.context.history.node(receiver).witnessed_until(life), books.context.history.end());
  last_stamp_ = life_ends_ - playout_ - order_lag(books.context.report.manifest);
}

// ---- CheckContext

void OutputAccount::start(const evidence::RouteStarted& started, Duration latency, std::optional<Pairing> pairing) {
  // A route that waited through a long freeze begins before packets that have been judged. Those are gaps after all.
  Spans judged(Span{unit_from(started.from), next_.value_or(0) * units_per_packet_});
  for (const Spell& spell : spells_) judged -= spell.units;
  spells_.push_back({started, {unit_from(started.from), kForever}, latency, pairing});
  if (judged.empty() || !next_ || !spells_.back().is_selected()) return;
  gaps_.settle(packets_of(judged), *next_);
  books_.context.report.media.gaps_true += count(packets_of(judged));
}

void OutputAccount::continue_from(OutputAccount& former, const evidence::RouteRenumbered& route) {
  if (former.spells_.empty() || former.spells_.back().units.upper() != kForever) return;
  evidence::RouteStarted started = former.spells_.back().route;
  started.from = route.to;
  start(started, former.spells_.back().latency, former.spells_.back().pairing);
  former.stop(route.from);
  former.last_stamp_ =
      std::min(former.last_stamp_,
               former.time_of(former.packets_of(former.spells_.back().units).upper(), former.judged_until_) + 1s);
  is_sequel_ = true;
  if (route.to < route.from) counted_twice_ += packets_of(Span{unit_from(route.to), unit_from(route.from)});
  shifts_[-kForever] = former.shift_before(kForever);
  deliveries_ = former.deliveries_;
  unbroken_from_ = -kForever;
}

bool OutputAccount::has_played(const evidence::RouteStarted& route) const {
  if (!first_played_ || spells_.empty()) return false;
  const Feed whole = Feed::of(spells_.front().route, stream_);
  const Feed part = Feed::of(route, route.stream);
  return whole.sounds_like(part) && whole.first <= part.first && part.end <= whole.end;
}

bool OutputAccount::is_of_ended_route(const media::Gap& gap) const {
  const auto holds_it = [&](const Spell& spell) {
    return contains(packets_of(spell.units), Span{gap.first, gap.first + gap.packets});
  };
  return !spells_.empty() && std::any_of(spells_.begin(), spells_.end() - 1, holds_it);
}

void OutputAccount::stop(media::SampleTime from) {
  if (spells_.empty()) return;
  Span& units = spells_.back().units;
  units = {units.lower(), std::min(units.upper(), unit_from(from))};
}

std::optional<std::int64_t> OutputAccount::play(TrueTime at, const evidence::Played& played) {
  const Span units{played.stamp.n, played.stamp.n + played.samples};
  const Duration latency = latency_at(played.stamp);
  if (played.outcome != Outcome::late && played.displacement.packets != shift_before(units.upper()))
    shifts_[units.lower()] = played.displacement.packets;
  if (played.singled_out) singled_out_.push_back({packets_of(units), played.ready});
  if (played.ready > latency + played.displacement.lag - kTwoTimes / 2) near_deadline_ += units;
  const Spell* spell = spell_of(units);
  if (spell && (spell->route.channels != played.channels || spell->route.first_channel != played.first_channel)) {
    complain(Promise::play, at, Spans(packets_of(units)), "played from the wrong channels");
  }
  return enter(at, units, played.outcome, played.fire - played.stamp);
}

void OutputAccount::show(TrueTime at, const evidence::Shown& shown) {
  enter(at, {shown.first, shown.first + shown.packets}, shown.outcome, shown.fire - shown.stamp);
}

/// Whether a run of packets that was recorded `at` was compared with a stream that no end meant.
bool OutputAccount::is_misread(TrueTime at, const Spans& packets) const {
  const Span whole = hull(packets);
  const Spans times = prolonged(misread_file(books_.context, stream_, receiver_), playout_);
  return contains(times, between(time_of(whole.lower(), at), time_of(whole.upper(), at)));
}

std::optional<std::int64_t> OutputAccount::enter(TrueTime at, Span units, Outcome outcome, std::int64_t offset) {
  const Spans packets(packets_of(units));
  if (outcome == Outcome::late) {
    late_ += packets;
    return std::nullopt;
  }
  const Spell* spell = spell_of(units);
  if (const auto split = spell ? std::nullopt : seam_in(units)) {
    enter(at, {units.lower(), *split}, outcome, offset);
    return enter(at, {*split, units.upper()}, outcome, offset);
  }
  if (spell == nullptr) {
    complain(Promise::play, at, packets, "played outside any route");
    return std::nullopt;
  }
  const std::int64_t slip = offset - cadence_.playout_offset(spell->latency) - spell->route.delay_samples;
  if (slip != 0) {
    const std::string amount = counted(static_cast<std::uint64_t>(std::abs(slip)), "sample");
    complain(Promise::play, at, packets, fmt::format("played {} {}", amount, slip > 0 ? "late" : "early"));
  }
  if (outcome !=
      (media::is_foreign(stream_) || has_unseen_feed(books_.context, stream_) ? Outcome::foreign : Outcome::intact)) {
    if (is_misread(at, packets)) {
      excuse(books_.context.report, "misread-file", packets);
    } else {
      complain(Promise::play, at, packets, "played with the wrong content");
    }
  }
  complain(Promise::play, at, packets_of(played_ & units), "played twice");
  if (next_) complain(Promise::play, at, packets & Span{-kForever, *next_}, "played seconds after its time");

  played_ += units;
  first_played_ = first_played_.value_or(at);
  if (spell->pairing) {
    source(stream_).units += units;
    source(stream_).first_played = *first_played_;
  }
  books_.context.report.media.packets_played += count(packets);
  books_.context.report[Promise::play].exercised |= !media::is_foreign(stream_);
  books_.context.report[Promise::gaps].exercised = true;
  return slip;
}

void OutputAccount::report(TrueTime at, const media::Gap& gap) {
  const Span packets{gap.first, gap.first + gap.packets};
  books_.context.report.media.gaps_reported += gap.packets;
  Spans surplus = gaps_.report(packets);
  // A switch at a given time can fall inside a packet. The routes before and after it then each miss a part.
  for (const Spell& spell : spells_) {
    const std::int64_t seam = spell.units.upper();
    const auto follows = [&](const Spell& next) {
      return next.units.lower() >= seam && next.units.lower() / units_per_packet_ == seam / units_per_packet_;
    };
    if (seam % units_per_packet_ == 0 || std::ranges::none_of(spells_, follows)) continue;
    const media::PacketNumber packet = seam / units_per_packet_;
    if (!contains(surplus, packet) || std::exchange(shared_packet_, packet) == packet) continue;
    surplus -= Span{packet, packet + 1};
    excuse(books_.context.report, "shared-packet", Spans(packet));
  }
  complain(Promise::gaps, at, surplus, "reported as a gap once too often");
  if (time_of(packets.upper(), at) > at + 1s) complain(Promise::gaps, at, "reported a gap that was still to come");
}

void OutputAccount::withhold(TrueTime at, const media::Gap& gap, const Spans& times) {
  const std::optional<Duration> offset = clock_offset(at);
  if (!offset) return;
  const auto packet_at = [&](TrueTime time) {
    return cadence_.first_from(media::sample_at(ShowTime{time.ns} + *offset));
  };
  const auto packets = [&](Span span) { return Span{packet_at(start_of(span)), packet_at(end_of(span))}; };
  // The power or the run may end before the next report.
  const Span reported{gap.first, gap.first + gap.packets + cadence_.packets_in(kGapReport)};
  without_table_ += mapped(times & between({}, life_ends_), packets);
  if (gap.cause == media::GapCause::no_table) withheld_ += without_table_ & reported;
}

void OutputAccount::count_deliveries(const media::RouteStats& stats) {
  const std::uint64_t total =
      stats.legs.red.received + stats.legs.red.late + stats.legs.blue.received + stats.legs.blue.late;
  books_.context.report.media.deliveries += total - (total >= deliveries_ ? deliveries_ : 0);
  deliveries_ = total;
}

// ---- Judging

void OutputAccount::judge(TrueTime until, TrueTime heard) {
  until = std::min(until, last_stamp_);
  if (until > judged_until_) {
    // Without a clock it can have played nothing, and any packets of the right number will do for those it missed.
    const Duration nominal = books_.context.show.start - ShowTime{};
    const auto clock = [&](TrueTime at) { return ShowTime{at.ns} + clock_offset(at).value_or(nominal); };
    const auto first_from = [&](TrueTime at) { return cadence_.first_from(media::sample_at(clock(at))); };
    const Span packets{next_.value_or(first_from(judged_until_)), first_from(until)};
    if (!is_empty(packets)) {
      judge({receiver_, stream_, cadence_, packets, between(judged_until_ - 1s, until + playout_ + 1s), clock});
      if (clock_offset(until)) next_ = packets.upper();
    }
    judged_until_ = until;
  }
  await_reports(heard);
}

void OutputAccount::judge(const Delivery& delivery) {
  const Span units{delivery.packets.lower() * units_per_packet_, delivery.packets.upper() * units_per_packet_};
  Spans routed;
  for (const Spell& spell : spells_) {
    if (spell.is_selected()) routed += spell.units & units;
  }
  const Spans covered = take_from_other_sources(units);
  const Spans muted = judge_muting(units);
  if (!covered.empty()) judge_covered(delivery, covered & played_);
  const Spans gaps = packets_of(routed - played_);
  if (!gaps.empty() || !singled_out_.empty()) judge_missing(delivery, gaps, muted);
  if (!clock_offset(judged_until_)) return;

  complain(Promise::gaps, judged_until_, gaps_.settle(gaps, delivery.packets.upper()),
           "reported as a gap that did not happen");
  if (const Spans breaks = gaps - moves_; !breaks.empty()) unbroken_from_ = last(breaks) + 1;
  forget_before(played_, units.upper());
  forget_before(near_deadline_, units.lower());
  forget_before(late_, delivery.packets.upper());
}

/// Takes what was muted as it fired out of what was played, and returns the packets for which that was right.
Spans OutputAccount::judge_muting(Span units) {
  const CheckContext& context = books_.context;
  const Muting& muting = books_.muting[{receiver_, life_}];
  const bool must_mute = context.show.nodes[receiver_].mute_when_unlocked;
  if ((!must_mute && muting.muted.empty()) || !clock_offset(judged_until_)) return {};
  const Span near = between(judged_until_ - 1s, judged_until_ + playout_ + kLongestDelay + 3s);
  const auto samples_of = [&](const Spans& times) {
    const auto at = [&](TrueTime time) { return media::sample_at(ShowTime{time.ns} + *clock_offset(time)).n; };
    return mapped(times & near, [&](Span span) { return Span{at(start_of(span)), at(end_of(span))}; });
  };
  const Duration notice = kMuting + order_lag(context.report.manifest);
  // A frozen device says nothing. The evidence does not tell whether an apply has changed the setting.
  const bool is_judged = must_mute && context.versions.empty();
  const Spans awake =
      (muting.unlocked & between({}, is_judged ? life_ends_ : TrueTime{})) - context.history.node(receiver_).frozen;
  const Spans allowed = must_mute ? samples_of(prolonged(muting.unlocked & near, notice)) : Spans{};

  Spans excused;
  for (const Spell& spell : spells_) {
    if (!spell.is_selected()) continue;
    const Spans muted = firing_in(muting.muted, spell) & units & played_;
    played_ -= muted;
    muted_[spell.route.delay_samples] += packets_of(muted);
    excused += packets_of(muted & firing_in(allowed, spell));
    // What the converter was holding when the device unlocked bears no mark.
    const Duration held = spell.latency + (media::time_of({spell.route.delay_samples}) - ShowTime{});
    const Spans forbidden = samples_of(mapped(awake, [&](Span span) {
      return between(start_of(span) + notice, std::min(end_of(span) - 1ms, start_of(span) + held));
    }));
    complain(Promise::align, judged_until_, packets_of(firing_in(forbidden, spell) & units & played_),
             "fired while its device said unlocked, though that is set to mute");
  }
  return excused;
}

/// The units of `spell` that fire in these samples.
Spans OutputAccount::firing_in(const Spans& samples, const Spell& spell) const {
  const std::int64_t offset = cadence_.playout_offset(spell.latency) + spell.route.delay_samples;
  const auto units = [&](Span span) {
    return Span{unit_from({span.lower() - offset}), unit_from({span.upper() - offset})};
  };
  return mapped(samples & Span{0, media::sample_at(ShowTime{} + 24h * 365 * 97).n}, units) & spell.units;
}

void OutputAccount::judge_missing(const Delivery& delivery, const Spans& gaps, const Spans& muted) {
  Spans excused = books_.excuses.excused(delivery) + muted;
  if (!contains(excused, gaps)) excused += excused_by_two_times(delivery, gaps);
  excused -= (gaps & owed_by_other_sources(delivery)) - muted - counted_twice_ - without_table_;
  const Spans withheld = (gaps & withheld_) - excused;
  excuse(books_.context.report, "lost-table", withheld);
  excused += withheld;
  const Spans avoidable = gaps - excused;
  excuse(books_.context.report, "muted-while-unlocked", gaps & muted);
  books_.excuses.count_excused(delivery, gaps - avoidable - muted - withheld);
  MediaFigures& figures = books_.context.report.media;
  figures.gaps_true += count(gaps);
  figures.avoidable_gaps += count(avoidable);
  if (cadence_.is_video()) {
    count_damaged_frames(gaps);
  } else {
    tally_latency(delivery, excused, avoidable);
  }
  if (avoidable.empty()) return;

  const Spans captured = books_.excuses.captured(delivery);
  complain_of_gaps(avoidable & late_, "owed, but handed to the converter too late");
  complain_of_gaps(avoidable - late_ - captured, "owed, but never captured by the sender");
  complain_of_gaps((avoidable - late_) & captured, "owed, but not played");
  books_.rejoin.hear_gap(receiver_, time_of(first(avoidable), judged_until_), count(avoidable));
}

/// A stream that sounded throughout loses only what its output must to take its place, and nothing if it is in place.
Spans OutputAccount::excused_by_two_times(const Delivery& delivery, const Spans& gaps) {
  Spans excused = books_.excuses.between_two_times(delivery);
  if (excused.empty() || cadence_.is_video()) return excused;
  for (const Span gap : gaps) {
    const TrueTime at = time_of(gap.lower(), judged_until_);
    if (!sounded_until(gap.lower(), gaps - moves_) || !books_.excuses.only_renumbering_near(delivery, at)) continue;
    const std::int64_t right = cadence_.packets_in(books_.context.right_shift(stream_, receiver_, at + playout_));
    const std::int64_t early_by = right - shift_before(gap.lower() * units_per_packet_);
    if (may_have_drifted_too_far(-early_by, at)) continue;
    const auto next = shifts_.lower_bound(gap.lower() * units_per_packet_);
    // A late output skips only under its new stamps, and so before the first sound in their ledger.
    const bool may_skip = is_sequel_ && next == std::next(shifts_.begin());
    const std::int64_t distance = early_by > 0 || may_skip ? std::abs(early_by) : 0;
    // All the gaps since the output took its present place share one allowance.
    const std::int64_t placed = next == shifts_.begin() ? 0 : std::prev(next)->first / units_per_packet_;
    const Span lately{std::max(placed, gap.lower() - cadence_.packets_in(kThroughout)), gap.lower()};
    const std::int64_t spent = static_cast<std::int64_t>(count(moves_ & lately));
    const std::int64_t move = distance > 0 ? distance + cadence_.packets_in(kMovePause) - spent : 0;
    const media::PacketNumber end = std::clamp(gap.lower() + move, gap.lower(), gap.upper());
    moves_ += Span{gap.lower(), end};
    excused -= Span{end, gap.upper()};
  }
  return excused;
}

/// An output that is late by all the time that its packets have in hand cannot move. If drift could have made it so, it
/// may fall silent, not to echo. But it must first have given its sender time to be renumbered too.
bool OutputAccount::may_have_drifted_too_far(std::int64_t late_by, TrueTime at) const {
  using std::chrono::milliseconds;
  const auto right_at = [&](TrueTime time) { return books_.context.right_shift(stream_, receiver_, time + playout_); };
  const Duration most_drift = ceil<milliseconds>(from_seconds(kFastestDrift * seconds(at - TrueTime{})));
  return late_by > std::max<std::int64_t>(cadence_.packets_in(floor<milliseconds>(playout_) - 2ms), 0) &&
         late_by <= cadence_.packets_in(most_drift) &&
         cadence_.packets_in(right_at(at - kWaitForSender) - right_at(at)) < late_by;
}

std::int64_t OutputAccount::shift_before(std::int64_t unit) const {
  const auto next = shifts_.lower_bound(unit);
  return next == shifts_.begin() ? 0 : std::prev(next)->second;
}

/// Whether the route had long played unbroken, and with time in hand, when it came to `packet`.
bool OutputAccount::sounded_until(media::PacketNumber packet, const Spans& gaps) const {
  const Span before{packet - cadence_.packets_in(kThroughout), packet};
  const Span units{before.lower() * units_per_packet_, packet * units_per_packet_};
  const Spell* spell = spell_of(units);
  const bool routed = spell != nullptr ? spell->is_selected() : is_sequel_ && spells_.size() == 1;
  return routed && before.lower() >= unbroken_from_ && !intersects(gaps, before) &&
         !contains(near_deadline_, units.upper() - 1);
}

// Packets are judged a whole number of frames at a time, so none is counted twice.
void OutputAccount::count_damaged_frames(const Spans& gaps) {
  const std::int64_t packets = cadence_.packets_per_frame();
  const auto frames_of = [&](Span gap) { return Span{gap.lower() / packets, (gap.upper() + packets - 1) / packets}; };
  books_.context.report.media.damaged_frames += count(mapped(gaps, frames_of));
}

void OutputAccount::tally_latency(const Delivery& delivery, const Spans& excused, Spans avoidable) {
  for (const SingledOut& run : singled_out_) {
    if (!intersects(run.packets, delivery.packets)) continue;
    const Spans owed = Spans(run.packets & delivery.packets) - excused;
    if (!owed.empty()) books_.ready.add(run.ready, count(owed));
    avoidable -= owed;
  }
  std::erase_if(singled_out_, [&](const SingledOut& run) { return run.packets.upper() <= delivery.packets.upper(); });

  // All that is known of a packet that never reached the converter is that the latency was not enough for it.
  if (!avoidable.empty()) books_.ready.add(show::latency_of(books_.context.show, receiver_) + 1us, count(avoidable));
}

void OutputAccount::await_reports(TrueTime heard) {
  const TrueTime complete = heard - evidence::kLongestRun - 1s;
  life_heard_ = complete >= life_ends_ || heard - 1s >= books_.context.history.end();
  if (!gaps_.awaits_reports()) return;
  const NodeHistory& history = books_.context.history.node(receiver_);
  const bool killed = history.lives[life_].upper() != kForever;
  const bool is_seen_out = life_heard_ && life_ends_ == end_of(history.lives[life_]);
  const evidence::Manifest& manifest = books_.context.report.manifest;
  const Duration notice = (is_seen_out && !can_stall(manifest) ? kGapNoticed : kGapReport) + order_lag(manifest);
  // A witness that is frozen cannot write the report that it holds.
  const TrueTime written = last_clear(history.frozen, heard, heard - complete);
  const TrueTime stamped = last_clear(history.frozen, life_heard_ ? life_ends_ : written, notice) - playout_;
  const media::SampleTime limit = media::sample_at(ShowTime{stamped.ns} + clock_offset(stamped).value_or(0ns));
  Spans not_due;
  for (auto& [delay, packets] : muted_) {
    forget_before(packets, cadence_.first_heard(limit - delay));
    not_due += packets;
  }
  const ClockTrack& clock = books_.context.sample_clocks[receiver_].count;
  for (const Span run : gaps_.give_up(cadence_.first_from(limit), not_due)) {
    const TrueTime due = time_of(run.lower(), judged_until_) + playout_ + kGapReport;
    const bool stalled = killed && !clock.offset_at(std::min(due, life_ends_ - kBetweenReadings));
    complain(Promise::gaps, judged_until_, Spans(run), stalled ? kUnreportedInAStall : kUnreported,
             stalled ? Kind::overdue : Kind::wrong);
  }
}

void OutputAccount::close() {
  // The life's last moments are left out on both sides: its receiver had no time to report them.
  MediaFigures& figures = books_.context.report.media;
  const Spans unreported = gaps_.give_up(kForever);
  excuse(books_.context.report, "last-moments", unreported);
  figures.gaps_true -= count(unreported);
  figures.gaps_reported -= gaps_.reports_ahead();
  for (const auto& [kind, complaint] : complaints_) {
    complain(kind.first, complaint.from, fmt::format("{} {}", counted(complaint.packets, "packet"), kind.second),
             complaint.kind);
  }
}

void OutputAccount::complain_of_gaps(const Spans& packets, std::string_view what) {
  const auto deadline = [&](media::PacketNumber packet) { return time_of(packet, judged_until_) + playout_; };
  for (const Span run : packets) {
    books_.context.report.media.note_missed(between(deadline(run.lower()), deadline(run.upper() - 1) + 1ms));
  }
  complain(Promise::play, judged_until_, packets, what, Kind::gap);
}

void OutputAccount::complain(Promise promise, TrueTime near, const Spans& packets, std::string_view what, Kind kind) {
  if (packets.empty()) return;
  const Complaint fresh{.from = time_of(first(packets), near), .kind = kind};
  complaints_.try_emplace({promise, std::string(what)}, fresh).first->second.packets += count(packets);
}

void OutputAccount::complain(Promise promise, TrueTime at, std::string what, Kind kind) {
  const CheckContext& context = books_.context;
  const std::string stream = context.show.name_of(stream_);
  books_.context.report[promise].add({at,
                                      fmt::format("{} output {} ({})", context.name(receiver_), output_ + 1, stream),
                                      std::move(what), kind == Kind::gap, kind == Kind::overdue});
}

// ---- Units

const OutputAccount::Spell* OutputAccount::spell_of(Span units) const {
  const auto spell = std::ranges::find_if(spells_, [&](const Spell& each) { return contains(each.units, units); });
  return spell == spells_.end() ? nullptr : &*spell;
}

Duration OutputAccount::latency_at(media::SampleTime stamp) const {
  const Spell* spell = spell_of({unit_from(stamp), unit_from(stamp) + 1});
  return spell ? spell->latency : show::latency_of(books_.context.show, receiver_);
}

// A route that stops and starts again between two of its packets leaves them in one run.
std::optional<std::int64_t> OutputAccount::seam_in(Span units) const {
  for (const Spell& spell : spells_) {
    if (contains(spell.units, units.lower()) && spell.units.upper() < units.upper()) return spell.units.upper();
  }
  return std::nullopt;
}

std::int64_t OutputAccount::unit_from(media::SampleTime stamp) const {
  return cadence_.is_video() ? cadence_.first_from(stamp) : stamp.n;
}

Span OutputAccount::packets_of(Span units) const {
  return {units.lower() / units_per_packet_, (units.upper() + units_per_packet_ - 1) / units_per_packet_};
}

Spans OutputAccount::packets_of(const Spans& units) const {
  return mapped(units, [this](Span span) { return packets_of(span); });
}

std::optional<Duration> OutputAccount::clock_offset(TrueTime at) const {
  return books_.context.sample_clocks[receiver_].count.offset_near(at, life_);
}

TrueTime OutputAccount::time_of(media::PacketNumber packet, TrueTime near) const {
  const auto offset = clock_offset(near);
  return offset ? TrueTime{(media::time_of(cadence_.stamp(packet)) - *offset).ns} : near;
}

}  // namespace corvane::checker

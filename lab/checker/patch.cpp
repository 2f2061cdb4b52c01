#include "checker/patch.hpp"

#include <algorithm>

#include "checker/ack.hpp"
#include "checker/keepers_knowledge.hpp"
#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/passage.hpp"
#include "checker/running_versions.hpp"
#include "checker/words.hpp"

namespace corvane::checker {
namespace {

/// Every audio stream begins a packet on a whole millisecond, so no packet lies in two pieces.
constexpr std::int64_t kGrid = media::samples_in(1ms);

/// A route stops on a whole millisecond, a little before the last packet that has fired.
constexpr Duration kLeaving = 5ms;

constexpr char kUnreported[] = "fell silent with no route to report the gap";

Spans packets_of(const media::Cadence& cadence, const Spans& stamps) {
  return mapped(stamps, [&](Span span) {
    return Span{cadence.first_heard({span.lower()}), cadence.first_from({span.upper()})};
  });
}

Duration length_of(const Spans& stamps) {
  return media::time_of({static_cast<std::int64_t>(count(stamps))}) - ShowTime{};
}

/// Whether a controller that ran another show has been asked for this stream at the receiver, or to delay these
/// outputs.
bool is_asked_of_another_show(const CheckContext& context, NodeId receiver, const Feed& feed, TrueTime by) {
  const auto asks_for_it = [&](const evidence::Edited& edit) {
    if (edit.verb == control::Verb::delay) return edit.delay_samples == feed.delay_samples;
    return edit.verb != control::Verb::remove &&
           context.versions.original_of(edit.stream) == context.versions.original_of(feed.stream);
  };
  return std::ranges::any_of(context.requests.all(), [&](const Request& request) {
    const auto took_it = [&](const auto& controller) { return contains(controller.second, request.accepted.ns); };
    return request.accepted <= by && request.edits.contains(receiver) &&
           std::ranges::any_of(context.with_another_show, took_it) &&
           std::ranges::any_of(request.edits.at(receiver), asks_for_it);
  });
}

}  // namespace

PatchJudge::PatchJudge(OutputAccount::Books& books, Rack& rack, std::size_t life)
    : books_(books), context_(books.context), rack_(rack), life_(life), latency_(context_.show.latency) {
  const Span span = context_.history.node(rack.node).lives[life];
  judged_until_ = start_of(span);
  if (intersects(rack.expected.behind(), span)) told_ = told_of_last_table(context_, rack.node, life);
  last_stamp_ = std::min(context_.history.node(rack.node).witnessed_until(life), context_.history.end()) -
                context_.versions.longest_latency_of(rack_.node) - order_lag(context_.report.manifest);
}

// ---- CheckContext

void PatchJudge::start(TrueTime at, const evidence::RouteStarted& started,
                       const std::optional<evidence::OtherSource>& other_source) {
  const Feed feed = Feed::of(started, started.stream, other_source);
  const bool is_on_backup = other_source && other_source->is_first;
  // To fail over is no change of route.
  for (Spell* same : spells_) {
    if (!is_on_backup || same->feed != feed || same->until != started.from.n || same->on_backup_from != kForever ||
        same->latency != latency_)
      continue;
    std::tie(same->until, same->stopped) = std::pair(kForever, TrueTime::never());
    std::tie(same->on_backup_from, same->on_backup_since) = std::pair(started.from.n, at + 1ns);
    return;
  }
  for (const Spell* other : spells_) {
    if (other->feed == feed && other->until == kForever) continue;  // it has found an earlier first packet
    const bool overlaps = other->until - other->from > 0 && intersects(other->feed.outputs(), feed.outputs()) &&
                          silent_from(*other) > started.from.n + fire_offset(feed, latency_);
    if (overlaps) complain(feed, at, "began before the route that it replaced had ended");
  }
  stop(at, started.output, started.from);
  for (auto& [silent, owed] : owed_at_thaw_) {
    if (feed.feeds(silent.first)) owed.second -= Span{started.from.n, kForever};
  }
  first_stamps_.try_emplace(feed.first, started.from.n);
  spells_.push_back(&rack_.spells.emplace_back(Spell{feed, life_, started.from.n, kForever, at}));
  spells_.back()->latency = spells_.back()->next_latency = latency_;
  if (is_on_backup)
    std::tie(spells_.back()->on_backup_from, spells_.back()->on_backup_since) = std::pair(started.from.n, at);
}

void PatchJudge::stop(TrueTime at, media::OutputId output, media::SampleTime from) {
  calm_ = nullptr;
  for (Spell* spell : spells_) {
    if (spell->feed.first == output && spell->until == kForever)
      std::tie(spell->until, spell->stopped) = std::pair(from.n, at);
  }
}

void PatchJudge::set_latency(Duration latency) {
  latency_ = latency;
  for (Spell* spell : spells_) spell->next_latency = std::min(spell->next_latency, latency);
}

void PatchJudge::hear(TrueTime at, const control::TableStatus& table) {
  has_table_ = std::min(has_table_, at);
  if (!contains(blank_, at.ns)) follows_table_ = std::min(follows_table_, at);
  joining_ += between(at, at + kJoining);
  table.confirmed ? unconfirmed_ -= between(at, TrueTime::never()) : unconfirmed_ += between(at, TrueTime::never());
}

void PatchJudge::hear(TrueTime at, const control::TableChange& step, std::set<std::uint64_t>& blank_tables) {
  using enum control::TableCause;
  const Span rest = between(at, TrueTime::never());
  if (step.cause == loaded || step.cause == restored || step.cause == took_show)
    step.table == 0 || blank_tables.contains(step.table) ? blank_ += rest : blank_ -= rest;
  // A table is stamped as it attaches, and may be saved or mirrored before it has taken in a version.
  if (contains(blank_, rest)) blank_tables.insert(step.table);
}

void PatchJudge::hear_sound(TrueTime at, const evidence::Played& played) {
  // A record may be written long after its sound.
  const TrueTime fired = at - (clock(at) - media::time_of(played.fire));
  const Span sounded = between(fired, fired + (media::time_of({played.samples}) - ShowTime{}));
  rack_.sounded_though_told += told_ & sounded;
  // A life's first sample is no remnant of an earlier table.
  follows_table_ = std::min(follows_table_, fired);
  const bool began_blank =
      !std::exchange(has_sounded_, true) && !can_stall(context_.report.manifest) && contains(blank_, fired.ns);
  sounded_[played.output] += Span{played.stamp.n, played.stamp.n + played.samples};
  // What a box had handed over before it started again as another node plays out. At a power-up there is none.
  const Duration held = media::time_of(played.fire) - media::time_of(played.stamp);
  const Spans unfounded = mapped(
      blank_, [&](Span it) { return start_of(it) > has_table_ ? between(start_of(it) + held, end_of(it)) : it; });
  if ((began_blank || Duration(count(unfounded & sounded)) > kGapReport) && !std::exchange(has_sounded_blank_, true))
    context_.report[Promise::keep].add({at, context_.name(rack_.node), "played with no table"});
}

Spans PatchJudge::may_lack_table() const {
  // It says that it is unconfirmed only once it has routes, and may fall silent before that.
  const Spans unconfirmed = unconfirmed_ + between({}, has_table_);
  return may_be_outdated(context_, rack_.node, rack_.expected, unconfirmed) + mapped(blank_, [&](Span span) {
           const TrueTime due = first_clear(rack_.expected.unconfirmable(), start_of(span), kCatchingUp);
           return between(start_of(span), first_clear(context_.history.node(rack_.node).frozen,
                                                      std::min(end_of(span), due), kSwitchOver));
         });
}

void PatchJudge::hear_wait(TrueTime at, const media::Gap& gap) {
  const auto is_past = [&](const media::Cadence& cadence) {
    return gap.first + gap.packets <= cadence.first_from({stamp_at(at + 1s)});
  };
  if (!context_.knows(gap.stream) || !is_past(media::Cadence(context_.format_of(gap.stream))))
    return context_.report[Promise::gaps].add({at, context_.name(rack_.node), "reported a wait that there cannot be"});
  const media::Cadence cadence(context_.format_of(gap.stream));
  waits_.push_back({at, gap, {cadence.stamp(gap.first).n, cadence.stamp(gap.first + gap.packets - 1).n + 1}});
  context_.report.media.gaps_true += gap.packets;
  context_.report.media.gaps_reported += gap.packets;
}

// ---- Judging

/// When it may play any table that it has ever had.
Spans PatchJudge::stale() const {
  const Spans& frozen = context_.history.node(rack_.node).frozen;
  const Spans times = mapped(unconfirmed_ & rack_.expected.behind(), [&](Span span) {
    return between(start_of(span), first_clear(frozen, end_of(span),
                                               kSwitchOver + 2 * context_.versions.longest_latency_of(rack_.node)));
  });
  return times - (rack_.sounded_though_told & unconfirmed_);
}

void PatchJudge::judge(TrueTime until) {
  rack_.without_time += context_.without_time[rack_.node];
  until = std::min(until, last_stamp_);
  const ExpectedRoutes::Stages& stages = rack_.expected.stages();
  const Spans excused = stale();
  while (judged_until_ < until) {
    const auto next = stages.upper_bound(judged_until_);
    TrueTime end = next == stages.end() ? until : std::min(until, next->first);
    for (const Span span : excused) {
      for (const TrueTime edge : {start_of(span), end_of(span)}) {
        if (edge > judged_until_) end = std::min(end, edge);
      }
    }
    const Span time = between(judged_until_, end);
    const Span stamps{next_.value_or(stamp_at(judged_until_)), stamp_at(end)};
    if (const AllowedRoutes& stage = std::prev(next)->second; contains(excused, time)) {
      judge({time, stamps, rack_.expected.stale_at(judged_until_)});
      count_stale_routes({time, stamps, stage});
    } else if (&stage != calm_) {
      calm_ = judge({time, stamps, stage}) ? &stage : nullptr;
    }
    if (context_.sample_clocks[rack_.node].count.offset_near(end, life_)) next_ = stamps.upper();
    judged_until_ = end;
  }
  std::erase_if(spells_, [&](const Spell* spell) { return next_ && silent_from(*spell) < *next_; });
}

void PatchJudge::count_stale_routes(const Piece& current) const {
  for (const Spell* spell : spells_) {
    if (!contains(current.allowed.allowing(spell->feed), spell->feed.outputs()))
      excuse(context_.report, "stale-route", length_of(Spans(Span{spell->from, spell->until} & current.stamps)));
  }
}

/// True if all is well, and will stay so until a route or the stage changes.
bool PatchJudge::judge(const Piece& piece) {
  if (is_empty(piece.stamps)) return false;
  const bool right = judge_running(piece);
  return judge_missing(piece) && right && std::ranges::all_of(spells_, [&](const Spell* spell) {
           return spell->until == kForever && spell->from <= piece.stamps.lower();
         });
}

bool PatchJudge::judge_running(const Piece& piece) {
  bool right = true;
  for (const Spell* spell : spells_) {
    if (!intersects(Span{spell->from, spell->until}, piece.stamps)) continue;
    if (contains(piece.allowed.allowing(spell->feed), spell->feed.outputs())) continue;
    const TrueTime from = std::clamp(spell->started, start_of(piece.time), end_of(piece.time) - 1ns);
    const Span time = between(from, std::clamp(spell->stopped, from + 1ns, end_of(piece.time)));
    // A route of a blank table that has made no sound is late, and not wrong.
    if (contains(blank_, spell->started.ns) && contains(prolonged(blank_, kSwitchOver), time) &&
        !intersects(sounded_[spell->feed.first], Span{spell->from, spell->until} & piece.stamps)) {
      if (!std::exchange(was_blank_too_long_, true))
        blame(Promise::play, spell->feed, start_of(time), "was still silent for want of a table", true);
      continue;
    }
    if (contains(rack_.serves_another_show, time) &&
        is_asked_of_another_show(context_, rack_.node, spell->feed, end_of(piece.time))) {
      excuse(context_.report, "another-show", length_of(Spans(Span{spell->from, spell->until} & piece.stamps)));
      continue;
    }
    complain(spell->feed, std::max(start_of(piece.time), std::min(spell->started, end_of(piece.time))),
             "ran a route that nobody asked for, or that had been taken away");
    right = false;
  }
  return right;
}

bool PatchJudge::judge_missing(const Piece& piece) {
  // Where any of several routes would do, an output answers for the one that it has the best excuse for.
  std::map<std::int64_t, Missing> by_output;
  bool covered = true;
  for (const Feed& feed : piece.allowed.feeds) {
    Missing missing{feed};
    for (std::int64_t output = feed.first; output < feed.end; ++output) {
      if (contains(piece.allowed.silent, output)) continue;
      const Spans holes = uncovered(feed, output, piece.stamps);
      covered &= holes.empty();
      if (std::exchange(missing.holes, holes) != holes) missing.packets = unexcused(feed, holes, piece);
      Missing& best = by_output.try_emplace(output, missing).first->second;
      if (count(missing.packets) < count(best.packets)) best = missing;
    }
  }
  std::map<Feed, Missing> by_route;
  for (const auto& [output, missing] : by_output) {
    if (missing.holes.empty()) continue;
    Missing& all = by_route.try_emplace(missing.feed, missing).first->second;
    all.holes += missing.holes;
    all.packets += missing.packets;
  }
  if (!covered) judge_silence(piece);
  for (const auto& [feed, missing] : by_route) {
    count_excused(missing, piece);
    const Spans& packets = missing.packets;
    if (packets.empty()) continue;
    const media::Cadence cadence = cadence_of(feed);
    const TrueTime at =
        start_of(piece.time) + (media::time_of(cadence.stamp(first(packets))) - clock(start_of(piece.time)));
    const Spans counted_already = mapped(reported_waits(feed), [&](Span span) {
      return Span{cadence.first_heard({span.lower()}), cadence.first_heard({span.upper()})};
    });
    context_.report.media.gaps_true += count(packets - counted_already);
    context_.report.media.avoidable_gaps += count(packets);
    if (!cadence.is_video()) books_.ready.add(context_.versions.longest_latency_of(rack_.node) + 1us, count(packets));
    books_.rejoin.hear_gap(rack_.node, at, count(packets));
    complain(feed, at, "owed, but the route was not running", count(packets),
             is_before_first_route(feed, cadence.stamp(last(packets)).n));
  }
  return covered;
}

/// Without a route nothing counts an output's gaps. So even where faults excuse its silence, it must have one.
void PatchJudge::judge_silence(const Piece& piece) {
  const Spans starting = prolonged(without_table() + outages_of(context_, rack_.node) + stale(), kFirstPacket);
  const Spans awaited = mapped(starting & between(start_of(piece.time) - 1s, end_of(piece.time) + 1s), [&](Span span) {
    return Span{stamp_at(start_of(span)), stamp_at(end_of(span))};
  });
  // A box that leaves the show, or starts again as another node, stops at once. So the stamps of its last latency never
  // fall due.
  const Spans absent =
      grounds_of(context_, rack_.node)["not-in-show"] & between(start_of(piece.time), end_of(piece.time) + 3s);
  const Spans never_due = mapped(absent, [&](Span span) {
    return Span{stamp_at(start_of(span) - latency_ - kLeaving), stamp_at(start_of(span))};
  });
  for (const Feed& feed : piece.allowed.feeds) {
    if (contains(piece.allowed.silent, feed.first) || unreported_) continue;
    Spans holes = Spans(piece.stamps) - reported_waits(feed) - never_due;
    Spans unready;
    for (const Feed& any : piece.allowed.feeds) {
      if (!any.feeds(feed.first)) continue;
      holes &= uncovered(any, feed.first, piece.stamps);
      if (intersects(holes, awaited)) unready += awaited - sent_once_ready(any, piece);
    }
    excuse(context_.report, "starting-route", length_of(holes & unready));
    holes -= unready;
    if (const Spans waiting = holes & just_before_a_freeze(piece); !waiting.empty()) {
      owed_at_thaw_.try_emplace(feed, start_of(piece.time), Spans{}).first->second.second += waiting;
      holes -= waiting;
    }
    if (holes.empty()) continue;
    const bool is_overdue = is_before_first_route(feed, last(holes));
    if (std::exchange(is_overdue ? began_late_ : unreported_, true)) continue;
    blame(Promise::gaps, feed, start_of(piece.time), kUnreported, is_overdue);
  }
}

/// With the part of a packet that may lie between a wait and its route.
Spans PatchJudge::reported_waits(const Feed& feed) const {
  Spans stamps;
  for (const auto& [at, gap, own] : waits_) {
    if (!feed.feeds(gap.output)) continue;
    const media::Cadence cadence(context_.format_of(gap.stream));
    const media::PacketNumber end = gap.first + gap.packets;
    stamps += Span{own.lower(), std::max(cadence.stamp(end).n, cadence.stamp(end + 1).n - 1)};
  }
  return stamps;
}

/// A wait is reported once, and lies where its device had power and its output had no route.
void PatchJudge::judge_waits() {
  std::map<media::OutputId, Spans> reported;
  for (const Wait& wait : waits_) {
    const auto ran_then = [&](const Spell& spell) {
      return spell.life == life_ && spell.feed.feeds(wait.gap.output) &&
             intersects(Span{spell.from, spell.until}, wait.stamps);
    };
    const TrueTime powered = start_of(context_.history.node(rack_.node).lives[life_]);
    if (wait.stamps.lower() < stamp_at(wait.at) - media::samples_in(wait.at - powered) ||
        intersects(reported[wait.gap.output], wait.stamps) || std::ranges::any_of(rack_.spells, ran_then)) {
      context_.report[Promise::gaps].add({wait.at,
                                          fmt::format("{} output {}", context_.name(rack_.node), wait.gap.output + 1),
                                          "reported a wait that did not happen"});
    }
    reported[wait.gap.output] += wait.stamps;
  }
}

/// A route whose patience had not ended when its node froze is begun at the thaw, long after these stamps are judged.
Spans PatchJudge::just_before_a_freeze(const Piece& piece) const {
  const Spans frozen = context_.history.node(rack_.node).frozen &
                       between(start_of(piece.time), end_of(piece.time) + media::kRoutePatience);
  return mapped(frozen, [&](Span span) {
    return Span{stamp_at(start_of(span) - media::kRoutePatience), stamp_at(start_of(span))};
  });
}

/// The stamps that the feed's sender captured while this device had show time and a table, and had had time to join.
Spans PatchJudge::sent_once_ready(const Feed& feed, const Piece& piece) const {
  const TrueTime ready = controllers_of(context_.show).empty() ? has_time_ : std::max(has_time_, has_table_);
  if (ready >= end_of(piece.time) || can_stall(context_.report.manifest)) return {};
  // Until its patience ends, a route that has had no packet cannot tell a loss from a sender that has yet to start.
  const Spans times = Spans(between(ready + kJoining, last_stamp_ - media::kRoutePatience) & piece.time) -
                      prolonged(outages_of(context_, rack_.node) + stale(), kJoining) - joining_;
  Spans stamps = mapped(times, [&](Span it) { return Span{stamp_at(start_of(it)), stamp_at(end_of(it))}; });
  // No witness knows when a sender began a stream that no file of the run foresaw.
  if (media::is_foreign(feed.stream) && context_.versions.is_listed(feed.stream)) return {};
  if (stamps.empty() || media::is_foreign(feed.stream)) return stamps;
  const media::Cadence cadence = cadence_of(feed);
  const Span packets{cadence.first_from({piece.stamps.lower()}), cadence.first_from({piece.stamps.upper()})};
  const Span time = between(start_of(piece.time) - 1s, end_of(piece.time));
  const Delivery delivery{rack_.node, feed.stream, cadence, packets, time, [&](TrueTime at) { return clock(at); }};
  return stamps & mapped(books_.excuses.captured(delivery), [&](Span span) {
           return Span{cadence.stamp(span.lower()).n, cadence.stamp(span.upper() - 1).n + 1};
         });
}

bool PatchJudge::is_before_first_route(const Feed& feed, std::int64_t stamp) const {
  const auto first = first_stamps_.find(feed.first);
  return first == first_stamps_.end() || stamp < first->second;
}

/// The stamps for which `output` had no route, though `feed` could have been playing.
Spans PatchJudge::uncovered(const Feed& feed, std::int64_t output, Span stamps) const {
  Spans holes(stamps);
  for (const Spell* spell : spells_) {
    if (!spell->feed.feeds(output)) continue;
    holes -= Span{spell->from, spell->until};
    if (spell->until == kForever) continue;
    // Under a shorter delay or latency, these stamps would have fired while the old route was still sounding.
    // A route that had no stamps has not sounded, unless its pause was that of a latency which then fell again.
    const bool counts = spell->until > spell->from || spell->next_latency < spell->latency;
    const std::int64_t from = counts ? spell->until : stamp_at(spell->started);
    holes -= Span{from, silent_from(*spell) - fire_offset(feed, spell->next_latency)};
  }
  return holes;
}

Delivery PatchJudge::delivery_of(const Feed& feed, const media::Cadence& cadence, const Spans& packets,
                                 const Piece& piece) const {
  const Span time =
      between(start_of(piece.time) - 1s, end_of(piece.time) + context_.versions.longest_latency_of(rack_.node) + 2s);
  return {rack_.node, feed.stream, cadence, hull(packets), time, [this](TrueTime at) { return clock(at); }};
}

void PatchJudge::count_excused(const Missing& missing, const Piece& piece) {
  const media::Cadence cadence = cadence_of(missing.feed);
  const Spans gaps = packets_of(cadence, missing.holes) - missing.packets;
  if (gaps.empty()) return;
  const Delivery delivery = delivery_of(missing.feed, cadence, gaps, piece);
  const Spans timeless = gaps & delivery.stamped_in(context_.without_time[rack_.node]);
  const Spans waiting = gaps & delivery.stamped_in(without_table());
  excuse(context_.report, "no-show-time", timeless);
  excuse(context_.report, "no-table", waiting - timeless);
  books_.excuses.count_excused(delivery, gaps - waiting);
}

Spans PatchJudge::unexcused(const Feed& feed, const Spans& stamps, const Piece& piece) {
  const media::Cadence cadence = cadence_of(feed);
  const Spans packets = packets_of(cadence, stamps);
  if (packets.empty()) return {};
  const Delivery delivery = delivery_of(feed, cadence, packets, piece);
  const Spans ready = packets - delivery.stamped_in(without_table());
  Spans owed = ready - books_.excuses.excused(delivery);
  if (!owed.empty()) owed -= books_.excuses.between_two_times(delivery);
  return feed.backup ? owed + (ready & books_.excuses.owed_by(feed.backup->stream, delivery)) : owed;
}

/// When it had good reason to begin no route. It may wait for a controller only as long as none can answer.
Spans PatchJudge::without_table() const {
  const Spans& without_time = context_.without_time[rack_.node];
  if (controllers_of(context_.show).empty()) return without_time;
  const Span life = context_.history.node(rack_.node).lives[life_];
  const Spans unanswered = mapped((rebirths_of(context_, rack_.node) & life) + life.lower(), [&](Span start) {
    return between(start_of(start), first_clear(rack_.expected.unconfirmable(), start_of(start), kStartUp));
  });
  return without_time +
         (prolonged(without_time, kTableWait) & (prolonged(rack_.behind_cues, kSwitchOver) + unanswered));
}

// ---- Complaints

void PatchJudge::complain(const Feed& feed, TrueTime at, std::string_view what, std::uint64_t packets,
                          bool is_overdue) {
  Complaint& complaint = complaints_.try_emplace({feed, what}, Complaint{at}).first->second;
  complaint.packets += packets;
  complaint.is_overdue &= is_overdue;
}

void PatchJudge::close() {
  rack_.before_table += between({}, follows_table_) & context_.history.node(rack_.node).lives[life_];
  judge_waits();
  // A node that is frozen until it loses power has no thaw at which to report.
  const NodeHistory& node = context_.history.node(rack_.node);
  std::int64_t last_freeze = kForever;
  for (const Span span : node.frozen& node.lives[life_]) {
    if (end_of(span) == end_of(node.lives[life_])) last_freeze = stamp_at(start_of(span) - media::kRoutePatience);
  }
  for (auto& [feed, owed] : owed_at_thaw_) {
    auto& [at, stamps] = owed;
    excuse(context_.report, "frozen-until-off", length_of(stamps & Span{last_freeze, kForever}));
    stamps -= Span{last_freeze, kForever};
    if (!stamps.empty()) blame(Promise::gaps, feed, at, kUnreported, is_before_first_route(feed, last(stamps)));
  }
  for (const auto& [kind, complaint] : complaints_) {
    const auto& [feed, what] = kind;
    const std::string text =
        complaint.packets > 0 ? fmt::format("{} {}", counted(complaint.packets, "packet"), what) : std::string(what);
    blame(Promise::play, feed, complaint.from, text, complaint.is_overdue);

    std::optional<TrueTime> promised;
    for (const ExpectedRoutes::Step& step : rack_.expected.steps()) {
      if (step.must <= complaint.from + 1ms && intersects(step.touched, feed.outputs())) promised = step.must;
    }
    if (!promised) continue;
    blame(had_to_be_kept(context_, rack_.node, *promised, complaint.from) ? Promise::keep : Promise::ack, feed,
          complaint.from,
          fmt::format("{}, after the acknowledgement at {:.3f} s", text, seconds(*promised - TrueTime{})),
          complaint.is_overdue && first_stamps_.contains(feed.first));
  }
}

void PatchJudge::blame(Promise promise, const Feed& feed, TrueTime at, std::string what, bool is_overdue) {
  const std::string stream = context_.show.name_of(feed.stream);
  context_.report[promise].add({at, fmt::format("{} output {} ({})", context_.name(rack_.node), feed.first + 1, stream),
                                std::move(what), false, is_overdue});
}

// ---- Time

/// Without a clock it can have played nothing, and any packets of the right number will do for those that it missed.
ShowTime PatchJudge::clock(TrueTime at) const {
  return ShowTime{at.ns} +
         context_.sample_clocks[rack_.node].count.offset_near(at, life_).value_or(context_.show.start - ShowTime{});
}

std::int64_t PatchJudge::stamp_at(TrueTime at) const { return media::sample_at(clock(at)).n / kGrid * kGrid; }

media::Cadence PatchJudge::cadence_of(const Feed& feed) const {
  return media::Cadence(context_.format_of(feed.stream));
}

std::int64_t PatchJudge::fire_offset(const Feed& feed, Duration latency) const {
  return cadence_of(feed).playout_offset(latency) + feed.delay_samples;
}

std::int64_t PatchJudge::silent_from(const Spell& spell) const {
  return spell.until + fire_offset(spell.feed, spell.latency);
}

}  // namespace corvane::checker

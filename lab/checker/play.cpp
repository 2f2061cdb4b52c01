#include "checker/play.hpp"

#include "base/overloaded.hpp"
#include "checker/ack.hpp"
#include "checker/feed_outages.hpp"
#include "checker/final_outcome_check.hpp"
#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/passage.hpp"
#include "checker/reused_names.hpp"
#include "checker/selected_sources.hpp"
#include "checker/table_replay.hpp"
#include "control/validate.hpp"

namespace corvane::checker {

PlayJudge::PlayJudge(CheckContext& context, AlignJudge& align, RejoinJudge& rejoin)
    : context_(context), align_(align), books_{context, rejoin, Excuses(context)} {
  for (NodeId node = 0; node < context.node_count(); ++node) {
    if (context.is_device(node)) racks_.emplace(node, Rack{node, ExpectedRoutes(context, node)});
  }
  replay_tables(context, racks_);
}

void PlayJudge::hear_patch(const ReportedStatus& testimony) {
  if (!context_.is_device(testimony.node)) return;
  const auto with_patch = [&](auto act) {
    const auto patch = patches_.find({testimony.node, testimony.life});
    if (patch != patches_.end()) act(patch->second);
  };
  if (testimony.as<evidence::Boot>() && context_.has_table_steps()) {
    patches_.try_emplace({testimony.node, testimony.life}, books_, racks_.at(testimony.node), testimony.life);
  } else if (const auto* started = testimony.as<evidence::RouteStarted>()) {
    if (context_.knows(started->stream))
      with_patch([&](PatchJudge& it) { it.start(testimony.at, *started, other_sources_[testimony.node]); });
  } else if (const auto* other = testimony.as<evidence::OtherSource>()) {
    if (context_.knows(other->stream) && !media::Cadence(context_.format_of(other->stream)).is_video())
      other_sources_[testimony.node] = *other;
  } else if (const auto* step = testimony.as<control::TableChange>()) {
    if (step->cause != control::TableCause::other) table_changed_[testimony.node] = testimony.at;
    with_patch([&](PatchJudge& it) { it.hear(testimony.at, *step, blank_tables_); });
  } else if (const auto* played = testimony.as<evidence::Played>()) {
    with_patch([&](PatchJudge& it) { it.hear_sound(testimony.at, *played); });
  } else if (const auto* stopped = testimony.as<evidence::RouteStopped>()) {
    with_patch([&](PatchJudge& it) { it.stop(testimony.at, stopped->output, stopped->from); });
  } else if (const auto* gap = testimony.as<media::Gap>()) {
    if (gap->cause == media::GapCause::waiting) with_patch([&](PatchJudge& it) { it.hear_wait(testimony.at, *gap); });
  } else if (testimony.as<evidence::LatencyChanged>()) {
    latency_.hear(testimony);
    with_patch([&](PatchJudge& it) { it.set_latency(latency_.claimed_by(testimony)); });
  } else if (const auto* flow = testimony.as<evidence::Arriving>()) {
    Spans& times = racks_.at(testimony.node).arriving[{flow->port, flow->stream}];
    const Span life = context_.history.node(testimony.node).lives[testimony.life];
    const TrueTime at = testimony.at - std::clamp(flow->ago, 0ns, testimony.at - TrueTime{});
    // One stream may be several flows: under the SSRCs of a file and of the show, or with a bit of that flipped.
    auto& [open, last] = flows_[{testimony.node, testimony.life, flow->port, flow->stream}];
    open = std::max(open + (flow->on ? 1 : -1), 0);
    last = std::max(last, at);
    if (flow->on) times += between(at, end_of(life));
    if (open == 0) times -= between(last + 1ns, end_of(life));
  } else if (const auto* table = testimony.as<control::TableStatus>()) {
    with_patch([&](PatchJudge& it) { it.hear(testimony.at, *table); });
    const Span life = context_.history.node(testimony.node).lives[testimony.life];
    if (table->confirmed) context_.confirmed[testimony.node] += between(testimony.at, end_of(life));
  } else if (testimony.as<evidence::ClockReading>() || testimony.as<evidence::SampleClockReading>()) {
    with_patch([&](PatchJudge& it) { it.hear_clock_reading(testimony.at); });
  } else if (const auto* status = testimony.as<timing::ClockStatus>()) {
    with_patch([&](PatchJudge& it) { it.hear_time(testimony.at, status->reason != timing::Reason::no_show_time); });
  }
}

void PlayJudge::hear(const ReportedStatus& testimony) {
  const auto with_ledger = [&](const auto& fact, auto act) {
    if (OutputAccount* ledger = ledger_of(testimony, fact.output, fact.stream)) act(*ledger);
  };
  const TrueTime at = testimony.at;
  hear_patch(testimony);
  books_.excuses.hear_routes(testimony);
  levels_.hear(testimony);
  if (context_.is_device(testimony.node)) books_.muting[{testimony.node, testimony.life}].hear(at, testimony.fact);
  std::visit(Overloaded{
                 [&](const evidence::RouteStarted& started) { start(testimony, started); },
                 [&](const evidence::Described& described) { learn(described); },
                 [&](const evidence::RouteStopped& stopped) { stop(testimony, stopped.output, stopped.from); },
                 [&](const evidence::Played& played) {
                   with_ledger(played, [&](OutputAccount& ledger) {
                     const std::optional<std::int64_t> slip = ledger.play(at, played);
                     if (!slip) return;
                     align_.hear(testimony.node, testimony.life, played, *slip);
                     outputs_.hear(testimony, played, *slip);
                     latency_.hear(testimony, played, ledger.latency_at(played.stamp));
                   });
                 },
                 [&](const evidence::Shown& shown) {
                   with_ledger(shown, [&](OutputAccount& ledger) {
                     ledger.show(at, shown);
                     outputs_.hear(testimony, shown);
                     if (shown.outcome == evidence::Outcome::late) return;
                     latency_.hear(testimony, shown.stream, {shown.stamp.n, shown.stamp.n + 1},
                                   ledger.latency_at(shown.stamp));
                   });
                 },
                 [&](const evidence::RouteRenumbered& route) { renumber(testimony, route); },
                 [&](const media::Gap& gap) {
                   if (gap.cause == media::GapCause::waiting) return;
                   if (OutputAccount* former = ledger_before_move(testimony, gap)) return former->report(at, gap);
                   with_ledger(gap, [&](OutputAccount& to) { to.report(at, gap); });
                   withhold(testimony, gap);
                 },
                 [&](const media::RouteStats& stats) {
                   with_ledger(stats, [&](OutputAccount& to) { to.count_deliveries(stats); });
                 },
                 [&](const evidence::ReadyTally& tally) { books_.ready.add(tally.ready, tally.packets); },
                 [&](const auto&) { books_.excuses.hear(testimony); },
             },
             testimony.fact);
}

void PlayJudge::withhold(const ReportedStatus& testimony, const media::Gap& gap) {
  const auto patch = patches_.find({testimony.node, testimony.life});
  OutputAccount* ledger = ledger_of(testimony, gap.output, gap.stream);
  if (patch == patches_.end() || !ledger) return;
  const Spans times = patch->second.may_lack_table();
  ledger->withhold(testimony.at, gap, times);
  if (gap.cause == media::GapCause::no_table)
    withheld_[testimony.node] += times & context_.history.node(testimony.node).lives[testimony.life];
}

void PlayJudge::learn(const evidence::Described& described) {
  const auto& [stream, samples, picture] = described;
  const bool has_pictures = control::makes_sense(media::Stream{.format = picture});
  if (!media::is_foreign(stream) || (samples == 0 && !has_pictures)) return;
  context_.foreign[stream] = samples > 0 ? media::Format{media::AudioFormat{.samples_per_packet = samples}} : picture;
}

OutputAccount* PlayJudge::ledger_of(const ReportedStatus& testimony, media::OutputId output, StreamId stream) {
  if (!context_.knows(stream) || !context_.is_device(testimony.node)) {
    context_.report.evidence.add({testimony.at, context_.name(testimony.node), "names a route that there cannot be"});
    return nullptr;
  }
  const Key key{testimony.node, testimony.life, output, stream};
  return &ledgers_.try_emplace(key, books_, testimony.node, testimony.life, output, stream).first->second;
}

void PlayJudge::start(const ReportedStatus& testimony, const evidence::RouteStarted& started) {
  note_remnant(testimony, started);
  stop(testimony, started.output, started.from);
  const std::optional<evidence::OtherSource> other = std::exchange(other_sources_[testimony.node], {});
  OutputAccount* ledger = ledger_of(testimony, started.output, started.stream);
  if (!ledger) return;
  const Duration latency = latency_.claimed_by(testimony);
  if (!other) return ledger->start(started, latency);

  evidence::RouteStarted unselected = started;
  unselected.stream = other->stream;
  unselected.first_channel = other->first_channel;
  note_remnant(testimony, unselected);
  OutputAccount& others = *ledger_of(testimony, started.output, other->stream);
  const Spans& frozen = context_.history.node(testimony.node).frozen;
  if (other->is_first && testimony.at > first_clear(frozen, table_changed_[testimony.node], kSwitchOver))
    others.note_failover(started.from);
  ledger->start(started, latency, {{.other = other->stream, .is_selected = true, .is_first = !other->is_first}});
  others.start(unselected, latency, {{.other = started.stream, .is_first = other->is_first}});
}

void PlayJudge::stop(const ReportedStatus& testimony, media::OutputId output, media::SampleTime from) {
  const auto last = ledgers_.upper_bound({testimony.node, testimony.life, output, ~StreamId{}});
  for (auto each = ledgers_.lower_bound({testimony.node, testimony.life, output, 0}); each != last; ++each) {
    each->second.stop(from);
  }
}

// Its stamps may go back, so what follows needs a ledger of its own.
void PlayJudge::renumber(const ReportedStatus& testimony, const evidence::RouteRenumbered& route) {
  const Key key{testimony.node, testimony.life, route.output, route.stream};
  auto former = ledgers_.extract(key);
  if (!former) return;
  ledger_of(testimony, route.output, route.stream)->continue_from(former.mapped(), route);
  superseded_.emplace_back(key, std::move(former.mapped()));
}

/// A route that has ended may report its last gaps after its successor has moved, and so under the stamps of before.
OutputAccount* PlayJudge::ledger_before_move(const ReportedStatus& testimony, const media::Gap& gap) {
  if (gap.cause == media::GapCause::realigned) return nullptr;
  const Key key{testimony.node, testimony.life, gap.output, gap.stream};
  const auto former = std::ranges::find_if(
      superseded_, [&](const auto& each) { return each.first == key && each.second.is_of_ended_route(gap); });
  return former == superseded_.end() ? nullptr : &former->second;
}

void PlayJudge::note_remnant(const ReportedStatus& testimony, const evidence::RouteStarted& started) {
  const Key key{testimony.node, testimony.life, started.output, started.stream};
  if (ledgers_.contains(key)) return;
  const auto last = ledgers_.lower_bound(key);
  for (auto each = ledgers_.lower_bound({testimony.node, testimony.life, 0, 0}); each != last; ++each) {
    if (each->second.has_played(started)) remnants_.insert(key);
  }
}

void PlayJudge::judge(TrueTime until, TrueTime heard) {
  for (auto& [node, rack] : racks_) {
    if (rack.expected.put_off_joins()) books_.excuses.forget_paths_to(node);
  }
  for (auto entry = ledgers_.begin(); entry != ledgers_.end();) {
    auto& [key, ledger] = *entry;
    ledger.judge(until, heard);
    const bool done = ledger.is_done();
    if (done) close(key, ledger);
    entry = done ? ledgers_.erase(entry) : std::next(entry);
  }
  superseded_.remove_if([&](auto& entry) {
    entry.second.judge(until, heard);
    if (entry.second.is_done()) close(entry.first, entry.second);
    return entry.second.is_done();
  });
  latency_.judge(until);
  outputs_.judge(until);
  echo_.judge(outputs_.log(), until);
  outputs_.forget_before(until);
  for (auto entry = patches_.begin(); entry != patches_.end();) {
    PatchJudge& patch = entry->second;
    patch.judge(until);
    if (patch.is_done()) patch.close();
    entry = patch.is_done() ? patches_.erase(entry) : std::next(entry);
  }
  books_.excuses.forget_before(until - 1s);
}

/// Whether all the tables that a receiver has `ever` had play the same on `output`.
static bool is_on_every_disk(const AllowedRoutes& ever, media::OutputId output) {
  return std::ranges::any_of(ever.feeds, [&](const Feed& feed) { return feed.feeds(output) && ever.is_certain(feed); });
}

void PlayJudge::close(const Key& key, OutputAccount& ledger) {
  ledger.close();
  const auto [node, life, output, stream] = key;
  const bool is_remnant = remnants_.erase(key) > 0;
  if (ledger.is_sequel() || ledger.has_other_source_played_first()) return;
  if (!ledger.first_played() || media::is_foreign(stream)) return;
  TrueTime& first = first_played_.try_emplace({node, output}, TrueTime::never()).first->second;
  first = std::min(first, *ledger.first_played());
  const TrueTime powered = start_of(context_.history.node(node).lives[life]);
  // A route that is added later says nothing of how soon a receiver plays.
  const ExpectedRoutes& expected = racks_.at(node).expected;
  const ExpectedRoutes::Stages& stages = expected.stages();
  if (life == 0 || stages.upper_bound(powered) != stages.upper_bound(*ledger.first_played())) return;
  const Span waiting = between(powered, *ledger.first_played());
  if (!(context_.history.node(node).not_in_show & waiting).empty()) return;
  // Nor does the time for which its sender had no power.
  const NodeHistory& sender = context_.history.node(context_.show.streams[stream].sender);
  const std::optional<std::size_t> sending = sender.life_at(*ledger.first_played());
  TrueTime possible = sending ? std::max(powered, start_of(sender.lives[*sending])) : powered;
  note_worst(context_.report.power_on_to_last_route, *ledger.first_played() - possible);
  // Nor, for a route that its disk may have lost, the time until a controller could be reached.
  if (intersects(withheld_[node], waiting) ||
      (contains(expected.behind(), powered.ns) && !is_on_every_disk(expected.during({}, powered), output))) {
    const TrueTime met = first_clear(expected.out_of_touch(), powered, 1ns);
    if (met - kRelearning < *ledger.first_played()) possible = std::max(possible, met - kRelearning);
  }
  if (!is_remnant) note_worst(context_.report.power_on_to_playing, *ledger.first_played() - possible);
}

void PlayJudge::finish() {
  for (auto& [key, ledger] : ledgers_) close(key, ledger);
  for (auto& [key, ledger] : superseded_) close(key, ledger);
  for (auto& [key, patch] : patches_) patch.close();
  if (context_.has_table_steps()) {
    judge_silent_routes();
    for (const auto& [node, rack] : racks_) {
      judge_acknowledgements(context_, racks_, node);
      judge_supersessions(context_, rack);
      judge_selected_sources(context_, rack);
      levels_.judge(racks_, rack);
    }
  } else {
    context_.report[Promise::play].exercised = false;
  }
  judge_changes_of_mind(context_);
  judge_answers(context_);
  const evidence::Histogram& ready = books_.ready;
  if (ready.total() == 0) return;
  context_.report.media.latency_needed = {ready.at(0.5), ready.at(0.99), ready.at(0.9999), ready.at(1)};
}

/// However its silence is excused, a route that could have played and never did is no pass.
void PlayJudge::judge_silent_routes() {
  for (const show::Route& route : context_.show.routes) {
    const StreamId stream = route.media.stream.id;
    if (first_played_.contains({route.receiver, route.media.output})) continue;
    if (context_.show.nodes[route.receiver].mute_when_unlocked) continue;
    const Feed feed = Feed::of(route.media, stream);
    TrueTime until = context_.history.end();
    for (const auto& [from, stage] : racks_.at(route.receiver).expected.stages()) {
      if (!stage.feeds.contains(feed) || !stage.is_certain(feed)) until = std::min(until, from);
    }
    const NodeId sender = context_.show.streams[stream].sender;
    // The crew may take a route away before the plant has ever had a time, or before its sender has had the stream.
    Spans unready = with_other_ids(context_, stream, sender, route.receiver);
    unready += withheld_[route.receiver];
    if (context_.show.streams[stream].feed) unready += feed_outages(context_, stream, sender);
    if (until < context_.history.end()) {
      unready += racks_.at(route.receiver).without_time;
      if (racks_.contains(sender)) unready += racks_.at(sender).without_time;
      if (context_.not_in_show.contains(stream)) unready += context_.not_in_show.at(stream);
    }
    for (const Leg leg : kLegs) {
      const auto path = show::path_between(context_.show, sender, route.receiver, leg);
      const TrueTime due = first_clear(faults_on(context_, path) + unready, {}, kNeverPlayed);
      if (due > until) continue;
      const std::string who = fmt::format("{} output {} ({})", context_.name(route.receiver), route.media.output + 1,
                                          context_.show.name_of(stream));
      context_.report[Promise::play].add({due, who, "never played, though it had power at both ends and a whole path"});
      break;
    }
  }
}

std::optional<TrueTime> PlayJudge::all_playing() const {
  TrueTime last;
  for (const show::Route& route : context_.show.routes) {
    const NodeId sender = context_.show.streams[route.media.stream.id].sender;
    if (!context_.history.node(sender).ever_runs() || !context_.history.node(route.receiver).ever_runs()) continue;
    const auto first = first_played_.find({route.receiver, route.media.output});
    if (first == first_played_.end()) return std::nullopt;
    last = std::max(last, first->second);
  }
  return last;
}

}  // namespace corvane::checker

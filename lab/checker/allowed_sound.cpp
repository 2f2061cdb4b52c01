#include "checker/allowed_sound.hpp"

#include <algorithm>

#include "checker/limits.hpp"
#include "checker/passage.hpp"
#include "checker/running_versions.hpp"
#include "checker/turns.hpp"

namespace corvane::checker {

using control::TableCause;
using control::TableChange;

namespace {

/// The outputs whose backups the request removes, as far as its own edits tell.
Spans without_backups(const Tenure& tenure, const Request& request) {
  Spans outputs;
  if (request.head.deed != evidence::Deed::patch || !request.edits.contains(tenure.device)) return outputs;
  for (const evidence::Edited& edit : request.edits.at(tenure.device)) {
    if (edit.verb != control::Verb::remove_backup) continue;
    outputs += Span{edit.output, edit.output + std::max<std::int64_t>(edit.channels, 1)};
    for (const Feed& feed : tenure.owed->routes.feeds) {
      if (edit.channels == 0 && feed.feeds(edit.output)) outputs += feed.outputs();
    }
  }
  return outputs;
}

}  // namespace

TrueTime AllowedSound::before_switch(NodeId cables) const {
  return last_clear(context_.history.node(cables).frozen, now_, context_.longest_latency() + kSwitchOver);
}

TrueTime AllowedSound::switched(NodeId cables, TrueTime from) const {
  if (from == TrueTime::never()) return from;
  return first_clear(context_.history.node(cables).frozen, from, 2 * context_.longest_latency() + kSwitchOver);
}

TrueTime AllowedSound::earliest(NodeId cables, const Request* request, const TableChange& said) const {
  if (const Lineage::Version* version = context_.lineage.find(said.key)) return version->led;
  if (!request) return before_switch(cables) - kCueDoubt;
  const TrueTime asked = request->head.ahead ? earliest_turn(context_, cables, *request) : request->accepted;
  const bool is_exact = said.cause == TableCause::took && !can_stall(context_.report.manifest);
  return is_exact ? std::max(asked, before_switch(cables)) : asked;
}

void AllowedSound::owe(Tenure& tenure, const TableStatePtr& next, TrueTime from) {
  const TableStatePtr last = tenure.owed;
  if (last != next && last->routes != next->routes) {
    note_joins(tenure, next->routes, from);
    const Spans changed = differences(last->routes, next->routes);
    tenure.allowances.push_back({between(std::exchange(tenure.owed_since, now_), now_), last->routes});
    tenure.allowances.push_back({between(from, now_), next->routes.within(changed)});
    if (!changed.empty()) tenure.replaced.push_back({now_, last->routes.within(changed), last->steps});
  }
  if (last != next && !last->model.armed().empty()) allow_prepared_cues(tenure, *next);
  if (last->version != next->version) cut_replaced(tenure, *next, from);
  if (last->show != next->show) {
    note_forms(tenure, switched(tenure.cables, now_));
    tenure.show_since = now_;
    const ShowChange change(context_.versions, last->show, next->show, tenure.device);
    for (const Feed& feed : next->routes.feeds) {
      if (change.alters(feed.stream)) note_join(tenure, feed.stream, from);
      if (feed.backup && change.alters(feed.backup->stream)) note_join(tenure, feed.backup->stream, from);
    }
    note_old_ids(tenure, *last, *next, between(from, switched(tenure.cables, now_)));
  }
  if (last != next && last->settings != next->settings) tenure.settings.emplace_back(now_, last->settings);
  tenure.owed = next;
}

/// For that `time`, the box may ask for the streams by the ids that they had in the `earlier` table.
void AllowedSound::note_old_ids(const Tenure& tenure, const TableState& earlier, const TableState& later,
                                Span time) const {
  const ShowChange change(context_.versions, earlier.show, later.show, tenure.device);
  for (const auto& [stream, form] : context_.versions.at(earlier.show).streams) {
    if (change.channels_left(stream) == 0 || is_born_again(context_, earlier.version, later.version, {true, stream}))
      context_.old_ids[{stream, tenure.cables}] += time;
  }
}

void AllowedSound::note_ids_of_an_old_table(const Tenure& tenure) const {
  if (tenure.held->is_blank || tenure.held->version == tenure.owed->version) return;
  const auto& steps = context_.table_steps[tenure.cables];
  const auto next = std::ranges::find_if(steps, [&](const auto& it) {
    return it.first > now_ && it.second.cause != TableCause::other && it.second.cause != TableCause::fired;
  });
  const Span held = between(now_, next == steps.end() ? TrueTime::never() : next->first);
  for (const Span time : racks_.at(tenure.cables).expected.behind() & held)
    note_old_ids(tenure, *tenure.held, *tenure.owed, between(start_of(time), switched(tenure.cables, end_of(time))));
}

/// A route that plays on until its successor's stream comes loses its channels and its backup to a version, as any
/// other route does.
void AllowedSound::cut_replaced(Tenure& tenure, const TableState& next, TrueTime from) const {
  const ShowChange change(context_.versions, tenure.owed->show, next.show, tenure.device);
  for (const Replaced& each : std::vector(tenure.replaced)) {
    // What this very version takes away was in no doubt, and judge_removals() must see that.
    const bool was_in_force = each.since == now_ && each.steps == tenure.owed->steps;
    for (Feed feed : each.routes.feeds) {
      if (const std::int64_t end = change.part_that_fits(feed).end; end < feed.end && !was_in_force)
        tenure.replaced.push_back({from, {{}, Spans(Span{end, feed.end})}, each.steps});
      if (!feed.backup) continue;
      if (!is_born_again(context_, tenure.owed->version, next.version, {true, feed.backup->stream}))
        feed.first = change.end_of_backup(feed.backup, feed.outputs());
      feed.backup.reset();
      if (feed.first < feed.end) tenure.replaced.push_back({from, {{feed}, {}}, each.steps});
    }
  }
}

void AllowedSound::remove_backups(Tenure& tenure, const Request& request, const TableChange& said) const {
  const Spans outputs = without_backups(tenure, request);
  if (outputs.empty()) return;
  for (const Replaced& each : std::vector(tenure.replaced)) {
    for (Feed feed : each.routes.within(outputs).feeds) {
      if (!std::exchange(feed.backup, std::nullopt)) continue;
      tenure.replaced.push_back({earliest(tenure.cables, &request, said), {{feed}, {}}, each.steps});
    }
  }
}

void AllowedSound::end_removed_backups(Tenure& tenure, const Request& request) const {
  // A route may have grown since, and the request may go on to patch those outputs.
  const auto edits = request.edits.find(tenure.device);
  if (edits == request.edits.end() || edits->second.size() != 1 || !request.is_acknowledged()) return;
  const evidence::Edited& edit = edits->second.front();
  if (edit.verb != control::Verb::remove_backup) return;
  const Spans outputs(Span{edit.output, edit.output + std::max<std::int64_t>(edit.channels, 1)});
  for (Replaced& each : tenure.replaced) {
    if (each.since >= request.accepted) continue;
    AllowedRoutes rest = each.routes.within(Spans(kEveryOutput) - outputs);
    AllowedRoutes named = each.routes.within(outputs);
    named.keep_only([](const Feed& it) { return !it.backup; });
    tenure.allowances.push_back({between(each.since, now_), std::exchange(each.routes, rest += named)});
    each.since = now_;
  }
}

void AllowedSound::note_settings(Tenure& tenure) {
  tenure.settings.emplace_back(TrueTime::never(), tenure.owed->settings);
  for (TrueTime since{-kForever}; const auto& [until, settings] : tenure.settings)
    racks_.at(tenure.cables).settings.emplace_back(between(std::exchange(since, until), until) & tenure.time, settings);
}

void AllowedSound::note_forms(const Tenure& tenure, TrueTime until) const {
  if (!context_.versions.empty() && !tenure.owed->is_blank)
    context_.running[tenure.cables][tenure.owed->show] += between(tenure.show_since, until) & tenure.time;
}

void AllowedSound::allow_prepared_cues(Tenure& tenure, const TableState& next) const {
  const TableState& last = *tenure.owed;
  for (const TableModel::Change& cue : last.model.armed()) {
    const Request* armed = cue.request;
    if (!armed || (armed->head.ahead && (now_ < earliest_turn(context_, tenure.cables, *armed) ||
                                         is_ruled_out(context_, tenure.device, *armed))))
      continue;
    const AllowedRoutes prepared = last.model.routes_at(cue.cue);
    const Spans outputs = differences(prepared, next.model.routes_at(cue.cue)) & differences(prepared, last.routes);
    const TrueTime from = armed->head.ahead ? earliest_turn(context_, tenure.cables, *armed) : armed->accepted;
    if (!outputs.empty()) tenure.replaced.push_back({from, prepared.within(outputs), last.steps});
  }
}

void AllowedSound::end_replaced(Tenure& tenure, const Spans& outputs, const std::function<bool(const Spans&)>& is_meant,
                                const Feed* source) const {
  for (Replaced& each : tenure.replaced) {
    if (!is_meant(each.steps)) continue;
    Spans left = Spans(kEveryOutput) - outputs;
    for (const Feed& it : each.routes.feeds) {
      if (source && (it.stream != source->stream || it.shift != source->shift)) left += it.outputs();
    }
    AllowedRoutes rest = each.routes.within(left);
    if (rest == each.routes) continue;
    tenure.allowances.push_back({between(each.since, now_), std::exchange(each.routes, std::move(rest))});
    each.since = now_;
  }
  std::erase_if(tenure.replaced,
                [](const Replaced& it) { return it.routes.feeds.empty() && it.routes.silent.empty(); });
}

void AllowedSound::note_joins(const Tenure& tenure, const AllowedRoutes& next, TrueTime from) const {
  const AllowedRoutes before = tenure.allowed();
  std::set<StreamId> streams;
  for (const Feed& feed : next.feeds) {
    if (tenure.owed->routes.feeds.contains(feed)) continue;
    streams.insert(feed.stream);
    if (feed.backup) streams.insert(feed.backup->stream);
  }
  for (const Feed& feed : tenure.owed->routes.feeds) {
    if (!before.is_certain(feed)) continue;
    streams.erase(feed.stream);
    if (feed.backup) streams.erase(feed.backup->stream);
  }
  for (const StreamId stream : streams) note_join(tenure, stream, from);
}

void AllowedSound::note_join(const Tenure& tenure, StreamId stream, TrueTime from) const {
  context_.joins[{stream, tenure.cables}].push_back({between(std::min(from, now_), now_ + kSwitchOver)});
}

}  // namespace corvane::checker

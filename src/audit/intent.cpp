#include "audit/intent.hpp"

#include <algorithm>

#include "audit/absences.hpp"
#include "audit/limits.hpp"
#include "audit/passage.hpp"

namespace corvane::audit {
namespace {

using evidence::Deed;
using routing::Outcome;

bool is_scheduled(const Intent::Step& step) { return step.request && step.request->head.ahead; }

/// A recall keeps the scene as it was when armed. The scene can change after a withdrawal, or before a retry.
bool may_be_armed_with_older_scene(const Intent::Step& step) {
  const Request& request = *step.request;
  if (is_scheduled(step) && !request.is_acknowledged()) return true;
  return step.must == TrueTime::never() && request.first_asked < request.accepted;
}

/// A save that names nobody takes in every device that the show has at that time.
bool saves_everyones(const Hearing& hearing, const Request& request, NodeId receiver) {
  return request.head.deed == Deed::save_live && request.included.empty() &&
         (request.settled.contains(receiver) ||
          !contains(hearing.history.node(receiver).not_in_show, request.accepted.ns));
}

}  // namespace

Intent::Intent(Hearing& hearing, NodeId receiver) : hearing_(hearing), receiver_(receiver) {
  Table table;
  for (const show::Route& route : hearing.show.all_routes()) {
    if (route.receiver == receiver) table.patch.put(Feed::of(route.media, route.media.stream.id));
  }
  stages_[TrueTime{-kForever}] = table.patch;
  out_of_touch_ = audit::out_of_touch(hearing, receiver);
  for (const Span life : hearing.history.node(receiver).lives)
    hearing.joins_of_all[receiver].push_back({first_joins(life, start_of(life) + kLockLimit)});
  list_requests();
  if (steps_.empty() && hearing.versions.empty()) return;
  list_losses();
  doubt_unordered();
  mark_withdrawn();
  std::ranges::stable_sort(steps_, {}, &Step::may);
  allow_either_order();
  work_out_stages(std::move(table));
}

// Without a controller it joins its streams only when it has show time, and has waited for one in vain.
Span Intent::first_joins(Span life, TrueTime has_time) const {
  const TrueTime met = first_clear(out_of_touch_, start_of(life), 1ns);
  return between(start_of(life), std::min(met, has_time) + kTableWait);
}

bool Intent::put_off_joins() {
  const std::vector<Span>& lives = hearing_.history.node(receiver_).lives;
  bool changed = false;
  for (std::size_t life = 0; life < lives.size() && !hearing_.without_time[receiver_].empty(); ++life) {
    const Spans waited = hearing_.without_time[receiver_] & lives[life];
    if (waited.empty()) continue;
    Span& asked = hearing_.joins_of_all[receiver_][life].asked;
    const Span later = first_joins(lives[life], end_of(hull(waited)));
    if (later.upper() <= asked.upper()) continue;
    asked = later;
    changed = true;
  }
  return changed;
}

void Intent::list_requests() {
  std::set<evidence::NameKey> scenes;  // that it has ever been in
  for (const Request& request : hearing_.requests.all()) {
    const evidence::Requested& head = request.head;
    if (request.is_apply()) {
      if (!request.was_refused())
        steps_.push_back({&request, request.accepted, surely_applied(hearing_, request, receiver_)});
      continue;
    }
    if (head.deed == Deed::withdraw) continue;
    const bool saves = head.deed == Deed::save_live || head.deed == Deed::save_routes;
    const bool named = request.edits.contains(receiver_) || request.included.contains(receiver_) ||
                       saves_everyones(hearing_, request, receiver_);
    if (!named && !scenes.contains(head.scene)) continue;
    if (saves) scenes.insert(head.scene);

    const auto settled = request.settled.find(receiver_);
    const Outcome outcome = settled == request.settled.end() ? request.reply.outcome : settled->second.outcome;
    const bool elsewhere = settled == request.settled.end() && request.reply.order > 0;
    const bool denied = request.reply.refusal == routing::Refusal::unknown_name && head.deed == Deed::recall;
    if (outcome == Outcome::refused && !elsewhere && !denied) continue;

    // The receiver may have taken it in at its first try, and so before whatever has been accepted since.
    const bool unordered = std::ranges::any_of(steps_, [&](const Step& other) {
      return request.first_asked < request.accepted && other.request->accepted >= request.first_asked &&
             other.request->head.request != head.request;
    });
    Step& step = steps_.emplace_back(Step{&request, request.accepted});
    if (head.ahead && !denied) step.may += std::max(*head.ahead - kCueDoubt, 0ns);
    if (!unordered && (outcome == Outcome::acknowledged || outcome == Outcome::unprotected))
      step.must = std::max(request.closed, step.may) + 1ms;
  }
}

Spans Intent::catching_up(const std::vector<TrueTime>& losses) const {
  Spans times;
  // A controller gives no table to a device that its show does not have.
  const Spans apart = out_of_touch_ + hearing_.history.node(receiver_).not_in_show;
  for (const TrueTime at : losses) times += between(at, first_clear(apart, at, kCatchingUp));
  return times;
}

void Intent::list_losses() {
  std::vector<TrueTime> losses = hearing_.history.node(receiver_).lost_disks;
  behind_ = catching_up(losses);
  for (const Span span : behind_) hearing_.joins_of_all[receiver_].push_back({span});

  const std::vector<TrueTime> of_store = store_losses(hearing_);
  const Spans no_copy = behind_ & catching_up(of_store);
  losses.insert(losses.end(), of_store.begin(), of_store.end());
  for (const TrueTime at : losses) {
    if (contains(no_copy, at.ns)) steps_.push_back({.may = at});
  }
}

/// A save of the live patch, or an edit of "the route on this output", that comes close to an armed request's time may
/// have met the outputs before or after they switched.
void Intent::doubt_unordered() {
  const auto edits_relatively = [&](const Request& request) {
    const auto edits = request.edits.find(receiver_);
    const auto is_relative = [](const evidence::Edited& edit) {
      return edit.verb != routing::Verb::add && edit.channels == 0;
    };
    return edits != request.edits.end() && std::ranges::any_of(edits->second, is_relative);
  };
  for (Step& armed : steps_) {
    if (!is_scheduled(armed)) continue;
    for (Step& other : steps_) {
      if (&other == &armed || !other.request || other.may < armed.may || other.may > armed.request->closed) continue;
      if (edits_relatively(*other.request)) armed.must = TrueTime::never();
      // A save changes no output, so only the saved scene is in doubt.
      if (other.request->head.deed != Deed::save_live) continue;
      TrueTime& from = saves_from_.try_emplace(other.request, TrueTime::never()).first->second;
      from = std::min(from, armed.may - 1ns);
    }
  }
}

/// An armed request must never switch if the crew was told so in time: by `superseded`, or by an acknowledged
/// withdrawal that does not name this receiver as late. A late receiver may switch, until that acknowledgement.
void Intent::mark_withdrawn() {
  for (Step& step : steps_) {
    if (!is_scheduled(step)) continue;
    const Request& armed = *step.request;
    const auto loses_table = [&](const Step& other) { return !other.request && other.may >= armed.first_asked; };
    if (std::ranges::any_of(steps_, loses_table)) continue;
    const auto rule_out = [&](TrueTime from) {
      step.must = step.withdrawn ? std::min(step.must, from) : from;
      step.withdrawn = true;
    };
    if (armed.reply.outcome == Outcome::superseded && armed.closed < step.may) rule_out(step.may);
    for (const Request& other : hearing_.requests.all()) {
      if (other.head.deed != Deed::withdraw || other.head.scene != armed.head.request) continue;
      if (!other.is_acknowledged() && other.reply.outcome != Outcome::unprotected) continue;
      const auto settled = other.settled.find(receiver_);
      const bool late = settled != other.settled.end() && settled->second.late;
      rule_out(late ? std::max(other.closed, step.may) + 1ms : step.may);
    }
  }
}

/// Neither a request for a given time nor a lost table keeps any order with the requests that are under way then, so
/// the earlier may also come last. So may one that was queued beside an old table, if that copy of the store returns.
void Intent::allow_either_order() {
  const Spans store_behind = catching_up(store_losses(hearing_));
  std::vector<Step> steps;
  for (auto step = steps_.begin(); step != steps_.end(); ++step) {
    steps.push_back(*step);
    for (auto earlier = steps_.begin(); earlier != step; ++earlier) {
      if (step->request && !is_scheduled(*step) && !is_scheduled(*earlier)) continue;
      const Request* request = earlier->request;
      if (!request) continue;
      const bool may_return =
          !step->request && request->reply.order > 0 && contains(store_behind, request->accepted.ns);
      if (earlier->withdrawn) {
        if (earlier->must > step->may) steps.push_back({request, step->may, earlier->must, true});
      } else if (request->closed > step->may || may_return) {
        steps.push_back({request, step->may});
      }
    }
  }
  steps_ = std::move(steps);
}

void Intent::work_out_stages(Table table) {
  ever_ = table;
  std::set<TrueTime> turns;
  for (const Step& step : steps_) turns.insert({step.may, step.must});
  turns.erase(TrueTime::never());

  auto open = steps_.begin();  // the first whose part may yet change
  for (const TrueTime now : turns) {
    while (open != steps_.end() && (open->must == TrueTime::never() ? open->may : open->must) <= now) {
      take(*open++, table, now);
    }
    Table present = table;
    for (auto step = open; step != steps_.end() && step->may <= now; ++step) take(*step, present, now);
    ever_ += present;
    stages_[now] = std::move(present.patch);
  }
}

void Intent::take(Step& step, Table& table, TrueTime now) {
  if (!step.request) {
    table += ever_;
    return;
  }
  if (step.request->reply.order == 0) {
    const auto share = table.scenes.find(step.request->head.scene);
    if (std::exchange(step.judged, true) || share == table.scenes.end() || !share->second.certain) return;
    if (contains(hearing_.history.node(receiver_).not_in_show, now.ns)) return;
    hearing_.report[Promise::keep].add({now, hearing_.name(receiver_), "is in a saved scene, whose recall found none"});
    return;
  }
  Table changed = table;
  const Spans touched = enact(*step.request, changed, now);
  if (const Request& request = *step.request;
      request.head.deed == Deed::recall && may_be_armed_with_older_scene(step)) {
    const auto share = ever_.scenes.find(request.head.scene);
    if (share != ever_.scenes.end()) changed.patch += share->second.patch;
  }
  if (step.request->is_apply() && now < step.must) {
    // Routes follow their streams at once, and the file's own changes may take longer.
    Patchwork refitted = table.patch;
    const ShowChange change = change_made_by(hearing_, *step.request, receiver_);
    change.refit(refitted);
    changed.patch += refitted;
    // An old table that returns after a loss is made to fit the show, if that has survived.
    if (now == step.may) {
      Table fitted = ever_;
      change.refit(fitted.patch);
      for (auto& [scene, share] : fitted.scenes) change.refit(share.patch);
      ever_ += fitted;
    }
  }
  if (now == step.may) note_joins(step, table.patch, changed.patch);
  if (now < step.must) {
    table += changed;
    return;
  }
  if (step.withdrawn) {
    if (std::exchange(step.judged, true)) return;
    if (step.must > step.may) note_joins(step, changed.patch, table.patch);
    if (withdrawn_) changed.patch += *withdrawn_;
    withdrawn_ = std::move(changed.patch);
    return;
  }
  if (!std::exchange(step.judged, true)) {
    std::tie(step.touched, step.before, step.after) = std::tie(touched, table.patch, changed.patch);
    if (step.request->head.deed == Deed::apply) judge_removals(*step.request, table);
  }
  table = std::move(changed);
}

Spans Intent::enact(const Request& request, Table& table, TrueTime now) const {
  const auto edited = [&](Patchwork& patch) {
    Spans touched;
    if (!request.edits.contains(receiver_)) return touched;
    for (evidence::Edited edit : request.edits.at(receiver_)) {
      // What "the route on this output" means was settled at some time while the request waited for its own.
      const Patchwork basis = request.head.ahead ? during(request.accepted, now) += patch : patch;
      const Patchwork before = patch;
      edit.stream = present_form_of(hearing_, edit.stream, request.accepted);
      touched += patch.edit(edit, basis);
      for (const StreamId form : undone_to(hearing_, edit.stream, request)) {
        Patchwork other = before;
        edit.stream = form;
        other.edit(edit, basis);
        patch += other;
      }
    }
    return touched;
  };
  const evidence::Requested& head = request.head;
  if (head.deed == Deed::patch) {
    Spans touched = edited(table.patch);
    // One for a given time has waited through the applies since it was accepted.
    for (const Request* apply : hearing_.requests.applies()) {
      if (head.ahead && request.accepted < apply->accepted && apply->accepted < request.accepted + *head.ahead)
        change_made_by(hearing_, *apply, receiver_).refit(table.patch);
    }
    return touched;
  }
  if (request.is_apply()) return apply_show(request, table);

  const auto share = table.scenes.find(head.scene);
  if (head.deed == Deed::recall) {
    if (share == table.scenes.end()) return {};
    share->second.certain ? table.patch = share->second.patch : table.patch += share->second.patch;
    return share->second.certain ? Spans(kEveryOutput) : Spans{};
  }
  // A retry of a save that this receiver has already taken in leaves the first one's patch standing.
  const bool retry = request.first_asked < request.accepted;
  const bool included = request.included.contains(receiver_);
  if ((head.deed == Deed::save_live && included) || saves_everyones(hearing_, request, receiver_)) {
    TrueTime from = retry ? request.first_asked : TrueTime::never();
    if (saves_from_.contains(&request)) from = std::min(from, saves_from_.at(&request));
    table.scenes[head.scene] = {from < TrueTime::never() ? during(from, now) += table.patch : table.patch};
  } else if (head.deed == Deed::save_routes && (included || request.edits.contains(receiver_))) {
    edited((table.scenes[head.scene] = {}).patch);
  } else {
    table.scenes.erase(head.scene);
  }
  return {};
}

Spans Intent::apply_show(const Request& request, Table& table) const {
  const ShowChange change = change_made_by(hearing_, request, receiver_);
  for (auto& [scene, share] : table.scenes) change.refit(share.patch);
  // An old route plays on until its successor's stream comes. It is in no table by then, so no apply refits it.
  Patchwork outgoing{.silent = {}};
  for (const Feed& feed : table.patch.feeds) {
    const auto may_succeed_it = [&](const Feed& other) {
      return other.stream != feed.stream && intersects(other.outputs(), feed.outputs());
    };
    if (change.part_that_fits(feed) != feed && std::ranges::any_of(table.patch.feeds, may_succeed_it))
      outgoing.feeds.insert(feed);
  }
  const Patchwork before = table.patch;
  Spans touched = change.apply_to(table.patch);
  for (const ShowChange& other : other_changes_made_by(hearing_, request, receiver_)) {
    Patchwork outcome = before;
    touched &= other.apply_to(outcome);
    table.patch += outcome;
  }
  table.patch += outgoing;
  return touched;
}

void Intent::judge_removals(const Request& request, const Table& table) const {
  const ShowChange change = change_made_by(hearing_, request, receiver_);
  const bool from_scene = std::ranges::any_of(table.scenes, [&](const auto& scene) {
    return scene.second.certain && change.removes_unasked(scene.second.patch);
  });
  if (!from_scene && !change.removes_unasked(table.patch)) return;
  hearing_.report[Promise::keep].add(
      {request.closed, hearing_.name(receiver_),
       fmt::format("lost a route to request {}, which was not told to remove any", request.reply.order)});
}

void Intent::note_joins(const Step& step, const Patchwork& before, const Patchwork& after) {
  const Request& request = *step.request;
  const TrueTime until = std::min(request.closed, first_clear(out_of_touch_, step.may, kCatchingUp));
  const bool proves = request.is_acknowledged() && step.must != TrueTime::never();
  const Join join{between(request.accepted, until), proves ? step.must : TrueTime::never()};
  std::set<StreamId> seen;
  for (const Feed& feed : after.feeds) {
    if (!seen.insert(feed.stream).second) continue;
    const auto is_joined = [&](const Feed& old) { return old.stream == feed.stream && before.is_certain(old); };
    if (std::ranges::any_of(before.feeds, is_joined)) continue;
    hearing_.joins[{feed.stream, receiver_}].push_back(join);
  }
}

Patchwork Intent::during(TrueTime from, TrueTime until) const {
  auto stage = std::prev(stages_.upper_bound(from));
  Patchwork all = stage->second;
  while (++stage != stages_.end() && stage->first <= until) all += stage->second;
  return all;
}

Patchwork Intent::stale_at(TrueTime at) const {
  Patchwork all = during({}, at);
  if (withdrawn_) all += *withdrawn_;
  for (const auto& [when, boot] : hearing_.versions.boots_of(receiver_)) {
    if (when <= at && boot.kind != evidence::BootKind::spare) all += hearing_.versions.at(boot.key).patch_of(receiver_);
  }
  return all;
}

Intent::Table& Intent::Table::operator+=(const Table& other) {
  patch += other.patch;
  for (auto& [scene, share] : scenes) share.certain &= other.scenes.contains(scene);
  for (const auto& [scene, theirs] : other.scenes) {
    Share& share = scenes.try_emplace(scene, Share{theirs.patch, false}).first->second;
    share.patch += theirs.patch;
    share.certain &= theirs.certain;
  }
  return *this;
}

}  // namespace corvane::audit

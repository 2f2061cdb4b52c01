#include "checker/expected_routes.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "checker/absences.hpp"
#include "checker/limits.hpp"
#include "checker/passage.hpp"
#include "checker/places.hpp"
#include "checker/turns.hpp"

namespace corvane::checker {
namespace {

using control::Outcome;
using evidence::Deed;

/// The open steps are replayed at every turn. With more than these, that work would grow with their square. So a new
/// step is then only added, and those that come into force within the wait share one replay.
constexpr std::ptrdiff_t kMostAlwaysReplayed = 100;
constexpr Duration kLongestReplayWait = 100ms;

bool is_scheduled(const ExpectedRoutes::Step& step) { return step.request && step.request->head.ahead; }

/// A recall keeps the scene as it was when armed. The scene can change after a withdrawal, before a retry, or
/// while the recall waits for a sample beyond that of an armed change.
bool may_recall_older_scene(const ExpectedRoutes::Step& step) {
  if (!step.request || step.request->head.deed != Deed::recall) return false;
  const Request& request = *step.request;
  if (is_scheduled(step) && !request.is_acknowledged()) return true;
  const bool is_put_back = !is_scheduled(step) && step.may > request.accepted;
  return step.must == TrueTime::never() && (request.first_asked < request.accepted || is_put_back);
}

/// Two armed changes switch in the order of their samples, however late a receiver hears of them.
bool switch_in_order(const ExpectedRoutes::Step& earlier, const ExpectedRoutes::Step& later) {
  const auto is_plain = [](const ExpectedRoutes::Step& step) {
    return is_scheduled(step) && !step.withdrawn && !step.came_early && step.request->reply.stamp &&
           step.request->first_asked == step.request->accepted;
  };
  return is_plain(earlier) && is_plain(later) && *earlier.request->reply.stamp < *later.request->reply.stamp &&
         earlier.request->accepted + 2 * kCueDoubt < later.may;
}

/// A save that names nobody takes in every device that the show has at that time.
bool saves_everyones(const CheckContext& hearing, const Request& request, NodeId receiver) {
  return request.head.deed == Deed::save_live && request.included.empty() &&
         (request.settled.contains(receiver) ||
          !contains(hearing.history.node(receiver).not_in_show, request.accepted.ns));
}

/// Whether it means "the route on this output".
bool is_relative(const evidence::Edited& edit) {
  return edit.verb != control::Verb::add && (edit.verb != control::Verb::remove || edit.channels == 0);
}

AllowedRoutes union_of(const ExpectedRoutes::Stages& stages, TrueTime from, TrueTime until) {
  auto stage = std::prev(stages.upper_bound(from));
  AllowedRoutes all = stage->second;
  while (++stage != stages.end() && stage->first <= until) all += stage->second;
  return all;
}

bool is_free_of_faults(const CheckContext& hearing) {
  for (NodeId node = 0; node < hearing.node_count(); ++node) {
    const NodeHistory& it = hearing.history.node(node);
    const bool stays_on = it.lives.size() == 1 && end_of(it.lives.front()) >= hearing.history.end();
    if (!stays_on || !it.frozen.empty() || !it.lost_disks.empty()) return false;
  }
  for (LinkId link = 0; link < hearing.show.links.size(); ++link) {
    if (!hearing.history.link(link).empty()) return false;
  }
  return true;
}

/// When the first device's show time came to `time`, and when the last one's did.
std::pair<TrueTime, TrueTime> when_devices_reach(const CheckContext& hearing, ShowTime time) {
  TrueTime first = TrueTime::never();
  TrueTime last;
  for (NodeId node = 0; node < hearing.node_count(); ++node) {
    if (!hearing.is_device(node)) continue;
    const TrueTime at = hearing.show_times.reached(node, time, {});
    first = std::min(first, at);
    last = std::max(last, at);
  }
  return {first, last};
}

}  // namespace

ExpectedRoutes::ExpectedRoutes(CheckContext& hearing, NodeId receiver) : context_(hearing), receiver_(receiver) {
  // The first show's streams are in their original forms.
  for (const show::Route& route : hearing.show.all_routes()) {
    if (route.receiver == receiver) file_.put(Feed::of(route.media, route.media.stream.id));
  }
  if (hearing.versions.starts_from_kept())
    file_ = in_original_forms(hearing.versions.at(evidence::kFirstShow).patch_of(receiver).feeds);
  Table table = first_table();
  asked_ = stages_ = {{TrueTime{-kForever}, table.patch}};
  out_of_touch_ = checker::out_of_touch(hearing, receiver);
  unconfirmable_ = out_of_touch_ + store_without_show(hearing) + store_without_pending_show(hearing);
  for (const Span life : hearing.history.node(receiver).lives)
    hearing.joins_of_all[receiver].push_back({first_joins(life, start_of(life) + kLockLimit)});
  for (const Request* apply : hearing.requests.applies())
    changes_.emplace(apply, change_made_by(hearing, *apply, receiver));
  list_requests();
  if (steps_.empty() && hearing.versions.empty() && !hearing.kept_tables.contains(receiver)) return;
  list_losses();
  doubt_unordered();
  mark_withdrawn();
  std::ranges::stable_sort(steps_, {}, &Step::may);
  let_cues_overtake();
  allow_either_order();
  list_kept_cues();
  work_out_stages(std::move(table));
  last_enacted_.clear();
  std::erase_if(steps_, [](const Step& step) { return step.kept_cue != nullptr; });
  fit_stages();
}

void ExpectedRoutes::follow(const Stay& stay, const Stages& stages) {
  std::set<TrueTime> turns;
  for (const auto& [from, stage] : stages) turns.insert(from);
  for (const Spans& times : {stay.may, stay.must}) {
    for (const Span span : times) turns.insert({start_of(span), end_of(span)});
  }
  turns.erase(TrueTime::never());
  for (const TrueTime turn : turns) stages_.try_emplace(turn, std::prev(stages_.upper_bound(turn))->second);
  for (auto& [from, stage] : stages_) {
    const AllowedRoutes& there = std::prev(stages.upper_bound(from))->second;
    if (contains(stay.may, from.ns)) contains(stay.must, from.ns) ? stage = there : stage += there;
  }
}

AllowedRoutes ExpectedRoutes::in_original_forms(const Feeds& feeds) const {
  AllowedRoutes patch;
  for (const Feed& feed : feeds) patch.put(context_.versions.original_of(feed));
  return patch;
}

/// A run on the disks of an earlier one goes on from their patch and scenes.
ExpectedRoutes::Table ExpectedRoutes::first_table() const {
  const auto kept = context_.kept_tables.find(receiver_);
  if (kept == context_.kept_tables.end()) return {file_};
  Table table{in_original_forms(kept->second.live)};
  for (const auto& [scene, feeds] : kept->second.scenes) table.scenes[scene] = {in_original_forms(feeds)};
  return table;
}

/// A change that an earlier run armed may switch only when show time comes to its sample. Nobody acknowledges it, so it
/// is then in doubt like a pending request, unless nothing can have stood in its way.
void ExpectedRoutes::list_kept_cues() {
  const auto kept = context_.kept_tables.find(receiver_);
  if (kept == context_.kept_tables.end()) return;
  const bool is_clear =
      !kept->second.from_store && is_free_of_faults(context_) &&
      std::ranges::none_of(context_.requests.all(), [](const Request& it) { return it.head.deed == Deed::withdraw; });
  AllowedRoutes before = in_original_forms(kept->second.live);
  for (const auto& [stamp, feeds] : kept->second.armed) {
    const auto [first, last] = when_devices_reach(context_, media::time_of({stamp}));
    if (first == TrueTime::never()) return;
    const TrueTime may = std::max(first - kCueDoubt, TrueTime{});
    const TrueTime over = last == TrueTime::never() ? last : last + kCueDoubt + kCatchingUp;
    const AllowedRoutes after = in_original_forms(feeds);
    AllowedRoutes& change = kept_cues_.emplace_back(AllowedRoutes{after.feeds, after.silent - before.silent});
    change.keep_only([&](const Feed& feed) { return !before.feeds.contains(feed); });
    before = after;

    // It keeps no order with the requests that are taken around its time.
    std::set<TrueTime> turns{may};
    bool is_certain = is_clear && over != TrueTime::never() &&
                      std::ranges::none_of(change.feeds, [](const Feed& it) { return media::is_foreign(it.stream); });
    for (const Step& other : steps_) {
      if (other.kept_cue || other.may > over) continue;
      is_certain = false;
      turns.insert(std::max(may, other.may));
    }
    for (const TrueTime turn : turns) {
      Step step{.may = turn, .kept_cue = &change};
      if (is_certain) step = {.may = turn, .must = over, .after = after, .kept_cue = &change};
      steps_.insert(std::ranges::upper_bound(steps_, turn, {}, &Step::may), std::move(step));
    }
  }
}

// Without a controller it joins its streams only when it has show time, and has waited for one in vain.
Span ExpectedRoutes::first_joins(Span life, TrueTime has_time) const {
  const TrueTime met = first_clear(out_of_touch_, start_of(life), 1ns);
  return between(start_of(life), std::min(met, has_time) + kTableWait);
}

bool ExpectedRoutes::put_off_joins() {
  const std::vector<Span>& lives = context_.history.node(receiver_).lives;
  bool changed = false;
  for (std::size_t life = 0; life < lives.size() && !context_.without_time[receiver_].empty(); ++life) {
    const Spans waited = context_.without_time[receiver_] & lives[life];
    if (waited.empty()) continue;
    Span& asked = context_.joins_of_all[receiver_][life].asked;
    const Span later = first_joins(lives[life], end_of(hull(waited)));
    if (later.upper() <= asked.upper()) continue;
    asked = later;
    changed = true;
  }
  return changed;
}

void ExpectedRoutes::list_requests() {
  std::set<evidence::NameKey> scenes;  // that it has ever been in
  for (const auto& [scene, share] : first_table().scenes) scenes.insert(scene);
  const auto streams_of = [&](const Request& request) {
    std::vector<StreamId> streams;
    if (!request.edits.contains(receiver_)) return streams;
    for (const auto& each : request.edits.at(receiver_)) streams.push_back(context_.versions.original_of(each.stream));
    return streams;
  };
  for (const Request& request : context_.requests.all()) {
    const evidence::Requested& head = request.head;
    if (request.is_apply()) {
      if (!request.was_refused())
        steps_.push_back({&request, request.accepted, surely_applied(context_, request, receiver_)});
      continue;
    }
    if (head.deed == Deed::withdraw) continue;
    const bool saves = head.deed == Deed::save_live || head.deed == Deed::save_routes;
    const bool named = request.edits.contains(receiver_) || request.included.contains(receiver_) ||
                       saves_everyones(context_, request, receiver_);
    if (!named && !scenes.contains(head.scene)) continue;
    if (was_done_before(context_, receiver_, request)) continue;
    if (saves) scenes.insert(head.scene);

    const auto settled = request.settled.find(receiver_);
    const Outcome outcome = settled == request.settled.end() ? request.reply.outcome : settled->second.outcome;
    const bool elsewhere = settled == request.settled.end() && request.reply.order > 0;
    const bool denied = request.reply.refusal == control::Refusal::unknown_name && head.deed == Deed::recall;
    if ((outcome == Outcome::refused || request.reply.order == 0) && !elsewhere && !denied) continue;

    // The receiver may have taken it in at its first try, and so before whatever has been accepted since. And an old
    // store may have read a name in the retry as another stream.
    const bool unordered = std::ranges::any_of(steps_, [&](const Step& other) {
      const bool fell_due = other.may + 2 * kCueDoubt >= request.first_asked && other.may <= request.closed;
      return request.first_asked < request.accepted &&
             (other.request->accepted >= request.first_asked || (is_scheduled(other) && fell_due)) &&
             (other.request->head.request != head.request || streams_of(*other.request) != streams_of(request));
    });
    Step& step = steps_.emplace_back(Step{&request, request.accepted});
    if (head.ahead && !denied) step.may = earliest_turn(request);
    // Show time may jump past a change's time. The judge of `ack` then holds the switch to its receiver's show time.
    step.came_early = head.ahead && !denied && (outcome == Outcome::acknowledged || outcome == Outcome::unprotected) &&
                      request.closed < request.accepted + *head.ahead - kCueDoubt;
    if (step.came_early) step.may = request.accepted;
    // A request leaves out a device that the show no longer has, which plays on until it is told so.
    const bool left_out = elsewhere && contains(context_.history.node(receiver_).not_in_show, request.accepted.ns);
    if (!unordered && !left_out && (outcome == Outcome::acknowledged || outcome == Outcome::unprotected))
      step.must = std::max(request.closed, step.may) + 1ms;
  }
}

/// A request for a given time falls due by the controller's time as it was accepted, or by the receiver's own.
TrueTime ExpectedRoutes::earliest_turn(const Request& armed) const {
  const TrueTime expected = armed.accepted + std::max(*armed.head.ahead - kCueDoubt, 0ns);
  if (!armed.first_stamp) return expected;
  const TrueTime reached = context_.show_times.reached(receiver_, media::time_of({*armed.first_stamp}), armed.accepted);
  return std::clamp(reached - kCueDoubt, armed.accepted, expected);
}

static Spans catching_up(const std::vector<TrueTime>& losses, const Spans& apart) {
  Spans times;
  for (const TrueTime at : losses) times += between(at, first_clear(apart, at, kCatchingUp));
  return times;
}

void ExpectedRoutes::list_losses() {
  std::vector<TrueTime> losses = context_.history.node(receiver_).lost_disks;
  const auto kept = context_.kept_tables.find(receiver_);
  const std::vector<Span>& lives = context_.history.node(receiver_).lives;
  if (kept != context_.kept_tables.end() && kept->second.from_store && !lives.empty())
    losses.push_back(start_of(lives.front()));
  // A box that comes to a place from other cables has no table of it, and may lose the one that it is given.
  for (const Stay& stay : context_.stays) {
    if (stay.place == receiver_ || stay.cables == receiver_) losses.push_back(TrueTime{first(stay.may)});
    if (stay.place != receiver_) continue;
    std::ranges::copy_if(context_.history.node(stay.cables).lost_disks, std::back_inserter(losses),
                         [&](TrueTime at) { return contains(stay.may, at.ns); });
  }
  // A controller gives no table to a device that its show does not have.
  Spans apart = out_of_touch_ + context_.history.node(receiver_).not_in_show;
  behind_ = catching_up(losses, apart);
  for (const Span span : behind_) context_.joins_of_all[receiver_].push_back({span});

  // The place's table is with whichever box is there, and each box that comes to it starts with none.
  for (const Stay& stay : context_.stays) {
    if (stay.place != receiver_) continue;
    apart -= stay.must - checker::out_of_touch(context_, stay.cables);
    for (const Request* apply : context_.requests.applies()) {
      const TrueTime at = apply->accepted;
      if (cables_of(context_, receiver_, at) != cables_of(context_, receiver_, at - 1ns)) losses.push_back(at);
    }
  }
  const std::vector<TrueTime> of_store = store_losses(context_);
  store_behind_ = catching_up(of_store, apart);
  const Spans no_copy = catching_up(losses, apart) & store_behind_;
  losses.insert(losses.end(), of_store.begin(), of_store.end());
  for (const TrueTime at : losses) {
    if (contains(no_copy, at.ns)) steps_.push_back({.may = at});
  }
  for (const TrueTime at : of_store) allow_overtaking(at);
  for (const FirstFile& file : context_.first_files) {
    if (file.holders.contains(receiver_)) continue;
    steps_.push_back({.may = start_of(file.span), .file = &file});
    context_.joins_of_all[receiver_].push_back({file.span});
  }
}

/// A store that has lost an apply which never reached this receiver gives it that file's routes at once, and so ahead
/// of the edits that were waiting before the apply.
void ExpectedRoutes::allow_overtaking(TrueTime loss) {
  std::vector<Step> again;
  for (const Request* apply : context_.requests.applies()) {
    if (apply->accepted > loss || surely_applied(context_, *apply, receiver_) <= loss) continue;
    if (!contains(out_of_touch_, apply->accepted.ns)) continue;
    again.clear();
    for (const Step& step : steps_) {
      const Request* edit = step.request;
      if (!edit || edit->is_apply() || is_scheduled(step) || edit->reply.order == 0) continue;
      if (step.may == edit->accepted && edit->accepted < apply->accepted && edit->closed > loss)
        again.push_back({edit, loss});
    }
  }
  steps_.insert(steps_.end(), again.begin(), again.end());
}

/// A save of the live patch, or an edit of "the route on this output", that comes close to an armed request's time may
/// have met the outputs before or after they switched.
void ExpectedRoutes::doubt_unordered() {
  const auto edits_relatively = [&](const Request& request) {
    const auto edits = request.edits.find(receiver_);
    return edits != request.edits.end() && std::ranges::any_of(edits->second, is_relative);
  };
  for (Step& armed : steps_) {
    if (!is_scheduled(armed)) continue;
    for (Step& other : steps_) {
      if (&other == &armed || !other.request || other.may > armed.request->closed) continue;
      if (other.may < armed.may) {
        // Where their order is in doubt, a receiver that was away may take all that waited in the order of the log.
        if (armed.request->closed > armed.may && other.may > armed.request->accepted &&
            other.request->closed > armed.may && edits_relatively(*other.request) &&
            !comes_before(context_, receiver_, *other.request, *armed.request))
          armed_earlier_.emplace(other.request, armed.request);
        continue;
      }
      if (edits_relatively(*other.request) && armed.request->is_acknowledged() &&
          !comes_before(context_, receiver_, *armed.request, *other.request))
        edits_near_.insert({other.request, {armed.request, armed.may - 1ns}});
      // A save changes no output, so only the saved scene is in doubt.
      if (other.request->head.deed != Deed::save_live) continue;
      TrueTime& from = saves_from_.try_emplace(other.request, TrueTime::never()).first->second;
      from = std::min(from, armed.may - 1ns);
    }
  }
}

/// An armed request must never switch if the crew was told so in time: by `superseded`, or by an acknowledged
/// withdrawal that does not name this receiver as late. A late receiver may switch, until that acknowledgement.
void ExpectedRoutes::mark_withdrawn() {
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
    for (const Request& other : context_.requests.all()) {
      if (other.head.deed != Deed::withdraw || other.head.scene != armed.head.request) continue;
      if (!other.is_acknowledged() && other.reply.outcome != Outcome::unprotected) continue;
      // A retry repeats the word, and a receiver may no longer know that it was late.
      if (was_done_before(context_, receiver_, other)) continue;
      const auto settled = other.settled.find(receiver_);
      const bool late = settled != other.settled.end() && settled->second.late;
      rule_out(late ? std::max(other.closed, step.may) + 1ms : step.may);
    }
  }
}

/// A change that waits for its sample comes after a cue that is accepted meanwhile for an earlier sample.
void ExpectedRoutes::let_cues_overtake() {
  for (std::size_t next = 1; next < steps_.size(); ++next) {
    Step& waiting = steps_[next - 1];
    Step& cue = steps_[next];
    if (!waiting.request || is_scheduled(waiting) || !is_scheduled(cue) || cue.withdrawn || waiting.must <= cue.may)
      continue;
    if (!comes_before(context_, receiver_, *cue.request, *waiting.request)) continue;
    waiting.may = cue.may;
    std::swap(waiting, cue);
  }
}

/// Neither a request for a given time nor a lost table keeps any order with the requests that are under way then, so
/// the earlier may also come last. So may one that was queued beside an old table, if that copy of the store returns.
void ExpectedRoutes::allow_either_order() {
  std::vector<Step> steps;
  for (auto step = steps_.begin(); step != steps_.end(); ++step) {
    steps.push_back(*step);
    for (auto earlier = steps_.begin(); earlier != step; ++earlier) {
      if (step->request && !is_scheduled(*step) && !is_scheduled(*earlier)) continue;
      const Request* request = earlier->request;
      if (!request || request->reply.order == 0 || switch_in_order(*earlier, *step)) continue;
      const bool may_return =
          !step->request && request->reply.order > 0 && contains(store_behind_, request->accepted.ns);
      if (earlier->withdrawn) {
        if (earlier->must > step->may) steps.push_back({request, step->may, earlier->must, true});
      } else if (request->closed > step->may || may_return) {
        if (step->request && comes_before(context_, receiver_, *request, *step->request)) continue;
        steps.push_back({request, step->may});
      }
    }
  }
  steps_ = std::move(steps);
}

void ExpectedRoutes::work_out_stages(Table table) {
  ever_ = table;
  ever_.patch += file_;
  std::set<TrueTime> turns;
  for (const Step& step : steps_) turns.insert({step.may, step.must});
  turns.erase(TrueTime::never());
  for (const Step& step : steps_) {
    if (!may_recall_older_scene(step)) continue;
    turns.insert(step.request->first_asked);
    scenes_met_[step.request] = {.silent = {}};
  }

  auto open = steps_.begin();  // the first whose part may yet change
  auto next = open;            // the first that `present` lacks
  Table present;
  TrueTime replay_by = TrueTime::never();
  for (auto turn = turns.begin(); turn != turns.end(); ++turn) {
    const TrueTime now = *turn;
    while (open != steps_.end() && (open->must == TrueTime::never() ? open->may : open->must) <= now) {
      take(*open++, table, now);
    }
    if (std::ranges::count(steps_, now, &Step::must) > 0) replay_by = std::min(replay_by, now + kLongestReplayWait);
    const bool is_due = std::next(turn) == turns.end() || *std::next(turn) > replay_by;
    if (is_due || next - open <= kMostAlwaysReplayed) {
      present = table;
      next = open;
      replay_by = TrueTime::never();
    }
    for (; next != steps_.end() && next->may <= now; ++next) take(*next, present, now);
    ever_ += present;
    for (auto& [recall, forms] : scenes_met_) {
      const bool waits = recall->first_asked <= now && now <= recall->accepted + recall->head.ahead.value_or(0ns);
      const auto share = present.scenes.find(recall->head.scene);
      if (waits && share != present.scenes.end()) forms += share->second.patch;
    }
    asked_[now] = present.patch;
  }
}

void ExpectedRoutes::fit_stages() {
  std::set<TrueTime> turns;
  for (const auto& [from, stage] : asked_) turns.insert(from);
  for (const auto& [version, times] : context_.running[receiver_]) {
    for (const Span span : times) turns.insert({start_of(span), end_of(span)});
  }
  for (auto turn = turns.lower_bound({}); turn != turns.lower_bound(TrueTime::never()); ++turn) {
    const AllowedRoutes& asked = std::prev(asked_.upper_bound(*turn))->second;
    const AllowedRoutes& last = stages_.rbegin()->second;
    AllowedRoutes stage = fitted(asked, between(*turn, *turn + 1ns));
    // An old route plays on until its successor's stream comes. It is in no table by then, so it keeps its form.
    for (const Feed& old : last.feeds) {
      const Feed feed = context_.versions.original_of(old);
      const auto may_succeed_it = [&](const Feed& other) {
        return other.stream != feed.stream && intersects(other.outputs(), feed.outputs());
      };
      if (asked.feeds.contains(feed) && std::ranges::any_of(asked.feeds, may_succeed_it)) stage.feeds.insert(old);
    }
    if (asked_.contains(*turn) || stage.feeds != last.feeds || stage.silent != last.silent)
      stages_[*turn] = std::move(stage);
  }
}

/// Each route of `patch`, under each version of the show that the receiver may be running within `time`.
AllowedRoutes ExpectedRoutes::fitted(const AllowedRoutes& patch, Span time) const {
  const std::vector<const ShowVersion*> versions = versions_during(context_, receiver_, time);
  const ShowVersion* latest = nullptr;
  for (const Request* apply : context_.requests.applies()) {
    if (apply->accepted < end_of(time)) latest = &context_.versions.at(apply->head.scene);
  }
  AllowedRoutes result{.silent = patch.silent};
  for (const Feed& feed : patch.feeds) {
    std::int64_t end = feed.first;
    for (const ShowVersion* version : versions) {
      const Feed part = context_.versions.fit(feed, *version, receiver_);
      if (part.first < part.end) result.feeds.insert(part);
      end = std::max(end, part.end);
    }
    if (latest) end = std::min(end, context_.versions.fit(feed, *latest, receiver_).end);
    result.silent += Span{end, feed.end};
  }
  return result;
}

void ExpectedRoutes::take(Step& step, Table& table, TrueTime now) {
  if (step.kept_cue) {
    now < step.must ? table.patch += * step.kept_cue : table.patch = step.after;
    return;
  }
  if (!step.request) {
    table += ever_;
    // With no table left, the routes are those of whichever version of the show survives.
    for (const auto& [apply, change] : changes_) {
      if (apply->accepted <= step.may) table.patch += change.file_routes();
    }
    if (!step.file) return;
    AllowedRoutes routes;
    for (const Feed& feed : context_.versions.at(step.file->show).patch_of(receiver_).feeds)
      routes.put(context_.versions.original_of(feed));
    if (step.file->is_of_another_show) routes.silent = {};
    table.patch += routes;
    return;
  }
  if (step.request->reply.order == 0) {
    const auto share = table.scenes.find(step.request->head.scene);
    if (std::exchange(step.judged, true) || share == table.scenes.end() || !share->second.certain) return;
    if (contains(context_.history.node(receiver_).not_in_show, now.ns)) return;
    context_.report[Promise::keep].add({now, context_.name(receiver_), "is in a saved scene, whose recall found none"});
    return;
  }
  // Most requests leave the scenes alone, and those are slow to copy.
  const bool is_patch = step.request->head.deed == Deed::patch;
  Table changed = is_patch ? Table{table.patch} : table;
  const Spans touched = enact(*step.request, changed, now);
  if (may_recall_older_scene(step)) changed.patch += scenes_met_.at(step.request);
  allow_other_orders(*step.request, table, now, changed.patch);
  // Routes are refitted at once, and the file's own changes may take longer.
  if (step.request->is_apply() && now < step.must) {
    AllowedRoutes refitted = table.patch;
    changes_.at(step.request).refit(refitted);
    changed.patch += refitted;
  }
  if (now == step.may) note_joins(step, table.patch, changed.patch);
  if (now < step.must) {
    if (is_patch) table.patch += changed.patch;
    if (!is_patch) table += changed;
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
  if (is_patch) changed.scenes = std::move(table.scenes);
  table = std::move(changed);
}

/// Adds what an edit of "the route on this output" comes to if it changes places with an armed change.
void ExpectedRoutes::allow_other_orders(const Request& request, const Table& table, TrueTime now,
                                        AllowedRoutes& allowed) const {
  // If the edit came first, it met the old route, and the armed change still happened on top of it.
  for (auto [each, end] = edits_near_.equal_range(&request); each != end; ++each) {
    const auto& [armed, since] = each->second;
    Table other = table;
    edit(request, other.patch, now, since);
    enact(*armed, other, now);
    allowed += other.patch;
  }
  for (auto [each, end] = armed_earlier_.equal_range(&request); each != end; ++each) {
    Table other = table;
    enact(*each->second, other, now);
    edit(request, other.patch, now);
    allowed += other.patch;
  }
}

Spans ExpectedRoutes::edit(const Request& request, AllowedRoutes& patch, TrueTime now, TrueTime since) const {
  Spans touched;
  if (!request.edits.contains(receiver_)) return touched;
  for (evidence::Edited each : request.edits.at(receiver_)) {
    each.stream = context_.versions.original_of(each.stream);
    touched +=
        patch.edit(each, is_relative(each) ? basis_of(request, each.output, patch, since, now) : AllowedRoutes{});
  }
  return touched;
}

/// What "the route on this output" may mean. That was settled on `patch`, or on the routes at any time `since`.
AllowedRoutes ExpectedRoutes::basis_of(const Request& request, std::int64_t output, const AllowedRoutes& patch,
                                       TrueTime since, TrueTime now) const {
  AllowedRoutes basis = since < TrueTime::never() ? union_of(asked_, since, now) += patch : patch;
  basis.keep_only([&](const Feed& feed) { return feed.feeds(output); });
  // An armed change is listed ahead of the edits that come shortly before its time, and may meet a route of theirs.
  const TrueTime listed = request.head.ahead ? earliest_turn(request) : TrueTime::never();
  // A request may have hundreds of steps. Another adds nothing, unless the basis has grown since the last.
  boost::unordered_flat_map<std::pair<const Request*, bool>, std::size_t> tried_on;
  for (auto step = std::ranges::lower_bound(steps_, listed, {}, &Step::may); step != steps_.end(); ++step) {
    const Request* later = step->request;
    if (step->may > request.closed) break;
    if (!later || later == &request) continue;
    const bool is_near = step->may - listed <= 2 * kCueDoubt;
    const std::size_t size = is_near ? basis.feeds.size() + 1 : 1;
    if (std::exchange(tried_on[{later, is_near}], size) == size) continue;
    if (later->head.deed != Deed::patch || !later->edits.contains(receiver_)) continue;
    for (const evidence::Edited& each : later->edits.at(receiver_)) {
      if (is_relative(each)) continue;
      const Feed feed = Feed::of(each, context_.versions.original_of(each.stream));
      std::vector<Feed> met;
      if (each.verb == control::Verb::add && feed.feeds(output)) met.push_back(feed);
      // It may instead have cut short the route that was there.
      if (!feed.feeds(output) && is_near) {
        for (Feed rest : basis.feeds) {
          if (feed.first > output) rest.end = std::min(rest.end, feed.first);
          if (feed.first < output) rest.first = std::max(rest.first, feed.end);
          met.push_back(rest);
        }
      }
      std::erase_if(met, [&](const Feed& it) { return basis.feeds.contains(it); });
      // Their order is asked last, since that is slow to work out after a lost store.
      if (!met.empty() && !comes_before(context_, receiver_, request, *later))
        basis.feeds.insert(met.begin(), met.end());
    }
  }
  // An apply narrows routes at once, ahead of the requests that are waiting.
  for (const Request* apply : applies_during(context_, request)) {
    AllowedRoutes narrowed = basis;
    changes_.at(apply).refit(narrowed);
    basis += narrowed;
  }
  return basis;
}

Spans ExpectedRoutes::enact_patch(const Request& request, AllowedRoutes& patch, TrueTime now) const {
  Spans touched = edit(request, patch, now);
  if (!request.head.ahead) return touched;
  // Its own routes have waited through the applies since it was accepted. The rest of the patch may be from a later
  // one, and so may a route that it only delays.
  const auto is_own = [&](const Feed& feed) {
    const auto names_it = [&](const evidence::Edited& each) {
      const bool has_stream = each.verb == control::Verb::add || each.verb == control::Verb::swap;
      return has_stream && context_.versions.original_of(each.stream) == feed.stream;
    };
    return intersects(touched, feed.outputs()) && std::ranges::any_of(request.edits.at(receiver_), names_it);
  };
  AllowedRoutes own{patch.feeds, {}};
  own.keep_only(is_own);
  patch.keep_only(std::not_fn(is_own));
  for (const Request* apply : context_.requests.applies()) {
    const TrueTime due = request.accepted + *request.head.ahead;
    if (apply->accepted <= request.accepted || apply->accepted >= due) continue;
    const AllowedRoutes unfitted = own;
    changes_.at(apply).refit(own);
    if (surely_applied(context_, *apply, receiver_) >= due - kCueDoubt) own += unfitted;
  }
  patch += own;
  return touched;
}

Spans ExpectedRoutes::enact(const Request& request, Table& table, TrueTime now) const {
  const evidence::Requested& head = request.head;
  if (head.deed == Deed::patch) {
    // A request in doubt is taken again after each of the others, and mostly meets the same patch as the last time.
    const auto [last, is_first] = last_enacted_.try_emplace(&request);
    auto& [before, after, touched] = last->second;
    if (is_first || before.feeds != table.patch.feeds || before.silent != table.patch.silent) {
      before = after = table.patch;
      touched = enact_patch(request, after, now);
    }
    table.patch = after;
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
  if ((head.deed == Deed::save_live && included) || saves_everyones(context_, request, receiver_)) {
    TrueTime from = retry ? request.first_asked : TrueTime::never();
    if (saves_from_.contains(&request)) from = std::min(from, saves_from_.at(&request));
    table.scenes[head.scene] = {from < TrueTime::never() ? union_of(asked_, from, now) += table.patch : table.patch};
  } else if (head.deed == Deed::save_routes && (included || request.edits.contains(receiver_))) {
    edit(request, (table.scenes[head.scene] = {}).patch, now);
  } else {
    table.scenes.erase(head.scene);
  }
  return {};
}

Spans ExpectedRoutes::apply_show(const Request& request, Table& table) const {
  const ShowChange& change = changes_.at(&request);
  for (auto& [scene, share] : table.scenes) {
    const auto waits_to_save_it = [&, name = scene](const Step& step) {
      const Request* save = step.request;
      return save && save->head.scene == name && save->head.deed != Deed::recall &&
             save->accepted <= request.accepted && request.accepted < save->closed;
    };
    const AllowedRoutes whole = share.patch;
    change.refit(share.patch);
    if (std::ranges::any_of(steps_, waits_to_save_it)) share.patch += whole;
  }
  // A route that is in doubt may be in no table: it waits in a queue, or plays on until its successor's stream comes.
  const AllowedRoutes& then = std::prev(asked_.lower_bound(request.accepted))->second;
  AllowedRoutes spared{.silent = {}};
  for (const Feed& feed : table.patch.feeds) {
    if (change.part_that_fits(feed) != feed && !(then.is_certain(feed) && table.patch.is_certain(feed)))
      spared.feeds.insert(feed);
  }
  const AllowedRoutes before = table.patch;
  Spans touched = change.apply_to(table.patch);
  const bool store_is_behind = contains(store_behind_, request.accepted.ns);
  for (const ShowChange& other : other_changes_made_by(context_, request, receiver_, store_is_behind)) {
    AllowedRoutes outcome = before;
    touched &= other.apply_to(outcome);
    table.patch += outcome;
  }
  table.patch += spared;
  return touched;
}

void ExpectedRoutes::judge_removals(const Request& request, const Table& table) const {
  const ShowChange& change = changes_.at(&request);
  const bool from_scene = std::ranges::any_of(table.scenes, [&](const auto& scene) {
    return scene.second.certain && change.removes_unasked(scene.second.patch);
  });
  if (!from_scene && !change.removes_unasked(table.patch)) return;
  context_.report[Promise::keep].add(
      {request.closed, context_.name(receiver_),
       fmt::format("lost a route to request {}, which was not told to remove any", request.reply.order)});
}

void ExpectedRoutes::note_joins(const Step& step, const AllowedRoutes& before, const AllowedRoutes& after) {
  const Request& request = *step.request;
  // It may wait behind the earlier requests at this receiver.
  const TrueTime latest = std::min(request.closed, first_clear(out_of_touch_, step.may, kLongestQueue));
  TrueTime turn = step.may;
  for (const Step& other : steps_) {
    if (other.request && other.request != &request && other.request->accepted <= request.accepted)
      turn = std::max(turn, std::min(other.request->closed, latest));
  }
  const TrueTime until = std::min(latest, first_clear(out_of_touch_, turn, kCatchingUp));
  const bool proves = request.is_acknowledged() && step.must != TrueTime::never();
  const Join join{between(request.accepted, until), proves ? step.must : TrueTime::never()};
  std::set<StreamId> seen;
  for (const Feed& feed : after.feeds) {
    if (!seen.insert(feed.stream).second) continue;
    const auto is_joined = [&](const Feed& old) { return old.stream == feed.stream && before.is_certain(old); };
    const bool is_altered = request.is_apply() && changes_.at(&request).alters(feed.stream);
    if (std::ranges::any_of(before.feeds, is_joined) && !is_altered) continue;
    context_.joins[{feed.stream, receiver_}].push_back(join);
  }
}

AllowedRoutes ExpectedRoutes::during(TrueTime from, TrueTime until) const { return union_of(stages_, from, until); }

AllowedRoutes ExpectedRoutes::stale_at(TrueTime at) const {
  AllowedRoutes all = during({}, at);
  if (const auto kept = context_.kept_tables.find(receiver_); kept != context_.kept_tables.end()) {
    all += file_;
    all += AllowedRoutes{kept->second.outdated, {}};
  }
  all += fitted(union_of(asked_, {}, at), between(at, at + 1ns));
  if (withdrawn_) all += fitted(*withdrawn_, between({}, at + 1ns));
  // A device that has saved its settings and no table plays the routes of that version's file.
  for (const ShowVersion* version : versions_during(context_, receiver_, between({}, at + 1ns))) {
    if (!context_.versions.empty()) all += version->patch_of(receiver_);
    if (const std::optional<NodeId> place = other_place_of(context_, *version, receiver_, at))
      all += version->patch_of(*place);
  }
  for (const auto& [when, boot] : context_.versions.boots_of(receiver_)) {
    if (when <= at && boot.kind != evidence::BootKind::spare) all += context_.versions.at(boot.key).patch_of(receiver_);
  }
  return all;
}

ExpectedRoutes::Table& ExpectedRoutes::Table::operator+=(const Table& other) {
  patch += other.patch;
  for (auto& [scene, share] : scenes) share.certain &= other.scenes.contains(scene);
  for (const auto& [scene, theirs] : other.scenes) {
    Share& share = scenes.try_emplace(scene, Share{theirs.patch, false}).first->second;
    share.patch += theirs.patch;
    share.certain &= theirs.certain;
  }
  return *this;
}

}  // namespace corvane::checker

#include "checker/table_replay.hpp"

#include <algorithm>
#include <deque>
#include <functional>

#include "checker/allowed_sound.hpp"
#include "checker/exemptions.hpp"
#include "checker/final_outcome_check.hpp"
#include "checker/limits.hpp"
#include "checker/passage.hpp"
#include "checker/places.hpp"
#include "checker/running_versions.hpp"
#include "checker/tenure.hpp"
#include "checker/tries.hpp"
#include "checker/turns.hpp"

namespace corvane::checker {
namespace {

using control::TableCause;
using control::TableChange;
using evidence::Deed;
using Allowance = ExpectedRoutes::Allowance;
using Step = ExpectedRoutes::Step;

bool is_free_of_faults(const CheckContext& context) {
  for (NodeId node = 0; node < context.node_count(); ++node) {
    const NodeHistory& it = context.history.node(node);
    const bool stays_on = it.lives.size() == 1 && end_of(it.lives.front()) >= context.history.end();
    if (!stays_on || !it.frozen.empty() || !it.lost_disks.empty()) return false;
  }
  for (LinkId link = 0; link < context.show.links.size(); ++link) {
    if (!context.history.link(link).empty()) return false;
  }
  return true;
}

class Replay {
 public:
  Replay(CheckContext& context, std::map<NodeId, Rack>& racks) : context_(context), racks_(racks) {
    for (const auto& [node, rack] : racks) start(node);
    for (const auto& [node, rack] : racks) plan_box(node);
    for (const auto& [node, rack] : racks) plan_promises(node);
    for (const Request& request : context.requests.all()) {
      if (request.head.deed == Deed::recall && request.reply.refusal == control::Refusal::unknown_name &&
          !request.is_retry())
        agenda_.emplace(request.accepted, [this, &request] { judge_unknown_scene(request); });
    }
  }

  void run() {
    for (const auto& [at, job] : agenda_) {
      now_ = at;
      job();
    }
    std::map<NodeId, std::vector<Allowance>> allowances = std::move(beside_tenures_);
    for (Tenure& tenure : tenures_) {
      sound_.note_forms(tenure, TrueTime::never());
      sound_.note_settings(tenure);
      tenure.allowances.push_back({between(tenure.owed_since, TrueTime::never()), tenure.owed->routes});
      for (const Replaced& each : tenure.replaced)
        tenure.allowances.push_back({between(each.since, TrueTime::never()), each.routes});
      for (Allowance& each : tenure.allowances)
        allowances[tenure.cables].push_back({each.time & tenure.time, std::move(each.routes)});
    }
    for (auto& [node, rack] : racks_) rack.expected.allow(std::move(allowances[node]));
  }

 private:
  // ---- The agenda

  /// A run on the disks of an earlier one goes on from their tables.
  void start(NodeId node) {
    TableHistory& device = devices_.emplace(node, TableHistory{TableSteps(context_, node)}).first->second;
    TableStatePtr first = device.steps.blank();
    if (const auto kept = context_.kept_tables.find(node); kept != context_.kept_tables.end()) {
      first = device.steps.kept(kept->second);
      device.promised += TableSteps::kEarlierRuns;
      racks_.at(node).expected.note_stale({}, {kept->second.outdated, {}});
      plan_kept_cues(node, kept->second);
    }
    device.latest = on_cables_[node] = &tenures_.emplace_back(Tenure{node, node, {-kForever, kForever}, first, first});
  }

  void plan_box(NodeId cables) {
    const std::map<TrueTime, Run>& runs = context_.runs[cables];
    for (auto run = runs.begin(); run != runs.end(); ++run) {
      const TrueTime until = std::next(run) == runs.end() ? TrueTime::never() : std::next(run)->first;
      agenda_.emplace(run->first, [=, this] { follow(cables, run->second, until); });
    }
    for (const auto& step : context_.table_steps[cables])
      agenda_.emplace(step.first, [this, cables, &step] { hear(cables, step.second); });
  }

  void plan_promises(NodeId node) {
    TableHistory& device = devices_.at(node);
    ExpectedRoutes& expected = racks_.at(node).expected;
    for (const TrueTime at : expected.double_losses()) {
      agenda_.emplace(at, [this, &device] {
        if (!device.promised.empty()) excuse(context_.report, "earlier-table");
        device.promised.clear();
        device.both_lost = now_;
        sound_.owe(*device.latest, device.latest->held, now_);
        for (const auto& [digest, named] : device.named) {
          if (named.state == device.latest->held) device.latest->replaced.push_back({now_, named.outgoing, {}});
        }
      });
    }
    for (Step& step : expected.steps()) {
      if (step.must == TrueTime::never()) continue;
      agenda_.emplace(step.request->accepted, [&device, &step] { device.awaited.push_back(&step); });
      if (step.request->is_apply() && step.request->closed + 1ms < step.must)
        agenda_.emplace(step.request->closed, [&device, &step] { device.when_answered[&step] = device.latest->owed; });
      agenda_.emplace(step.must, [this, &device, &step] { keep_promise(*device.latest, step); });
    }
  }

  /// Nobody acknowledges a change that an earlier run armed. It must switch only if nothing can have stood in its way.
  void plan_kept_cues(NodeId node, const KeptTable& kept) {
    const auto withdraws = [](const Request& it) { return it.head.deed == Deed::withdraw; };
    if (kept.armed.empty() || kept.from_store || !is_free_of_faults(context_)) return;
    if (std::ranges::any_of(context_.requests.all(), withdraws)) return;
    for (const auto& [sample, feeds] : kept.armed) {
      const TrueTime due = context_.show_times.reached(node, media::time_of({sample}), {});
      if (due == TrueTime::never() || std::ranges::any_of(feeds, media::is_foreign, &Feed::stream)) return;
      agenda_.emplace(due + kCueDoubt + kCatchingUp, [this, node, due, key = static_cast<std::uint64_t>(sample)] {
        Tenure& tenure = *devices_.at(node).latest;
        sound_.owe(tenure, fired(tenure, tenure.owed, key, false), due - kCueDoubt);
        end_replaced(tenure, TableCause::fired, key);
      });
    }
  }

  // ---- What the boxes say

  /// The box runs another version of the show, which may give it another place.
  void follow(NodeId cables, const Run& run, TrueTime until) {
    const std::optional<NodeId> place = place_of(context_, run, cables, now_);
    Tenure*& tenure = on_cables_.at(cables);
    if (tenure && tenure->device != place) {
      sound_.allow_prepared_cues(*tenure, *devices_.at(tenure->device).steps.blank());
      tenure->time = between(start_of(tenure->time), sound_.switched(cables, now_));
      beside_tenures_[cables].push_back({between(sound_.before_switch(cables), end_of(tenure->time)), {}});
      tenure = nullptr;
    }
    if (!tenure && place) {
      TableHistory& device = devices_.at(*place);
      const Span time = between(sound_.before_switch(cables), TrueTime::never());
      tenure = &tenures_.emplace_back(Tenure{cables, *place, time, device.steps.blank(), device.latest->owed});
      tenure->replaced = device.latest->replaced;
      if (run.version != 0 && context_.lineage.includes(run.version, context_.lineage.latest_at(now_)))
        device.latest = tenure;
      // It starts again as another node, and has no table of its new place until it has attached.
      const Spans& apart = racks_.at(cables).expected.unconfirmable();
      const Span waiting = between(start_of(time), first_clear(apart, now_ + kStartUp, kCatchingUp));
      beside_tenures_[cables].push_back({waiting, {}});
      context_.joins_of_all[cables].push_back({waiting});
    }
    if (tenure) tenure->version = run.version;
    if (tenure && run.version != 0 && !run.is_of_another_show) plan_first_version(*tenure, until);
    if (tenure && run.version != 0) allow_the_versions_routes(*tenure, run, until);
    // A box that has been taken into another show plays that show's routes.
    if (run.is_of_another_show) {
      if (run.version != 0) racks_.at(cables).serves_another_show += between(now_, sound_.switched(cables, until));
      const AllowedRoutes file = context_.versions.at(run.show).patch_of(cables);
      beside_tenures_[cables].push_back({between(now_, sound_.switched(cables, until)), {file.feeds}});
    }
  }

  /// A box that has been given a version, and no table yet, goes by that version's file.
  void allow_the_versions_routes(const Tenure& tenure, const Run& run, TrueTime until) {
    if (!(tenure.held->is_blank && tenure.owed->is_blank) &&
        !has_a_new_uid(context_, tenure.cables, tenure.device, tenure.owed->version, run.version))
      return;
    for (const auto& [at, step] : context_.table_steps[tenure.cables]) {
      if (at >= now_ && step.table != 0) until = std::min(until, at);
    }
    AllowedRoutes routes;
    for (const Feed& feed : context_.versions.at(run.show).patch_of(tenure.device).feeds)
      routes.put(context_.versions.original_of(feed));
    const TrueTime from = now_ + kTableWait - kSwitchOver;
    if (from >= until) return;
    const Span time = between(from, sound_.switched(tenure.cables, until));
    beside_tenures_[tenure.cables].push_back({time, routes});
    // No file has settings, and those of a node that was removed went with it.
    if (!context_.versions.at(tenure.owed->show).nodes.contains(tenure.device) ||
        was_removed(tenure, tenure.owed->version, run.version))
      racks_.at(tenure.cables).settings.emplace_back(time, SettingsByOutput{});
  }

  /// Even if both its copies were lost, a table must take in the show that its box runs.
  void plan_first_version(Tenure& tenure, TrueTime until) {
    const TrueTime due = first_clear(racks_.at(tenure.cables).expected.unconfirmable(), now_, kCatchingUp);
    if (due >= std::min(until, context_.history.end())) return;
    agenda_.emplace(due, [this, &tenure] {
      if (!tenure.owed->is_blank) return;
      sound_.owe(tenure, devices_.at(tenure.device).steps.take_show(tenure.owed, {.key = tenure.version}), now_);
      sound_.end_replaced(tenure, Spans(kEveryOutput), [](const Spans&) { return true; });
    });
  }

  void hear(NodeId cables, const TableChange& said) {
    Tenure* tenure = on_cables_.at(cables);
    if (!tenure) return;
    TableHistory& device = devices_.at(tenure->device);
    if (is_attachment(said)) tenure->leader = leader_in(context_.show, said);
    const std::vector<TableModel::Change>& armed = tenure->held->model.armed();
    const auto cue = std::ranges::find(armed, said.key, &TableModel::Change::key);
    const Request* request = cue == armed.end() ? tries_.taken(*tenure, said.key, said.accepted) : cue->request;
    if (said.cause == TableCause::loaded || said.cause == TableCause::restored) {
      tenure->held = table_named(*tenure, said);
      sound_.note_ids_of_an_old_table(*tenure);
    } else if (said.cause != TableCause::other) {
      if (request && said.done) make_earlier_steps(*tenure, *request, said.cue.has_value());
      if (tenure->held->model.armed().empty() && tenure->stepped_at < now_) tenure->unarmed_at = now_;
      if (said.cause == TableCause::took_show) racks_.at(cables).behind_cues += between(tenure->unarmed_at, now_);
      tenure->stepped_at = now_;
      const bool is_new_node =
          said.cause == TableCause::took_show && is_added_again(*tenure, tenure->owed->version, said.key);
      const bool is_same = is_new_node || tenure->held == tenure->owed;
      tenure->held = stepped(*tenure, tenure->held, request, said);
      device.made += tenure->held->steps;
      if (is_new_node) device.promised &= tenure->held->steps;
      sound_.owe(*tenure, is_same ? tenure->held : stepped(*tenure, tenure->owed, request, said),
                 sound_.earliest(cables, request, said));
      if (request && said.done && !said.cue) sound_.remove_backups(*tenure, *request, said);
    }
    if (said.cause != TableCause::other) racks_.at(cables).tables[now_] = {tenure->held, &tenure->held->routes};
    if (said.cause == TableCause::restored || said.cause == TableCause::took || said.cause == TableCause::took_show)
      device.latest = tenure;
    if (said.table != 0) name_table(*tenure, said);
    if (is_current(*tenure, *tenure->held)) return sound_.owe(*tenure, tenure->held, sound_.before_switch(cables));
    if (said.cause != TableCause::other) racks_.at(cables).expected.note_stale(now_, tenure->held->routes);
  }

  /// The store keeps no table of a node that has been removed, so only its own box can bring its settings back.
  bool is_added_again(const Tenure& tenure, evidence::VersionId earlier, evidence::VersionId version) const {
    return has_a_new_uid(context_, tenure.cables, tenure.device, earlier, version) ||
           was_removed(tenure, earlier, version);
  }

  /// Whether a version between the two lacks the node.
  bool was_removed(const Tenure& tenure, evidence::VersionId earlier, evidence::VersionId version) const {
    const Lineage& lineage = context_.lineage;
    return std::ranges::any_of(context_.requests.applies(), [&](const Request* it) {
      return it->version != version && lineage.includes(version, it->version) &&
             !lineage.includes(earlier, it->version) &&
             !context_.versions.at(it->head.scene).nodes.contains(tenure.device);
    });
  }

  void name_table(Tenure& tenure, const TableChange& said) {
    TableHistory& device = devices_.at(tenure.device);
    const auto [named, is_new] =
        device.named.try_emplace(said.table, NamedTable{tenure.held, now_, tenure.replaced_routes()});
    named->second.state = tenure.held;
    // If both copies have gone back, a swap may be waiting for its stream again.
    if (!is_new && named->second.at < device.both_lost) tenure.replaced.push_back({now_, named->second.outgoing, {}});
  }

  bool is_current(const Tenure& tenure, const TableState& state) const {
    return (devices_.at(tenure.device).promised - state.steps).empty();
  }

  /// A table that no step of this run has made is an earlier run's, or else its records died with their machine.
  TableStatePtr table_named(const Tenure& tenure, const TableChange& said) const {
    const TableHistory& device = devices_.at(tenure.device);
    if (device.named.contains(said.table)) return device.named.at(said.table).state;
    const auto kept = context_.kept_tables.find(tenure.device);
    const bool is_outdated =
        said.cause == TableCause::loaded && kept != context_.kept_tables.end() && kept->second.from_store;
    if (said.table == 0 || is_outdated) return device.steps.blank();
    if (context_.report.manifest.world == "sim" && context_.kept_tables.empty())
      context_.report[Promise::keep].add({now_, context_.name(tenure.cables), "has a table that no step had made"});
    return tenure.owed;
  }

  TableStatePtr stepped(const Tenure& tenure, const TableStatePtr& state, const Request* request,
                        const TableChange& said) {
    TableSteps& steps = devices_.at(tenure.device).steps;
    if (said.cause == TableCause::took)
      return request && said.done && !tries_.was_over(*request, tenure.device) ? steps.take(state, *request, said)
                                                                               : state;
    if (said.cause == TableCause::folded) return steps.fold(state, said.key);
    if (said.cause == TableCause::fired) return fired(tenure, state, said.key, true);
    TableChange show = said;
    // What a store queued before it had a show is of the file that it has founded since.
    if (said.key == 0) show.key = context_.lineage.first_of(tenure.version, now_);
    const Lineage::Version* version = context_.lineage.find(show.key);
    // Once a fork has ended, the table catches up by way of the other side's versions.
    const bool is_lawful =
        version && version->led <= now_ &&
        (context_.lineage.includes(show.key, state->version) || context_.lineage.includes(tenure.version, show.key));
    return is_lawful ? steps.take_show(state, show) : state;
  }

  /// With `is_said`, only if the cue's time has come, and no client has been told that it will never switch.
  TableStatePtr fired(const Tenure& tenure, const TableStatePtr& state, std::uint64_t key, bool is_said) {
    const std::vector<TableModel::Change>& armed = state->model.armed();
    const bool is_kept = is_said && !tries_.has(key);
    const auto cue = std::ranges::find_if(armed, [&](const auto& it) { return is_kept ? !it.request : it.key == key; });
    if (cue == armed.end()) return state;
    const auto is_ahead = [&](std::int64_t sample) {
      return context_.show_times.reached(tenure.cables, media::time_of({sample}), now_ - kCueDoubt) > now_ + kCueDoubt;
    };
    if (is_kept && is_ahead(*cue->cue)) return state;
    if (is_said && cue->request && cue->request->head.ahead) {
      const std::vector<TrueTime>& losses = racks_.at(tenure.device).expected.double_losses();
      const bool may_have_forgotten = !is_current(tenure, *state) || std::ranges::any_of(losses, [&](TrueTime at) {
        return at >= cue->request->first_asked;
      });
      if (now_ < earliest_turn(context_, tenure.cables, *cue->request)) return state;
      if (!may_have_forgotten && is_ruled_out(context_, tenure.device, *cue->request)) return state;
    }
    return devices_.at(tenure.device).steps.fire(state, *cue, key, is_ahead);
  }

  // ---- What clients were told

  /// Makes the acknowledged requests that come before `request`, if the box has not.
  void make_earlier_steps(Tenure& tenure, const Request& request, bool is_only_armed) {
    // A change for a given time finds its own position, and a withdrawal waits for nothing.
    if (request.head.ahead || request.head.deed == Deed::withdraw) return;
    TableHistory& device = devices_.at(tenure.device);
    for (const Step* step : device.awaited) {
      const Request& other = *step->request;
      // A change for the earliest safe sample holds up only the later changes of its own outputs.
      const bool fires = other.head.ahead.has_value();
      if (step->may > now_ || (fires && is_only_armed) || other.is_apply() || other.head.deed == Deed::withdraw ||
          other.head.request == request.head.request ||
          (!fires && !request.head.ahead && other.accepted > request.accepted) ||
          device.steps.has(*tenure.owed, fires ? TableCause::fired : TableCause::took, other.head.request))
        continue;
      if (comes_before(context_, tenure.device, other, request)) make(tenure, *step, fires);
    }
  }

  /// A recall leaves out a receiver that has yet to take an earlier request which ends its part in the scene.
  bool is_being_dropped(const Tenure& tenure, const Request& recall) {
    if (recall.head.deed != Deed::recall || recall.settled.contains(tenure.device)) return false;
    return std::ranges::any_of(context_.requests.all(), [&](const Request& it) {
      const bool is_save = it.head.deed == Deed::save_live || it.head.deed == Deed::save_routes;
      const bool erases = it.head.deed == Deed::forget || (is_save && !names_receiver(context_, it, tenure.device));
      return ((it.head.scene == recall.head.scene && erases) ||
              it.restores_without(recall.head.scene, tenure.device)) &&
             it.accepted <= recall.accepted && it.closed > recall.accepted &&
             !devices_.at(tenure.device).steps.has(*tenure.owed, TableCause::took, it.head.request);
    });
  }

  void make(Tenure& tenure, const Step& step, bool fires) {
    TableHistory& device = devices_.at(tenure.device);
    const Request& request = *step.request;
    TableStatePtr state = tenure.owed;
    if (request.is_apply()) {
      if (context_.lineage.includes(request.version, state->version))
        state = device.steps.take_show(state, {.key = request.version});
    } else if (device.steps.has_a_part(*state, request) && !is_being_dropped(tenure, request)) {
      state = device.steps.take(state, request, {.cue = request.reply.stamp});
    }
    if (fires) state = fired(tenure, state, request.head.request, false);
    // If the box makes this step later, that is one too many, unless it has made the step once and lost its disk.
    if (tenure.held == tenure.owed && !intersects(state->steps - tenure.owed->steps, device.made)) tenure.held = state;
    sound_.owe(tenure, state, step.may);
  }

  void keep_promise(Tenure& tenure, Step& step) {
    TableHistory& device = devices_.at(tenure.device);
    const Request& request = *step.request;
    std::erase(device.awaited, &step);
    if (request.is_apply() && waits_in_the_mailbox(tenure, request)) {
      if (now_ < context_.history.end())
        agenda_.emplace(now_ + kSwitchOver, [this, &device, &step] { keep_promise(*device.latest, step); });
      return;
    }
    // The answer may be about a table of which both copies have since been lost.
    if (!request.is_apply() && device.both_lost > std::min(tenure.stepped_at, request.first_asked) &&
        (device.both_lost > request.accepted || !request.settled.contains(tenure.device) ||
         device.steps.effect_of(request.head.request)) &&
        !device.steps.has(*tenure.owed, TableCause::took, request.head.request))
      return;
    // Or about the table of a node that has since been removed, and added again.
    const Request* first_try = tries_.first(request.head.request);
    if (!request.is_apply() &&
        is_added_again(tenure, context_.lineage.latest_at(first_try->accepted), tenure.owed->version) &&
        contains(device.made - tenure.owed->steps, device.steps.number_of(TableCause::took, request.head.request)))
      return;
    // An old disk may have brought back the table of that earlier node, whose scenes have gone with it.
    if (request.head.deed == Deed::recall && !request.settled.contains(tenure.device) &&
        is_added_again(tenure, tenure.owed->version, context_.lineage.latest_at(request.accepted)))
      return;
    make(tenure, step, true);
    if (const Spans left = device.steps.still_left_by(request, *tenure.owed);
        request.is_acknowledged() && !left.empty()) {
      context_.report[Promise::ack].add(
          {request.closed, context_.name(tenure.device),
           fmt::format("request {} was acknowledged, but output {} still had an earlier route or delay",
                       request.reply.order, first(left) + 1)});
    }
    sound_.end_removed_backups(tenure, request);
    const std::uint64_t key = request.is_apply() ? request.version : request.head.request;
    TableCause last = TableCause::other;
    for (const TableCause cause : {TableCause::took_show, TableCause::took, TableCause::fired}) {
      if (device.steps.has(*tenure.owed, cause, key)) device.promised += device.steps.number_of(last = cause, key);
    }
    if (last == TableCause::other) return;
    if (request.head.deed == Deed::withdraw) return end_withdrawn(tenure, request);
    const TableSteps::Effect* effect = device.steps.effect_of(key);
    if (!effect) return;
    if (request.head.deed == Deed::apply) judge_removals(tenure, request, *effect);
    // An apply waits only for what it changed itself, and for no route that was still waiting for its stream.
    Spans touched = effect->touched;
    if (request.is_apply() && (effect->earlier_show != show_before(context_, request.version) || now_ > step.must))
      touched.clear();
    if (request.is_apply()) touched -= differences(effect->after, tenure.owed->routes);
    // Nor for what had been replaced when it was answered, or was about to be by a request that came before it.
    if (const TableStatePtr then = device.when_answered[&step]; then && device.steps.has(*then, last, key))
      touched -= differences(effect->after, then->routes) + then->model.about_to_be_set();
    if (request.is_apply()) touched -= tenure.in_doubt(effect->before) - differences(effect->before, effect->after);
    if (request.reply.stamp) (step.before = effect->before) += tenure.replaced_routes();
    step.touched = touched;
    step.after = effect->after;
    end_replaced(tenure, last, key);
    if (request.is_apply()) end_dropped(tenure, request);
  }

  /// A route that the file drops may not play on either, under a swap that still waits for its stream.
  void end_dropped(Tenure& tenure, const Request& apply) {
    if (apply.head.deed == Deed::keep) return;
    const ShowChange change(context_.versions, show_before(context_, apply.version), apply.head.scene, tenure.device);
    const std::int64_t step = devices_.at(tenure.device).steps.number_of(TableCause::took_show, apply.version);
    for (const Feed& feed : change.dropped()) {
      Spans outputs = tenure.replaced_routes().allowing(feed) & feed.outputs();
      for (const Feed& it : change.added()) {
        if (it.stream == feed.stream) outputs -= it.outputs();
      }
      sound_.end_replaced(
          tenure, outputs, [step](const Spans& had) { return !contains(had, step); }, &feed);
    }
  }

  /// An apply does not wait for a table that it will leave as it is, once the requests before it have been taken.
  bool waits_in_the_mailbox(const Tenure& tenure, const Request& apply) {
    if (devices_.at(tenure.device).steps.has(*tenure.owed, TableCause::took_show, apply.version)) return false;
    // A new leader holds the scenes that it has inherited until it has had time to hear every receiver.
    const auto is_new = [&](TrueTime led) { return led <= now_ && now_ < led + kFounding; };
    const bool is_moving = !tenure.owed->model.armed().empty() || tenure.stepped_at + kCatchingUp >= now_ ||
                           std::ranges::any_of(context_.lineage.takeovers(), is_new);
    if (!is_moving && !leaves_the_sound(tenure, apply)) return false;
    return std::ranges::any_of(racks_.at(tenure.device).expected.steps(), [&](const Step& it) {
      return !it.request->is_apply() && it.request->accepted <= apply.closed &&
             it.request->closed > (is_moving ? apply.accepted : now_);
    });
  }

  /// Whether the outputs play the same with that version as with the one before, so that no listener can tell when it
  /// is taken. An earlier version that the table lacks too is owed only by its own acknowledgement.
  bool leaves_the_sound(const Tenure& tenure, const Request& apply) const {
    const TableState& table = *tenure.owed;
    if (table.is_blank || is_born_again(context_, table.version, apply.version, {false, tenure.device})) return false;
    const evidence::NameKey earlier = show_before(context_, apply.version);
    const ShowChange change(context_.versions, earlier, apply.head.scene, tenure.device);
    const ShowChange no_change(context_.versions, earlier, earlier, tenure.device);
    const auto is_altered = [&](StreamId stream) {
      return change.alters(stream) || is_born_again(context_, table.version, apply.version, {true, stream});
    };
    const auto is_left = [&](const Feed& it) {
      return change.part_that_fits(it) == no_change.part_that_fits(it) && !it.either_source(is_altered);
    };
    const ShowVersion& before = context_.versions.at(earlier);
    const ShowVersion& after = context_.versions.at(apply.head.scene);
    return before.patch_of(tenure.device) == after.patch_of(tenure.device) &&
           before.delay_of(tenure.device) == after.delay_of(tenure.device) &&
           std::ranges::all_of(tenure.allowed().feeds, is_left);
  }

  void judge_removals(const Tenure& tenure, const Request& apply, const TableSteps::Effect& effect) const {
    if (effect.earlier_show != show_before(context_, apply.version)) return;
    const Spans in_doubt = tenure.in_doubt(effect.before);
    const auto was_playing = [&](const Feed& feed) { return !intersects(in_doubt, feed.outputs()); };
    if (std::ranges::none_of(effect.removed, was_playing) &&
        !intersects(effect.cut_saves, devices_.at(tenure.device).promised))
      return;
    context_.report[Promise::keep].add(
        {apply.closed, context_.name(tenure.device),
         fmt::format("lost a route to request {}, which was not told to remove any", apply.reply.order)});
  }

  /// A recall has been refused because no receiver is in its scene.
  void judge_unknown_scene(const Request& recall) {
    const auto may_have_erased = [&](const Request* save, NodeId node) {
      return std::ranges::any_of(context_.requests.all(), [&](const Request& it) {
        const bool deletes = it.head.scene == recall.head.scene && it.head.deed == Deed::forget;
        return (deletes || it.restores_without(recall.head.scene, node)) && it.accepted <= now_ && !it.was_refused() &&
               (!save || it.closed > save->accepted);
      });
    };
    for (auto& [node, device] : devices_) {
      const auto& scenes = device.latest->owed->model.scenes();
      const auto share = scenes.find(recall.head.scene);
      if (share == scenes.end() || contains(context_.history.node(node).not_in_show, now_.ns)) continue;
      // A reset has ended its scenes, though its table has yet to take that in.
      if (is_born_again(context_, device.latest->owed->version, context_.lineage.latest_at(now_), {false, node}))
        continue;
      const Request* save = share->second->saved_by;
      const std::int64_t step =
          save ? device.steps.number_of(TableCause::took, save->head.request) : TableSteps::kEarlierRuns;
      const auto meanwhile = [&](TrueTime at) { return now_ <= at && at <= recall.closed; };
      if (!contains(device.promised, step) || may_have_erased(save, node) ||
          std::ranges::any_of(racks_.at(node).expected.double_losses(), meanwhile))
        continue;
      context_.report[Promise::keep].add({now_, context_.name(node), "is in a saved scene, whose recall found none"});
    }
  }

  /// The outputs that this step set may no longer play what they had in any state without it.
  void end_replaced(Tenure& tenure, TableCause cause, std::uint64_t key) {
    TableSteps& steps = devices_.at(tenure.device).steps;
    const TableSteps::Effect* effect = steps.effect_of(key);
    if (!effect) return;
    const bool is_apply = cause == TableCause::took_show;
    Spans outputs = is_apply ? differences(effect->before, effect->after) : effect->touched;
    // One step may have taken in several versions, and the swaps of an earlier one may still be waiting.
    if (is_apply && effect->earlier_show != show_before(context_, key)) {
      const ShowChange change(context_.versions, show_before(context_, key), context_.lineage.show_of(key),
                              tenure.device);
      Spans own = effect->after.silent;
      for (const Feed& feed : change.added()) own += feed.outputs();
      outputs &= own;
    }
    sound_.end_replaced(tenure, outputs,
                        [step = steps.number_of(cause, key)](const Spans& had) { return !contains(had, step); });
    // The acknowledgement also says that both networks bring those streams.
    const Request* request = tries_.taken(tenure, key);
    if (!is_apply && !(request && request->is_acknowledged())) return;
    for (const Feed& feed : effect->after.within(effect->touched).feeds) {
      for (Join& join : context_.joins[{feed.stream, tenure.cables}]) {
        if (!feed.backup && effect->after.is_certain(feed) && tenure.owed->routes.is_certain(feed))
          join.proved = std::min(join.proved, now_);
      }
    }
  }

  /// A receiver that had switched must have switched back.
  void end_withdrawn(Tenure& tenure, const Request& withdrawal) {
    context_.report[Promise::ack].exercised = true;
    TableSteps& steps = devices_.at(tenure.device).steps;
    const TableSteps::Effect* effect = steps.effect_of(withdrawal.head.scene);
    const std::int64_t fired = steps.number_of(TableCause::fired, withdrawal.head.scene);
    if (!effect || contains(tenure.owed->steps, fired)) return;
    sound_.end_replaced(tenure, effect->touched & differences(effect->after, tenure.owed->routes),
                        [&](const Spans& had) { return contains(had, fired); });
  }

  CheckContext& context_;
  std::map<NodeId, Rack>& racks_;
  std::map<NodeId, TableHistory> devices_;
  std::deque<Tenure> tenures_;
  std::map<NodeId, Tenure*> on_cables_;  ///< null while the box there has no place
  std::map<NodeId, std::vector<Allowance>> beside_tenures_;
  std::multimap<TrueTime, std::function<void()>> agenda_;
  TrueTime now_;
  Tries tries_{context_, racks_, now_};
  AllowedSound sound_{context_, racks_, now_};
};

}  // namespace

void replay_tables(CheckContext& context, std::map<NodeId, Rack>& racks) { Replay(context, racks).run(); }

}  // namespace corvane::checker

#include "checker/table_steps.hpp"

#include <algorithm>

#include "checker/passage.hpp"
#include "checker/running_versions.hpp"
#include "checker/turns.hpp"

namespace corvane::checker {
namespace {

using control::TableCause;
using evidence::Deed;
using Edit = TableModel::Edit;

AllowedRoutes in_original_forms(const CheckContext& context, const Feeds& feeds) {
  AllowedRoutes routes;
  for (const Feed& feed : feeds) routes.put(context.versions.original_of(feed));
  return routes;
}

std::vector<Edit> edits_between(const AllowedRoutes& before, const AllowedRoutes& after) {
  std::vector<Edit> edits;
  for (const Span outputs : after.silent - before.silent) edits.push_back(Edit::removing(outputs));
  for (const Feed& feed : after.feeds) {
    if (!before.feeds.contains(feed)) edits.push_back(Edit::adding(feed));
  }
  return edits;
}

std::vector<Edit> with_settings(std::vector<Edit> edits, const Request& request, NodeId device) {
  const auto& settings = request.settings.contains(device) ? request.settings : request.retried_settings;
  if (!settings.contains(device)) return edits;
  for (const evidence::Adjusted& it : settings.at(device)) {
    if (it.setting != control::Setting::tone) edits.push_back(Edit::setting_of(outputs_of(it), it.setting, it.value));
  }
  return edits;
}

std::vector<Edit> edits_that_give(const SettingsByOutput& all) {
  std::vector<Edit> edits;
  for (const auto& [output, settings] : all) {
    for (std::size_t each = 0; each < control::kKeptSettings; ++each)
      edits.push_back(
          Edit::setting_of({output, output + 1}, static_cast<control::Setting>(each), settings.values[each]));
  }
  return edits;
}

/// The outputs whose routes stay for a keep between two versions: all but those that an apply has changed since.
Spans left_by_keeps(const CheckContext& context, NodeId device, evidence::VersionId from, evidence::VersionId to) {
  const Lineage& lineage = context.lineage;
  std::optional<evidence::VersionId> keep;
  Spans left;
  for (const Lineage::Version* version : lineage.all()) {
    if (!lineage.includes(to, version->id) || lineage.includes(from, version->id)) continue;
    const auto is_its_keep = [&](const Request* it) {
      return it->version == version->id && it->head.deed == Deed::keep;
    };
    if (std::ranges::any_of(context.requests.applies(), is_its_keep)) {
      keep = version->id;
      left += kEveryOutput;
    } else if (keep && lineage.includes(version->id, *keep)) {
      const ShowChange change(context.versions, show_before(context, version->id), version->show, device);
      for (const Feed& feed : change.added()) left -= feed.outputs();
      for (const Feed& feed : change.dropped()) left -= feed.outputs();
      const auto& routes = context.versions.at(version->show).routes;
      if (!routes.contains(device)) continue;
      for (const Feed& feed : routes.at(device)) {
        const StreamId stream = context.versions.original_of(feed.stream);
        const auto backups = change.backups_in_files(feed.first, stream, feed.first + feed.shift);
        if (backups && backups->first != backups->second) left -= feed.outputs();
      }
    }
  }
  return left;
}

/// Whether the apply's store may have lacked the request.
bool may_be_unseen(const CheckContext& context, const Request& request, const Request& apply) {
  const auto is_between = [&](TrueTime loss) { return request.accepted < loss && loss < apply.closed; };
  return context.has_separate_stores || std::ranges::any_of(store_losses(context), is_between);
}

bool has_succeeded(const CheckContext& context, const Request& apply) {
  return std::ranges::any_of(context.requests.applies(),
                             [&](const Request* it) { return it->version == apply.version && it->is_acknowledged(); });
}

}  // namespace

TableSteps::TableSteps(const CheckContext& context, NodeId device) : context_(context), device_(device) {
  const ShowVersion& first = context.versions.at(evidence::kFirstShow);
  blank_ = std::make_shared<TableState>(
      TableState{TableModel(first.delay_of(device)), in_original_forms(context, first.patch_of(device).feeds)});
}

TableStatePtr TableSteps::kept(const KeptTable& table) const {
  TableState state{blank_->model, in_original_forms(context_, table.live), Spans(kEarlierRuns), false};
  std::vector<Edit> edits;
  for (const auto& [output, delay] : table.delays)
    edits.push_back({.verb = control::Verb::remove, .output = output, .count = 1, .delay_samples = delay});
  std::ranges::copy(edits_between({}, state.routes), std::back_inserter(edits));
  std::ranges::copy(edits_that_give(state.settings = table.settings), std::back_inserter(edits));
  state.model.make({.edits = edits}, 0);
  state.model.settle();
  for (const auto& [scene, feeds] : table.scenes) state.model.save(scene, {in_original_forms(context_, feeds).feeds});
  AllowedRoutes before = state.routes;
  for (const auto& [sample, feeds] : table.armed) {
    const AllowedRoutes after = in_original_forms(context_, feeds);
    state.model.arm({static_cast<std::uint64_t>(sample), nullptr, edits_between(before, after), sample, true});
    before = after;
  }
  return std::make_shared<TableState>(std::move(state));
}

std::int64_t TableSteps::number_of(TableCause cause, std::uint64_t key) {
  return numbers_.try_emplace({cause, key}, kEarlierRuns + 1 + std::ssize(numbers_)).first->second;
}

bool TableSteps::has_a_part(const TableState& state, const Request& request) const {
  if (request.head.deed == Deed::withdraw || names_receiver(context_, request, device_)) return true;
  const auto share = state.model.scenes().find(request.head.scene);
  if (request.head.deed == Deed::patch || share == state.model.scenes().end()) return false;
  const Request* save = share->second->saved_by;
  // A store knows nothing of a save that is pending in another.
  if (save && context_.has_separate_stores && save->closed > request.first_asked && !request.settled.contains(device_))
    return false;
  return !save || save->accepted <= request.first_asked;
}

std::vector<Edit> TableSteps::edits_of(const TableState& state, const Request& request) const {
  std::vector<Edit> edits;
  if (request.head.deed == Deed::recall && state.model.scenes().contains(request.head.scene)) {
    edits.push_back(Edit::removing(kEveryOutput));
    for (const Feed& feed : state.model.scenes().at(request.head.scene)->feeds) edits.push_back(Edit::adding(feed));
  }
  for (Edit& edit : edits) {
    if (request.keeps_delays) edit.delay_samples = kOwnDelay;
  }
  return request.edits.contains(device_) ? edits_of(state, request.edits.at(device_)) : edits;
}

std::vector<Edit> TableSteps::edits_of(const TableState& state, const std::vector<evidence::Edited>& asked) const {
  std::vector<Edit> edits;
  const std::map<StreamId, StreamId>& forms = context_.versions.at(state.show).streams;
  for (const evidence::Edited& it : asked) {
    const StreamId stream = context_.versions.original_of(it.stream);
    const std::optional<int> width =
        context_.versions.channels_of(forms.contains(stream) ? forms.at(stream) : it.stream);
    edits.push_back({it.verb, it.output, it.channels, stream, it.first_channel, it.delay_samples,
                     width ? std::max(*width, 1) : kEveryOutput.upper()});
  }
  return edits;
}

/// A change goes before a cue that has fired if it was asked for before that cue's time.
std::size_t TableSteps::position_of(const TableState& state, const Request* request,
                                    std::optional<std::int64_t> sample) const {
  return state.model.position([&](const TableModel::Change& cue) {
    const bool is_said_to_be_later = sample && cue.cue > sample;
    if (!request || !cue.request) return is_said_to_be_later;
    return is_said_to_be_later ? !comes_before(context_, device_, *cue.request, *request)
                               : comes_before(context_, device_, *request, *cue.request);
  });
}

TableStatePtr TableSteps::take(const TableStatePtr& state, const Request& request, const control::TableChange& said) {
  const evidence::Requested& head = request.head;
  if (has(*state, TableCause::took, head.request)) return state;
  TableState next = *(state->is_blank ? take_show(state, {}) : state);
  next.steps += number_of(TableCause::took, head.request);
  TableModel& model = next.model;
  const auto position = [&] { return position_of(next, &request, said.accepted); };
  if (head.deed == Deed::withdraw) {
    model.withdraw(head.scene);
    next.steps += number_of(TableCause::took, head.scene);
  } else if (head.deed == Deed::patch || head.deed == Deed::recall) {
    TableModel::Change change{head.request, &request, with_settings(edits_of(next, request), request, device_),
                              said.cue, head.ahead.has_value()};
    for (Edit& edit : change.edits) edit.overrides_lock = request.restores;
    while (request.restores && !model.scenes().empty()) model.forget(model.scenes().begin()->first);
    for (const auto& [scene, shares] : request.scenes) {
      if (shares.contains(device_))
        model.save(scene, {TableModel::given_patch(edits_of(next, shares.at(device_))), &request});
    }
    said.cue || head.ahead ? model.arm(change) : model.make(change, position());
  } else if (head.deed == Deed::forget || !names_receiver(context_, request, device_)) {
    model.forget(head.scene);
  } else if (head.deed == Deed::save_live) {
    model.save(head.scene, {model.live_patch(position()), &request});
  } else {
    model.save(head.scene, {TableModel::given_patch(edits_of(next, request)), &request});
  }
  return finish(std::move(next));
}

TableStatePtr TableSteps::fire(const TableStatePtr& state, const TableModel::Change& cue, std::uint64_t key,
                               const std::function<bool(std::int64_t)>& is_ahead) {
  TableState next = *state;
  next.steps += number_of(TableCause::fired, cue.key);
  // What fired before show time went back came first, whatever its sample.
  const auto has_passed = [&](const TableModel::Change& it) { return !it.cue || !is_ahead(*it.cue); };
  const std::size_t position = std::max(position_of(next, cue.request, cue.cue), next.model.position(has_passed));
  TableModel::Change change = cue;
  change.key = key;
  next.model.disarm(cue.key);
  next.model.make(std::move(change), position);
  TableStatePtr fired = finish(std::move(next));
  effects_.try_emplace(cue.key, effects_.at(key));
  return fired;
}

TableStatePtr TableSteps::fold(const TableStatePtr& state, std::uint64_t key) {
  TableState next = *state;
  next.model.make_final(key);
  return state->is_blank ? state : finish(std::move(next));
}

/// What the clients saw decides. Only where that leaves the order open does the box's word count, that it gave way.
TableModel::IsLater TableSteps::later_than(const TableState& state, const control::TableChange& said,
                                           AppliesByOutput* giving_way) const {
  const Lineage& lineage = context_.lineage;
  std::map<std::int64_t, const Request*> last_applies;
  std::map<std::int64_t, const Request*> last_additions;
  bool has_merge = false;  // the two sides of a fork have no order
  for (const Lineage::Version* version : lineage.all()) {
    if (!lineage.includes(said.key, version->id) || lineage.includes(state.version, version->id)) continue;
    const auto apply = std::ranges::find(context_.requests.applies(), version->id, &Request::version);
    if (apply == context_.requests.applies().end()) continue;
    has_merge |= (*apply)->head.deed == Deed::keep || (*apply)->head.deed == Deed::reset;
    const ShowChange change(context_.versions, show_before(context_, version->id), version->show, device_);
    for (const std::set<Feed>* feeds : {&change.added(), &change.dropped()}) {
      for (const Feed& feed : *feeds) {
        for (std::int64_t output = feed.first; output < feed.end; ++output) {
          last_applies[output] = *apply;
          if (feeds == &change.added()) last_additions[output] = *apply;
        }
      }
    }
  }
  return [this, last_applies, last_additions, has_merge, giving_way, gave_way = said.gave_way](
             const Request& request, auto what, std::int64_t output) {
    const auto found = last_applies.find(output);
    if (found == last_applies.end()) return false;
    const Request& apply = *found->second;
    // A change for a given time takes its place at that time.
    const TrueTime made =
        request.accepted + (request.head.ahead ? std::max(*request.head.ahead, 0ns) + kDateDoubt : 0ns);
    // An apply replaces only what it saw. It has to say so, unless what it left is what its file has.
    // One that only drops a route leaves whatever the apply which added that route left.
    const Request& addition = last_additions.contains(output) ? *last_additions.at(output) : apply;
    const auto says_so = [&](const Request& it) {
      return may_be_unseen(context_, request, it) && !has_succeeded(context_, it);
    };
    if (gave_way.has(what, output) && (says_so(apply) || says_so(addition))) return true;
    const bool is_in_one_log = apply.head.deed == Deed::keep || (!has_merge && !context_.has_separate_stores);
    const bool is_later = (!has_merge && request.first_asked > context_.lineage.find(apply.version)->led) ||
                          (gave_way.has(what, output) && request.closed > apply.first_asked);
    if (is_later && !(is_in_one_log && made < apply.first_asked)) return true;
    if (!giving_way || !gave_way.has(what, output) || !may_be_unseen(context_, request, apply)) return false;
    (*giving_way)[output] = &apply;
    return true;
  };
}

/// An apply that has left an unseen request may still be acknowledged, once something else has replaced that.
TableModel TableSteps::with_show(const TableState& state, const TableState& next, const control::TableChange& said,
                                 const ShowChange& change) {
  const auto taken = [&](AppliesByOutput* giving_way) {
    TableModel model = next.model;
    model.take_show(said.key, change, position_of(next, nullptr, said.accepted), later_than(state, said, giving_way),
                    said.done ? Spans{} : left_by_keeps(context_, device_, state.version, said.key));
    return model;
  };
  AppliesByOutput giving_way;
  TableModel model = taken(&giving_way);
  if (giving_way.empty()) return model;
  TableModel otherwise = taken(nullptr);
  const std::size_t known = left_.size();
  for (const auto& [output, apply] : giving_way) {
    for (const Request* request : model.causes_of_difference(otherwise, output))
      left_.push_back({apply->version, output, request, otherwise});
  }
  return left_.size() > known ? model : otherwise;
}

Spans TableSteps::still_left_by(const Request& apply, const TableState& state) const {
  Spans outputs;
  for (const Left& it : left_) {
    if (it.version == apply.version && state.model.causes_of_difference(it.otherwise, it.output).contains(it.request))
      outputs += it.output;
  }
  return outputs;
}

TableStatePtr TableSteps::take_show(const TableStatePtr& state, const control::TableChange& said) {
  const Lineage& lineage = context_.lineage;
  if (!state->is_blank && lineage.includes(state->version, said.key)) return state;
  TableState next = *state;
  next.is_blank = false;
  next.version = said.key;
  next.show = lineage.show_of(said.key);
  for (const Lineage::Version* each : lineage.all()) {
    if (lineage.includes(said.key, each->id)) next.steps += number_of(TableCause::took_show, each->id);
  }

  const bool is_new = state->is_blank || is_born_again(context_, state->version, said.key, {false, device_});
  if (is_new) next.model = TableModel();
  if (is_new && !state->settings.empty()) {
    next.model.make({.edits = edits_that_give(state->model.settings())}, 0);
    next.model.settle();
  }
  std::set<StreamId> born_again;
  for (const auto& [stream, form] : context_.versions.at(state->show).streams) {
    if (!is_new && is_born_again(context_, state->version, said.key, {true, stream})) born_again.insert(stream);
  }
  const ShowChange change(context_.versions, is_new ? std::nullopt : std::optional(state->show), next.show, device_,
                          born_again);
  next.model = with_show(*state, next, said, change);
  const bool is_first = !effects_.contains(said.key);
  TableStatePtr taken = finish(std::move(next));
  if (!is_first) return taken;

  Effect& effect = effects_.at(said.key);
  effect.earlier_show = state->show;
  effect.after = taken->routes;
  effect.touched = differences(state->routes, taken->routes);
  for (const Feed& feed : state->routes.feeds) {
    if (!is_new && change.alters(feed.stream)) effect.touched += feed.outputs();
  }
  if (!is_new) note_removals(*state, change, effect);
  return taken;
}

void TableSteps::note_removals(const TableState& state, const ShowChange& change, Effect& effect) {
  const auto is_removed = [&](const Feed& feed) { return change.removes_unasked(feed); };
  // A route that the crew has already asked to be rid of, at the earliest safe sample, needs no consent.
  const Feeds wanted = state.model.live_patch(position_of(state, nullptr, std::nullopt));
  std::ranges::copy_if(wanted, std::inserter(effect.removed, effect.removed.end()), is_removed);
  for (const auto& [scene, share] : state.model.scenes()) {
    if (std::ranges::none_of(share->feeds, is_removed)) continue;
    effect.cut_saves += share->saved_by ? number_of(TableCause::took, share->saved_by->head.request) : kEarlierRuns;
  }
}

TableStatePtr TableSteps::finish(TableState next) {
  for (const TableModel::Effect& each : next.model.settle()) {
    const auto [known, is_first] = effects_.try_emplace(each.key, Effect{each.touched, next.routes, each.after});
    if (is_first || context_.lineage.find(each.key)) continue;
    known->second.touched &= each.touched;
    known->second.after += each.after;
  }
  next.routes = next.model.routes();
  // An output that a version has removed keeps its level, while its route plays out.
  next.settings.erase(next.settings.begin(), next.settings.lower_bound(next.model.most_outputs()));
  next.settings.merge(next.model.settings());
  return std::make_shared<TableState>(std::move(next));
}

}  // namespace corvane::checker

#include "checker/running_versions.hpp"

#include <algorithm>

#include "checker/limits.hpp"
#include "checker/passage.hpp"
#include "checker/places.hpp"

namespace corvane::checker {
namespace {

using evidence::BootKind;
using evidence::Deed;
using evidence::VersionId;
using Runs = std::map<TrueTime, Run>;

const Span kAlways{-kForever, kForever};

bool took_effect(const Request& apply) {
  return apply.is_acknowledged() || apply.reply.outcome == control::Outcome::unprotected;
}

bool is_of_another_show(const CheckContext& context, VersionId id) {
  const Lineage::Version* version = context.lineage.find(id);
  return version && version->led_by && context.with_another_show.contains(*version->led_by) &&
         contains(context.with_another_show.at(*version->led_by), version->led.ns);
}

bool has_source(const evidence::Edited& edit) {
  return edit.verb == control::Verb::add || edit.verb == control::Verb::swap || edit.verb == control::Verb::backup;
}

/// When the box had power, and said that it ran a version that `passes`.
Spans times_said(const CheckContext& context, NodeId node, auto passes) {
  Spans times;
  const auto said = context.said_runs.find(node);
  if (said == context.said_runs.end()) return times;
  const NodeHistory& history = context.history.node(node);
  for (const auto& [at, runs] : said->second) {
    const std::optional<std::size_t> life = history.life_at(at);
    if (!life) continue;
    const Span rest = between(at, end_of(history.lives[*life]));
    runs.version != 0 && runs.node != 0 && passes(runs.version) ? times += rest : times -= rest;
  }
  return times;
}

/// When a controller has first been in touch for long enough with a box that runs a version which `passes`.
TrueTime first_heard(const CheckContext& context, TrueTime from, auto passes) {
  TrueTime first = TrueTime::never();
  for (const auto& [node, apart] : context.cut_off)
    first = std::min(first, first_clear(Spans(kAlways) - times_said(context, node, passes) + apart, from, kCatchingUp));
  return first;
}

/// Whether a file, a kept table or a request has given the stream to some output by then.
bool may_be_in_use(const CheckContext& context, StreamId stream, TrueTime by) {
  const auto is_it = [&](StreamId it) { return context.versions.original_of(it) == stream; };
  const auto feeds_it = [&](const auto& each) {
    return std::ranges::any_of(each.second, [&](const Feed& it) { return it.either_source(is_it); });
  };
  const auto patches_it = [&](const auto& each) {
    return std::ranges::any_of(each.second,
                               [&](const evidence::Edited& it) { return has_source(it) && is_it(it.stream); });
  };
  const auto asks_for_it = [&](const Request& request) {
    return request.accepted <= by && !request.was_refused() &&
           (std::ranges::any_of(request.edits, patches_it) ||
            std::ranges::any_of(request.scenes, [&](auto& it) { return std::ranges::any_of(it.second, patches_it); }));
  };
  return !context.kept_tables.empty() || std::ranges::any_of(context.requests.all(), asks_for_it) ||
         std::ranges::any_of(context.versions.all(),
                             [&](const ShowVersion* it) { return std::ranges::any_of(it->routes, feeds_it); });
}

bool is_in_some_table(const CheckContext& context, const Request& request) {
  const auto takes_it = [&](const auto& step) { return step.second.key == request.head.request; };
  return !context.has_table_steps() || std::ranges::any_of(context.table_steps, [&](const auto& box) {
    return std::ranges::any_of(box.second, takes_it);
  });
}

/// Whether `later` takes away a stream or an output that the request may have used, under the version that then led.
bool undoes(const CheckContext& context, const Lineage::Version& later, const Request& request) {
  const evidence::NameKey led = context.lineage.show_of(context.lineage.latest_at(request.accepted));
  const auto cuts = [&](NodeId receiver, StreamId stream, std::int64_t end) {
    const ShowChange change(context.versions, led, later.show, receiver);
    const ShowChange no_change(context.versions, led, led, receiver);
    return change.channels_left(stream) < no_change.channels_left(stream) || change.outputs() < end;
  };
  // These do not name their routes.
  if (request.head.deed == Deed::save_live || request.head.deed == Deed::recall) {
    return std::ranges::any_of(context.versions.at(led).streams, [&](const auto& it) {
      return cuts(0, it.first, 0) && may_be_in_use(context, it.first, request.closed);
    });
  }
  return std::ranges::any_of(request.edits, [&](const auto& each) {
    return std::ranges::any_of(each.second, [&](const evidence::Edited& edit) {
      return has_source(edit) && cuts(each.first, context.versions.original_of(edit.stream), edit.output + 1);
    });
  });
}

/// A store that lacked `version` for that `time` takes it for a fork, if to fetch it would undo what a table took
/// meanwhile. The crew must then keep it.
bool awaits_consent(const CheckContext& context, VersionId version, Span time) {
  const Lineage& lineage = context.lineage;
  return std::ranges::any_of(context.requests.all(), [&](const Request& request) {
    if (!contains(time, request.accepted.ns) || request.was_refused() || lineage.latest_at(request.accepted) == 0 ||
        lineage.includes(lineage.latest_at(request.accepted), version) || !is_in_some_table(context, request))
      return false;
    return std::ranges::any_of(lineage.all(), [&](const Lineage::Version* it) {
      return it->led < start_of(time) && lineage.includes(it->id, version) && undoes(context, *it, request);
    });
  });
}

/// When no controller had `version`, and none was bound to: it could not be fetched, or the show had forked.
Spans times_lost(const CheckContext& context, VersionId version) {
  const auto has_it = [&](VersionId it) { return context.lineage.includes(it, version); };
  std::vector<TrueTime> losses = store_losses(context);
  const Lineage::Version* known = context.lineage.find(version);
  if (!known || !known->led_by) losses.emplace_back();
  Spans times;
  for (const TrueTime loss : losses) {
    if (known && known->led > loss) continue;
    const Span unheard = between(loss, first_heard(context, loss, has_it));
    times += unheard;
    if (!awaits_consent(context, version, unheard)) continue;
    const Spans kept = context.lineage.times_with(version) & between(end_of(unheard), TrueTime::never());
    times += between(loss, kept.empty() ? TrueTime::never() : TrueTime{first(kept)});
  }
  const Spans forked = context.lineage.times_forked_from(version);
  return context.has_separate_stores ? times + forked : times + forked - context.lineage.times_with(version);
}

/// A box that loses its disk, or first comes on, has only that disk or its file to go by until it has caught up.
Spans times_behind(const CheckContext& context, NodeId node, const Spans& apart) {
  const NodeHistory& history = context.history.node(node);
  std::vector<TrueTime> losses = history.lost_disks;
  if (!history.lives.empty()) losses.push_back(start_of(history.lives.front()));
  Spans times;
  for (const TrueTime loss : losses) times += between(loss, first_clear(apart, loss, kCatchingUp));
  return times;
}

TrueTime surely_told(const CheckContext& context, const Request& apply, const Spans& apart) {
  const TrueTime led = std::max(apply.accepted, context.lineage.find(apply.version)->led);
  return std::clamp(first_clear(apart + context.apply_lost.at(&apply), led, kCatchingUp), apply.closed,
                    TrueTime::never());
}

/// As surely_applied(), but for the box on the node's cables, whatever place it has.
TrueTime surely_applied_on(const CheckContext& context, const Request& apply, NodeId cables) {
  if (!took_effect(apply)) return TrueTime::never();
  const ShowVersion& version = context.versions.at(apply.head.scene);
  const std::optional<NodeId> place = other_place_of(context, version, cables, apply.accepted);
  if (!place && cables_of(context, version, cables, apply.accepted) == cables)
    return surely_applied(context, apply, cables);
  if (place && apply.settled.contains(*place)) return apply.closed + 1ms;
  return surely_told(context, apply, out_of_touch(context, cables));
}

Run file_of(const CheckContext& context, NodeId node, TrueTime power_up) {
  const evidence::BootsWith boot = context.versions.boot_at(node, power_up);
  return {0, boot.kind == BootKind::spare ? evidence::kFirstShow : boot.key, boot.kind == BootKind::other_show};
}

/// A box may leave a version only for a descendant that a controller runs. Any other move is left out.
Runs runs_by_its_word(const CheckContext& context, NodeId node) {
  const NodeHistory& history = context.history.node(node);
  const Lineage& lineage = context.lineage;
  Runs runs;
  std::optional<std::size_t> last_life;
  Run last;
  const auto said = context.said_runs.find(node);
  if (said == context.said_runs.end()) return runs;
  for (const auto& [at, word] : said->second) {
    const std::optional<std::size_t> life = history.life_at(at);
    if (!life) continue;
    const TrueTime power_up = start_of(history.lives[*life]);
    const bool is_boot = std::exchange(last_life, life) != life;
    const bool has_lost_its_disk = std::ranges::count(history.lost_disks, power_up) > 0;
    // A box that has been released from its place forgets its settings.
    const bool is_released = word.node == 0 && word.version == 0 && last.version != 0;
    if (is_released && is_boot && !has_lost_its_disk) continue;
    const VersionId version = word.node == 0 && word.version == 0 && !is_boot ? lineage.latest_at(at) : word.version;
    const Run next = version == 0 ? file_of(context, node, power_up)
                                  : Run{version, lineage.show_of(version), is_of_another_show(context, version)};
    const Lineage::Version* known = lineage.find(version);
    if (known && known->led > at) continue;
    if (!is_boot && !last.is_of_another_show && !lineage.includes(version, last.version)) continue;
    // Until its disk is open a box runs nothing, so its first word holds from its power-up.
    runs[is_boot ? power_up : at] = last = next;
  }
  return runs;
}

/// Where the box says that it runs an ancestor of a version that it must have, it is held to that version.
void hold_to(const CheckContext& context, const Request& apply, const Spans& due, NodeId node, Runs& runs) {
  if (runs.empty()) return;
  const bool has_the_node = context.versions.at(apply.head.scene).nodes.contains(node);
  for (const Span span : due& between(runs.begin()->first, TrueTime::never())) {
    for (const TrueTime edge : {start_of(span), end_of(span)})
      runs.try_emplace(edge, std::prev(runs.upper_bound(edge))->second);
    for (auto run = runs.find(start_of(span)); run->first < end_of(span); ++run) {
      const VersionId said = run->second.version;
      if (context.lineage.includes(apply.version, said) && (said != 0 || has_the_node))
        run->second = {apply.version, apply.head.scene};
    }
  }
  runs.erase(TrueTime::never());
  for (auto run = runs.begin(); std::next(run) != runs.end();)
    std::next(run)->second == run->second ? runs.erase(std::next(run)) : ++run;
}

/// A version's forms and latency may be in use from when it is first led until the node surely has a later one.
VersionTimes times_in_use(const CheckContext& context, NodeId node, const Spans& behind) {
  VersionTimes running;
  if (!context.has_table_steps()) {
    for (const evidence::NameKey show : context.versions.keys()) running[show] += between({}, TrueTime::never());
  }
  std::vector<std::pair<const Request*, TrueTime>> applies;
  for (const Request* apply : context.requests.applies())
    applies.emplace_back(apply, surely_applied_on(context, *apply, node));
  const auto add = [&](evidence::NameKey show, TrueTime from) {
    TrueTime until = TrueTime::never();
    for (const auto& [apply, applied] : applies) {
      if (context.lineage.find(apply->version)->led > from && apply->closed < until) until = std::min(until, applied);
    }
    running[show] += between(from, until);
  };
  add(evidence::kFirstShow, {});
  for (const Lineage::Version* version : context.lineage.all()) {
    if (version->led_by && !is_of_another_show(context, version->id)) add(version->show, version->led);
  }
  for (const Span span : behind) {
    for (auto& [version, times] : running) {
      if (!times.empty() && first(times) <= span.upper()) times += span;
    }
  }
  for (const auto& [span, run] : spans_of(context.runs.at(node)))
    running[run.show] += prolonged(Spans(span), kCatchingUp);
  return running;
}

/// Whether the crew was waiting for a keep or a reset then. No controller records those until it has a show.
bool crew_insisted(const CheckContext& context, TrueTime at) {
  return std::ranges::any_of(context.requests.told(), [&](const auto& each) {
    const auto is_its = [&](const Request& it) {
      return it.head.request == each.second.request && it.accepted >= at &&
             (it.head.deed == evidence::Deed::keep || it.head.deed == evidence::Deed::reset);
    };
    return each.first - each.second.took <= at && at <= each.first &&
           std::ranges::any_of(context.requests.all(), is_its);
  });
}

/// A store founds a show only while it hears no box that runs one, unless the crew insists.
void judge_foundings(CheckContext& context) {
  for (const Lineage::Version* version : context.lineage.all()) {
    if (!version->ancestors.empty() || !version->led_by || is_of_another_show(context, version->id)) continue;
    const auto is_earlier = [&](VersionId it) { return it != version->id && !is_of_another_show(context, it); };
    if (first_heard(context, version->led - kCatchingUp, is_earlier) > version->led) continue;
    if (crew_insisted(context, version->led)) continue;
    context.report[Promise::keep].add(
        {version->led, context.name(*version->led_by), "made its file the show, though it could hear the plant's own"});
  }
}

/// Whether a box has run the version or a descendant, or a client was told that one of those is the plant's show.
bool has_left_its_store(const CheckContext& context, VersionId version) {
  const auto has_it = [&](VersionId it) { return context.lineage.includes(it, version); };
  for (const auto& [node, words] : context.said_runs) {
    if (std::ranges::any_of(words, [&](const auto& it) { return has_it(it.second.version); })) return true;
  }
  const auto takes_it = [&](const auto& it) {
    return it.second.cause == control::TableCause::took_show && has_it(it.second.key);
  };
  for (const auto& [node, steps] : context.table_steps) {
    if (std::ranges::any_of(steps, takes_it)) return true;
  }
  return std::ranges::any_of(context.lineage.confirmations(), [&](const auto& it) { return has_it(it.second); });
}

/// Each version that has a parent comes of an apply that was accepted.
void judge_causes(CheckContext& context) {
  for (const Lineage::Version* version : context.lineage.all()) {
    const auto asks_for_it = [&](const Request& it) {
      if (!it.is_apply() || it.head.request != version->request || it.accepted > version->led) return false;
      // A forced apply that only its store has is dropped, once that store learns that another has refused it.
      const bool was_dropped = it.reply.order > 0 && it.asked.switched_off && it.closed > version->led;
      return !it.was_refused() || (was_dropped && !has_left_its_store(context, version->id));
    };
    const auto is_of_this_run = [&](VersionId it) {
      return context.lineage.find(it) && context.lineage.find(it)->led_by;
    };
    const auto is_the_same = [&](VersionId it) {
      return context.lineage.show_of(it) == version->show && context.lineage.find(it)->request == version->request;
    };
    if (version->ancestors.empty() || !std::ranges::all_of(version->ancestors, is_of_this_run) ||
        std::ranges::any_of(version->ancestors, is_the_same) ||
        std::ranges::any_of(context.requests.all(), asks_for_it))
      continue;
    context.report[Promise::keep].add({version->led, "the show", "changed, though no request for that was accepted"});
  }
}

}  // namespace

void match_applies_with_versions(CheckContext& context) {
  std::map<evidence::NameKey, const Lineage::Version*> made;
  for (const Lineage::Version* version : context.lineage.all()) {
    if (version->request != 0) made.emplace(version->request, version);
  }
  for (Request& apply : context.requests.all()) {
    if (!apply.is_apply() || apply.was_refused() || !made.contains(apply.head.request)) continue;
    // After every copy of a version has been lost, a retry makes another. A keep may then join the two.
    const Lineage::Version* version = made.at(apply.head.request);
    const auto stands = [&](const Lineage::Version* it) {
      return context.lineage.includes(context.lineage.latest_at(apply.closed), it->id);
    };
    for (const Lineage::Version* each : context.lineage.all()) {
      if (each->request == apply.head.request && version->led < apply.accepted && each->led <= apply.closed &&
          (!stands(version) || stands(each)))
        version = each;
    }
    apply.version = version->id;
    apply.head.scene = version->show;
  }
  context.requests.list_applies();
}

void work_out_running_versions(CheckContext& context) {
  judge_causes(context);
  for (NodeId node = 0; node < context.node_count(); ++node) {
    if (context.show.nodes[node].role != show::Role::controller) context.cut_off[node] = out_of_touch(context, node);
  }
  std::vector<TrueTime> starts = store_losses(context);
  starts.emplace_back();
  for (const TrueTime at : starts)
    context.show_fetched[at] = first_heard(context, at, [&](VersionId it) { return !is_of_another_show(context, it); });
  for (const Request* apply : context.requests.applies())
    context.apply_lost[apply] = times_lost(context, apply->version);
  for (NodeId node = 0; node < context.node_count(); ++node) context.runs[node] = runs_by_its_word(context, node);
  for (const auto& [node, runs] : context.runs) {
    for (const auto& [from, run] : runs) {
      if (run.version != 0 && !context.version_lost.contains(run.version))
        context.version_lost[run.version] = times_lost(context, run.version);
    }
  }
  if (context.versions.empty()) return;
  judge_foundings(context);
  for (auto& [node, runs] : context.runs) {
    if (context.show.nodes[node].role == show::Role::controller) continue;
    const Spans apart = out_of_touch(context, node) + without_a_version_for(context, node);
    Spans& behind = context.uninformed[node] = times_behind(context, node, apart);
    for (const Request* apply : context.requests.applies()) {
      const Spans without = times_behind(context, node, apart + context.apply_lost.at(apply));
      hold_to(context, *apply, Spans(between(surely_applied_on(context, *apply, node), TrueTime::never())) - without,
              node, runs);
      behind += without;
    }
    context.running[node] = times_in_use(context, node, behind);
  }
}

TrueTime surely_applied(const CheckContext& context, const Request& apply, NodeId node) {
  if (!took_effect(apply)) return TrueTime::never();
  // What a later apply says is switched off is off for this one too.
  const auto ended_the_wait = [&](const Request* it) {
    return it->says_is_off(node) && apply.accepted < it->accepted && it->accepted <= apply.closed;
  };
  if (apply.settled.contains(node) && std::ranges::none_of(context.requests.applies(), ended_the_wait))
    return apply.closed + 1ms;
  const ShowVersion& version = context.versions.at(apply.head.scene);
  const NodeId cables = cables_of(context, version, node, apply.accepted);
  const TrueTime told =
      surely_told(context, apply, out_of_touch(context, cables) + without_a_version_for(context, cables));
  // A spare is told nothing of a version that does not have its name, as when the store has lost its replacement.
  const NodeHistory& history = context.history.node(node);
  const std::optional<std::size_t> life = history.life_at(told);
  const evidence::BootsWith boot =
      life ? context.versions.boot_at(node, start_of(history.lives[*life])) : evidence::BootsWith{};
  const bool is_unknown =
      boot.kind == BootKind::spare && version.nodes.contains(node) && version.nodes.at(node).name != boot.key;
  return is_unknown || !knows_the_box(context, apply.version, node) ? TrueTime::never() : told;
}

bool may_be_beyond_recall(const CheckContext& context, const Request& apply, TrueTime at) {
  if (!contains(context.apply_lost.at(&apply), at.ns)) return false;
  const auto meanwhile = [&](TrueTime loss) { return apply.accepted <= loss && loss <= at; };
  for (NodeId node = 0; node < context.node_count(); ++node) {
    const bool keeps_show = context.is_device(node) || context.is_grandmaster(node);
    if (keeps_show && std::ranges::any_of(context.history.node(node).lost_disks, meanwhile)) return true;
  }
  return false;
}

std::vector<const ShowVersion*> versions_during(const CheckContext& context, NodeId node, Span span) {
  if (context.versions.empty()) return {&context.versions.at(evidence::kFirstShow)};
  std::vector<const ShowVersion*> versions;
  for (const auto& [version, times] : context.running.at(node)) {
    if (intersects(times, span)) versions.push_back(&context.versions.at(version));
  }
  return versions;
}

evidence::NameKey show_before(const CheckContext& context, evidence::VersionId version) {
  const Lineage& lineage = context.lineage;
  return lineage.show_of(lineage.latest_at(lineage.find(version)->led - 1ns));
}

Spans without_a_version_for(const CheckContext& context, NodeId cables) {
  if (!context.cut_off.contains(cables)) return {};
  Spans times;
  for (const auto& [at, fetched] : context.show_fetched)
    times += between(at, std::min(first_clear(context.cut_off.at(cables), at, kFounding), fetched));
  // A store that has heard of a version founds no other.
  for (const auto& [version, lost] : context.version_lost) times += lost;
  times -= context.lineage.times_with(0);
  for (const auto& [span, run] : spans_of(context.runs.at(cables))) {
    if (context.version_lost.contains(run.version)) times += context.version_lost.at(run.version) & span;
  }
  return times;
}

bool knows_the_box(const CheckContext& context, VersionId version, NodeId node) {
  const auto said = context.said_runs.find(node);
  const auto lacks_it = [&](const Lineage::Version* it) {
    return context.lineage.includes(version, it->id) && !context.versions.at(it->show).nodes.contains(node);
  };
  const bool is_first = context.versions.at(evidence::kFirstShow).nodes.contains(node);
  if (said == context.said_runs.end() || (is_first && std::ranges::none_of(context.lineage.all(), lacks_it)))
    return true;
  // A node that is removed and added again gets its old box back only under a name that it has had.
  const auto is_of_an_earlier_birth = [&](const Lineage::Version* it) {
    return context.lineage.includes(version, it->id) && is_born_again(context, it->id, version, {false, node});
  };
  const auto& names = context.versions.at(context.lineage.show_of(version)).node_names;
  const Lineage::Version* namesake = nullptr;
  for (const Lineage::Version* it : context.lineage.all()) {
    const auto& old = context.versions.at(it->show).node_names;
    if (names.contains(node) && old.contains(node) && old.at(node) == names.at(node) && is_of_an_earlier_birth(it) &&
        (!namesake || namesake->led < it->led))
      namesake = it;
  }
  const bool has_an_old_name = !names.contains(node) || (namesake && knows_the_box(context, namesake->id, node));
  return std::ranges::any_of(context.lineage.all(), [&](const Lineage::Version* it) {
    if (!has_an_old_name && is_of_an_earlier_birth(it)) return false;
    const ShowVersion& show = context.versions.at(it->show);
    const auto is_named = [&](const auto& word) {
      return word.second.box == show.node_names.at(node) || word.second.box == show.nodes.at(node).name;
    };
    return context.lineage.includes(version, it->id) && show.nodes.contains(node) &&
           std::ranges::any_of(said->second, is_named);
  });
}

Spans rebirths_of(const CheckContext& context, NodeId cables) {
  Spans instants;
  if (!context.said_runs.contains(cables)) return instants;
  const NodeHistory& history = context.history.node(cables);
  const auto& words = context.said_runs.at(cables);
  for (auto last = words.begin(), next = last; next != words.end(); last = next++) {
    if (last->second.node != next->second.node && history.life_at(last->first) == history.life_at(next->first) &&
        has_a_new_uid(context, cables, cables, last->second.version, next->second.version))
      instants += next->first.ns;
  }
  return instants;
}

bool has_a_new_uid(const CheckContext& context, NodeId cables, NodeId place, VersionId earlier, VersionId later) {
  const auto words = context.said_runs.find(cables);
  if (words == context.said_runs.end() || earlier == 0 || later == 0) return false;
  const auto uid_under = [&](VersionId version) {
    const auto word = std::ranges::find(words->second, version, [](const auto& it) { return it.second.version; });
    return word == words->second.end() ? Uid{} : word->second.node;
  };
  const auto restores_it = [&](const Request* it) {
    return it->restores && context.lineage.includes(later, it->version) &&
           !context.lineage.includes(earlier, it->version) &&
           context.versions.at(it->head.scene).restored.contains(place);
  };
  return uid_under(earlier) != 0 && uid_under(later) != 0 && uid_under(earlier) != uid_under(later) &&
         (is_born_again(context, earlier, later, {false, place}) ||
          !context.versions.at(context.lineage.show_of(earlier)).nodes.contains(place) ||
          std::ranges::any_of(context.requests.applies(), restores_it));
}

namespace {

/// Another sender, other inputs or another file. The evidence does not say which file a stream plays.
bool may_give_another_sound(const CheckContext& context, const Request& apply, StreamId stream) {
  const Lineage::Version* made = context.lineage.find(apply.version);
  const Lineage::Version* before = nullptr;
  for (const Lineage::Version* it : context.lineage.all()) {
    if (made && made->ancestors.contains(it->id) && (!before || it->ancestors.size() > before->ancestors.size()))
      before = it;
  }
  if (!before || !context.versions.at(before->show).streams.contains(stream)) return true;
  const StreamId was = context.versions.at(before->show).streams.at(stream);
  const StreamId is = context.versions.at(apply.head.scene).streams.at(stream);
  if (context.versions.channels_of(was) == 0) return false;
  if (was != is || before->card_inputs.contains(was) != made->card_inputs.contains(is)) return true;
  if (!made->card_inputs.contains(is)) return context.versions.is_always_a_file(is);
  return before->card_inputs.at(was) != made->card_inputs.at(is);
}

}  // namespace

bool is_born_again(const CheckContext& context, VersionId earlier, VersionId later, Lineage::Thing thing) {
  const Lineage& lineage = context.lineage;
  const Lineage::Version* from = lineage.find(earlier);
  const Lineage::Version* to = lineage.find(later);
  if (!to || (from && from->birth_of(thing) == to->birth_of(thing))) return false;
  if (from && !lineage.includes(later, earlier)) return true;
  // A store may give up a show that it has only just founded for the one that the plant already had.
  const auto is_first = [&](VersionId it) { return !lineage.find(it) || lineage.find(it)->ancestors.empty(); };
  if (from && from->ancestors.empty() && std::ranges::count_if(to->ancestors, is_first) > 1) return true;
  return std::ranges::any_of(context.requests.applies(), [&](const Request* apply) {
    if (!lineage.includes(later, apply->version) || lineage.includes(earlier, apply->version)) return false;
    const ShowVersion& between = context.versions.at(apply->head.scene);
    const bool has_it = thing.is_stream ? between.streams.contains(thing.number) : between.nodes.contains(thing.number);
    return !has_it || apply->head.deed == Deed::reset || (from && apply->head.deed == Deed::keep) ||
           (apply->restores && thing.is_stream && may_give_another_sound(context, *apply, thing.number));
  });
}

}  // namespace corvane::checker

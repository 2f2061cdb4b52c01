#include "checker/absences.hpp"

#include <algorithm>

#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/passage.hpp"
#include "checker/places.hpp"
#include "checker/running_versions.hpp"

namespace corvane::checker {
namespace {

using evidence::BootKind;
using evidence::NameKey;

/// A receiver waits this long before it takes a stream from a box that was sending it beside the last.
constexpr Duration kRivalWait = 2100ms;

/// The versions that decide whether a box has a place: the one that it runs, and the controller's if that is not
/// behind.
VersionTimes deciding_versions(const CheckContext& context, NodeId node) {
  const Lineage& lineage = context.lineage;
  if (context.runs.at(node).empty()) return context.running.at(node);
  VersionTimes times;
  const auto leaders = spans_of(lineage.latest());
  for (const auto& [span, run] : spans_of(context.runs.at(node))) {
    times[run.show] +=
        between(start_of(span), first_clear(context.history.node(node).frozen, end_of(span), kSwitchOver));
    for (const auto& [term, version] : leaders) {
      if (run.version == 0 || !lineage.includes(run.version, version))
        times[lineage.show_of(version)] += prolonged(Spans(term & span), kSwitchOver);
    }
  }
  times[evidence::kFirstShow] += between({}, context.runs.at(node).begin()->first);
  return times;
}

Spans times_without(const CheckContext& context, const VersionTimes& running, auto has) {
  Spans times;
  for (const auto& [version, spans] : running) {
    if (!has(context.versions.at(version))) times += spans;
  }
  return times;
}

/// True if `version` gives the node's place to a spare that the run has. A box that does not exist excuses nothing.
bool replaces_first_box(const CheckContext& context, const ShowVersion& version, NodeId node) {
  const auto& first = context.versions.at(evidence::kFirstShow).nodes;
  if (!version.nodes.contains(node) || !first.contains(node)) return false;
  const NameKey box = version.nodes.at(node).name;
  const auto is_that_spare = [&](const auto& it) { return it.second.kind == BootKind::spare && it.second.key == box; };
  const auto has_it = [&](const auto& it) {
    return std::ranges::any_of(context.versions.boots_of(it.first), is_that_spare);
  };
  return box != version.node_names.at(node) && box != first.at(node).name &&
         (std::ranges::any_of(first, has_it) || std::ranges::any_of(version.nodes, has_it));
}

/// True if `version` gives the node's place to a name that is neither the node's nor that of any box.
bool names_no_box(const CheckContext& context, const ShowVersion& version, NodeId node) {
  const auto& first = context.versions.at(evidence::kFirstShow).nodes;
  const NameKey box = version.nodes.at(node).name;
  // Another node's first box exists if no spare has followed it, and is free if `version` fills its place otherwise.
  const auto is_spare = [](const auto& boot) { return boot.second.kind == BootKind::spare; };
  const auto gives_it_up = [&](const auto& it) {
    return it.second.name == box && version.nodes.contains(it.first) &&
           replaces_first_box(context, version, it.first) &&
           std::ranges::none_of(context.versions.boots_of(it.first), is_spare);
  };
  return first.contains(node) && box != version.node_names.at(node) && box != first.at(node).name &&
         std::ranges::none_of(first, gives_it_up) && !replaces_first_box(context, version, node);
}

/// A spare is in the show only while the show names it as the node's box, and the first box only while it names none.
Spans absences_of(const CheckContext& context, NodeId node, const VersionTimes& running) {
  Spans times = times_without(context, running, [&](const ShowVersion& it) { return it.nodes.contains(node); });
  const Spans replaced =
      times_without(context, running, [&](const ShowVersion& it) { return !replaces_first_box(context, it, node); });
  for (const auto& [term, version] : spans_of(context.lineage.latest())) {
    if (!knows_the_box(context, version, node)) times += term;
  }
  bool is_first_box = true;
  for (const Span life : context.history.node(node).lives) {
    const evidence::BootsWith boot = context.versions.boot_at(node, start_of(life));
    is_first_box &= boot.kind != BootKind::spare;
    if (is_first_box) times += life & replaced;
    if (boot.kind != BootKind::spare) continue;
    times +=
        life & times_without(context, running, [&](const ShowVersion& it) {
          return it.nodes.contains(node) && (it.nodes.at(node).name == boot.key || names_no_box(context, it, node));
        });
  }
  return times;
}

std::vector<Stay> stays_of(const CheckContext& context, NodeId cables, const VersionTimes& running) {
  std::map<std::optional<NodeId>, Spans> by_place;
  for (const Span life : context.history.node(cables).lives) {
    for (const auto& [version, times] : running)
      by_place[other_place_of(context, context.versions.at(version), cables, start_of(life))] += times & life;
  }
  std::vector<Stay> stays;
  for (const auto& [place, times] : by_place) {
    if (!place || times.empty()) continue;
    Stay& stay = stays.emplace_back(Stay{cables, *place, times, times});
    for (const auto& [other, others_times] : by_place) {
      if (other != place) stay.must -= others_times;
    }
  }
  return stays;
}

/// A box in another's place is absent only while it may be moving. It sends none of its own node's streams there.
/// One whose place has gone to a box on other cables is absent unless it has another.
Spans follow_box(CheckContext& context, NodeId cables, const VersionTimes& running) {
  Spans absent = absences_of(context, cables, running);
  for (const Span life : context.history.node(cables).lives) {
    for (const auto& [version, all] : running) {
      const Spans times = all & life;
      if (!times.empty() && cables_of(context, context.versions.at(version), cables, TrueTime{first(times)}) != cables)
        absent += times;
    }
  }
  for (const Stay& stay : stays_of(context, cables, running)) {
    absent = absent + stay.may - stay.must;
    for (const show::Stream& stream : context.show.streams) {
      if (stream.sender == cables) context.not_in_show[stream.media.id] += stay.may;
    }
    context.versions.add_latencies_of(stay.place, cables);
    context.stays.push_back(stay);
  }
  return absent;
}

bool has_met_a_controller(const CheckContext& context, NodeId node, TrueTime at) {
  const auto confirmed = [&](const Request& it) {
    return it.is_acknowledged() && it.closed < at && it.settled.contains(node);
  };
  return first_clear(out_of_touch(context, node), TrueTime{}, kFounding + kCatchingUp) <= at ||
         std::ranges::any_of(context.requests.all(), confirmed);
}

/// A box that has never met a controller has only its file to go by. So has one with a file of another show.
void note_boots_without_a_table(CheckContext& context, NodeId node) {
  for (const auto& [at, boot] : context.versions.boots_of(node)) {
    if (boot.kind == BootKind::other_show || !has_met_a_controller(context, node, at))
      context.history.note_disk(node, {show::DiskState::empty}, at);
  }
}

/// False if some controller has had time to store a show since the store was last lost.
bool may_have_no_show(const CheckContext& context, TrueTime at) {
  TrueTime lost;
  for (const TrueTime loss : store_losses(context)) {
    if (loss <= at) lost = std::max(lost, loss);
  }
  return first_clear(Spans(between({}, TrueTime::never())) - context.lineage.times_with(0), lost, kFirstCommit) > at;
}

/// A controller refuses a store of another show than its file's. A store with no show takes its file's.
void note_other_shows(CheckContext& context, NodeId controller) {
  const NodeHistory& history = context.history.node(controller);
  const bool owns_store = controllers_of(context.show).size() == 1 || context.has_separate_stores;
  bool other_store = false;
  for (const Span life : history.lives) {
    const TrueTime at = start_of(life);
    const bool other_file = context.versions.boot_at(controller, at).kind == BootKind::other_show;
    if (owns_store && history.disks.contains(at) && history.disks.at(at) != show::DiskState::older)
      other_store = history.disks.at(at) == show::DiskState::foreign;
    other_store |= other_file && may_have_no_show(context, at);
    if (other_file || other_store) context.history.note_not_in_show(controller, Spans(life));
    if (other_file) context.with_another_show[controller] += life;
  }
}

/// A box that runs another show, by its file or by a controller's, stays there until it has met its own show's.
void note_times_in_another_show(CheckContext& context, NodeId node) {
  for (const auto& [span, run] : spans_of(context.runs.at(node))) {
    if (!run.is_of_another_show) continue;
    const Spans apart = context.cut_off.at(node) + without_a_version_for(context, node);
    context.history.note_not_in_show(node,
                                     Spans(between(start_of(span), first_clear(apart, start_of(span), kCatchingUp))));
    if (run.version != 0) context.history.note_disk(node, {show::DiskState::empty}, start_of(span));
  }
}

/// While the keys that every node starts with are retired.
Span with_new_keys(const CheckContext& context) { return between(context.requests.keys_retired(), TrueTime::never()); }

/// New keys are kept on the disk, so a node that loses it has only its first.
void note_lost_keys(CheckContext& context) {
  for (NodeId node = 0; node < context.node_count() && !is_empty(with_new_keys(context)); ++node) {
    if (context.show.nodes[node].role == show::Role::controller) continue;
    for (const TrueTime loss : context.history.node(node).lost_disks) {
      const Spans fetching(between(
          loss, first_clear(out_of_touch(context, node) + without_a_version_for(context, node), loss, kCatchingUp)));
      context.history.note_without_keys(node, fetching & with_new_keys(context));
    }
  }
}

}  // namespace

Spans times_not_sent(const CheckContext& context, StreamId stream, NodeId cables) {
  for (const Stay& stay : context.stays) {
    if (stay.cables != cables || stay.place != context.show.streams[stream].sender) continue;
    const auto has_it = [&](const ShowVersion& version) { return context.versions.has(version, stream); };
    return Spans(between({}, TrueTime::never())) - stay.must + prolonged(stay.may - stay.must, kRivalWait) +
           times_without(context, deciding_versions(context, cables), has_it);
  }
  return context.not_in_show.contains(stream) ? context.not_in_show.at(stream) : Spans{};
}

void work_out_absences(CheckContext& context) {
  for (const NodeId controller : controllers_of(context.show)) note_other_shows(context, controller);
  for (NodeId node = 0; node < context.node_count(); ++node) {
    if (context.show.nodes[node].role != show::Role::controller) note_boots_without_a_table(context, node);
  }
  work_out_running_versions(context);
  note_lost_keys(context);
  if (context.versions.empty()) return;
  std::map<NodeId, VersionTimes> running;
  for (const auto& [node, times] : context.running) {
    running[node] = deciding_versions(context, node);
    note_times_in_another_show(context, node);
  }
  for (const show::Stream& stream : context.show.streams) {
    const auto has_it = [&](const ShowVersion& version) { return context.versions.has(version, stream.media.id); };
    context.not_in_show[stream.media.id] = times_without(context, running[stream.sender], has_it);
  }
  for (const auto& [node, times] : running) {
    const Spans absent = follow_box(context, node, times);
    // A switch that the show lacks forwards all the same, but it is given no new key.
    if (context.show.nodes[node].role == show::Role::network_switch) {
      context.history.note_without_keys(node, absent & with_new_keys(context));
    } else {
      context.history.note_not_in_show(node, absent);
    }
    context.uninformed[node] += context.history.node(node).not_in_show;
  }
}

}  // namespace corvane::checker

#include "audit/absences.hpp"

#include <algorithm>

#include "audit/limits.hpp"
#include "audit/passage.hpp"

namespace corvane::audit {
namespace {

using evidence::BootKind;
using evidence::NameKey;

/// When a node may be running each version.
using VersionTimes = std::map<NameKey, Spans>;

NameKey version_before(const Hearing& hearing, const Request& apply) {
  NameKey before = evidence::kFirstShow;
  for (const Request* earlier : hearing.requests.applies()) {
    if (earlier->head.request == apply.head.request) break;
    before = earlier->head.scene;
  }
  return before;
}

/// Every version from the last that was acknowledged before `request`. None, unless the store was lost by `until`.
std::set<NameKey> versions_after_a_loss(const Hearing& hearing, const Request& request, TrueTime until) {
  if (std::ranges::none_of(store_losses(hearing), [&](TrueTime loss) { return loss <= until; })) return {};
  std::set<NameKey> versions{evidence::kFirstShow};
  for (const Request* earlier : hearing.requests.applies()) {
    if (earlier == &request || earlier->accepted > request.accepted) break;
    if (earlier->is_acknowledged() && earlier->closed <= request.accepted) versions.clear();
    versions.insert(earlier->head.scene);
  }
  return versions;
}

/// A store that is old or empty has its show back once it has heard every node that could be keeping a copy.
Spans store_behind(const Hearing& hearing) {
  Spans times;
  for (const TrueTime loss : store_losses(hearing)) {
    for (const auto& [node, member] : hearing.versions.at(evidence::kFirstShow).nodes) {
      if (hearing.is_device(node)) times += between(loss, first_clear(out_of_touch(hearing, node), loss, kCatchingUp));
    }
  }
  return times;
}

/// A version lasts from its apply until the node surely has a later one.
VersionTimes times_by_applies(const Hearing& hearing, NodeId node) {
  VersionTimes running;
  TrueTime replaced = TrueTime::never();
  const std::vector<const Request*>& applies = hearing.requests.applies();
  for (auto apply = applies.rbegin(); apply != applies.rend(); ++apply) {
    running[(*apply)->head.scene] += between((*apply)->accepted, replaced);
    replaced = std::min(replaced, surely_applied(hearing, **apply, node));
  }
  running[evidence::kFirstShow] += between({}, replaced);
  return running;
}

/// With a new, old or empty disk, a node may run any earlier version, or its file, until it has caught up.
void add_times_by_boots(const Hearing& hearing, NodeId node, const Spans& store_is_behind, VersionTimes& running) {
  const NodeHistory& history = hearing.history.node(node);
  std::vector<TrueTime> losses = history.lost_disks;
  if (!history.lives.empty()) losses.push_back(start_of(history.lives.front()));
  const Spans apart = out_of_touch(hearing, node) + store_is_behind;
  for (const TrueTime loss : losses) {
    const Span behind = between(loss, first_clear(apart, loss, kCatchingUp));
    for (auto& [version, times] : running) {
      if (!times.empty() && first(times) <= behind.upper()) times += behind;
    }
    for (const auto& [at, boot] : hearing.versions.boots_of(node)) {
      if (boot.kind == BootKind::file && at < end_of(behind)) running[boot.key] += behind;
    }
  }
}

Spans times_without(const Hearing& hearing, const VersionTimes& running, auto has) {
  Spans times;
  for (const auto& [version, spans] : running) {
    if (!has(hearing.versions.at(version))) times += spans;
  }
  return times;
}

/// A spare is in the show only while the show names it as the node's box.
Spans absences_of(const Hearing& hearing, NodeId node, const VersionTimes& running) {
  Spans times = times_without(hearing, running, [&](const ShowVersion& it) { return it.nodes.contains(node); });
  for (const Span life : hearing.history.node(node).lives) {
    const evidence::BootsWith boot = hearing.versions.boot_at(node, start_of(life));
    if (boot.kind != BootKind::spare) continue;
    times += life & times_without(hearing, running, [&](const ShowVersion& it) {
               return it.nodes.contains(node) && it.nodes.at(node).name == boot.key;
             });
  }
  return times;
}

bool has_met_a_controller(const Hearing& hearing, NodeId node, TrueTime at) {
  const auto confirmed = [&](const Request& it) {
    return it.is_acknowledged() && it.closed < at && it.settled.contains(node);
  };
  return first_clear(out_of_touch(hearing, node), TrueTime{}, kCatchingUp) <= at ||
         std::ranges::any_of(hearing.requests.all(), confirmed);
}

/// A box that has never met a controller has only its file to go by. So has one with a file of another show, until a
/// controller has told it which show this is.
void note_boots_without_a_table(Hearing& hearing, NodeId node, const Spans& store_is_behind) {
  for (const auto& [at, boot] : hearing.versions.boots_of(node)) {
    if (boot.kind != BootKind::other_show && has_met_a_controller(hearing, node, at)) continue;
    hearing.history.note_disk(node, {show::DiskState::empty}, at);
    if (boot.kind != BootKind::other_show) continue;
    const Spans apart = out_of_touch(hearing, node) + store_is_behind;
    hearing.history.note_not_in_show(node, Spans(between(at, first_clear(apart, at, kCatchingUp))));
  }
}

}  // namespace

TrueTime surely_applied(const Hearing& hearing, const Request& apply, NodeId node) {
  if (!apply.is_acknowledged() && apply.reply.outcome != routing::Outcome::unprotected) return TrueTime::never();
  if (apply.settled.contains(node)) return apply.closed + 1ms;
  return std::clamp(first_clear(out_of_touch(hearing, node), apply.accepted, kCatchingUp), apply.closed,
                    TrueTime::never());
}

StreamId present_form_of(const Hearing& hearing, StreamId stream, TrueTime at) {
  StreamId form = stream;
  for (const Request* apply : hearing.requests.applies()) {
    if (apply->accepted >= at) break;
    const auto& streams = hearing.versions.at(apply->head.scene).streams;
    const auto found = streams.find(hearing.versions.original_of(stream));
    // An apply that was never acknowledged may have been lost, so it counts only if the controller went by it.
    if (found != streams.end() && (apply->is_acknowledged() || found->second == stream)) form = found->second;
  }
  return form;
}

std::set<StreamId> undone_to(const Hearing& hearing, StreamId stream, const Request& request) {
  std::set<StreamId> forms;
  if (hearing.requests.applies().empty()) return forms;
  for (const NameKey version : versions_after_a_loss(hearing, request, request.closed)) {
    const auto& streams = hearing.versions.at(version).streams;
    const auto found = streams.find(hearing.versions.original_of(stream));
    if (found != streams.end() && found->second != stream) forms.insert(found->second);
  }
  return forms;
}

ShowChange change_made_by(const Hearing& hearing, const Request& apply, NodeId receiver) {
  return {hearing.show, hearing.versions, version_before(hearing, apply), apply.head.scene, receiver};
}

std::vector<ShowChange> other_changes_made_by(const Hearing& hearing, const Request& apply, NodeId receiver) {
  std::vector<ShowChange> changes;
  const std::set<NameKey> versions = versions_after_a_loss(hearing, apply, apply.accepted);
  // Only the receiver's routes in the earlier file make one change differ from another.
  const auto routes_in = [&](NameKey version) { return hearing.versions.at(version).patch_of(receiver).feeds; };
  std::set<std::set<Feed>> seen{routes_in(version_before(hearing, apply))};
  for (const NameKey version : versions) {
    if (seen.insert(routes_in(version)).second)
      changes.emplace_back(hearing.show, hearing.versions, version, apply.head.scene, receiver);
  }
  return changes;
}

bool is_in_both_shows(const Hearing& hearing, const Request& apply, NodeId node) {
  return hearing.versions.at(version_before(hearing, apply)).nodes.contains(node) &&
         hearing.versions.at(apply.head.scene).nodes.contains(node);
}

bool is_a_stranger(const Hearing& hearing, NodeId node) {
  const auto adds_it = [&](const Request* apply) {
    return apply->is_acknowledged() && hearing.versions.at(apply->head.scene).nodes.contains(node);
  };
  return !hearing.versions.at_start(node) && std::ranges::none_of(hearing.requests.applies(), adds_it);
}

// The lab's switches are built with every cable and are never told of an apply, so they are never absent.
void work_out_absences(Hearing& hearing) {
  if (hearing.versions.empty()) return;
  const Spans store_is_behind = store_behind(hearing);
  for (NodeId node = 0; node < hearing.node_count(); ++node) note_boots_without_a_table(hearing, node, store_is_behind);
  std::map<NodeId, VersionTimes> running;
  for (NodeId node = 0; node < hearing.node_count(); ++node) {
    if (!hearing.is_device(node) && !hearing.is_grandmaster(node)) continue;
    running[node] = times_by_applies(hearing, node);
    add_times_by_boots(hearing, node, store_is_behind, running[node]);
  }
  for (const show::Stream& stream : hearing.show.streams) {
    const auto has_it = [&](const ShowVersion& version) { return hearing.versions.has(version, stream.media.id); };
    hearing.not_in_show[stream.media.id] = times_without(hearing, running[stream.sender], has_it);
  }
  for (const auto& [node, times] : running) hearing.history.note_not_in_show(node, absences_of(hearing, node, times));
}

}  // namespace corvane::audit

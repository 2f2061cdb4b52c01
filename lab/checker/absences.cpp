#include "checker/absences.hpp"

#include <algorithm>

#include "checker/first_files.hpp"
#include "checker/limits.hpp"
#include "checker/outages.hpp"
#include "checker/passage.hpp"
#include "checker/places.hpp"

namespace corvane::checker {
namespace {

using evidence::BootKind;
using evidence::NameKey;

/// A receiver waits this long before it takes a stream from a box that was sending it beside the last.
constexpr Duration kRivalWait = 2100ms;

/// A box that is in touch has moved by then, even if the apply still waits for another node.
constexpr Duration kMoving = 3s;

NameKey version_before(const CheckContext& hearing, const Request& apply) {
  NameKey before = evidence::kFirstShow;
  for (const Request* earlier : hearing.requests.applies()) {
    if (earlier->head.request == apply.head.request) break;
    before = earlier->head.scene;
  }
  return before;
}

/// When a store that was `lost` after `apply` has first heard a node that surely has that version.
TrueTime fetched_again(const CheckContext& hearing, const Request& apply, TrueTime lost) {
  TrueTime first = TrueTime::never();
  for (const auto& [node, member] : hearing.versions.at(apply.head.scene).nodes) {
    if (!hearing.is_device(node) && !hearing.is_grandmaster(node)) continue;
    const TrueTime heard = first_clear(out_of_touch(hearing, node), lost, kCatchingUp);
    const auto meanwhile = [&](TrueTime loss) { return apply.accepted <= loss && loss <= heard; };
    if (surely_applied(hearing, apply, node) <= lost &&
        std::ranges::none_of(hearing.history.node(node).lost_disks, meanwhile))
      first = std::min(first, heard);
  }
  return first;
}

Spans times_lost(const CheckContext& hearing, const Request& apply) {
  Spans times;
  for (const TrueTime loss : store_losses(hearing)) {
    if (apply.accepted < loss) times += between(loss, fetched_again(hearing, apply, loss));
  }
  return times;
}

/// Every version from the last that was acknowledged before `apply`, and the controller's file if that may be serving
/// as the show. None, unless the store had been lost by then, or had begun with such a file.
std::set<NameKey> versions_after_a_loss(const CheckContext& hearing, const Request& apply, bool is_behind) {
  std::set<NameKey> versions{evidence::kFirstShow};
  TrueTime settled;
  for (const Request* earlier : hearing.requests.applies()) {
    if (earlier == &apply) break;
    if (earlier->is_acknowledged() && earlier->closed <= apply.accepted &&
        !(is_behind && contains(hearing.apply_lost.at(earlier), apply.accepted.ns))) {
      versions.clear();
      settled = earlier->accepted;
    }
    versions.insert(earlier->head.scene);
  }
  // An apply that was never answered may also have gone with a controller that died before it was saved.
  const auto was_lost = [&](const Request* earlier) {
    const Span since = between(earlier->accepted, apply.accepted);
    const auto was_out = [&](NodeId controller) { return intersects(outages_of(hearing, controller), since); };
    return earlier->closed == TrueTime::never() && earlier->accepted >= settled && earlier->accepted < apply.accepted &&
           (controllers_of(hearing.show).size() > 1 || std::ranges::any_of(controllers_of(hearing.show), was_out));
  };
  if (std::ranges::none_of(store_losses(hearing), [&](TrueTime loss) { return loss <= apply.accepted; }) &&
      std::ranges::none_of(hearing.requests.applies(), was_lost))
    versions.clear();
  for (const FirstFile& file : hearing.first_files) {
    if (file.is_of_another_show) continue;
    if (start_of(file.span) >= settled && start_of(file.span) <= apply.accepted) versions.insert(file.show);
  }
  return versions;
}

bool took_effect(const Request& apply) {
  return apply.is_acknowledged() || apply.reply.outcome == control::Outcome::unprotected;
}

TrueTime surely_told(const Request& apply, const Spans& apart) {
  return std::clamp(first_clear(apart, apply.accepted, kCatchingUp), apply.closed, TrueTime::never());
}

/// Never, if the apply may not have been saved, or may be lost with the store.
TrueTime surely_moved(const CheckContext& hearing, const Request& pending, NodeId cables) {
  const TrueTime moved = pending.accepted + kMoving;
  const auto is_later = [&](TrueTime loss) { return loss >= pending.accepted; };
  const bool in_doubt = pending.closed <= moved || std::ranges::any_of(store_losses(hearing), is_later) ||
                        intersects(hearing.cut_off.at(cables), between(pending.accepted, moved));
  return in_doubt ? TrueTime::never() : moved;
}

/// As surely_applied(), but for the box on the node's cables, whatever place it has.
TrueTime surely_applied_on(const CheckContext& hearing, const Request& apply, NodeId cables) {
  const std::optional<NodeId> place =
      other_place_of(hearing, hearing.versions.at(apply.head.scene), cables, apply.accepted);
  if (!place) return surely_applied(hearing, apply, cables);
  const TrueTime moved = surely_moved(hearing, apply, cables);
  if (!took_effect(apply)) return moved;
  return std::min(
      moved, apply.settled.contains(*place) ? apply.closed + 1ms : surely_told(apply, out_of_touch(hearing, cables)));
}

/// A version lasts from its apply until the node surely has a later one.
VersionTimes times_by_applies(const CheckContext& hearing, NodeId node) {
  VersionTimes running;
  TrueTime replaced = TrueTime::never();
  const std::vector<const Request*>& applies = hearing.requests.applies();
  for (auto apply = applies.rbegin(); apply != applies.rend(); ++apply) {
    running[(*apply)->head.scene] += between((*apply)->accepted, replaced);
    replaced = std::min(replaced, surely_applied_on(hearing, **apply, node));
  }
  running[evidence::kFirstShow] += between({}, replaced);
  for (const FirstFile& file : hearing.first_files) {
    if (file.holders.contains(node)) continue;
    TrueTime until = end_of(file.span);
    if (until < TrueTime::never()) until = first_clear(out_of_touch(hearing, node), until, kCatchingUp);
    for (const Request* apply : applies) {
      if (apply->accepted > start_of(file.span)) until = std::min(until, surely_applied(hearing, *apply, node));
    }
    running[file.show] += between(start_of(file.span), until);
  }
  return running;
}

/// With a new, old or empty disk, a node may run any earlier version, or its file, until it has caught up.
void add_times_by_boots(CheckContext& hearing, NodeId node, const Spans& store_is_behind, VersionTimes& running) {
  const NodeHistory& history = hearing.history.node(node);
  std::vector<TrueTime> losses = history.lost_disks;
  if (!history.lives.empty()) losses.push_back(start_of(history.lives.front()));
  const Spans apart = out_of_touch(hearing, node) + store_is_behind;
  Spans& uninformed = hearing.uninformed[node];
  for (const TrueTime loss : losses) {
    const Span behind = between(loss, first_clear(apart, loss, kCatchingUp));
    uninformed += behind;
    for (auto& [version, times] : running) {
      if (!times.empty() && first(times) <= behind.upper()) times += behind;
    }
    for (const auto& [at, boot] : hearing.versions.boots_of(node)) {
      if (boot.kind == BootKind::file && at < end_of(behind)) running[boot.key] += behind;
    }
  }
}

Spans times_without(const CheckContext& hearing, const VersionTimes& running, auto has) {
  Spans times;
  for (const auto& [version, spans] : running) {
    if (!has(hearing.versions.at(version))) times += spans;
  }
  return times;
}

/// True if `version` gives the node's place to a spare that the run has. A box that does not exist excuses nothing.
bool replaces_first_box(const CheckContext& hearing, const ShowVersion& version, NodeId node) {
  const auto& first = hearing.versions.at(evidence::kFirstShow).nodes;
  if (!version.nodes.contains(node) || !first.contains(node)) return false;
  const NameKey box = version.nodes.at(node).name;
  const auto is_that_spare = [&](const auto& it) { return it.second.kind == BootKind::spare && it.second.key == box; };
  const auto has_it = [&](const auto& it) {
    return std::ranges::any_of(hearing.versions.boots_of(it.first), is_that_spare);
  };
  return box != version.node_names.at(node) && box != first.at(node).name &&
         (std::ranges::any_of(first, has_it) || std::ranges::any_of(version.nodes, has_it));
}

/// True if `version` gives the node's place to a name that is neither the node's nor that of any box.
bool names_no_box(const CheckContext& hearing, const ShowVersion& version, NodeId node) {
  const auto& first = hearing.versions.at(evidence::kFirstShow).nodes;
  const NameKey box = version.nodes.at(node).name;
  // Another node's first box exists if no spare has followed it, and is free if `version` fills its place otherwise.
  const auto is_spare = [](const auto& boot) { return boot.second.kind == BootKind::spare; };
  const auto gives_it_up = [&](const auto& it) {
    return it.second.name == box && version.nodes.contains(it.first) &&
           replaces_first_box(hearing, version, it.first) &&
           std::ranges::none_of(hearing.versions.boots_of(it.first), is_spare);
  };
  return first.contains(node) && box != version.node_names.at(node) && box != first.at(node).name &&
         std::ranges::none_of(first, gives_it_up) && !replaces_first_box(hearing, version, node);
}

/// A spare is in the show only while the show names it as the node's box, and the first box only while it names none.
Spans absences_of(const CheckContext& hearing, NodeId node, const VersionTimes& running) {
  Spans times = times_without(hearing, running, [&](const ShowVersion& it) { return it.nodes.contains(node); });
  const Spans replaced =
      times_without(hearing, running, [&](const ShowVersion& it) { return !replaces_first_box(hearing, it, node); });
  bool is_first_box = true;
  for (const Span life : hearing.history.node(node).lives) {
    const evidence::BootsWith boot = hearing.versions.boot_at(node, start_of(life));
    is_first_box &= boot.kind != BootKind::spare;
    if (is_first_box) times += life & replaced;
    if (boot.kind != BootKind::spare) continue;
    times +=
        life & times_without(hearing, running, [&](const ShowVersion& it) {
          return it.nodes.contains(node) && (it.nodes.at(node).name == boot.key || names_no_box(hearing, it, node));
        });
  }
  return times;
}

std::vector<Stay> stays_of(const CheckContext& hearing, NodeId cables, const VersionTimes& running) {
  std::map<std::optional<NodeId>, Spans> by_place;
  for (const Span life : hearing.history.node(cables).lives) {
    for (const auto& [version, times] : running)
      by_place[other_place_of(hearing, hearing.versions.at(version), cables, start_of(life))] += times & life;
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
Spans follow_box(CheckContext& hearing, NodeId cables, Spans absent) {
  for (const auto& [version, times] : hearing.running.at(cables)) {
    if (!times.empty() && cables_of(hearing, hearing.versions.at(version), cables, TrueTime{first(times)}) != cables)
      absent += times;
  }
  for (const Stay& stay : stays_of(hearing, cables, hearing.running.at(cables))) {
    absent = absent + stay.may - stay.must;
    for (const show::Stream& stream : hearing.show.streams) {
      if (stream.sender == cables) hearing.not_in_show[stream.media.id] += stay.may;
    }
    hearing.stays.push_back(stay);
  }
  return absent;
}

bool has_met_a_controller(const CheckContext& hearing, NodeId node, TrueTime at) {
  const auto confirmed = [&](const Request& it) {
    return it.is_acknowledged() && it.closed < at && it.settled.contains(node);
  };
  return first_clear(out_of_touch(hearing, node), TrueTime{}, kCatchingUp) <= at ||
         std::ranges::any_of(hearing.requests.all(), confirmed);
}

/// A box that has never met a controller has only its file to go by. So has one with a file of another show, until a
/// controller has told it which show this is.
void note_boots_without_a_table(CheckContext& hearing, NodeId node, const Spans& store_is_behind) {
  for (const auto& [at, boot] : hearing.versions.boots_of(node)) {
    if (boot.kind != BootKind::other_show && has_met_a_controller(hearing, node, at)) continue;
    hearing.history.note_disk(node, {show::DiskState::empty}, at);
    if (boot.kind != BootKind::other_show) continue;
    const Spans apart = out_of_touch(hearing, node) + store_is_behind;
    hearing.history.note_not_in_show(node, Spans(between(at, first_clear(apart, at, kCatchingUp))));
  }
}

/// While the keys that every node starts with are retired.
Span with_new_keys(const CheckContext& hearing) { return between(hearing.requests.keys_retired(), TrueTime::never()); }

/// New keys are kept on the disk, so a node that loses it has only its first.
void note_lost_keys(CheckContext& hearing) {
  for (NodeId node = 0; node < hearing.node_count() && !is_empty(with_new_keys(hearing)); ++node) {
    if (hearing.show.nodes[node].role == show::Role::controller) continue;
    for (const TrueTime loss : hearing.history.node(node).lost_disks) {
      const Spans fetching(between(loss, first_clear(out_of_touch(hearing, node), loss, kCatchingUp)));
      hearing.history.note_without_keys(node, fetching & with_new_keys(hearing));
    }
  }
}

/// Whether the store was lost after the last apply that had `node`, and before one that took it away was acknowledged.
/// A store that has never known a node does not tell it to stop.
bool may_be_forgotten(const CheckContext& hearing, NodeId node, const Request& apply) {
  Span last_known;
  for (const Request* earlier : hearing.requests.applies()) {
    if (hearing.versions.at(earlier->head.scene).nodes.contains(node)) {
      last_known = between(earlier->accepted, TrueTime::never());
    } else if (end_of(last_known) == TrueTime::never() && (earlier->is_acknowledged() || earlier == &apply)) {
      last_known = between(start_of(last_known), earlier->accepted);
    }
    if (earlier == &apply) break;
  }
  const auto within = [&](TrueTime loss) { return contains(last_known, loss.ns); };
  const auto still_lost = [&](const Request* it) {
    return it->accepted == start_of(last_known) &&
           (!it->is_acknowledged() || contains(times_lost(hearing, *it), last_known.upper()));
  };
  return !hearing.versions.at_start(node) && std::ranges::any_of(store_losses(hearing), within) &&
         std::ranges::any_of(hearing.requests.applies(), still_lost);
}

}  // namespace

TrueTime surely_applied(const CheckContext& hearing, const Request& apply, NodeId node) {
  if (!took_effect(apply)) return TrueTime::never();
  if (apply.settled.contains(node)) return apply.closed + 1ms;
  Spans apart = out_of_touch(hearing, node);
  const NodeId cables = cables_of(hearing, hearing.versions.at(apply.head.scene), node, apply.accepted);
  if (cables != node) apart += out_of_touch(hearing, cables);
  const TrueTime told = surely_told(apply, apart);
  // A spare is told nothing of a version that does not have its name, as when the store has lost its replacement.
  const NodeHistory& history = hearing.history.node(node);
  const std::optional<std::size_t> life = history.life_at(told);
  const evidence::BootsWith boot =
      life ? hearing.versions.boot_at(node, start_of(history.lives[*life])) : evidence::BootsWith{};
  const auto& nodes = hearing.versions.at(apply.head.scene).nodes;
  const bool is_unknown = boot.kind == BootKind::spare && nodes.contains(node) && nodes.at(node).name != boot.key;
  return is_unknown || (!nodes.contains(node) && may_be_forgotten(hearing, node, apply)) ? TrueTime::never() : told;
}

std::vector<const ShowVersion*> versions_during(const CheckContext& hearing, NodeId node, Span span) {
  if (hearing.versions.empty()) return {&hearing.versions.at(evidence::kFirstShow)};
  std::vector<const ShowVersion*> versions;
  for (const auto& [version, times] : hearing.running.at(node)) {
    if (intersects(times, span)) versions.push_back(&hearing.versions.at(version));
  }
  return versions;
}

std::vector<const Request*> applies_during(const CheckContext& hearing, const Request& request) {
  std::vector<const Request*> applies;
  for (const Request* apply : hearing.requests.applies()) {
    if (apply != &request && request.first_asked <= apply->accepted && apply->accepted <= request.closed)
      applies.push_back(apply);
  }
  return applies;
}

Spans store_without_show(const CheckContext& hearing) {
  Spans times;
  for (const TrueTime loss : store_losses(hearing)) {
    const Request* latest = nullptr;
    for (const Request* apply : hearing.requests.applies()) {
      if (apply->is_acknowledged() && apply->closed <= loss) latest = apply;
    }
    if (!latest) continue;
    TrueTime until = fetched_again(hearing, *latest, loss);
    for (const Request* apply : hearing.requests.applies()) {
      if (apply->is_acknowledged() && apply->accepted > loss) until = std::min(until, apply->closed);
    }
    // A node that can be heard from the start gives the show back at once.
    if (until > loss + kCatchingUp) times += between(loss, until);
  }
  return times;
}

Spans store_without_pending_show(const CheckContext& hearing) {
  Spans times;
  for (const TrueTime loss : store_losses(hearing)) {
    const Request* latest = nullptr;
    TrueTime overruled = TrueTime::never();
    for (const Request* apply : hearing.requests.applies()) {
      if (apply->accepted < loss) latest = apply;
      if (apply->is_acknowledged() && apply->accepted > loss) overruled = std::min(overruled, apply->closed);
    }
    if (!latest || latest->closed <= loss) continue;
    TrueTime all_heard = loss;
    TrueTime given_back = TrueTime::never();
    for (const auto& [node, member] : hearing.versions.at(latest->head.scene).nodes) {
      if (!hearing.is_device(node) && !hearing.is_grandmaster(node)) continue;
      const NodeHistory& history = hearing.history.node(node);
      const Spans apart = out_of_touch(hearing, node);
      const TrueTime heard = first_clear(apart, loss, kCatchingUp);
      if (!contains(apart, latest->accepted.ns) && history.life_at(loss)) all_heard = std::max(all_heard, heard);
      const auto meanwhile = [&](TrueTime at) { return latest->accepted <= at && at <= heard; };
      if (first_clear(apart, latest->accepted, kStartUp) <= loss && std::ranges::none_of(history.lost_disks, meanwhile))
        given_back = std::min(given_back, heard);
    }
    const TrueTime until = std::min({overruled, all_heard, given_back});
    if (until > loss + kCatchingUp + kStartUp) times += between(loss, until);
  }
  return times;
}

ShowChange change_made_by(const CheckContext& hearing, const Request& apply, NodeId receiver) {
  return {hearing.versions, version_before(hearing, apply), apply.head.scene, receiver};
}

std::vector<ShowChange> other_changes_made_by(const CheckContext& hearing, const Request& apply, NodeId receiver,
                                              bool store_is_behind) {
  std::vector<ShowChange> changes;
  const std::set<NameKey> versions = versions_after_a_loss(hearing, apply, store_is_behind);
  // Only the receiver's routes in the earlier file make one change differ from another.
  const auto routes_in = [&](NameKey version) { return hearing.versions.at(version).patch_of(receiver).feeds; };
  std::set<Feeds> seen{routes_in(version_before(hearing, apply))};
  for (const NameKey version : versions) {
    // A controller's file may also differ in the forms of its streams, so that the apply alters fewer of them.
    if (seen.insert(routes_in(version)).second ||
        std::ranges::count(hearing.first_files, version, &FirstFile::show) > 0)
      changes.emplace_back(hearing.versions, version, apply.head.scene, receiver);
  }
  return changes;
}

bool is_in_both_shows(const CheckContext& hearing, const Request& apply, NodeId node) {
  return hearing.versions.at(version_before(hearing, apply)).nodes.contains(node) &&
         hearing.versions.at(apply.head.scene).nodes.contains(node);
}

Spans times_not_sent(const CheckContext& hearing, StreamId stream, NodeId cables) {
  for (const Stay& stay : hearing.stays) {
    if (stay.cables != cables || stay.place != hearing.show.streams[stream].sender) continue;
    const auto has_it = [&](const ShowVersion& version) { return hearing.versions.has(version, stream); };
    return Spans(between({}, TrueTime::never())) - stay.must + prolonged(stay.may - stay.must, kRivalWait) +
           times_without(hearing, hearing.running.at(cables), has_it);
  }
  return hearing.not_in_show.contains(stream) ? hearing.not_in_show.at(stream) : Spans{};
}

void work_out_absences(CheckContext& hearing) {
  note_lost_keys(hearing);
  for (const Request* apply : hearing.requests.applies()) hearing.apply_lost[apply] = times_lost(hearing, *apply);
  work_out_first_files(hearing);
  if (hearing.versions.empty()) return;
  const Spans store_is_behind = store_behind(hearing);
  for (NodeId node = 0; node < hearing.node_count(); ++node) {
    if (hearing.is_device(node)) hearing.cut_off[node] = out_of_touch(hearing, node);
  }
  for (NodeId node = 0; node < hearing.node_count(); ++node) note_boots_without_a_table(hearing, node, store_is_behind);
  std::map<NodeId, VersionTimes>& running = hearing.running;
  for (NodeId node = 0; node < hearing.node_count(); ++node) {
    if (hearing.show.nodes[node].role == show::Role::controller) continue;
    running[node] = times_by_applies(hearing, node);
    add_times_by_boots(hearing, node, store_is_behind, running[node]);
  }
  for (const show::Stream& stream : hearing.show.streams) {
    const auto has_it = [&](const ShowVersion& version) { return hearing.versions.has(version, stream.media.id); };
    hearing.not_in_show[stream.media.id] = times_without(hearing, running[stream.sender], has_it);
  }
  for (const auto& [node, times] : running) {
    const Spans absent = follow_box(hearing, node, absences_of(hearing, node, times));
    // A switch that the show lacks forwards all the same, but it is given no new key.
    if (hearing.show.nodes[node].role == show::Role::network_switch) {
      hearing.history.note_without_keys(node, absent & with_new_keys(hearing));
    } else {
      hearing.history.note_not_in_show(node, absent);
    }
    hearing.uninformed[node] += hearing.history.node(node).not_in_show;
  }
}

}  // namespace corvane::checker

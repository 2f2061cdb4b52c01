#include "checker/first_files.hpp"

#include <algorithm>

#include "checker/limits.hpp"
#include "checker/passage.hpp"

namespace corvane::checker {
namespace {

using evidence::BootKind;

bool takes_settings(const CheckContext& hearing, NodeId node) {
  return hearing.is_device(node) || hearing.is_grandmaster(node);
}

/// False if some controller has had time to store a show since the store was last lost.
bool may_have_no_show(const CheckContext& hearing, TrueTime at) {
  TrueTime lost;
  for (const TrueTime loss : store_losses(hearing)) {
    if (loss <= at) lost = std::max(lost, loss);
  }
  return std::ranges::none_of(controllers_of(hearing.show), [&](NodeId controller) {
    const NodeHistory& history = hearing.history.node(controller);
    return first_clear(history.off() + history.frozen + hearing.history.store_outages(), lost, kFirstCommit) <= at;
  });
}

/// From when the show surely has `node`, in the box that is on its cables at `at`.
TrueTime admitted_at(const CheckContext& hearing, NodeId node, TrueTime at) {
  std::optional<evidence::NameKey> spare;
  for (const auto& [when, boot] : hearing.versions.boots_of(node)) {
    if (when <= at && boot.kind == BootKind::spare) spare = boot.key;
  }
  if (!spare && hearing.versions.at_start(node)) return {};
  TrueTime admitted = TrueTime::never();
  for (const Request* apply : hearing.requests.applies()) {
    if (apply->accepted > at) break;
    const auto& nodes = hearing.versions.at(apply->head.scene).nodes;
    if (!nodes.contains(node) || (spare && nodes.at(node).name != spare))
      admitted = TrueTime::never();
    else if (apply->is_acknowledged())
      admitted = std::min(admitted, apply->closed);
  }
  return admitted;
}

/// From when `node` has surely kept the show on its disk, until it loses that disk. Empty unless that includes `at`.
Span holding_the_show(const CheckContext& hearing, NodeId node, TrueTime at) {
  TrueTime last = takes_settings(hearing, node) ? admitted_at(hearing, node, at) : TrueTime::never();
  if (last > at) return {};
  std::vector<TrueTime> losses = hearing.history.node(node).lost_disks;
  for (const auto& [when, boot] : hearing.versions.boots_of(node)) {
    if (boot.kind == BootKind::other_show) losses.push_back(when);
  }
  TrueTime next = TrueTime::never();
  for (const TrueTime loss : losses) loss <= at ? last = std::max(last, loss) : next = std::min(next, loss);
  const TrueTime has_it = first_clear(out_of_touch(hearing, node) + store_behind(hearing), last, kCatchingUp);
  return has_it <= at ? between(has_it, next) : Span{};
}

/// `show` is in the store from `at` on, until a node that has the plant's own show has been heard.
FirstFile first_file(const CheckContext& hearing, evidence::NameKey show, TrueTime at) {
  std::map<NodeId, Span> holders;
  TrueTime ends = TrueTime::never();
  for (NodeId node = 0; node < hearing.node_count(); ++node) {
    const Span holding = holding_the_show(hearing, node, at);
    if (is_empty(holding)) continue;
    holders[node] = holding;
    const TrueTime heard = first_clear(out_of_touch(hearing, node), at, kCatchingUp);
    if (heard < end_of(holding)) ends = std::min(ends, heard);
  }
  // No node is given the file while one of the holders answers at each start of the controller.
  const auto answers_in = [&](Span life) {
    const Span start = life & between(start_of(life), start_of(life) + kCatchingUp);
    return std::ranges::any_of(holders, [&](const auto& holder) {
      return contains(holder.second, start) && !intersects(out_of_touch(hearing, holder.first), start);
    });
  };
  FirstFile file{show};
  for (const NodeId controller : controllers_of(hearing.show)) {
    for (const Span life : hearing.history.node(controller).lives) {
      if (is_empty(life)) continue;
      if (start_of(life) >= at && start_of(life) < ends && !answers_in(life)) file.span = between(at, ends);
    }
  }
  for (const auto& [node, holding] : holders) {
    if (ends < end_of(holding)) file.holders.insert(node);
  }
  return file;
}

/// A controller refuses a store of another show than its file's. A store with no show takes its file's.
void note_other_shows(CheckContext& hearing, NodeId controller) {
  const NodeHistory& history = hearing.history.node(controller);
  const bool owns_store = controllers_of(hearing.show).size() == 1;
  bool other_store = false;
  for (const Span life : history.lives) {
    const TrueTime at = start_of(life);
    const evidence::BootsWith boot = hearing.versions.boot_at(controller, at);
    const bool other_file = boot.kind == BootKind::other_show;
    if (owns_store && history.disks.contains(at) && history.disks.at(at) != show::DiskState::older)
      other_store = history.disks.at(at) == show::DiskState::foreign;
    other_store |= other_file && may_have_no_show(hearing, at);
    if (other_file || other_store) hearing.history.note_not_in_show(controller, Spans(life));
    if (other_file && other_store) hearing.first_files.push_back({boot.key, life, {}, true});
  }
}

/// A node that is not sure of its show takes the other one, until it has met its own show's controller.
void note_nodes_taken(CheckContext& hearing, FirstFile& file, std::map<NodeId, Spans>& taken_away) {
  for (NodeId node = 0; node < hearing.node_count(); ++node) {
    if (!takes_settings(hearing, node)) continue;
    const Span holding = holding_the_show(hearing, node, start_of(file.span));
    const TrueTime taken = is_empty(holding) ? start_of(file.span) : end_of(holding);
    if (taken >= end_of(file.span)) {
      file.holders.insert(node);
      continue;
    }
    const Spans apart = out_of_touch(hearing, node) + store_behind(hearing);
    hearing.history.note_disk(node, {show::DiskState::empty}, taken);
    taken_away[node] += between(taken, first_clear(apart, taken, kCatchingUp));
  }
}

}  // namespace

Spans store_behind(const CheckContext& hearing) {
  Spans times;
  const std::vector<TrueTime> losses = store_losses(hearing);
  for (const auto& [node, member] : hearing.versions.at(evidence::kFirstShow).nodes) {
    if (losses.empty() || !hearing.is_device(node)) continue;
    const Spans apart = out_of_touch(hearing, node);
    for (const TrueTime loss : losses) times += between(loss, first_clear(apart, loss, kCatchingUp));
  }
  return times;
}

void work_out_first_files(CheckContext& hearing) {
  for (const NodeId controller : controllers_of(hearing.show)) note_other_shows(hearing, controller);
  std::map<NodeId, Spans> taken_away;
  for (FirstFile& file : hearing.first_files) note_nodes_taken(hearing, file, taken_away);
  for (const auto& [node, times] : taken_away) hearing.history.note_not_in_show(node, times);

  std::multimap<TrueTime, evidence::NameKey> stored;
  for (const NodeId controller : controllers_of(hearing.show)) {
    for (const auto& [at, boot] : hearing.versions.boots_of(controller)) {
      if (boot.kind != BootKind::file || !may_have_no_show(hearing, at)) continue;
      stored.emplace(at, boot.key);
      // An older store may be from that time.
      for (const auto& [later, disk] : hearing.history.node(controller).disks) {
        if (later > at && disk != show::DiskState::older) break;
        if (later > at) stored.emplace(later, boot.key);
      }
    }
  }
  for (const auto& [at, show] : stored) {
    const FirstFile file = first_file(hearing, show, at);
    if (is_empty(file.span)) continue;
    hearing.first_files.push_back(file);
    // A node that the file lacks is given no table, and has only its own file to go by.
    for (const auto& [node, member] : hearing.versions.at(evidence::kFirstShow).nodes) {
      if (!file.holders.contains(node) && !hearing.versions.at(show).nodes.contains(node))
        hearing.history.note_disk(node, {show::DiskState::empty}, at);
    }
  }
}

}  // namespace corvane::checker

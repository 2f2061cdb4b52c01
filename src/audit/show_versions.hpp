// What each version of the show contains, which nodes booted with which, and what an apply does to a receiver's routes.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "audit/patchwork.hpp"
#include "audit/report.hpp"

namespace corvane::audit {

struct ShowVersion {
  std::map<NodeId, evidence::ShowNode> nodes;
  std::map<StreamId, StreamId> streams;  ///< by original
  std::map<NodeId, std::set<Feed>> routes;

  Patchwork patch_of(NodeId receiver) const;
};

/// These records are few, so they are read whole before any node is heard. A run with one show has none.
class ShowVersions {
 public:
  explicit ShowVersions(Report& report) : report_(report) {}

  static bool concerns(const evidence::Record& record);
  void hear(const evidence::Record& record);

  bool empty() const { return versions_.empty(); }

  /// A version that the evidence does not describe contains nothing.
  const ShowVersion& at(evidence::NameKey show) const;

  /// Whether the show that the run starts with has this node.
  bool at_start(NodeId node) const { return empty() || at(evidence::kFirstShow).nodes.contains(node); }

  /// False for somebody else's stream, which no version of the show lists.
  bool lists(StreamId stream) const { return originals_.contains(stream); }
  StreamId original_of(StreamId stream) const { return originals_.contains(stream) ? originals_.at(stream) : stream; }
  bool has(const ShowVersion& version, StreamId stream) const;

  /// Only those with something other than the first show's file.
  const std::map<TrueTime, evidence::BootsWith>& boots_of(NodeId node) const;
  evidence::BootsWith boot_at(NodeId node, TrueTime power_up) const;

 private:
  Report& report_;
  std::map<evidence::NameKey, ShowVersion> versions_;
  std::map<StreamId, StreamId> originals_;
  std::map<NodeId, std::map<TrueTime, evidence::BootsWith>> boots_;
};

/// One apply at one receiver. The checker has its own account, so that it cannot share a mistake with the controller.
class ShowChange {
 public:
  ShowChange(const show::Show& hardware, const ShowVersions& versions, evidence::NameKey from, evidence::NameKey to,
             NodeId receiver);

  /// On the stream's successor. It may have no outputs.
  Feed part_that_fits(Feed feed) const;

  /// Routes follow their streams, and lose the outputs that no longer fit.
  void refit(Patchwork& patch) const;

  /// Refits a live patch, and patches what the new file adds to the old file's routes or drops from them.
  /// Returns the outputs that it surely changes.
  Spans apply_to(Patchwork& patch) const;

  /// Whether `patch` surely has a route that no longer fits, other than one that the new file drops.
  bool removes_unasked(const Patchwork& patch) const;

 private:
  std::optional<StreamId> successor_of(StreamId stream) const;

  const show::Show& hardware_;
  const ShowVersions& versions_;
  const ShowVersion& to_;
  std::int64_t outputs_ = 0;
  std::set<Feed> added_;
  std::set<Feed> dropped_;
};

}  // namespace corvane::audit

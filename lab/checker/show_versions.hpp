// What each version of the show contains, which nodes booted with which, and what an apply does to a receiver's routes.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "checker/allowed_routes.hpp"
#include "checker/report.hpp"

namespace corvane::checker {

struct ShowVersion {
  std::map<NodeId, evidence::ShowNode> nodes;
  std::map<NodeId, evidence::NameKey> node_names;
  std::set<NodeId> added_voters;
  std::map<StreamId, StreamId> streams;         ///< by original
  std::map<StreamId, evidence::NameKey> names;  ///< likewise
  std::set<StreamId> mistakes;                  ///< the forms by which the laboratory takes this file to mean others
  std::optional<Duration> latency;              ///< unless it is the manifest's
  std::map<NodeId, std::set<Feed>> routes;

  AllowedRoutes patch_of(NodeId receiver) const;
};

/// When a node may be running each version.
using VersionTimes = std::map<evidence::NameKey, Spans>;

/// These records are few, so they are read whole before any node is heard. A run with one show has none.
class ShowVersions {
 public:
  explicit ShowVersions(Report& report) : report_(report), latencies_{report.manifest.show.latency} {}

  static bool concerns(const evidence::Record& record);
  void hear(const evidence::Record& record);

  /// Once all are heard: a show that was kept from an earlier run takes the place of the first.
  void start_from_kept();
  bool starts_from_kept() const { return starts_from_kept_; }

  bool empty() const { return versions_.empty(); }

  /// A version that the evidence does not describe contains nothing.
  const ShowVersion& at(evidence::NameKey show) const;

  std::vector<const ShowVersion*> all() const;

  Duration latency_of(evidence::NameKey show) const { return at(show).latency.value_or(report_.manifest.show.latency); }
  /// Of all the versions, and of the manifest.
  const std::set<Duration>& latencies() const { return latencies_; }

  /// Whether the show that the run starts with has this node.
  bool at_start(NodeId node) const { return empty() || at(evidence::kFirstShow).nodes.contains(node); }

  /// A stream has a form for each sender and format that it has had. The original form names the stream itself.
  StreamId original_of(StreamId stream) const { return originals_.contains(stream) ? originals_.at(stream) : stream; }
  Feed original_of(Feed feed) const;

  /// Zero for pictures. Empty for somebody else's stream.
  std::optional<int> channels_of(StreamId form) const;
  bool has(const ShowVersion& version, StreamId stream) const;

  /// The part of `feed` that `receiver` can play under `version`, with the stream's form there. It may have no outputs.
  Feed fit(Feed feed, const ShowVersion& version, NodeId receiver) const;

  /// Only those with something other than the first show's file.
  const std::map<TrueTime, evidence::BootsWith>& boots_of(NodeId node) const;
  evidence::BootsWith boot_at(NodeId node, TrueTime power_up) const;

 private:
  Report& report_;
  bool starts_from_kept_ = false;
  std::set<Duration> latencies_;
  std::map<evidence::NameKey, ShowVersion> versions_;
  std::map<StreamId, StreamId> originals_;
  std::map<StreamId, int> unforeseen_;  ///< the channels of forms that the manifest lacks
  std::map<NodeId, std::map<TrueTime, evidence::BootsWith>> boots_;
};

/// One apply at one receiver. The checker has its own account, so that it cannot share a mistake with the controller.
/// Routes name their streams by the original form, so they follow a stream that an apply alters.
class ShowChange {
 public:
  ShowChange(const ShowVersions& versions, evidence::NameKey from, evidence::NameKey to, NodeId receiver);

  /// Whether the stream gets another sender or format, or is added or removed.
  bool alters(StreamId original) const { return altered_.contains(original); }

  /// Of the new file.
  AllowedRoutes file_routes() const;

  /// It may have no outputs.
  Feed part_that_fits(Feed feed) const;

  /// Routes lose the outputs that no longer fit.
  void refit(AllowedRoutes& patch) const;

  /// Refits a live patch, and patches what the new file adds to the old file's routes or drops from them.
  /// Returns the outputs that it surely changes.
  Spans apply_to(AllowedRoutes& patch) const;

  /// Whether `patch` surely has a route that no longer fits, other than one that the new file drops.
  bool removes_unasked(const AllowedRoutes& patch) const;

 private:
  /// Returns where the part that fits ends, and adds the outputs that may fall silent.
  std::int64_t cut_to_fit(const Feed& feed, Spans& silent) const;

  const ShowVersions& versions_;
  const ShowVersion& from_;
  const ShowVersion& to_;
  NodeId receiver_;
  std::set<StreamId> altered_;
  std::set<Feed> added_;
  std::set<Feed> dropped_;
};

}  // namespace corvane::checker

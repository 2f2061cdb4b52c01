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
  std::map<NodeId, evidence::ShowRestored> restored;
  std::map<StreamId, StreamId> streams;         ///< by original
  std::map<StreamId, evidence::NameKey> names;  ///< likewise
  std::set<StreamId> mistakes;                  ///< the forms by which the laboratory takes this file to mean others
  std::optional<Duration> latency;              ///< unless it is the manifest's
  std::map<NodeId, std::set<Feed>> routes;
  std::map<NodeId, std::int32_t> delays;
  std::set<std::pair<NodeId, std::int64_t>> pinned_delays;  ///< by each route's receiver and first output
  std::map<NodeId, Duration> own_latencies;

  AllowedRoutes patch_of(NodeId receiver) const;
  /// Of its outputs, until they are given another.
  std::int32_t delay_of(NodeId receiver) const { return delays.contains(receiver) ? delays.at(receiver) : 0; }
  bool names_delay(NodeId receiver, const Feed& route) const {
    return (route.delay_samples != delay_of(receiver)) != pinned_delays.contains({receiver, route.first});
  }
};

/// When a node may be running each version.
using VersionTimes = std::map<evidence::NameKey, Spans>;

/// These records are few, so they are read whole before any node is heard. A run with one show has none.
class ShowVersions {
 public:
  explicit ShowVersions(Report& report);

  static bool concerns(const evidence::Record& record);
  void hear(const evidence::Record& record);

  /// Once all are heard: a show that was kept from an earlier run takes the place of the first.
  void start_from_kept();

  bool empty() const { return versions_.empty(); }

  /// A version that the evidence does not describe contains nothing, except that the first has the manifest's routes.
  const ShowVersion& at(evidence::NameKey show) const;

  std::vector<const ShowVersion*> all() const;
  std::vector<evidence::NameKey> keys() const;

  /// That of `receiver`, or without one the show's.
  Duration latency_of(evidence::NameKey show, std::optional<NodeId> receiver) const;
  /// Of all the versions and their devices, and of the manifest.
  const std::set<Duration>& latencies() const { return latencies_; }
  /// That `receiver` may ever have.
  Duration longest_latency_of(NodeId receiver) const;
  bool ever_has_own_latency(NodeId receiver) const { return longest_own_latencies_.contains(receiver); }
  /// The box on `cables` fills `place` at some time, so those two count that node's latencies as the box's too.
  void add_latencies_of(NodeId place, NodeId cables);

  /// Whether the show that the run starts with has this node.
  bool at_start(NodeId node) const { return empty() || at(evidence::kFirstShow).nodes.contains(node); }

  /// A stream has a form for each sender and format that it has had. The original form names the stream itself.
  StreamId original_of(StreamId stream) const { return originals_.contains(stream) ? originals_.at(stream) : stream; }
  Feed original_of(Feed feed) const;
  /// No version lists somebody else's stream.
  bool is_listed(StreamId stream) const { return originals_.contains(stream); }

  /// Whether every version gives a WAV file to this form, which the manifest lacks.
  bool is_always_a_file(StreamId form) const { return always_a_file_.contains(form) && always_a_file_.at(form); }

  /// Zero for pictures. Empty for somebody else's stream.
  std::optional<int> channels_of(StreamId form) const;
  bool has(const ShowVersion& version, StreamId stream) const;

  /// The part of `feed` that `receiver` can play under `version`, with the stream's form there. It may have no outputs.
  Feed fit(Feed feed, const ShowVersion& version, NodeId receiver) const;

  /// Only those with something other than the first show's file.
  const std::map<TrueTime, evidence::BootsWith>& boots_of(NodeId node) const;
  evidence::BootsWith boot_at(NodeId node, TrueTime power_up) const;

 private:
  bool is_node(NodeId node) const;
  bool is_stream(StreamId stream) const;
  /// False if it names something that there cannot be.
  bool note(const evidence::Record& record);
  void set_own_latency(ShowVersion& version, NodeId node, Duration latency);

  Report& report_;
  ShowVersion of_manifest_;
  std::set<Duration> latencies_;
  std::optional<evidence::OtherSource> other_source_;  ///< of the next route
  Duration longest_show_latency_;
  std::map<NodeId, Duration> longest_own_latencies_;
  std::map<evidence::NameKey, ShowVersion> versions_;
  std::map<StreamId, StreamId> originals_;
  std::map<StreamId, bool> always_a_file_;
  std::map<StreamId, int> unforeseen_;  ///< the channels of forms that the manifest lacks
  std::map<NodeId, std::map<TrueTime, evidence::BootsWith>> boots_;
};

/// One apply at one receiver. The checker has its own account, so that it cannot share a mistake with the controller.
/// Routes name their streams by the original form, so they follow a stream that an apply alters.
class ShowChange {
 public:
  /// Without `from`, the table is blank. `born_again` are the streams that are others in `to`.
  ShowChange(const ShowVersions& versions, std::optional<evidence::NameKey> from, evidence::NameKey to, NodeId receiver,
             std::set<StreamId> born_again = {});

  /// Whether the stream gets another sender or format, or is added or removed.
  bool alters(StreamId original) const { return altered_.contains(original); }

  /// The routes that only the new file has, and those that only the old one had.
  const std::set<Feed>& added() const { return added_; }
  const std::set<Feed>& dropped() const { return dropped_; }

  std::int64_t outputs() const;
  std::int32_t default_delay() const { return to_.delay_of(receiver_); }
  /// What becomes of an output's delay. It `is_named` if an edit gave it.
  std::int32_t delay_for(std::int64_t output, std::int32_t own, bool is_named, bool is_a_dropped_routes) const;

  /// How many of a stream's channels its routes can keep.
  std::int64_t channels_left(StreamId original) const;
  /// It may have no outputs.
  Feed part_that_fits(Feed feed) const;

  /// The first of those outputs for which the backup has no channel left, or else their end.
  std::int64_t end_of_backup(const std::optional<Feed::Backup>& backup, Span outputs) const;
  /// Takes away the backup of outputs that end at `end`, unless all its channels are left.
  void cut_backup(std::optional<Feed::Backup>& backup, std::int64_t end) const;

  /// The backups that the old file and the new give an output beside that source. Empty unless the new has the source.
  using Backups = std::pair<std::optional<Feed::Backup>, std::optional<Feed::Backup>>;
  std::optional<Backups> backups_in_files(std::int64_t output, StreamId stream, std::int64_t channel) const;

  /// Whether some of `feed` no longer fits, though it is not a route that the new file drops.
  bool removes_unasked(const Feed& feed) const;

 private:
  const ShowVersions& versions_;
  const ShowVersion& from_;
  const ShowVersion& to_;
  NodeId receiver_;
  std::set<StreamId> born_again_;
  std::set<StreamId> altered_;
  std::set<Feed> added_;
  std::set<Feed> dropped_;
  bool patches_nothing_ = false;
};

}  // namespace corvane::checker

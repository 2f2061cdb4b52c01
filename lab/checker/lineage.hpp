// The versions of the show that controllers have run: when, by which request, and what each descends from.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "checker/history.hpp"

namespace corvane::checker {

class Lineage {
 public:
  /// A node, or a stream by its original form.
  struct Thing {
    bool is_stream = false;
    std::uint32_t number = 0;

    auto operator<=>(const Thing&) const = default;
  };

  using LabelPlace = std::tuple<Uid, bool, std::uint16_t>;  ///< as in evidence::Labelled

  struct Version {
    evidence::VersionId id = 0;
    evidence::NameKey show = evidence::kFirstShow;
    evidence::NameKey request = 0;
    TrueTime led = TrueTime::never();  ///< when a controller first ran it. Zero if an earlier run has left it
    std::optional<NodeId> led_by;
    std::set<evidence::VersionId> ancestors;
    std::uint64_t birth = 0;
    std::map<Thing, std::uint64_t> other_births;
    std::map<StreamId, evidence::NameKey> card_inputs;
    std::map<LabelPlace, evidence::NameKey> labels;

    std::uint64_t birth_of(Thing thing) const { return other_births.contains(thing) ? other_births.at(thing) : birth; }
  };

  static bool concerns(const evidence::Record& record);

  /// Takes each controller's records in order, and the conductor's with no `controller`.
  void hear(std::optional<NodeId> controller, const evidence::Record& record, const History& history);
  void finish();

  /// Null for a version that no record describes: zero, or one of an earlier run.
  const Version* find(evidence::VersionId version) const;
  evidence::NameKey show_of(evidence::VersionId version) const;

  /// Null if it has several, or if no controller of this run has led under it.
  const Version* parent_of(const Version& version) const;

  /// In the order in which they were first led.
  const std::vector<const Version*>& all() const { return all_; }

  /// Whether `other` is `version`, one of its ancestors, or zero.
  bool includes(evidence::VersionId version, evidence::VersionId other) const;

  /// From each time on, the version that a controller took up last.
  const std::map<TrueTime, evidence::VersionId>& latest() const { return latest_; }
  evidence::VersionId latest_at(TrueTime at) const { return std::prev(latest_.upper_bound(at))->second; }

  /// The version of each leader that took `request` at that instant.
  std::set<evidence::VersionId> taken_under(evidence::NameKey request, TrueTime at) const;

  bool was_taken_by(NodeId controller, evidence::NameKey request, TrueTime at) const {
    return taken_by_.contains({controller, request, at});
  }

  /// Whether the next version to be taken up after `at` was fetched from the nodes: by `now`, or by a store with no
  /// show.
  bool was_behind(TrueTime at, TrueTime now) const;

  /// The first version that `version` descends from. Of several, the one that a controller took up last by `at`.
  evidence::VersionId first_of(evidence::VersionId version, TrueTime at) const;

  /// When a controller led under `version` or a descendant.
  Spans times_with(evidence::VersionId version) const;
  /// When a controller led under a version that is neither a descendant of `version` nor an ancestor.
  Spans times_forked_from(evidence::VersionId version) const;

  /// Each time that a controller began to lead.
  const std::vector<TrueTime>& takeovers() const { return takeovers_; }

  /// When that controller said that it would lead only on the crew's command.
  Spans standing_by(NodeId controller) const;
  /// When the crew gave that controller the command.
  std::set<TrueTime> commands(NodeId controller) const;
  /// When it led.
  Spans led_by(NodeId controller) const;

  /// Each time that a controller confirmed its version to a client.
  const std::multimap<TrueTime, evidence::VersionId>& confirmations() const { return confirmations_; }

 private:
  std::map<evidence::VersionId, Version> versions_;
  std::vector<const Version*> all_;
  std::map<NodeId, std::vector<std::pair<Span, evidence::VersionId>>> terms_;  ///< by controller
  std::map<TrueTime, evidence::VersionId> latest_{{TrueTime{-kForever}, 0}};
  std::map<std::pair<evidence::NameKey, TrueTime>, std::set<evidence::VersionId>> taken_under_;
  std::set<std::tuple<NodeId, evidence::NameKey, TrueTime>> taken_by_;
  std::vector<TrueTime> takeovers_;
  std::map<NodeId, Spans> standing_by_;
  std::map<NodeId, std::set<TrueTime>> commands_;
  std::multimap<TrueTime, evidence::VersionId> confirmations_;
};

}  // namespace corvane::checker

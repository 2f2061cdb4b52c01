// The controller's log of observations, put in order for questions of the form: what did this node say of that moment?
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "control/leader/break_record.hpp"

namespace corvane::report {

using control::NodeLayout;
using control::Observation;
using Kind = Observation::Kind;

/// In the log's time.
struct Stretch {
  Duration from{};
  Duration until{};

  Duration length() const { return until - from; }
  bool has(Duration time) const { return from <= time && time < until; }
  Stretch widened(Duration before, Duration after) const { return {from - before, until + after}; }
};

inline Stretch stretch_of(const Observation& what) { return {what.from, what.until()}; }

/// One power-up of a node.
struct Life {
  std::uint64_t id = 0;
  Duration started{};
  Duration heard{};
  std::vector<Stretch> told{};  ///< in order. The log has all that the node observed in these
  bool is_by_show = false;      ///< the box was running, and the show gave it another place
};

class Account {
 public:
  explicit Account(const control::BreakArchive& archive);

  struct Node {
    std::vector<Life> lives;  ///< in order of start

    /// By kind, in order of time. One that was going on lasts until the last moment that its life told of.
    struct Series {
      std::vector<Observation> all;
      std::vector<Duration> latest_until;  ///< of each and those before it
    };
    std::map<Kind, Series> observations;
    std::vector<NodeLayout> layouts;  ///< in order of `until`
    std::set<Uid> ever_below;         ///< of a switch: the nodes that have been cabled to it
  };

  const std::map<Uid, Node>& nodes() const { return nodes_; }
  const Node& node(Uid uid) const;

  /// As the show had it then. Null if it never had it.
  const NodeLayout* layout(Uid uid, Duration at) const;
  std::string name(Uid uid, Duration at) const;
  std::string stream_name(Uid stream, Duration at) const;

  /// The last moment of which the log has anything.
  Duration latest() const { return latest_; }

  /// Whether the log has all that the node observed at that moment.
  bool has_told(Uid uid, Duration at) const;

  /// The last that began by then, and the first that began later. Each may be null.
  const Life* life_at(Uid uid, Duration at) const;
  const Life* life_after(Uid uid, Duration at) const;

  /// Calls `visit` for each observation of that kind which touches `when`, the latest first.
  template <class Visit>
  void for_each(Uid uid, Kind kind, Stretch when, const Visit& visit) const {
    const Node& it = node(uid);
    const auto found = it.observations.find(kind);
    if (found == it.observations.end()) return;
    const Node::Series& series = found->second;
    auto index = static_cast<std::size_t>(std::ranges::upper_bound(series.all, when.until, {}, &Observation::from) -
                                          series.all.begin());
    for (; index > 0 && series.latest_until[index - 1] >= when.from; --index) {
      if (series.all[index - 1].until() >= when.from) visit(series.all[index - 1]);
    }
  }

  /// The earliest of those that `passes`, or null.
  template <class Passes>
  const Observation* find(Uid uid, Kind kind, Stretch when, const Passes& passes) const {
    const Observation* found = nullptr;
    for_each(uid, kind, when, [&](const Observation& what) { found = passes(what) ? &what : found; });
    return found;
  }
  const Observation* find(Uid uid, Kind kind, Stretch when) const {
    return find(uid, kind, when, [](const Observation&) { return true; });
  }

  /// The nodes from one to the other on a network, both included. Empty if the show did not join them.
  std::vector<Uid> path(Uid from, Uid to, Leg leg, Duration at) const;

 private:
  std::map<Uid, Node> nodes_;
  std::map<Uid, std::map<Duration, std::string>> stream_names_;  ///< by when each name ended
  Duration latest_{};
};

/// The parts of `saved` that `present` lacks.
control::BreakArchive lacking(control::BreakArchive saved, const control::BreakArchive& present);

}  // namespace corvane::report

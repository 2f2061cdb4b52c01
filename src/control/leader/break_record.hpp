// What the controller keeps for the report of breaks in the sound. Every time is counted from the log's origin.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/key_value.hpp"
#include "control/observation.hpp"

namespace corvane::control {

struct StreamName {
  Uid uid = 0;
  std::string name;

  bool operator==(const StreamName&) const = default;
};

/// What the report needs of the show, for one node.
struct NodeLayout {
  enum class Role : std::uint8_t {
    device,
    controller,
    network_switch,
    network,  ///< it stands for cables and switches of which the show says nothing
  };

  Uid uid = 0;
  std::string name;
  Role role = Role::device;
  PerLeg<Uid> above{};  ///< the next switch towards the root of each network
  std::vector<std::string> labels{};
  std::vector<StreamName> streams{};  ///< that it sends
  Duration until{};                   ///< in a page: when the show changed this

  bool operator==(const NodeLayout&) const = default;
};

/// Part of what is known of one power-up. A life may have many such parts. The last has the best date of its start, and
/// the times of the others move with that.
struct ObservedLife {
  Uid node = 0;
  std::uint64_t life = 0;
  Duration started{};
  Duration told_from{};  ///< the log has all that the node observed in this stretch, which may be empty
  Duration told_until{};
  Duration heard{};  ///< it was still running then
  std::vector<Observation> observations{};
  std::vector<StreamName> foreign_names{};

  void move_by(Duration later) {
    for (Duration* time : {&started, &told_from, &told_until, &heard}) *time += later;
    for (Observation& what : observations) what.from += later;
  }
};

/// Two encoded pages, end to end, are one page.
struct BreakPage {
  std::vector<ObservedLife> lives{};
  std::vector<NodeLayout> layouts{};
};

/// A life that may go on, with those of its observations that have not ended.
struct CurrentLife {
  ObservedLife life;
  std::uint64_t taken = 0;     ///< see Observations
  Duration age{};              ///< the node's own, when it was last heard
  std::uint64_t timeline = 0;  ///< lives that differ in this were dated by show times that may have differed
};

struct BreakLogHead {
  ShowTime origin;                          ///< it moves when show time jumps, so the log's own time never does
  std::optional<Duration> kept_from{};      ///< what was earlier has been dropped
  std::optional<Duration> thinned_until{};  ///< before this, switches' observations are kept only around gaps
  std::uint64_t thinned_pages = 0;          ///< the number of the first page that has not been
};

/// For each second in which a route played: how much of the latency its slowest packet took.
struct MarginHistogram {
  std::uint32_t output = 0;
  Uid stream = 0;  ///< as in ObservedStream
  Duration latency{};
  std::uint32_t first_bucket = 0;
  std::vector<std::uint32_t> seconds{};
  std::uint32_t seconds_with_gaps = 0;  ///< these are in no bucket
  Duration least{};                     ///< of the margins in the buckets

  static std::uint32_t bucket_of(Duration taken);
  /// The most that a packet in that bucket took.
  static Duration edge_of(std::uint32_t bucket);
};

struct ReceiverMargins {
  Uid receiver = 0;
  std::vector<MarginHistogram> routes{};
};

/// No node runs for so long, and no log's time runs beyond four such.
inline constexpr Duration kLongestLife = 24h * 365 * 10;

bool has_sound_times(const Observation& what, Duration longest);

/// The whole log, decoded. A backup holds one.
struct BreakArchive {
  BreakLogHead head;
  BreakPage all{};
  std::vector<ReceiverMargins> margins{};

  /// Whether its times are such as a log has, so that no sum of them can overflow.
  bool makes_sense() const;
};

/// The log at one moment. It is quick to take, and may be read on any thread.
struct BreakSnapshot {
  BreakLogHead head;
  std::optional<Duration> now{};  ///< empty until the leader has learned the time
  Duration listened{};            ///< to the nodes, by this leader
  Uid controller = 0;
  std::vector<std::shared_ptr<const Blob>> pages{};
  std::vector<ObservedLife> current{};
  std::shared_ptr<const std::vector<NodeLayout>> layout{};
  std::vector<std::shared_ptr<const ReceiverMargins>> margins{};

  /// With the present layout as one that lasted until now.
  BreakArchive read() const;
};

}  // namespace corvane::control

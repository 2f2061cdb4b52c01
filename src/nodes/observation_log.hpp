// A node's observations. It keeps those that a controller has taken too, since the next leader's store may lack them.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/container/flat_map.hpp>
#include <optional>
#include <tuple>
#include <vector>

#include "base/timeline.hpp"
#include "control/observation.hpp"

namespace corvane::nodes {

/// For control's thread. It allocates only if more is going on at once than ever before.
class ObservationLog {
 public:
  using Kind = control::Observation::Kind;

  /// Occurrences that are further apart than this are separate observations, unless the node has very many.
  static constexpr Duration kPause = 1s;
  /// An occurrence of this length is an observation by itself.
  static constexpr Duration kLongRun = 100ms;

  ObservationLog(std::uint64_t life, LocalTime start);

  /// Several times a second, after the node has noted all that happened until a little before `now`.
  void run(LocalTime now, const std::optional<Timeline>& show_time);

  struct Occurrence {
    LocalTime from;
    LocalTime until;
    Duration between{};  ///< see Observation for both
    std::uint32_t repeats = 0;
  };

  /// Adds to the observation with the kind, subject and stream of `what`, or begins one. A long one may come in pieces.
  void note(const control::Observation& what, const Occurrence& occurrence, LocalTime now);

  /// For something that happens once.
  void mark(control::Observation what, LocalTime from, Duration length = {});

  /// For something that lasts until the next call. A `mask` of zero ends it.
  void set(Kind kind, std::uint32_t subject, std::uint64_t mask, LocalTime at, Uid asker = 0);

  /// For a bulletin.
  void describe(control::Observations& message, LocalTime now);

  /// A controller has all up to that revision. True if the last bulletin had no room for all that it lacks.
  bool note_taken(std::uint64_t revision);

  /// What the node's disk should hold from now on, if that has changed. Nothing is saved while a controller listens.
  std::optional<control::SavedObservations> take_save(LocalTime now);

  /// Takes back what earlier lives saved.
  void restore(const control::SavedObservations& saved);

 private:
  struct Entry {
    control::Observation what;
    std::uint64_t revision = 0;
    Duration changed{};  ///< the first time since a controller last had it

    // Of one that is made of occurrences.
    bool recurs = false;
    Duration noted{};
    Duration run_from{};
    Duration until_before_run{};
  };
  using Key = std::tuple<Kind, std::uint32_t, std::uint32_t>;

  Duration age_at(LocalTime time) const { return age_ + (time - aged_at_); }
  Entry begin(control::Observation what, Duration from, Duration length);
  void touch(Entry& entry);
  void end(Entry entry);
  void split_off_run(Entry& entry);
  void collect_after(std::uint64_t revision);

  std::uint64_t life_;
  Duration age_{};  ///< it goes at show time's rate, so that the ages of two nodes keep step for hours
  LocalTime aged_at_;
  std::optional<ShowTime> show_time_;  ///< then

  boost::container::flat_map<Key, Entry> open_;
  boost::circular_buffer<Entry> ended_;  ///< in order of revision
  std::vector<const Entry*> collected_;
  std::uint32_t numbers_ = 0;
  std::uint64_t revision_ = 0;
  std::uint64_t taken_ = 0;
  bool has_backlog_ = false;
  std::uint64_t dropped_revision_ = 0;
  Duration dropped_until_{};
  Duration busy_until_{};  ///< each ended observation adds to this

  Duration all_taken_at_{};
  std::uint64_t saved_revision_ = 0;  ///< zero while the disk holds nothing
  Duration next_save_{};
};

}  // namespace corvane::nodes

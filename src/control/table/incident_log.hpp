// What a device has to tell about its health, kept until a controller has taken it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "control/messages.hpp"

namespace corvane::control {

/// The note_*() calls are safe in real time.
class IncidentLog {
 public:
  static constexpr std::size_t kCapacity = 512;

  explicit IncidentLog(std::size_t outputs);

  /// In a storm, all of an output's gaps since it last told of them become one incident, and need no turn of their own.
  /// So the work of the device and the controller does not grow with the gaps. See journal/overload.md.
  bool is_in_storm = false;

  /// While a controller takes its gaps, a log that is half full joins them too. With none it fills, and joins them
  /// only then, which needs no more saves.
  bool is_being_taken = false;

  /// Incidents from now on happen at this time.
  void note_time(std::optional<ShowTime> time) { time_ = time; }
  void note_clock(const timing::ClockStatus& status);
  void note_carrier(Leg leg, bool up);
  void note_gap(const media::Gap& gap);
  void note_stats(const media::RouteStats& stats);
  void note_sound_system(SoundSystem delays) { health_.sound_system = delays; }
  void note_lost(std::uint64_t incidents) { lost_ += incidents; }
  void note_lane_takeovers(std::uint64_t total) { health_.lane_takeovers = total; }
  void note_differing_copy() { ++differing_copies_; }
  std::vector<media::FeedClock>& wrong_clocks() { return health_.wrong_clocks; }
  LineCheck& line_check() { return health_.line_check; }

  bool has_incidents() const { return !incidents_.empty(); }

  /// The gaps that no controller has taken, and a number that changes whenever they do.
  std::vector<Incident> gaps() const;
  bool has_gaps() const;
  /// Whether it has only gaps that can wait for the next report: a few, or in a storm any that came since the last.
  bool has_only_new_gaps() const;
  std::uint64_t gaps_revision() const { return gaps_revision_; }

  /// Takes back the gaps that an earlier life saved.
  void restore(const std::vector<Incident>& gaps);

  /// Fills in the oldest incidents, and the health of the routes in `status.playing`.
  /// Unless it `tells_more`, only those that it has told before are there, and the later gaps are shown as open.
  void describe(Status& status, bool tells_more = true);

  /// Forgets the first `count` incidents of this life.
  void taken(std::uint64_t count);

 private:
  void add(const Incident& incident);

  std::optional<ShowTime> time_;
  Health health_;
  std::vector<Incident> incidents_;
  std::uint64_t forgotten_ = 0;
  std::size_t told_ = 0;          ///< a controller may have these already, so they no longer change
  std::uint64_t report_end_ = 0;  ///< counts the incidents until the last report began, which may take many statuses
  std::uint64_t lost_ = 0;
  std::uint64_t gaps_revision_ = 0;
  std::uint64_t differing_copies_ = 0;
};

}  // namespace corvane::control

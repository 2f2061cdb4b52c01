// Keeps the sample that a version of the show names ahead of the settings that tell the boxes of it.
//
// The sample is chosen before the version is planned, committed and queued, which takes longer the larger the plant.
// If too little time is then left, no box is given that version. The leader commits another that differs only in its
// sample, and needs none of that work. See journal/postponed-samples.md.
#pragma once

#include <optional>

#include "control/show/compiled_show.hpp"

namespace corvane::control {

class VersionTimer {
 public:
  /// What the leader knows in a turn in which the timed version is the running one.
  struct Facts {
    LocalTime now;
    std::optional<ShowTime> time;
    std::size_t boxes = 0;
    Duration lead{};             ///< that a postponed sample would be given
    Duration round_trip{};       ///< see Distributor::round_trip()
    bool can_commit = false;     ///< enough keepers are in reach, or are said to be off
    bool is_committing = false;  ///< a postponement
    bool is_time_stale = false;  ///< see SceneTimer::note_long_work()
    bool is_saving = false;      ///< the store has yet to take the version's place in every mailbox
  };
  enum class Step : std::uint8_t { send, hold, postpone };

  /// This leader has written `version`, whose sample it chose at `now`, which was `time`.
  void begin(const ShowId& version, NamedSample named, LocalTime now, ShowTime time);
  /// A box has been sent the sample, or the version is no longer in hand.
  void end() { timed_.reset(); }

  /// Whether the sample may yet move.
  bool is_running() const { return timed_.has_value(); }
  bool is_timing(const ShowId& version) const { return timed_ && timed_->version == version; }
  /// The number of the apply's own version, or zero.
  ShowVersion apply() const { return timed_ ? timed_->apply : 0; }

  /// It ends if the sample can no longer be moved.
  Step next_step(const Facts& facts);

  /// What `running` is with the sample `to`. Call note_written() next.
  const Postponed& postpone(const CompiledShow& running, media::SampleTime to);
  void note_written(const ShowId& postponement) { timed_.value().postponement = postponement; }

  bool has_written(const ShowId& version) const { return timed_ && timed_->coming && timed_->postponement == version; }
  /// Once that has committed. It is then the timed version.
  Postponed take_postponed();

 private:
  struct Timed {
    ShowId version;
    ShowVersion apply = 0;
    NamedSample named;
    Duration time_ahead{};  ///< of the leader's own clock
    LocalTime gives_up;
    int postponements = 0;
    ShowId postponement{};
    std::optional<Postponed> coming{};
  };

  std::optional<Timed> timed_;
};

}  // namespace corvane::control

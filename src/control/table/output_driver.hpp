// Gives a device's outputs the settings of its table, the mutes that have come ahead of their turn, and tones.
#pragma once

#include <map>
#include <vector>

#include "control/messages.hpp"
#include "control/table/playout.hpp"
#include "control/table/switcher.hpp"
#include "control/table/table.hpp"
#include "control/table/unsaved_mutes.hpp"

namespace corvane::control {

class OutputDriver {
 public:
  /// A level is ramped as its samples fire, while a route is cut at a stamp, which fires later. So a level that is
  /// raised stays down until the sources that its output has lost have played out.
  struct Ceiling {
    media::OutputLevel most;
    LocalTime ends;
    Serial awaited_switch = 0;  ///< unless zero, `ends` is not known until that has taken hold
  };
  using Ceilings = std::multimap<std::size_t, Ceiling>;  ///< by output

  explicit OutputDriver(Playout& playout) : playout_(playout) {}

  /// For the next device on the same outputs, if all routes are cut at `now`.
  Ceilings hand_over(const Tails& tails, LocalTime now) const;
  void inherit(Ceilings ceilings) { ceilings_ = std::move(ceilings); }

  UnsavedMutes& unsaved_mutes() { return unsaved_mutes_; }

  /// The table's settings may have changed.
  void note_change() { is_stale_ = true; }
  /// The next levels are set with no ramp, as at power-up, so that an output which has been silent does not sound one.
  void forget_levels() {
    settings_.clear();
    note_change();
  }

  /// Shortens the tones of `op` by the time that it has waited. False if that leaves nothing of one, or if the outputs
  /// are not playing yet. It has been `held` here by local time, which never goes back.
  bool shorten_tones(proto::Op& op, std::optional<media::SampleTime> sample, Duration held) const;
  /// Fails if a mute that `table` does not have would silence a tone of `op`.
  Result<> check_tones(const Table& table, const proto::Op& op) const;
  /// `table` is about to take `op`. An output that this removes plays on for a moment, and gets its last level now.
  void before_change(const Table& table, const proto::Op& op);

  /// `table` has carried `op` out.
  void note_done(const Table& table, const proto::Op& op, LocalTime accepted);

  /// Before the outputs are given the routes of `table`.
  LocalTime run(const Table& table, const Switcher& switcher, LocalTime now);

  /// Whether the outputs have reached the settings that the receipt's request gave them.
  bool has_reached(const proto::Receipt& receipt, LocalTime now) const;
  /// Whether the answer to that may have changed since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

  /// The outputs that have a tone, if those have changed since the last call.
  std::optional<std::vector<media::OutputId>> take_tones();

  struct MuteLists {
    std::vector<media::OutputId> outputs{};  ///< see Status::held_mutes
    std::vector<HeldMute> requests{};
    proto::EarlyMutes to_keep{};
  };
  /// Nothing unless they may have changed since the last call.
  std::optional<MuteLists> take_mute_lists() { return std::exchange(mute_lists_, std::nullopt); }

 private:
  /// An output to which a cue gives both a new source and a lower level has that level from the cue's arming.
  struct EarlyFall {
    RequestKey cue = 0;
    media::OutputLevel most;
  };

  struct Output {
    bool is_muted_early = false;  ///< and not by the table
    bool awaits_unmute = false;   ///< under a ceiling or an early fall
    bool awaits_gain = false;
    bool skips_next_ramp = false;  ///< it is silent, and a cue that has come late leaves no time for one
    LocalTime settled{};
  };

  void list_unsaved_mutes(const Table& table);
  void add_early_falls(const Table& table, const proto::Cue& cue);
  void add_ceiling(std::size_t index, const OutputState& wanted, media::OutputLevel asked, const Switcher& switcher,
                   LocalTime now);
  void drop_ceilings(const Table& table, const Switcher& switcher, LocalTime now);
  OutputSettings held_down(std::size_t index, OutputSettings settings) const;
  void set_outputs(const Table& table, const Switcher& switcher, LocalTime now);
  LocalTime run_tones(LocalTime now);
  void note_ramp(std::size_t output, LocalTime now);

  Playout& playout_;
  bool is_stale_ = true;
  bool has_news_ = false;
  std::vector<OutputSettings> settings_;  ///< as the playout was last told
  std::vector<Output> outputs_;
  std::set<LocalTime> ramps_end_;
  std::vector<media::OutputLevel> asked_;  ///< by the table and the early mutes. An output that has gone keeps its own
  std::multimap<std::size_t, EarlyFall> early_falls_;  ///< by output
  Ceilings ceilings_;

  UnsavedMutes unsaved_mutes_;
  std::optional<MuteLists> mute_lists_;

  std::map<media::OutputId, media::Tone> new_tones_;
  std::map<media::OutputId, LocalTime> tones_end_;
  bool has_other_tones_ = false;
};

}  // namespace corvane::control

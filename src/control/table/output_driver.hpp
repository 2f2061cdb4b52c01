// Gives a device's outputs the settings of its table, the mutes that have come ahead of their turn, and tones.
#pragma once

#include <map>
#include <vector>

#include "control/messages.hpp"
#include "control/table/playout.hpp"
#include "control/table/switcher.hpp"
#include "control/table/table.hpp"

namespace corvane::control {

class OutputDriver {
 public:
  /// An unmute that has run ends an early mute this much later, unless the leader repeats that mute meanwhile.
  static constexpr Duration kEarlyMuteLapses = 3s;

  explicit OutputDriver(Playout& playout) : playout_(playout) {}

  /// `status` is the device's own.
  void hear(const proto::EarlyMutes& early, const Status& status);
  /// The leader that is attaching the device may know nothing of the early mutes. They last until an unmute.
  void note_invitation();
  void note_grant(const Status& status);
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
  /// `table` has carried `op` out.
  void note_done(const Table& table, const proto::Op& op);

  /// Before the outputs are given the routes of `table`.
  LocalTime run(const Table& table, const Switcher& switcher, LocalTime now);

  /// Whether the outputs have reached the settings that the receipt's request gave them.
  bool has_reached(const proto::Receipt& receipt, LocalTime now) const;
  /// Whether the answer to that may have changed since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

  /// The outputs that have a tone, if those have changed since the last call.
  std::optional<std::vector<media::OutputId>> take_tones();

  /// See Status::held_mutes. Nothing unless they have changed since the last call.
  std::optional<std::vector<media::OutputId>> take_held_mutes();

 private:
  struct EarlyMute {
    std::vector<bool> outputs;
    bool is_held = false;                   ///< the leader that is attaching the device, or has, has not named it
    std::vector<bool> unmuted{};            ///< by requests that have run since it was last named
    LocalTime lapses = LocalTime::never();  ///< on those outputs
  };

  /// A level is ramped as its samples fire, while a route is cut at a stamp, which fires later. So an output that one
  /// cue gives both keeps the quieter of its two levels, from the cue's arming until its old source has played out.
  struct Ceiling {
    RequestKey cue = 0;
    media::OutputLevel while_armed;
    media::OutputLevel once_fired;
    Duration tail{};  ///< of the old source, after the switch
    bool was_silent = false;
    std::optional<Serial> switch_serial{};  ///< once the cue has fired
    LocalTime ends = LocalTime::never();
  };

  struct Output {
    bool is_muted_early = false;  ///< and not by the table
    bool is_held_down = false;    ///< by a ceiling
    LocalTime settled{};
  };

  LocalTime drop_early_mutes(const Table& table, LocalTime now);
  void list_held_mutes();
  void add_ceilings(const Table& table, const proto::Cue& cue);
  LocalTime drop_ceilings(const Table& table, const Switcher& switcher, LocalTime now);
  void set_outputs(const Table& table, LocalTime now);
  LocalTime run_tones(LocalTime now);
  void note_ramp(std::size_t output, LocalTime now);

  Playout& playout_;
  bool is_stale_ = true;
  bool has_news_ = false;
  std::vector<OutputSettings> settings_;  ///< as the playout was last told
  std::vector<Output> outputs_;
  std::set<LocalTime> ramps_end_;
  std::multimap<std::size_t, Ceiling> ceilings_;  ///< by output

  std::map<std::pair<RequestKey, std::uint64_t>, EarlyMute> early_mutes_;  ///< by request and digest
  std::vector<media::OutputId> held_mutes_;
  bool has_other_held_mutes_ = false;
  std::uint64_t granted_after_ = 0;  ///< the sequence of the last status before this session

  std::map<media::OutputId, media::Tone> new_tones_;
  std::map<media::OutputId, LocalTime> tones_end_;
  bool has_other_tones_ = false;
};

}  // namespace corvane::control

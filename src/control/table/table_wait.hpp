// Reports as a gap the time for which a device's outputs were silent at power-up, because it waited for its table.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/table/switcher.hpp"

namespace corvane::control {

/// The device does not know its routes meanwhile, so each output's wait is a gap of the first route that it plays,
/// or of the one that it loses before that has played.
class TableWait {
 public:
  /// If a device's routes come later than this after its show time, the whole wait is a gap. Otherwise a route may then
  /// wait for media::kRoutePatience unreported, and the two together must stay under half a second.
  static constexpr Duration kStartUp = 250ms;

  explicit TableWait(Playout& playout) : playout_(playout) {}

  /// At the start of each turn in which the device has show time.
  void note_time(LocalTime now);

  /// A request is about to change the table. An output that only gains its route by that has not waited.
  void before_change(const Table& table);
  /// The same for the table's next cue, unless that was due before the routes were owed.
  void before_cue(const Table& table, media::SampleTime now);
  void note_new_table() { was_routed_.reset(); }

  /// After each run of the switcher.
  void run(const Switcher& switcher, const std::optional<Timeline>& clock);

 private:
  enum class Stage : std::uint8_t { waiting, patched, over };

  bool has_waited(const media::Route& route) const;

  Playout& playout_;
  Stage stage_ = Stage::waiting;
  std::optional<LocalTime> owed_from_;
  Duration late_by_ = -kStartUp;
  std::optional<std::vector<bool>> was_routed_;  ///< by output, if the table has changed since it was owed
  std::vector<media::Route> routes_;             ///< of the first patch, that have waited
  media::SampleTime patched_from_;

  /// Each output's last route before a change, and for how long the device had had show time.
  std::map<media::OutputId, std::pair<media::Route, Duration>> earlier_routes_;
};

}  // namespace corvane::control

// Asks the keepers whether a device's disk is out of date, for as long as no controller has confirmed it.
//
// An answer can only silence the device. So no keeper's record is ever played, and one that is wrong costs only the
// time until a controller comes.
#pragma once

#include <optional>

#include "control/show/show.pb.h"
#include "control/table/table.hpp"
#include "media/latency.hpp"
#include "nodes/notice.hpp"

namespace corvane::nodes {

class LatestStateCheck {
 public:
  explicit LatestStateCheck(Uid device) : device_(device) {}

  /// Every answer goes to every device, so one that can wait gives a controller until then to confirm it.
  void ask_nothing_before(LocalTime time) { first_question_ = time; }

  /// Which legs to ask on now. On each leg, one device asks for all.
  PerLeg<bool> take_questions(bool has_played, LocalTime now);
  LocalTime due() const { return std::min(ask_at_.red, ask_at_.blue); }
  void hear_question(Leg leg, LocalTime now);

  /// A controller has confirmed the device, so it neither asks nor heeds what it has heard.
  void rest();

  void hear(const control::proto::LatestStates& page, const control::Table& table);

  bool is_table_behind(const control::Table& table) const;
  /// `version` is that of the device's settings.
  bool is_latency_behind(const media::LatencyTracker& tracker, std::uint64_t version) const;
  /// Whether a `playback` command has followed the one that those settings have.
  bool has_missed_a_command(media::SampleTime command, std::uint64_t version) const {
    return playback_.version() > version && playback_.command() != command.n;
  }

 private:
  Uid device_;
  LocalTime first_question_;
  Duration interval_{};
  PerLeg<LocalTime> ask_at_{LocalTime::never(), LocalTime::never()};

  // The latest that any keeper has said of each.
  std::optional<control::proto::LatestState> of_table_;
  std::optional<control::proto::LatestState> of_settings_;
  control::proto::LatestPlayback playback_;
};

}  // namespace corvane::nodes

// A rack's real lanes, rings and engine on a fake clock, with both switches, a control thread and outputs.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace corvane::lanes {

/// Outputs 0 and 1 play a desk that has a backup. Outputs 2 and 3 play a stage box, each with its own route and delay.
/// Times are from the start.
struct Night {
  enum class Change : std::uint8_t {
    none,
    cue_of_another_source,
    cue_of_a_shorter_delay,
    cue_of_a_longer_delay,
    cue_that_joins_two_routes,
    shorter_latency,
    longer_latency,
    edit,  ///< of a source and a delay, as soon as may be
    desk_dies,
    desk_drops_out_briefly,
    desk_drops_out,
    red_loses_the_desk,
    count,
  };

  std::uint64_t seed = 0;
  Duration latency = 200ms;
  std::size_t lanes = 1;
  Change change = Change::none;
  Duration change_at = 500ms;
  Duration length = 1s;
  double loss = 0;  ///< on each leg
  bool mutes_when_unlocked = false;
  bool has_small_rings = false;  ///< for a fifth of a second of all the streams, in place of two seconds

  enum Thread : std::uint8_t { kFirstLane = 1, kStandby = 2, kControl = 4, kAll = 7 };
  int stalled = 0;
  Duration stall_at{};
  Duration stall{};
};

/// Of all that was to fire within the night's length.
struct Outcome {
  static constexpr std::size_t kOutputs = 4;

  /// Runs of samples, as "desk+200ms from 300ms": the source, and how long after its capture it fired.
  std::array<std::vector<std::string>, kOutputs> heard;
  std::array<Duration, kOutputs> silent{};          ///< since its first sound
  std::map<std::string, std::int64_t> gap_samples;  ///< by output and cause
  PerLeg<std::uint64_t> blamed{};                   ///< packets that were counted as lost or late
  bool is_on_backup = false;
  bool is_marked = false;  ///< any block, as unlocked
};

Outcome play(const Night& night);

}  // namespace corvane::lanes

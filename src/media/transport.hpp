// Where every sender is in its WAV files, and which take the recorders are making. Both go by show time.
#pragma once

#include <string>
#include <vector>

#include "media/sample_time.hpp"

namespace corvane::media {

/// What the files do from one sample on.
struct Playback {
  enum class Mode : std::uint8_t { loop, play, stop };

  SampleTime from;
  Mode mode = Mode::loop;
  std::int64_t position = 0;  ///< in the files, at `from`. A loop goes by the show's start instead

  std::int64_t position_at(SampleTime sample) const { return position + (mode == Mode::play ? sample - from : 0); }
  bool operator==(const Playback&) const = default;
};

struct Take {
  std::uint32_t number = 0;
  std::string name;
  SampleTime from;
  SampleTime until;  ///< zero while it goes on

  bool is_over_at(SampleTime sample) const { return until != SampleTime{} && sample >= until; }
  bool operator==(const Take&) const = default;
};

struct Transport {
  std::uint64_t changes = 0;       ///< so that a show which has fewer cannot undo them
  std::vector<Playback> playback;  ///< the last few, in order. Before the first, the files loop
  std::vector<Take> takes;         ///< likewise

  Playback playback_at(SampleTime sample) const {
    Playback found;
    for (const Playback& each : playback) found = each.from <= sample ? each : found;
    return found;
  }
  bool operator==(const Transport&) const = default;
};

}  // namespace corvane::media

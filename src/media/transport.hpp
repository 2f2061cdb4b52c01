// Where every sender is in its WAV files, and which take the recorders are making. Both go by show time.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "media/sample_time.hpp"

namespace corvane::media {

/// No command is given longer than this before its sample.
inline constexpr std::int64_t kLongestNotice = samples_in(2s);

/// Whether show time has gone back since a command was given for `sample`.
constexpr bool has_time_gone_back(SampleTime sample, SampleTime now) { return sample > now + kLongestNotice; }

/// What the files do from one sample on.
struct Playback {
  enum class Mode : std::uint8_t { loop, play, stop };

  SampleTime from;
  Mode mode = Mode::loop;
  /// In the files, at `from`. In a loop each file is at a place of its own, so this is instead how far the loop lags
  /// show time. For a loop that was stopped it is negative: minus loop_time_at().
  std::int64_t position = 0;

  bool is_in_loop() const { return mode == Mode::loop || position < 0; }

  /// Zero in a loop.
  std::int64_t position_at(SampleTime sample) const {
    return is_in_loop() ? 0 : std::max<std::int64_t>(position + (mode == Mode::play ? sample - from : 0), 0);
  }

  /// In a loop: the sample at which files that had never been stopped are where these are at `sample`.
  SampleTime loop_time_at(SampleTime sample) const { return (mode == Mode::loop ? sample : SampleTime{}) - position; }

  Playback stopped_at(SampleTime sample) const {
    return {sample, Mode::stop, is_in_loop() ? -loop_time_at(sample).n : position_at(sample)};
  }
  Playback resumed_at(SampleTime sample) const {
    if (is_in_loop()) return {sample, Mode::loop, sample - loop_time_at(sample)};
    return {sample, Mode::play, position_at(sample)};
  }

  /// The same command, in a show time that has jumped ahead by so many samples.
  Playback after_jumps(std::int64_t jumps) const {
    return {from == SampleTime{} ? from : from + jumps, mode, position + (mode == Mode::loop ? jumps : 0)};
  }

  /// What holds in place of a last command that show time has gone back behind. Only a loop goes on.
  Playback after_time_went_back() const { return {{}, mode == Mode::loop ? Mode::loop : Mode::stop, position}; }

  bool operator==(const Playback&) const = default;
};

struct Take {
  std::uint32_t number = 0;
  std::string name;
  SampleTime from;
  SampleTime until;  ///< zero while it goes on. Before `from` if show time went back meanwhile

  bool is_over_at(SampleTime sample) const { return until != SampleTime{} && sample >= until; }
  bool operator==(const Take&) const = default;
};

struct Transport {
  std::uint64_t changes = 0;       ///< so that a show which has fewer cannot undo them
  std::vector<Playback> playback;  ///< the last few, in order. Before the first, the files loop
  std::vector<Take> takes;         ///< likewise

  Playback last_command() const { return playback.empty() ? Playback{} : playback.back(); }

  Playback playback_at(SampleTime sample) const {
    Playback found;
    for (const Playback& each : playback) found = each.from <= sample ? each : found;
    return found;
  }

  /// Of the one command that it has had since it was `before`.
  SampleTime sample_since(const Transport& before) const {
    return takes == before.takes || takes.empty() ? last_command().from
           : takes.back().until == SampleTime{}   ? takes.back().from
                                                  : takes.back().until;
  }

  /// As if that command had been given for a later sample.
  void postpone(const Transport& before, SampleTime from, SampleTime to) {
    for (Take& take : takes) {
      if (std::ranges::count(before.takes, take) > 0) continue;
      (take.until == from ? take.until : take.from) = to;
    }
    if (takes != before.takes || playback.empty()) return;
    const Playback earlier = playback.size() > 1 ? playback[playback.size() - 2] : Playback{};
    Playback& last = playback.back();
    last = last == earlier.stopped_at(from)   ? earlier.stopped_at(to)
           : last == earlier.resumed_at(from) ? earlier.resumed_at(to)
                                              : Playback{to, last.mode, last.position};
  }

  bool operator==(const Transport&) const = default;
};

}  // namespace corvane::media

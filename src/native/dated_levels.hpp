// Applies one output's levels and tones from the samples at which they were set, for a reader that may be far behind.
#pragma once

#include <boost/lockfree/spsc_queue.hpp>

#include "base/published.hpp"
#include "media/output_stage.hpp"
#include "media/sample_time.hpp"

namespace corvane::native {

/// Safe in real time.
class DatedLevels {
 public:
  // For control. A change is made at the last time that was noted.
  void note_time(media::SampleTime now) { now_.store(now, std::memory_order_relaxed); }
  void set_level(media::OutputLevel level, bool is_ramped);
  void set_tone(const media::Tone& tone);

  /// For the one reader. `samples` begin at `first`. With `marks`, a mute and its ramps are silence, and get a 1 there.
  void process(media::SampleTime first, std::span<float> samples, std::uint8_t* marks = nullptr);

 private:
  /// All that holds from one change on.
  struct State {
    std::uint64_t serial = 0;
    media::SampleTime from;
    media::OutputLevel level;
    bool is_ramped = false;
    media::Tone tone;
    media::SampleTime tone_from;
  };

  void publish(bool is_ramped);
  const State* next_change();
  void take_up(media::SampleTime sample, bool is_ramped);

  std::atomic<media::SampleTime> now_{};
  State written_;
  boost::lockfree::spsc_queue<State, boost::lockfree::capacity<256>> changes_;
  Published<State> latest_;  ///< since the queue fills while nobody reads

  State read_;
  media::SampleTime read_until_;
  media::SampleTime faded_in_;  ///< after the last mute
  media::OutputStage stage_;
};

}  // namespace corvane::native

// What a device's outputs and displays play, kept by the sample count for a program to take.
#pragma once

#include "base/growing_list.hpp"
#include "media/block.hpp"
#include "native/dated_levels.hpp"
#include "native/display_rings.hpp"
#include "native/sound_ring.hpp"

namespace corvane::native {

class ProgramOutputs {
 public:
  // For control.

  /// The outputs only grow in number. Without `pictures`, what the displays show is not kept.
  void grow_to(std::size_t outputs, bool pictures);
  void set_level(std::size_t output, media::OutputLevel level, bool is_ramped, media::SampleTime now);
  void set_tone(std::size_t output, const media::Tone& tone, media::SampleTime now);

  /// Clears what nobody has taken for a minute, or it would be found when its lap comes round again. Call it often.
  void drop_untaken(media::SampleTime now);

  // For the lanes. Safe in real time.

  /// False when the program has taken the block's first sample already.
  bool play(const media::Block& block);
  void set_muted(bool muted, media::SampleTime from);

  // For the program, with one thread at a time for each output. Safe in real time.

  std::size_t size() const { return outputs_.all().size(); }

  /// Writes `frames` samples, `stride` apart, in the top 24 bits. Returns how many had not come, and are silence.
  /// `is_missing` says which, and which were muted.
  std::size_t take_audio(std::size_t output, media::SampleTime first, std::size_t frames, std::int32_t* samples,
                         std::size_t stride, std::uint8_t* is_missing = nullptr);

  /// Whether later sound has taken the sample's place.
  bool is_overwritten(std::size_t output, media::SampleTime sample) const {
    return outputs_.all()[output]->sound.is_overwritten(sample);
  }

  bool is_muted(media::SampleTime sample) const { return sample.n >= muted_from_ && sample.n < muted_until_; }

  const DisplayRings& displays() const { return displays_; }

 private:
  static constexpr std::size_t kMostOutputs = 4096;

  struct Output {
    SoundRing sound{19};  // the longest delay and latency, and 2 s for the program
    std::atomic<std::int64_t> taken_until = 0;
    DatedLevels levels;
  };

  GrowingList<Output, kMostOutputs> outputs_;
  DisplayRings displays_;
  std::atomic<std::int64_t> muted_from_ = 0;
  std::atomic<std::int64_t> muted_until_ = 0;
  media::SampleTime dropped_until_;
};

}  // namespace corvane::native

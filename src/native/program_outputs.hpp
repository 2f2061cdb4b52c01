// What a device's outputs and displays play, kept by show time for a program to take.
#pragma once

#include "base/growing_list.hpp"
#include "media/block.hpp"
#include "native/card_levels.hpp"
#include "native/picture_ring.hpp"
#include "native/sound_ring.hpp"

namespace corvane::native {

class ProgramOutputs {
 public:
  // For control.

  /// The outputs only grow in number. Without `pictures`, what the displays show is not kept.
  void grow_to(std::size_t outputs, bool pictures);
  CardLevels& levels() { return levels_; }

  /// Clears what nobody has taken for a minute, or it would be found when its lap comes round again. Call it often.
  void drop_untaken(media::SampleTime now);

  // For the lanes. Safe in real time.

  /// False when the program has taken the block's first sample already.
  bool play(const media::Block& block);
  void set_muted(bool muted, media::SampleTime from);

  // For the program, with one thread at a time for each output. Safe in real time.

  std::size_t size() const { return outputs_.all().size(); }

  /// Writes `frames` samples, `stride` apart, in the top 24 bits. Returns how many had not come, and are silence.
  /// `is_missing` says which.
  std::size_t take_audio(std::size_t output, media::SampleTime first, std::size_t frames, std::int32_t* samples,
                         std::size_t stride, std::uint8_t* is_missing = nullptr);

  const PictureRing* pictures_of(std::size_t output) const { return outputs_.all()[output]->pictures; }

 private:
  static constexpr std::size_t kMostOutputs = 4096;
  static constexpr std::size_t kMostDisplays = 64;

  struct Output {
    SoundRing sound{19};  // the longest delay and latency, and 2 s for the program
    std::atomic<std::int64_t> taken_until = 0;
    std::atomic<PictureRing*> pictures = nullptr;  ///< from the first picture that is routed to it
    CardLevels::Output level;
  };

  bool show(const media::Block& block, const media::VideoFormat& format);

  GrowingList<Output, kMostOutputs> outputs_;
  GrowingList<PictureRing, kMostDisplays> rings_;
  std::atomic<std::size_t> rings_used_ = 0;
  CardLevels levels_{kMostOutputs};
  std::atomic<std::int64_t> muted_from_ = 0;
  std::atomic<std::int64_t> muted_until_ = 0;
  media::SampleTime dropped_until_;
};

}  // namespace corvane::native

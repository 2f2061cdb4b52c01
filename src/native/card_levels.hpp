// Passes outputs' levels and tones from control to a sound card's thread, with neither media lane between them.
#pragma once

#include <vector>

#include "base/relaxed.hpp"
#include "media/output_stage.hpp"

namespace corvane::native {

class CardLevels {
  struct alignas(8) Level {
    media::OutputLevel level;
    std::uint16_t jumps = 0;  ///< counts the changes that were not to be ramped

    bool operator==(const Level&) const = default;
  };

  struct alignas(8) Tone {
    media::Millibels level = 0;
    std::uint16_t hertz = 0;
    std::uint32_t milliseconds : 20 = 0;
    std::uint32_t serial : 12 = 0;  ///< so that the same tone can begin again
  };
  static_assert(media::Tone::kLongest < (1 << 20) * 1ms);

 public:
  /// What the card's thread keeps for one output.
  struct Output {
    media::OutputStage stage;
    Level level{};
    std::uint32_t tone_serial = 0;
  };

  explicit CardLevels(std::size_t outputs) : levels_(outputs), tones_(outputs) {}

  // For control. An output need not have its port yet.

  void set_level(std::size_t output, media::OutputLevel level, bool is_ramped) {
    if (output >= levels_.size()) return;
    levels_[output].set({level, static_cast<std::uint16_t>(levels_[output].get().jumps + (is_ramped ? 0 : 1))});
  }

  void set_tone(std::size_t output, const media::Tone& tone) {
    if (output >= tones_.size()) return;
    tones_[output].set({tone.level, tone.hertz, static_cast<std::uint32_t>(tone.length / 1ms) & 0xfffffU,
                        (tones_[output].get().serial + 1U) & 0xfffU});
  }

  /// For the card's thread. Safe in real time.
  void update(std::size_t index, Output& output) const {
    if (const Level level = levels_[index].get(); level != output.level) [[unlikely]] {
      output.stage.set_level(level.level, level.jumps == output.level.jumps);
      output.level = level;
    }
    if (const Tone tone = tones_[index].get(); tone.serial != output.tone_serial) [[unlikely]] {
      output.stage.set_tone({tone.level, tone.hertz, std::int64_t{tone.milliseconds} * 1ms});
      output.tone_serial = tone.serial;
    }
  }

  /// The same with no ramp, for a card that has been silent: a change that was made meanwhile has long been in force.
  void jump(std::size_t index, Output& output) const {
    update(index, output);
    output.stage.set_level(output.level.level, false);
  }

 private:
  std::vector<Relaxed<Level>> levels_;
  std::vector<Relaxed<Tone>> tones_;
};

}  // namespace corvane::native

// What an audio output does to its samples as it fires them: mute, gain, polarity, and a tone in their place.
#pragma once

#include <cstdint>

#include "media/sample_time.hpp"

namespace corvane::media {

/// Hundredths of a decibel.
using Millibels = std::int16_t;

inline constexpr Millibels kLeastGain = -6000;
inline constexpr Millibels kMostGain = 1200;

/// A change of level is a straight line of this length, and so are a tone's two ends.
inline constexpr Duration kLevelRamp = 10ms;

struct OutputLevel {
  bool muted = false;  ///< silences a tone too
  bool inverted = false;
  Millibels gain = 0;

  bool operator==(const OutputLevel&) const = default;
};

/// A sine that replaces whatever an output plays. The output's gain and polarity do not apply to it.
struct Tone {
  static constexpr Millibels kLeastLevel = -9000;
  static constexpr int kLeastHertz = 20;
  static constexpr int kMostHertz = 20'000;
  static constexpr Duration kLongest = 10min;

  Millibels level = 0;  ///< of its peaks, against full scale
  std::uint16_t hertz = 0;
  Duration length{};  ///< zero ends a tone that is sounding

  bool operator==(const Tone&) const = default;
};

inline constexpr Tone kUsualTone{-2000, 1000, 10s};

}  // namespace corvane::media

// Applies an output's level and its tone to its samples, in the order in which they fire.
#pragma once

#include <span>

#include "media/output_level.hpp"

namespace corvane::media {

double factor_of(Millibels gain);

/// Safe in real time. At 0 dB it leaves every sample as it is.
class OutputStage {
 public:
  void set_level(OutputLevel level, bool is_ramped);
  void set_tone(const Tone& tone);

  bool is_transparent() const { return gain_.is_at(1) && tone_peak_.is_at(0) && tone_left_ == 0; }

  /// Full scale is 1. What gain takes beyond that is clipped.
  void process(std::span<float> samples) {
    if (!is_transparent()) change(samples);
  }

 private:
  struct Ramp {
    double target = 0;
    double step = 0;
    std::int64_t left = 0;

    double value() const { return target - step * static_cast<double>(left); }
    bool is_at(double wanted) const { return left == 0 && target == wanted; }
    void aim(double wanted, bool is_ramped);
    double next() {
      if (left > 0) --left;
      return value();
    }
  };

  void aim(bool is_ramped);
  void change(std::span<float> samples);

  OutputLevel level_;
  Tone tone_;
  std::int64_t tone_left_ = 0;  ///< in samples, before it fades
  std::int64_t phase_ = 0;      ///< of the tone. A cycle is kSampleRate
  Ramp gain_{1};
  Ramp tone_peak_;
};

}  // namespace corvane::media

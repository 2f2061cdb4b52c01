// Changes the rate of many channels at once, by a ratio that may differ from one call to the next.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "media/sample_kernels.hpp"

namespace corvane::media {

/// A polyphase windowed sinc, whose errors are 120 dB down to 20 kHz. The coefficients of a pass are worked out once,
/// and serve every channel. journal/short-way-to-the-card.md compares it with the libraries. All but the constructor
/// and new_history() are safe in real time.
class Resampler {
 public:
  static constexpr std::size_t kMostIn = 256;                    ///< samples that one pass reads
  static constexpr std::size_t kMostOut = Filter::kMostOutputs;  ///< and writes
  static constexpr std::size_t kMostTogether = 2;                ///< channels in one run()

  /// One channel's last samples.
  using History = std::vector<float>;

  struct Channel {
    History* history = nullptr;
    const float* in = nullptr;
    float* out = nullptr;
  };

  struct Pass {
    std::size_t read = 0;
    std::size_t written = 0;
  };

  Resampler() = default;
  Resampler(double from_rate, double to_rate);

  History new_history() const { return History(taps_); }

  /// For equal rates that keep step. Copies then look no sample ahead, and the rest is a cubic through four samples,
  /// which is up to 1.1 dB down at 12 kHz. The sound goes on unbroken through a change.
  void set_short(bool is_short) { is_short_ = is_short; }

  /// How many input samples may have to follow a place before the output for that place can be written.
  std::size_t lookahead() const { return is_short_ ? 2 : taps_ / 2; }

  /// Of the next output, in input samples after the next one to be read.
  double position() const { return position_; }
  void restart(double position = 0) { position_ = position; }

  /// Prepares a pass whose outputs are `step` input samples apart. It ends when either side has run out.
  Pass plan(double step, std::size_t available, std::size_t wanted);

  /// Runs that pass on some channels, which is quicker than one by one and gives the same samples. Silence is not
  /// filtered, and outputs that all fall on inputs are exact copies.
  void run(std::span<const Channel> channels);
  void run(History& history, const float* in, float* out) { run(std::array{Channel{&history, in, out}}); }

 private:
  /// Where an output is, among the samples of the window.
  struct Place {
    std::size_t before = 0;
    double fraction = 0;
  };

  bool load(const Channel& channel, std::vector<float>& window) const;
  void prepare_filter();
  double phase_of(std::size_t output) const;
  const float* rows_from(double phase) const;
  bool interpolate_together();

  bool has_equal_rates_ = false;
  bool is_short_ = false;
  std::size_t taps_ = 0;
  std::vector<float> table_;                               ///< a row of taps for each phase
  std::vector<float> row_;                                 ///< the taps of one output
  std::array<std::vector<float>, kMostTogether> windows_;  ///< zeros, a channel's history, and then its input
  std::array<Place, kMostOut> places_{};
  Filter filter_;
  Pass pass_;
  bool is_copy_ = false;
  double position_ = 0;
};

}  // namespace corvane::media

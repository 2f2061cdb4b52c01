// What a device's displays showed, as PNG files named for the display and the true time.
#pragma once

#include <filesystem>
#include <map>
#include <utility>
#include <vector>

#include "evidence/records.hpp"
#include "recording/clock_span.hpp"

namespace corvane::recording {

/// Pixels that never came are black.
class PictureRecorder {
 public:
  explicit PictureRecorder(std::filesystem::path folder) : folder_(std::move(folder)) {}

  void load(const evidence::Tapped& piece);
  void drop(media::SampleSpan samples) {
    if (samples.from < samples.until)
      loaded_.erase(loaded_.lower_bound({samples.from, 0}), loaded_.lower_bound({samples.until, 0}));
  }
  void fire(const ClockSpan& span);

  /// Forgets what had not been shown.
  void lose_power() { loaded_.clear(); }

 private:
  struct Picture {
    std::uint16_t width = 0;
    std::uint16_t height = 0;
    std::vector<std::uint8_t> groups;  ///< all ten bits, which the PNG loses
    std::vector<std::uint8_t> rgb;
  };

  void save(const Picture& picture, media::OutputId display, TrueTime shown) const;

  std::filesystem::path folder_;
  std::map<std::pair<media::SampleTime, media::OutputId>, Picture> loaded_;
};

}  // namespace corvane::recording

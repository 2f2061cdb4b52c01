// Finds silence and clipping in the feeds of the outputs that the crew has chosen to watch.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "control/telemetry.hpp"
#include "media/meter.hpp"

namespace corvane::nodes {

class FeedWatch {
 public:
  static constexpr std::uint16_t kQuietestSound = 33;  ///< -60 dBFS
  static constexpr std::uint16_t kClipped = 32767;
  static constexpr Duration kClippingLasts = 5s;

  void set(media::OutputId output, const control::OutputSettings& settings);
  bool is_watching() const { return !watched_.empty(); }

  /// `readings` cover the time since the last call. Fills in `silent` and `clipping`, and says if they have changed.
  bool hear(std::span<const media::Reading> readings, LocalTime now, control::LineCheck& found);

 private:
  struct Watched {
    control::OutputSettings settings;
    std::optional<LocalTime> sounded;  ///< or was first listened to
    std::optional<LocalTime> clipped;
  };

  std::map<media::OutputId, Watched> watched_;
};

}  // namespace corvane::nodes

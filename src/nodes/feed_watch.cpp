#include "nodes/feed_watch.hpp"

#include <algorithm>
#include <utility>

#include "media/output_stage.hpp"

namespace corvane::nodes {

using control::Setting;

void FeedWatch::set(media::OutputId output, const control::OutputSettings& settings) {
  if (settings[Setting::silence_alarm] != 0 || settings[Setting::clipping_alarm] != 0) {
    watched_[output].settings = settings;
  } else {
    watched_.erase(output);
  }
}

bool FeedWatch::hear(std::span<const media::Reading> readings, LocalTime now, control::LineCheck& found) {
  for (const media::Reading& reading : readings) {
    const std::size_t end = reading.output + reading.peaks.size();
    for (auto each = watched_.lower_bound(reading.output); each != watched_.end() && each->first < end; ++each) {
      Watched& watched = each->second;
      const std::uint16_t peak = reading.peaks[each->first - reading.output];
      // Less gain does not mend a feed that has clipped, and more can clip one that has not.
      const double boost = std::max(1.0, media::factor_of(watched.settings[Setting::gain]));
      if (peak >= kQuietestSound) watched.sounded = now;
      if (peak * boost >= kClipped) watched.clipped = now;
    }
  }
  control::LineCheck next{found.tones, {}, {}, found.short_of_a_card};
  for (auto& [output, watched] : watched_) {
    if (!watched.sounded) watched.sounded = now;
    const Duration allowed = watched.settings[Setting::silence_alarm] * 1s;
    if (allowed > 0s && now - *watched.sounded >= allowed) next.silent.push_back(output);
    if (watched.settings[Setting::clipping_alarm] != 0 && watched.clipped > now - kClippingLasts)
      next.clipping.push_back(output);
  }
  return std::exchange(found, next) != next;
}

}  // namespace corvane::nodes

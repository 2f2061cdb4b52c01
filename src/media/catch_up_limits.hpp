// What a show's links allow a sender that catches up after a pause. See journal/catching-up.md.
#pragma once

#include <algorithm>
#include <cstdint>

namespace corvane::media {

/// Speeds, in percent of the sender's usual rate. Zero is unknown.
struct CatchUpLimits {
  std::uint32_t safe_percent = 0;  ///< fits every link that it uses, even if all their senders wake at once
  std::uint32_t most_percent = 0;  ///< fills one of those links, if it wakes alone

  /// For a sender that has `share` of a link's `load`, all in bits each second. The steps are of 5%, and end above a
  /// sender's top speed, so that few patches change them.
  static CatchUpLimits on_link(double line_rate, double load, double share) {
    const double spare = 0.98 * line_rate - load;  // the rest is for timing and control
    const auto percent = [&](double rate) {
      return 100 + 5 * static_cast<std::uint32_t>(20 * std::clamp(spare / rate, 0.0, 10.0));
    };
    return {percent(load), percent(share)};
  }

  bool operator==(const CatchUpLimits&) const = default;
};

}  // namespace corvane::media

// What a show's links allow a sender that catches up after a pause. See journal/catching-up.md.
#pragma once

#include <cstdint>

namespace corvane::media {

/// Speeds, in percent of the sender's usual rate. Zero is unknown.
struct CatchUpLimits {
  std::uint32_t safe_percent = 0;  ///< fits every link, however the show's streams are patched
  std::uint32_t most_percent = 0;  ///< fills a link under the routes of the show file

  bool operator==(const CatchUpLimits&) const = default;
};

}  // namespace corvane::media

// Samples that a sound card was given, and did not play.
#pragma once

#include <cstdint>

#include "media/sample_time.hpp"

namespace corvane::media {

struct Outage : SampleSpan {
  std::uint32_t first_output = 0;
  std::uint32_t end_output = UINT32_MAX;

  bool touches(std::uint32_t output, std::uint32_t channels) const {
    return output < end_output && output + channels > first_output;
  }
};

}  // namespace corvane::media

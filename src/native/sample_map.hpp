// Converts between a device's sample count and show time. The two differ once the device has been renumbered.
#pragma once

#include "media/sample_time.hpp"

namespace corvane::native {

/// Packets, rings and sound cards go by the count, which never jumps. Programs, takes and files go by show time.
struct SampleMap {
  std::int64_t renumbering = 0;  ///< in samples

  media::SampleTime show_time(media::SampleTime count) const { return count + renumbering; }
  media::SampleTime count(media::SampleTime show_time) const { return show_time - renumbering; }

  bool operator==(const SampleMap&) const = default;
};

}  // namespace corvane::native

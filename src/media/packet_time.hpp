// How long a sender waits for the last sample of a packet.
#pragma once

#include "media/sample_time.hpp"
#include "media/stream.hpp"

namespace corvane::media {

/// A leg that delivers a stream at least this often has carried it all along.
inline constexpr Duration kLongestPause = 4ms;

/// Zero for video, which has a frame's time beyond the latency.
inline Duration audio_packet_time(const Format& format) {
  const auto* audio = std::get_if<AudioFormat>(&format);
  return audio ? time_of({audio->samples_per_packet}) - ShowTime{} : 0ns;
}

}  // namespace corvane::media

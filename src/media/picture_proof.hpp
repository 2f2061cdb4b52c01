// Decides whether one leg of a foreign camera has the size, depth and rate that its SDP says.
#pragma once

#include <array>
#include <optional>

#include "media/stream.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

/// A packet within one long row fits many formats. The format is right if each packet begins where the one before it
/// ended, a picture ends with the last pixel, and the next is not stamped too soon. So pictures are shown from the
/// first that follows such an end. A camera that leaves pictures out is not wrong: those are gaps. Safe in real time.
class PictureProof {
 public:
  PictureProof() = default;
  PictureProof(const VideoFormat& format, int bits);

  /// Whether each of the payload's segments lies within the picture, in whole pixel groups.
  bool fits(Bytes payload) const;

  /// For a packet that fits. True if it may be shown.
  bool bears_out(const wire::RtpPacket& rtp);

  /// For one that does not. It counts only if it is the sender's very next.
  void note_misfit(const wire::RtpHeader& header);

  bool is_wrong() const { return state_ == State::wrong; }

 private:
  enum class State : std::uint8_t { unproved, right, wrong };

  bool is_next(const wire::RtpHeader& header) const;
  void note_step(std::int64_t ticks);

  std::int64_t width_ = 0;
  std::int64_t height_ = 0;
  std::int64_t group_bytes_ = 0;
  std::int64_t frame_ticks_ = 0;
  State state_ = State::unproved;
  std::optional<wire::RtpHeader> last_;
  std::int64_t last_end_ = 0;     ///< in pixels from the picture's first
  std::int64_t ticks_ahead_ = 0;  ///< by which its recent pictures were stamped sooner than the rate allows
  bool is_spoilt_ = false;        ///< the present picture has shown another format
  std::array<std::int64_t, 5> recent_steps_{};  ///< in ticks, from each picture to the next
  std::size_t steps_ = 0;
};

}  // namespace corvane::media

#include "media/picture_proof.hpp"

#include <algorithm>
#include <numeric>

#include "media/raster.hpp"
#include "wire/raw_video.hpp"

namespace corvane::media {
namespace {

constexpr std::int64_t kTicksInASecond = 90'000;
/// A rate within one part in this many is right. 60 then passes for 59.94, but 25 does not for 24.
constexpr std::int64_t kTolerance = 50;
/// No jitter of a camera's timestamps puts it so many pictures ahead.
constexpr std::int64_t kMostFramesAhead = 2;
/// One that stamps its pictures as it sends them may make up a stall of this length.
constexpr std::int64_t kMostTicksBehind = kTicksInASecond / 2;

}  // namespace

PictureProof::PictureProof(const VideoFormat& format, int bits)
    : width_(format.width),
      height_(format.height),
      group_bytes_(bits / 2),
      frame_ticks_(kTicksInASecond * format.rate_denominator / format.rate_numerator) {}

bool PictureProof::fits(Bytes payload) const {
  return wire::for_each_segment(payload, [this](wire::RowSegment segment, Bytes) {
    return segment.row < height_ && segment.first_pixel % kGroupPixels == 0 && segment.bytes % group_bytes_ == 0 &&
           segment.first_pixel + segment.bytes / group_bytes_ * kGroupPixels <= width_;
  });
}

bool PictureProof::is_next(const wire::RtpHeader& header) const {
  return last_ && last_->ssrc == header.ssrc && static_cast<std::uint16_t>(header.sequence - last_->sequence) == 1;
}

void PictureProof::note_misfit(const wire::RtpHeader& header) {
  if (!is_next(header)) return;
  state_ = State::wrong;
  is_spoilt_ = true;
}

void PictureProof::note_step(std::int64_t ticks) {
  const std::int64_t most = kMostFramesAhead * frame_ticks_;
  const std::int64_t least = frame_ticks_ - frame_ticks_ / kTolerance;
  ticks_ahead_ = std::clamp(ticks_ahead_ + least - ticks, -kMostTicksBehind, most);
  recent_steps_[steps_++ % recent_steps_.size()] = ticks;
  // Pictures that were held up and stamped in a bunch are soon over, which a wrong rate is not.
  const bool is_at_its_rate =
      std::reduce(recent_steps_.begin(), recent_steps_.end()) >= std::ssize(recent_steps_) * least;
  if (is_at_its_rate) ticks_ahead_ = std::min<std::int64_t>(ticks_ahead_, 0);
  if (ticks_ahead_ == most || (ticks_ahead_ > 0 && state_ == State::unproved)) state_ = State::wrong;
}

bool PictureProof::bears_out(const wire::RtpPacket& rtp) {
  const wire::RtpHeader& header = rtp.header;
  if (!last_ || last_->ssrc != header.ssrc) {
    state_ = State::unproved;
    last_end_ = ticks_ahead_ = 0;
    recent_steps_ = {};
    is_spoilt_ = false;
    last_ = header;
  }
  const bool follows = is_next(header);
  const auto ticks = static_cast<std::int32_t>(header.timestamp - last_->timestamp);
  struct {
    std::int64_t end;
    bool has_hole = false;
  } seen{ticks == 0 ? last_end_ : 0};
  wire::for_each_segment(rtp.payload, [this, &seen](wire::RowSegment segment, Bytes) {
    if (segment.bytes == 0) return true;
    const std::int64_t first = segment.row * width_ + segment.first_pixel;
    seen.has_hole |= first != seen.end;
    seen.end = first + segment.bytes / group_bytes_ * kGroupPixels;
    return true;
  });

  if (ticks != 0) {
    // Only neighbours show the rate: packets that have changed places would seem to be new pictures.
    if (follows && ticks > 0) note_step(ticks);
    if (follows && last_end_ != width_ * height_) {
      state_ = State::wrong;
    } else if (follows && !is_spoilt_ && ticks_ahead_ <= 0) {
      state_ = State::right;
    }
    is_spoilt_ = false;
  }
  if (follows && seen.has_hole) {
    state_ = State::wrong;
    is_spoilt_ = true;
  }
  last_ = header;
  last_end_ = seen.end;
  return state_ == State::right;
}

}  // namespace corvane::media

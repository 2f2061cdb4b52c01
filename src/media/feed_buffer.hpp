// A feed's samples by their timestamps, and where in them each moment of the device's count lies. Two lanes share it.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/relaxed.hpp"
#include "base/shared.hpp"
#include "media/resampler.hpp"
#include "media/sample_time.hpp"

namespace corvane::media {

/// All but the constructor is safe in real time. Either lane may write samples, and only the first plans.
class FeedBuffer {
 public:
  /// A packet that is earlier than expected by more is never written, so it cannot overwrite what may still be sent.
  static constexpr Duration kMostEarly = 250ms;
  static constexpr Duration kMostLate = 2100ms;

  /// The count is planned in segments of this length, each once. So both lanes make the same packets.
  static constexpr Duration kSegment = 100ms;
  static constexpr std::int64_t kSegmentSamples = samples_in(kSegment);

  /// One of the sender's samples. A sender that starts again has a new run.
  struct Place {
    std::uint32_t run = 0;
    std::uint32_t timestamp = 0;

    Place operator+(std::int64_t samples) const { return {run, static_cast<std::uint32_t>(timestamp + samples)}; }
  };

  /// Its sample `n` is taken from `start + fraction + step * n + bend * n * n`.
  struct Segment {
    Place start;
    double fraction = 0;
    double step = 1;
    double bend = 0;
  };

  /// The samples that one packet is made from.
  struct Window {
    Place first;
    std::size_t frames = 0;
    double position = 0;  ///< of the packet's first sample, after `first`
    double step = 1;
  };

  FeedBuffer(std::uint16_t channels, std::size_t sample_bytes);

  std::size_t channels() const { return channels_; }
  std::size_t frame_bytes() const { return channels_ * sample_bytes_; }

  /// The first copy of each sample stays.
  void write(Place first, Bytes payload);
  void erase(Place first, std::size_t frames);

  /// Nothing of the segment is sent before `from`.
  void plan(std::int64_t number, const Segment& segment, SampleTime from);

  /// Nothing unless `stamp` has been planned. The filter reaches `reach` samples to each side.
  std::optional<Window> window_for(SampleTime stamp, std::size_t samples, std::size_t reach) const;

  std::optional<Place> first_missing(const Window& window) const;
  void copy(const Window& window, std::size_t channel, float* samples) const;

 private:
  struct Planned {
    Shared<std::int64_t> number{-1};
    Relaxed<std::int64_t> from;
    Relaxed<Place> start;
    Relaxed<double> fraction;
    Relaxed<double> step;
    Relaxed<double> bend;
  };

  static std::uint64_t tag_of(Place place) { return std::uint64_t{place.run} << 32 | place.timestamp; }
  std::size_t slot_of(Place place) const { return place.timestamp & (tags_.size() - 1); }
  bool has(Place place) const { return tags_[slot_of(place)].load(std::memory_order_acquire) == tag_of(place); }

  std::size_t channels_;
  std::size_t sample_bytes_;
  std::vector<std::atomic<std::uint64_t>> tags_;  ///< which sample each slot holds. No run has the number zero
  std::vector<Relaxed<float>> samples_;           ///< each slot's channels
  std::array<Planned, 32> segments_;
};

/// Makes one lane's packets. Each depends only on its stamp, so they may be made in any order.
class FeedReader {
 public:
  explicit FeedReader(const FeedBuffer& buffer) : buffer_(buffer) {}

  std::optional<FeedBuffer::Window> window_for(SampleTime stamp, std::size_t samples) const {
    return buffer_.window_for(stamp, samples, resampler_.lookahead());
  }

  /// Fills `content` with L24. False unless all that it is made from has come. Safe in real time.
  bool read(SampleTime stamp, MutableBytes content);

 private:
  const FeedBuffer& buffer_;
  Resampler resampler_{kSampleRate, kSampleRate};
  Resampler::History history_ = resampler_.new_history();  ///< no output reaches back into it
};

}  // namespace corvane::media

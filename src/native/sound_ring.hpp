// One channel's samples by show time, between a node's thread and a sound card's.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "media/block.hpp"
#include "media/packetiser.hpp"

namespace corvane::native {

/// Safe in real time. Each slot holds 24 bits of sound and the lap that they belong to, so samples may be put in any
/// order, and one that came too late is not heard a lap later.
class SoundRing {
 public:
  /// It holds 2^`bits` samples.
  explicit SoundRing(int bits) : bits_(bits), slots_(std::size_t{1} << bits) {}

  /// `level` is in the low 24 bits.
  void put(media::SampleTime sample, std::uint32_t level) {
    slot(sample).store(level << 8 | lap(sample), std::memory_order_relaxed);
  }

  /// The same, unless that sample has been put already. A put() by another thread wins, whichever comes first.
  void put_if_absent(media::SampleTime sample, std::uint32_t level) {
    std::uint32_t held = slot(sample).load(std::memory_order_relaxed);
    if (!level_in(held, sample))
      slot(sample).compare_exchange_strong(held, level << 8 | lap(sample), std::memory_order_relaxed);
  }

  /// Puts what a block of sound has for its route's output `channel`.
  void put(const media::Block& block, std::size_t channel) {
    const std::size_t stride = std::get<media::AudioFormat>(block.route.stream.format).channels * media::kSampleBytes;
    media::SampleTime sample = block.fire;
    for (std::size_t at = (block.route.first_channel + channel) * media::kSampleBytes; at < block.content.size();
         at += stride, ++sample.n) {
      const auto level = load_be<std::uint32_t, 3>(&block.content[at]);
      block.precedence == media::Precedence::fallback ? put_if_absent(sample, level) : put(sample, level);
    }
  }

  /// For one reader. What is put in the same slot meanwhile is too late, and may be dropped.
  std::optional<std::int32_t> take(media::SampleTime sample) {
    std::atomic<std::uint32_t>& place = slot(sample);
    const std::optional<std::int32_t> level = level_in(place.load(std::memory_order_relaxed), sample);
    place.store(0, std::memory_order_relaxed);
    return level;
  }

  /// The same, for a reader that may be some laps late. It leaves a later sample in its slot.
  std::optional<std::int32_t> take_late(media::SampleTime sample) {
    const std::uint32_t held = slot(sample).load(std::memory_order_relaxed);
    return held == 0 || is_later(held, sample) ? std::nullopt : take(sample);
  }

  bool is_overwritten(media::SampleTime sample) {
    return is_later(slot(sample).load(std::memory_order_relaxed), sample);
  }

  /// Leaves the sample for another reader. It is then found again 128 laps later, unless it has been overwritten.
  std::optional<std::int32_t> peek(media::SampleTime sample) {
    return level_in(slot(sample).load(std::memory_order_relaxed), sample);
  }

 private:
  bool is_later(std::uint32_t held, media::SampleTime sample) const {
    constexpr std::uint32_t kMostLaps = 8;
    const std::uint32_t laps_ahead = (held - lap(sample)) & 0x7f;
    return held != 0 && laps_ahead > 0 && laps_ahead <= kMostLaps;
  }
  std::optional<std::int32_t> level_in(std::uint32_t held, media::SampleTime sample) const {
    if ((held & 0xff) != lap(sample)) return std::nullopt;
    return static_cast<std::int32_t>(held) >> 8;
  }
  std::atomic<std::uint32_t>& slot(media::SampleTime sample) { return slots_[sample.n & (slots_.size() - 1)]; }
  std::uint32_t lap(media::SampleTime sample) const { return 0x80 | (sample.n >> bits_ & 0x7f); }

  int bits_;
  std::vector<std::atomic<std::uint32_t>> slots_;
};

}  // namespace corvane::native

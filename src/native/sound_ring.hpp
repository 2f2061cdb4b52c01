// One channel's samples by show time, between a node's thread and a sound card's.
#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include "media/block.hpp"
#include "media/packetiser.hpp"

namespace corvane::native {

/// Safe in real time. Each slot holds 24 bits of sound and the lap that they belong to, so samples may be put in any
/// order, and one that came too late is not heard a lap later.
class SoundRing {
 public:
  /// It holds 2^`bits` samples. Rings with different `numbers` keep one sample in different places of a cache.
  explicit SoundRing(int bits, std::size_t number = 0)
      : bits_(bits), offset_(static_cast<std::int64_t>(number) * 17 * kSlotsInLine), slots_(std::size_t{1} << bits) {}

  /// `level` is in the low 24 bits.
  void put(media::SampleTime sample, std::uint32_t level) {
    slot(sample).store(level << 8 | lap(sample), std::memory_order_relaxed);
  }

  void put(media::SampleTime first, std::span<const std::uint32_t> levels) {
    for_each_slot(first, levels.size(), [&](Slot& slot, std::uint32_t lap, std::size_t n) {
      slot.store(levels[n] << 8 | lap, std::memory_order_relaxed);
    });
  }

  /// So many `frames` of L24, which are `stride` bytes apart.
  void put(media::SampleTime first, const std::uint8_t* bytes, std::size_t stride, std::size_t frames) {
    for_each_slot(first, frames, [&](Slot& slot, std::uint32_t lap, std::size_t /*n*/) {
      slot.store(std::uint32_t{load_be<std::uint16_t>(bytes)} << 16 | bytes[2] << 8 | lap, std::memory_order_relaxed);
      bytes += stride;
    });
  }

  /// The same as the first put(), unless that sample has been put already. A put() by another thread wins, whichever
  /// comes first.
  void put_if_absent(media::SampleTime sample, std::uint32_t level) {
    std::uint32_t held = slot(sample).load(std::memory_order_relaxed);
    if (!level_in(held, sample))
      slot(sample).compare_exchange_strong(held, level << 8 | lap(sample), std::memory_order_relaxed);
  }

  /// Puts what a block of sound has for its route's output `channel`.
  void put(const media::Block& block, std::size_t channel) {
    const std::size_t stride = std::get<media::AudioFormat>(block.route.stream.format).channels * media::kSampleBytes;
    const std::uint8_t* bytes = &block.content[(block.route.first_channel + channel) * media::kSampleBytes];
    const std::size_t frames = block.content.size() / stride;
    if (block.precedence != media::Precedence::fallback) return put(block.fire, bytes, stride, frames);
    for (std::size_t frame = 0; frame < frames; ++frame)
      put_if_absent(block.fire + static_cast<std::int64_t>(frame), load_be<std::uint32_t, 3>(bytes + frame * stride));
  }

  /// For one reader. What is put in the same slot meanwhile is too late, and may be dropped.
  std::optional<std::int32_t> take(media::SampleTime sample) {
    Slot& place = slot(sample);
    const std::optional<std::int32_t> level = level_in(place.load(std::memory_order_relaxed), sample);
    place.store(0, std::memory_order_relaxed);
    return level;
  }

  /// The same for a run of samples. Those that it lacks are zero.
  void take(media::SampleTime first, std::span<std::int32_t> levels) {
    for_each_slot(first, levels.size(), [&](Slot& slot, std::uint32_t lap, std::size_t n) {
      const std::uint32_t held = slot.load(std::memory_order_relaxed);
      slot.store(0, std::memory_order_relaxed);
      levels[n] = static_cast<std::uint8_t>(held) == lap ? static_cast<std::int32_t>(held) >> 8 : 0;
    });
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

  /// The same for so many `frames`, as L24 that is `stride` bytes apart. False, with any bytes, if it lacks a sample.
  bool peek(media::SampleTime first, std::uint8_t* bytes, std::size_t stride, std::size_t frames) {
    std::uint32_t differences = 0;
    for_each_slot(first, frames, [&](Slot& slot, std::uint32_t lap, std::size_t /*n*/) {
      const std::uint32_t held = slot.load(std::memory_order_relaxed);
      differences |= held ^ lap;
      store_be(bytes, static_cast<std::uint16_t>(held >> 16));
      bytes[2] = static_cast<std::uint8_t>(held >> 8);
      bytes += stride;
    });
    return static_cast<std::uint8_t>(differences) == 0;
  }

  /// Fetches so many samples into this core's cache, ahead of their use.
  void prefetch(media::SampleTime first, std::int64_t count = 1) {
    for (std::int64_t n = 0; n < count; n += kSlotsInLine) __builtin_prefetch(&slot(first + n));
  }

  /// The same, for samples that are about to be put or taken.
  void prefetch_to_write(media::SampleTime first, std::int64_t count) {
#ifdef __x86_64__  // where the compiler would need a flag for this, though every such processor takes it
    for (std::int64_t n = 0; n < count; n += kSlotsInLine) asm("prefetchw %0" : : "m"(slot(first + n)));
#else
    for (std::int64_t n = 0; n < count; n += kSlotsInLine) __builtin_prefetch(&slot(first + n), 1);
#endif
  }

 private:
  using Slot = std::atomic<std::uint32_t>;
  static constexpr std::int64_t kSlotsInLine = 16;

  template <class Visit>
  void for_each_slot(media::SampleTime first, std::size_t count, const Visit& visit) {
    if (Slot* const next = &slot(first); count <= static_cast<std::size_t>(slots_.data() + slots_.size() - next))
        [[likely]] {
      const std::uint32_t mark = lap(first);
      // The shortest packets have six frames, and the others a multiple of that.
      std::size_t n = 0;
      for (; n + 6 <= count; n += 6) {
#pragma GCC unroll 6
        for (std::size_t more = 0; more < 6; ++more) visit(next[n + more], mark, n + more);
      }
      for (; n < count; ++n) visit(next[n], mark, n);
      return;
    }
    for (std::size_t n = 0; n < count; ++n) {
      const media::SampleTime sample = first + static_cast<std::int64_t>(n);
      visit(slot(sample), lap(sample), n);
    }
  }

  bool is_later(std::uint32_t held, media::SampleTime sample) const {
    constexpr std::uint32_t kMostLaps = 8;
    const std::uint32_t laps_ahead = (held - lap(sample)) & 0x7f;
    return held != 0 && laps_ahead > 0 && laps_ahead <= kMostLaps;
  }
  std::optional<std::int32_t> level_in(std::uint32_t held, media::SampleTime sample) const {
    if ((held & 0xff) != lap(sample)) return std::nullopt;
    return static_cast<std::int32_t>(held) >> 8;
  }
  Slot& slot(media::SampleTime sample) { return slots_[(sample.n + offset_) & (slots_.size() - 1)]; }
  std::uint32_t lap(media::SampleTime sample) const { return 0x80 | ((sample.n + offset_) >> bits_ & 0x7f); }

  int bits_;
  std::int64_t offset_;
  std::vector<Slot> slots_;
};

}  // namespace corvane::native

// One channel's samples by show time, between a node's thread and a sound card's.
#pragma once

#include <array>
#include <atomic>
#include <memory>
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
  /// It holds 2^`bits` samples.
  explicit SoundRing(int bits) : SoundRing(bits, 0, 0) {}

  /// 2^`width_bits` rings, whose cache lines for the same samples lie side by side. A pass over all of them then
  /// crosses few pages. Banks with different `numbers` keep one sample in different places of a cache.
  static std::vector<SoundRing> make_bank(int bits, int width_bits, std::size_t number) {
    std::vector<SoundRing> bank(std::size_t{1} << width_bits, SoundRing(bits, width_bits, number % 64 * 17));
    for (std::size_t each = 0; each < bank.size(); ++each) bank[each].first_ += each;
    return bank;
  }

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

  /// Where six samples are, in every ring of one length. The shortest packets have so many frames, and this
  /// is worked out once for all of a packet's channels.
  struct Six {
    static constexpr std::size_t kFrames = 6;

    std::size_t line = 0;
    std::size_t next_line = 0;
    std::size_t left_in_line = 0;
    std::uint32_t lap = 0;
    std::uint32_t next_lap = 0;
    std::optional<std::size_t> line_ahead{};  ///< to be fetched, if they reach a line's end
  };

  Six six_from(media::SampleTime first) const {
    const std::int64_t left = left_in_line(first);
    Six six{line_of(first), line_of(first + left), static_cast<std::size_t>(left), lap(first), lap(first + left)};
    if (six.left_in_line <= Six::kFrames) six.line_ahead = line_of(first + left + kSlotsInLine);
    return six;
  }

  /// From L24 that is `stride` bytes apart.
  [[gnu::always_inline]] void put(const Six& six, const std::uint8_t* bytes, std::size_t stride) {
    if (six.line_ahead) prefetch_to_write(line(*six.line_ahead));
    for_each_slot(six, [&](Slot& slot, std::uint32_t lap, std::size_t n) {
      const std::uint8_t* const level = bytes + n * stride;
      // Nothing may be read beyond the last frame.
      const std::uint32_t high =
          n + 1 < Six::kFrames ? load_be<std::uint32_t>(level) & ~0xffU : load_be<std::uint32_t>(level - 1) << 8;
      slot.store(high | lap, std::memory_order_relaxed);
    });
  }

  /// As L24 that is `stride` bytes apart. False, with any bytes, if it lacks a sample. With `kMaySpill` it is quicker,
  /// and spoils the byte after each sample.
  template <bool kMaySpill>
  [[gnu::always_inline]] bool peek(const Six& six, std::uint8_t* bytes, std::size_t stride) {
    if (six.line_ahead) __builtin_prefetch(&line(*six.line_ahead));
    std::uint32_t differences = 0;
    for_each_slot(six, [&](Slot& slot, std::uint32_t lap, std::size_t n) {
      const std::uint32_t held = slot.load(std::memory_order_relaxed);
      differences |= held ^ lap;
      kMaySpill ? store_be(bytes + n * stride, held) : store_be<std::uint32_t, 3>(bytes + n * stride, held >> 8);
    });
    return static_cast<std::uint8_t>(differences) == 0;
  }

  /// Fetches samples that are about to be put or taken into this core's cache.
  [[gnu::always_inline]] void prefetch_to_write(media::SampleTime first, std::size_t count) {
    for (std::int64_t n = left_in_line(first) - kSlotsInLine; n < static_cast<std::int64_t>(count); n += kSlotsInLine)
      prefetch_to_write(line(line_of(first + n)));
  }

 private:
  using Slot = std::atomic<std::uint32_t>;
  static constexpr std::int64_t kSlotsInLine = 16;

  struct alignas(64) Line {
    std::array<Slot, kSlotsInLine> slots;
  };

  SoundRing(int bits, int width_bits, std::size_t spare_lines)
      : lines_(new Line[(std::size_t{1} << (bits + width_bits)) / kSlotsInLine + spare_lines]),
        first_(lines_.get() + spare_lines),
        bits_(bits),
        width_bits_(width_bits) {}

  [[gnu::always_inline]] static void prefetch_to_write(const Line& line) {
#ifdef __x86_64__  // where the compiler would need a flag for this, though every such processor takes it
    asm("prefetchw %0" : : "m"(line));
#else
    __builtin_prefetch(&line, 1);
#endif
  }

  template <class Visit>
  [[gnu::always_inline]] void for_each_slot(media::SampleTime first, std::size_t count, const Visit& visit) {
    for (std::size_t n = 0; n < count;) {
      const media::SampleTime sample = first + static_cast<std::int64_t>(n);
      Slot* const next = &slot(sample);
      const std::uint32_t mark = lap(sample);
      const std::size_t run = std::min<std::size_t>(count - n, left_in_line(sample));
      if (run == kSlotsInLine) {
#pragma GCC unroll 16
        for (std::size_t more = 0; more < kSlotsInLine; ++more) visit(next[more], mark, n + more);
      } else {
        for (std::size_t more = 0; more < run; ++more) visit(next[more], mark, n + more);
      }
      n += run;
    }
  }

  template <class Visit>
  [[gnu::always_inline]] void for_each_slot(const Six& six, const Visit& visit) {
    Slot* const slots = &line(six.line).slots[kSlotsInLine - six.left_in_line];
    if (six.left_in_line >= Six::kFrames) {
#pragma GCC unroll 6
      for (std::size_t n = 0; n < Six::kFrames; ++n) visit(slots[n], six.lap, n);
      return;
    }
    Line& next = line(six.next_line);
#pragma GCC unroll 6
    for (std::size_t n = 0; n < Six::kFrames; ++n) {
      n < six.left_in_line ? visit(slots[n], six.lap, n) : visit(next.slots[n - six.left_in_line], six.next_lap, n);
    }
  }

  static std::int64_t left_in_line(media::SampleTime sample) { return kSlotsInLine - (sample.n & (kSlotsInLine - 1)); }

  bool is_later(std::uint32_t held, media::SampleTime sample) const {
    constexpr std::uint32_t kMostLaps = 8;
    const std::uint32_t laps_ahead = (held - lap(sample)) & 0x7f;
    return held != 0 && laps_ahead > 0 && laps_ahead <= kMostLaps;
  }
  std::optional<std::int32_t> level_in(std::uint32_t held, media::SampleTime sample) const {
    if ((held & 0xff) != lap(sample)) return std::nullopt;
    return static_cast<std::int32_t>(held) >> 8;
  }
  std::size_t line_of(media::SampleTime sample) const {
    return static_cast<std::size_t>(sample.n & ((std::int64_t{1} << bits_) - 1)) / kSlotsInLine;
  }
  Line& line(std::size_t number) { return first_[number << width_bits_]; }
  Slot& slot(media::SampleTime sample) { return line(line_of(sample)).slots[sample.n & (kSlotsInLine - 1)]; }
  std::uint32_t lap(media::SampleTime sample) const { return 0x80 | (sample.n >> bits_ & 0x7f); }

  std::shared_ptr<Line[]> lines_;  ///< of its whole bank
  Line* first_;
  int bits_;
  int width_bits_;
};

}  // namespace corvane::native

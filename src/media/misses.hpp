// Which packets did not sound on one route, and why. A packet that is played costs it nothing.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "media/player_actions.hpp"

namespace corvane::media {

class Misses {
 public:
  /// Remembers at least `packets` consecutive packets.
  explicit Misses(std::size_t packets) : words_(std::bit_ceil(packets / kPacketsInWord + 2)) {}

  /// No packet from here on has been missed.
  PacketNumber end() const { return end_; }

  void note(PacketNumber first, PacketNumber end, HandOver why) {
    end_ = std::max(end_, end);
    first = std::max(first, (end_ / kPacketsInWord - std::ssize(words_) + 1) * kPacketsInWord);
    while (first < end) {
      const PacketNumber count = std::min(end - first, kPacketsInWord - first % kPacketsInWord);
      const auto mask = static_cast<std::uint32_t>((std::uint64_t{1} << 2 * count) - 1) << shift_of(first);
      Word& word = words_[index_of(first)];
      if (word.number != number_of(first)) word = {number_of(first)};
      word.bits = (word.bits & ~mask) | (0x5555'5555U * static_cast<std::uint32_t>(why) & mask);
      first += count;
    }
  }

  /// A packet that it has forgotten is taken to have been played.
  HandOver of(PacketNumber packet) const {
    const Word& word = words_[index_of(packet)];
    return word.number == number_of(packet) ? static_cast<HandOver>(word.bits >> shift_of(packet) & 3)
                                            : HandOver::played;
  }

  void clear() {
    std::ranges::fill(words_, Word{});
    end_ = 0;
  }

 private:
  static constexpr PacketNumber kPacketsInWord = 16;

  struct Word {
    std::uint32_t number = 0;
    std::uint32_t bits = 0;  ///< a HandOver in two bits, for each packet
  };

  static std::uint32_t number_of(PacketNumber packet) { return static_cast<std::uint32_t>(packet / kPacketsInWord); }
  static int shift_of(PacketNumber packet) { return static_cast<int>(packet & (kPacketsInWord - 1)) * 2; }
  std::size_t index_of(PacketNumber packet) const { return number_of(packet) & (words_.size() - 1); }

  std::vector<Word> words_;
  PacketNumber end_ = 0;
};

}  // namespace corvane::media

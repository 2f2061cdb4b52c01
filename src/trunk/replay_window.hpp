// Remembers which of a session's latest counters have been used, so that each is accepted once (RFC 6479).
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace corvane::trunk {

class ReplayWindow {
 public:
  /// A counter that is this far behind the highest is refused unseen. At 10 Gb/s that is a datagram 20 ms out of order.
  static constexpr std::uint64_t kWidth = 255 * 64;

  bool is_unused(std::uint64_t counter) const {
    return is_highest(counter) || (highest_ - counter < kWidth && (words_[word_of(counter)] & bit_of(counter)) == 0);
  }

  bool is_highest(std::uint64_t counter) const { return counter > highest_; }

  /// Only for the unused counter of a datagram that has proved authentic.
  void use(std::uint64_t counter) {
    if (is_highest(counter)) {
      const std::uint64_t passed = std::min<std::uint64_t>(counter / 64 - highest_ / 64, words_.size());
      for (std::uint64_t step = 1; step <= passed; ++step) words_[word_of(highest_ + 64 * step)] = 0;
      highest_ = counter;
    }
    words_[word_of(counter)] |= bit_of(counter);
  }

 private:
  static constexpr std::size_t kWords = kWidth / 64 + 1;

  static std::size_t word_of(std::uint64_t counter) { return counter / 64 % kWords; }
  static std::uint64_t bit_of(std::uint64_t counter) { return std::uint64_t{1} << counter % 64; }

  std::array<std::uint64_t, kWords> words_{1};  ///< counters begin at 1
  std::uint64_t highest_ = 0;
};

}  // namespace corvane::trunk

// A sound card's inputs, or its outputs: a ring and a delay for each, and what the card's thread keeps for itself.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <memory>
#include <optional>
#include <vector>

#include "media/resampler.hpp"
#include "native/card_levels.hpp"
#include "native/sound_ring.hpp"

namespace corvane::native {

/// What the lanes read for each packet lies close together, and apart from what the card's thread writes in each
/// period. All but add() is safe in real time.
class CardChannels {
 public:
  static constexpr std::size_t kMost = 4096;

  /// For the card's thread.
  struct Own {
    media::Resampler::History history;
    CardLevels::Output level{};
    std::uint64_t begun_in = 0;      ///< which of the bridge's starts it has joined
    std::int64_t nominal_delay = 0;  ///< from which the one in use was made
  };

  /// From one thread, while the others run.
  void add(int ring_bits, media::Resampler::History history) {
    if (!rings_[size_]) {
      // Each bank is as wide as all before it, so that a small card has no rings to spare.
      const int width_bits = std::clamp(static_cast<int>(std::bit_width(size())) - 1, 0, kWidestBankBits);
      std::ranges::move(SoundRing::make_bank(ring_bits, width_bits, banks_++), rings_.begin() + std::ssize(*this));
    }
    own_[size_] = std::make_unique<Own>(Own{std::move(history)});
    ++size_;
  }

  std::size_t size() const { return size_; }
  SoundRing& ring(std::size_t channel) { return *rings_[channel]; }
  Own& own(std::size_t channel) { return *own_[channel]; }

  std::int64_t delay(std::size_t channel) const { return delays_[channel].load(std::memory_order_relaxed); }
  void set_delay(std::size_t channel, std::int64_t samples) {
    if (delay(channel) != samples) delays_[channel].store(samples, std::memory_order_relaxed);
  }

  /// As of this period.
  std::int64_t delay_in_use(std::size_t channel) const { return in_use_[channel].load(std::memory_order_relaxed); }

  bool has_new_delay(std::size_t channel) const { return own_[channel]->nominal_delay != delay(channel); }

  /// For the card's thread, at the start of each period. True in the channel's first since that `start` or jump.
  /// A delay is made of the card's frames, which last `pace` times as long as they should.
  bool join(std::size_t channel, std::uint64_t start, double pace) {
    if (has_new_delay(channel) || own(channel).begun_in != start) {
      own(channel).nominal_delay = delay(channel);
      in_use_[channel].store(std::llround(static_cast<double>(own(channel).nominal_delay) * pace),
                             std::memory_order_relaxed);
    }
    if (std::exchange(own(channel).begun_in, start) == start) return false;
    std::ranges::fill(own(channel).history, 0);
    return true;
  }

 private:
  static constexpr int kWidestBankBits = 4;

  std::vector<std::optional<SoundRing>> rings_{kMost};
  std::vector<std::unique_ptr<Own>> own_{kMost};
  std::vector<std::atomic<std::int64_t>> delays_ = decltype(delays_)(kMost);
  std::vector<std::atomic<std::int64_t>> in_use_ = decltype(in_use_)(kMost);
  std::size_t banks_ = 0;
  std::atomic<std::size_t> size_ = 0;
};

}  // namespace corvane::native

// How late one thread's turns began, how long they took and how long its packets had waited, for `--profile`.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "native/host_clock.hpp"
#include "native/turn_observer.hpp"

namespace corvane::installed {

/// A profile keeps the worst of each slot, for the first 13 minutes of a run.
inline constexpr Duration kProfileSlot = 100ms;
inline constexpr std::size_t kProfileSlots = 8192;

/// Plain data in shared memory. One thread writes it, in all its lives, and the launcher reads it when that has ended.
struct TurnTimes {
  enum Measure : std::uint8_t { late, length, waited, measures };

  /// Eight bins to an octave, of whole microseconds.
  static constexpr std::size_t kBins = 144;
  static constexpr std::size_t bin_of(std::uint64_t us) {
    const int shift = std::max(0, static_cast<int>(std::bit_width(us)) - 4);
    return std::min<std::size_t>(kBins - 1, 8UL * shift + (us >> shift));
  }
  static constexpr std::uint64_t least_us_of(std::size_t bin) {
    return bin < 16 ? bin : (8 + bin % 8) << (bin / 8 - 1);
  }

  static constexpr Duration kUnit = 10us;  ///< of `worst`

  void note(Measure measure, Duration value, TrueTime now, std::uint32_t weight = 1) {
    value = std::max(value, 0ns);
    counts[measure][bin_of(value / 1us)] += weight;
    const auto slot = static_cast<std::size_t>((now - epoch) / kProfileSlot);
    if (slot >= kProfileSlots) return;
    std::uint16_t& known = worst[slot][measure];
    known = std::max<std::int64_t>(known, std::min<std::int64_t>(value / kUnit, UINT16_MAX));
  }

  TrueTime epoch;  ///< of the run. Zero unless it is profiled
  TrueTime first_turn;
  TrueTime first_packet;
  std::atomic<int> thread;  ///< the kernel's id
  std::array<std::array<std::uint32_t, kBins>, measures> counts;
  std::array<std::array<std::uint16_t, measures>, kProfileSlots> worst;
};

/// A turn's length is counted once for each packet that it read, since that is what a packet meets.
class TurnTimer final : public native::TurnObserver {
 public:
  explicit TurnTimer(TurnTimes& times) : times_(times) {}

  void begin_turn(TrueTime due) override { begin_turn(due, native::machine_now()); }
  void begin_turn(TrueTime due, TrueTime now) {
    if (std::exchange(began_, now) == TrueTime{}) {
      times_.thread = gettid();
      if (times_.first_turn == TrueTime{}) times_.first_turn = now;
    } else if (due != TrueTime{}) {
      times_.note(TurnTimes::late, now - due, now);
    }
  }

  void note_packet(Duration waited) override {
    if (packets_++ == 0 && times_.first_packet == TrueTime{}) times_.first_packet = began_;
    times_.note(TurnTimes::waited, waited, began_);
  }

  void end_turn() override {
    const TrueTime now = native::machine_now();
    times_.note(TurnTimes::length, now - began_, now, std::exchange(packets_, 0));
  }

  TrueTime last_began() const { return began_; }

 private:
  TurnTimes& times_;
  TrueTime began_;
  std::uint32_t packets_ = 0;
};

}  // namespace corvane::installed

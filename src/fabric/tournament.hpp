// Which of several ports has the earliest frame, found again after each frame without a branch to mispredict.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/assert.hpp"
#include "base/ids.hpp"
#include "evidence/true_time.hpp"

namespace corvane::fabric {

/// A tree in which each place holds the lesser of the two below it. A tie goes to the port that entered first.
class Tournament {
 public:
  explicit Tournament(std::size_t most) : places_(2 * most), ports_(most) { CORVANE_ASSERT(most <= kMostEntrants); }

  /// Only times up to `now` take part.
  void open(TrueTime now) {
    now_ = now;
    entrants_ = 0;
  }
  void enter(PortId port) { ports_[entrants_++] = port; }
  std::span<const PortId> entrants() const { return {ports_.data(), entrants_}; }

  /// Needs an entrant. `times` is by port.
  void start(std::span<const TrueTime> times) {
    for (std::size_t n = 0; n < entrants_; ++n) places_[entrants_ + n] = rank(times[ports_[n]], n);
    for (std::size_t place = entrants_; place-- > 1;)
      places_[place] = std::min(places_[2 * place], places_[2 * place + 1]);
  }

  bool is_over() const { return places_[1] == kOut; }
  PortId winner() const { return ports_[winning_entrant()]; }

  /// The winner plays again, with its next time.
  void replay(TrueTime time) {
    std::size_t place = entrants_ + winning_entrant();
    std::int64_t best = rank(time, place - entrants_);
    for (; place > 1; place /= 2) {
      places_[place] = best;
      best = std::min(best, places_[place ^ 1]);
    }
    places_[1] = best;
  }

 private:
  static constexpr std::int64_t kMostEntrants = 1 << 16;
  static constexpr std::int64_t kOut = kMostEntrants;
  static constexpr Duration kLongestWait = 36h;  ///< frames that are older than this tie

  std::size_t winning_entrant() const { return static_cast<std::size_t>(places_[1] & (kMostEntrants - 1)); }
  std::int64_t rank(TrueTime time, std::size_t entrant) const {
    if (time > now_) return kOut;
    return std::max(time - now_, -kLongestWait).count() * kMostEntrants + static_cast<std::int64_t>(entrant);
  }

  std::vector<std::int64_t> places_;  ///< from 1
  std::vector<PortId> ports_;
  std::size_t entrants_ = 0;
  TrueTime now_;
};

}  // namespace corvane::fabric

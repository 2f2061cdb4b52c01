// Remembers that a link has been failing now and then, so that it is not trusted again between its failures.
#pragma once

#include <algorithm>
#include <optional>

#include "timing/limits.hpp"

namespace corvane::timing {

class Reputation {
 public:
  /// An exchange was completed. It is `delayed` when its round trip was longer than the link's own.
  void note_exchange(LocalTime at, bool delayed) {
    const double missed = last_ ? std::max(seconds(at - *last_) / seconds(kInterval) - 1.3, 0.0) : 0;
    faults_ = faults_ * kMemory + std::min(missed, kTooMany) + (delayed ? 1 : 0);
    if (faults_ >= kTooMany) troubled_until_ = at + kProbation;
    last_ = at;
  }

  /// Nothing was asked since the last exchange, so none has been missed.
  void resume() { last_.reset(); }

  /// Exchanges were due, and none has come for several pulses.
  void note_silence(LocalTime now) { troubled_until_ = now + kProbation; }

  void note_carrier_loss() { faults_ = std::min(faults_, kTooMany) + kTooMany / 2; }

  bool troubled(LocalTime now) const { return troubled_until_ && now < *troubled_until_; }

 private:
  static constexpr double kMemory = 0.96;  ///< for each exchange, so about three seconds
  static constexpr double kTooMany = 2;
  static constexpr Duration kProbation = 4s;

  std::optional<LocalTime> last_;
  double faults_ = 0;
  std::optional<LocalTime> troubled_until_;
};

}  // namespace corvane::timing

// Follows the conductor's records to know when a packet might be played although it is not owed.
#pragma once

#include <atomic>
#include <map>

#include "evidence/records.hpp"

namespace corvane::evidence {

/// Only then must the writer keep slow packets apart, for the checker to leave out of the latency needed.
class Doubt final : public Sink {
 public:
  explicit Doubt(Sink& next) : next_(next) {}

  void write(const Record& record) override;

  /// Safe from any thread.
  bool covers(TrueTime at) const { return at.ns < until_.load(std::memory_order_relaxed); }
  TrueTime until() const { return {until_.load(std::memory_order_relaxed)}; }

 private:
  static Duration holdup_of(const show::LinkFault& fault);

  Sink& next_;
  std::map<FaultId, Duration> holdups_;  ///< the most that each present fault can delay a packet
  bool active_ = false;
  std::atomic<std::int64_t> until_ = 0;
};

/// The most that a delay or a jitter adds.
Duration longest_delay(const show::Impairment& impairment);

/// The injected delay that takes nothing from what is owed. It is the promise's, and no show can change it.
inline constexpr Duration kPromisedSkew = 2ms;

}  // namespace corvane::evidence

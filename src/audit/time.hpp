// Judges `time`: any two devices that say locked are within 1 µs, also across a partition.
#pragma once

#include "audit/acceptances.hpp"
#include "audit/moments.hpp"
#include "audit/spread.hpp"

namespace corvane::audit {

class TimeJudge {
 public:
  explicit TimeJudge(Hearing& hearing)
      : hearing_(hearing), false_acceptances_(false_acceptances(hearing.show, hearing.history)) {}

  void judge(const Moment& moment);

 private:
  std::optional<Spread::Widest> widest_under_one_leader(const Moment& moment, TrueTime from, TrueTime until);
  std::optional<Spread::Widest> measure(const Moment& moment, TrueTime from, TrueTime until, bool settled);

  Hearing& hearing_;
  std::vector<FalseAcceptance> false_acceptances_;
  Spread spread_;
  Onset apart_;
};

}  // namespace corvane::audit

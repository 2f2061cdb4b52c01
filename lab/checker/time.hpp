// Judges `time`: any two devices that say locked are within 1 µs, also across a partition.
#pragma once

#include "checker/acceptances.hpp"
#include "checker/moments.hpp"
#include "checker/spread.hpp"

namespace corvane::checker {

class TimeJudge {
 public:
  explicit TimeJudge(CheckContext& context)
      : context_(context), false_acceptances_(false_acceptances(context.show, context.history)) {}

  void judge(const Moment& moment);

 private:
  std::optional<Spread::Widest> widest_under_one_leader(const Moment& moment, TrueTime from, TrueTime until);
  std::optional<Spread::Widest> measure(const Moment& moment, TrueTime from, TrueTime until, bool settled);

  CheckContext& context_;
  std::vector<FalseAcceptance> false_acceptances_;
  Spread spread_;
  Onset apart_;
};

}  // namespace corvane::checker

// Judges `gaps` on one route: the gaps that its receiver reported equal the gaps that happened.
#pragma once

#include "checker/spans.hpp"

namespace corvane::checker {

/// All in packets. Each method returns those on which the report and the truth are now known to differ.
class GapAccount {
 public:
  /// Returns those that are reported twice, or that were played.
  Spans report(Span packets) {
    const Spans past(packets & Span{-kForever, settled_});
    Spans wrong = (past - unreported_) + (reported_ & packets);
    unreported_ -= past;
    reported_ += packets & Span{settled_, kForever};
    return wrong;
  }

  /// Takes the true gaps up to `until`. Returns the reports up to there that were false.
  Spans settle(const Spans& gaps, std::int64_t until) {
    settled_ = until;
    if (gaps.empty() && reported_.empty()) return {};
    const Spans reported = reported_ & Span{-kForever, until};
    forget_before(reported_, until);
    unreported_ += gaps - reported;
    return reported - gaps;
  }

  std::uint64_t reports_ahead() const { return count(reported_); }
  bool awaits_reports() const { return !unreported_.empty(); }

  /// Returns the gaps before `until` that were never reported, and gives up waiting for them.
  Spans give_up(std::int64_t until, const Spans& not_due = {}) {
    Spans never = (unreported_ & Span{-kForever, until}) - not_due;
    unreported_ -= never;
    return never;
  }

 private:
  std::int64_t settled_ = -kForever;
  Spans reported_;    ///< ahead of the truth
  Spans unreported_;  ///< as yet: a frozen receiver reports when it thaws
};

}  // namespace corvane::checker

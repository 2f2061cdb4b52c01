// The crew's word that a cable is sound: when it was given, and when it was false.
#pragma once

#include <vector>

#include "checker/history.hpp"

namespace corvane::checker {

/// When the crew accepted the round trip of `link`, at either of its ends.
std::vector<TrueTime> acceptances_of(const show::Show& show, const History& history, LinkId link);

/// A delay one way that the crew took for cable. For as long as that lasts, clocks may be out by `error` more.
struct FalseAcceptance {
  Span span;
  Duration error{};
};

std::vector<FalseAcceptance> false_acceptances(const show::Show& show, const History& history);

/// By how much those may have moved one clock from another at `at`.
Duration excused_error(const std::vector<FalseAcceptance>& all, TrueTime at);

}  // namespace corvane::checker

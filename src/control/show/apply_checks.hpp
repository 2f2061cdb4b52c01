// The reasons for which an apply is refused, or must wait, once its next version is known.
#pragma once

#include "control/show/apply_plan.hpp"

namespace corvane::control {

/// The error is a reply that is `refused` or `unavailable`, with no id.
using Verdict = tl::expected<void, Reply>;

tl::unexpected<Reply> must_wait(std::string reason, Wait wait = Wait::other);
tl::unexpected<Reply> must_refuse(Refusal refusal, std::string reason, std::vector<Loss> losses = {});

struct ApplyCase {
  const Request& request;
  const CompiledShow& next;
  const ApplyPlan& plan;
  LocalTime first_asked;
  Uid leader = 0;
  bool is_rehearsal = false;
  const Outlet& outlet;
};

Verdict check_apply(const ApplyFacts& facts, const ApplyCase& asked);

/// For every device of a large plant to get its settings, with a few repeats.
inline constexpr Duration kLatencyLead = 600ms;

bool latency_is_changing(const ApplyFacts& facts);

}  // namespace corvane::control

// What a restore asks of the applies: whether its own would be refused, and whether the show has been saved.
#include "control/show/applies.hpp"

namespace corvane::control {

Result<std::vector<Loss>> Applies::check(const ApplyShow& apply, LocalTime now) const {
  return propose(apply, 1, now).and_then([&](Proposal&& it) -> Result<std::vector<Loss>> {
    const Request request{.action = apply};
    const bool is_due = apply.base != 0;
    const LocalTime asked = is_due ? first_asked(apply.purpose, now) : LocalTime{};
    const Verdict verdict = check_apply(facts(now), {request, it.next, it.plan, asked, context_.own_uid,
                                                     context_.compiler.is_rehearsal, context_.outlet});
    if (!verdict && (is_due || verdict.error().outcome == Outcome::refused)) return fail("{}", verdict.error().reason);
    return std::move(it.plan.losses);
  });
}

std::optional<Progress> Applies::unsettled(LocalTime now) const {
  if (const std::vector<Progress> removed = pending_removals(now); !removed.empty()) {
    const std::string& name = removed.front().receiver;
    return Progress{name, Outcome::pending,
                    "it may play on, though it has been removed; if it is off, add --switched-off " + name};
  }
  for (const proto::ShowReceipt& receipt : context_.shared.running().receipts()) {
    if (!is_open(receipt) || receipt.version() == 0) continue;
    if (const Box* box = context_.distributor.cannot_save(now))
      return Progress{box->member->name, Outcome::pending, box->report.disk_trouble()};
    if (std::string reason = show_waits_for(receipt, now); !reason.empty())
      return Progress{std::string(Progress::kTheShow), Outcome::pending, std::move(reason)};
  }
  return std::nullopt;
}

}  // namespace corvane::control

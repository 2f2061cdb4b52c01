#include "timing/port_fault.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "timing/limits.hpp"

namespace corvane::timing {
namespace {

/// Longer than a stock master takes to be heard and measured, at the slowest default of any profile.
constexpr Duration kLasting = 4s;

}  // namespace

std::string cause_of(const PortFault& fault, std::uint8_t own_domain) {
  switch (fault.kind) {
    case PortFaultKind::other_domain:
      return fmt::format("a PTP leader is heard in domain {}, but the show uses domain {}", fault.domain, own_domain);
    case PortFaultKind::no_delay_resp:
      return "the PTP master answers no Delay_Req, so it probably uses peer delay (P2P)";
    case PortFaultKind::no_profile:
      return "another maker's PTP leader is heard, but the show's own election follows none";
    case PortFaultKind::no_grandmaster:
      return "the clock that is heard there has no grandmaster behind it";
    default:
      return "no other clock answers";
  }
}

std::string advice_on(const PortFault& fault) {
  switch (fault.kind) {
    case PortFaultKind::other_domain:
      return fmt::format(
          "To follow that leader, name its `ptp_profile` in the show, with `ptp_domain = {}`, or change its domain.",
          fault.domain);
    case PortFaultKind::no_delay_resp:
      return "Set its delay mechanism to end-to-end (E2E). If it is that already, check that the switches pass PTP "
             "towards it.";
    case PortFaultKind::no_profile:
      return "To follow that leader, or to take time through boundary clocks, name its `ptp_profile` in the show.";
    case PortFaultKind::no_grandmaster:
      return "Check the grandmaster's cable to that network, and that its switches pass PTP on.";
    default:
      return "Check that the switches pass PTP, with `corvane network-test`, and read the node's log.";
  }
}

void PortFaultWatch::note_ignored(const PortFault& why, std::int8_t log_interval, LocalTime now) {
  if (why != ignored_ && now < ignored_until_) return;  // so that two leaders do not take turns
  ignored_ = why;
  ignored_until_ = now + 4 * 1s * (1 << std::clamp<int>(log_interval, 0, kLongestLogAnnounceInterval));
}

PortFault PortFaultWatch::explain(const Evidence& evidence, LocalTime now) const {
  if (evidence.has_carrier && evidence.lacks_grandmaster) return {PortFaultKind::no_grandmaster};
  if (!evidence.has_carrier || (evidence.is_answered && !evidence.needs_a_leader)) return {};
  if (evidence.is_ignored_by_stock_master) return {PortFaultKind::no_delay_resp};
  if (now < ignored_until_) return ignored_;
  return {evidence.is_answered ? PortFaultKind::none : PortFaultKind::no_answer};
}

void PortFaultWatch::update(const Evidence& evidence, LocalTime now) {
  const PortFault present = explain(evidence, now);
  faulty_since_ = present == PortFault{} ? std::nullopt : std::optional(faulty_since_.value_or(now));
  fault_ = faulty_since_ && now - *faulty_since_ >= kLasting ? present : PortFault{};
}

}  // namespace corvane::timing

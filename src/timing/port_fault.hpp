// Why a port that has its carrier neither takes time nor gives any.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time.hpp"

namespace corvane::timing {

enum class PortFaultKind : std::uint8_t {
  none,
  no_answer,       ///< no clock beyond the port completes an exchange
  other_domain,    ///< a leader is heard, in another PTP domain
  no_delay_resp,   ///< a stock master sends Syncs and answers no Delay_Req, as with peer delay
  no_profile,      ///< a stock leader is heard, and the show's election follows none
  no_grandmaster,  ///< a stock clock leads by default there, while this clock has a grandmaster
};

struct PortFault {
  PortFaultKind kind = PortFaultKind::none;
  std::uint8_t domain = 0;  ///< for other_domain: the leader's

  auto operator<=>(const PortFault&) const = default;
};

/// For people: the cause, as a clause, and what to do, as a sentence.
std::string cause_of(const PortFault& fault, std::uint8_t own_domain);
std::string advice_on(const PortFault& fault);

/// Watches one port. It names a fault only once that has outlasted an election.
class PortFaultWatch {
 public:
  /// An Announce that the clock passed over, and why.
  void note_ignored(const PortFault& why, std::int8_t log_interval, LocalTime now);

  struct Evidence {
    bool has_carrier = false;
    bool is_answered = false;
    bool is_ignored_by_stock_master = false;
    bool needs_a_leader = false;  ///< the clock has no grandmaster, and one that it passes over might do
    bool lacks_grandmaster = false;
  };
  void update(const Evidence& evidence, LocalTime now);

  const PortFault& fault() const { return fault_; }

 private:
  PortFault explain(const Evidence& evidence, LocalTime now) const;

  PortFault ignored_;
  LocalTime ignored_until_;
  std::optional<LocalTime> faulty_since_;
  PortFault fault_;
};

}  // namespace corvane::timing

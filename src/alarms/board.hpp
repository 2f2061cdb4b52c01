// Turns each survey's findings into alarms that hold still: worse shows at once, better only when it has lasted.
#pragma once

#include <map>
#include <variant>

#include "alarms/alarm.hpp"

namespace corvane::alarms {

inline constexpr Duration kBetterMustLast = 5s;

struct Raised {
  Alarm alarm;  ///< new, or worse than it was
};

struct Cleared {
  Alarm alarm;
  bool is_hidden = false;  ///< it can no longer be seen, and may well go on
};

/// Most clocks have come to follow another grandmaster.
struct Succession {
  std::optional<NodeId> from;
  NodeId to = 0;
};

using Change = std::variant<Raised, Cleared, Verdict, Succession>;

/// Whatever lies behind such a fault cannot be seen.
inline bool is_break(const Alarm& alarm) { return alarm.cause <= Cause::node_lost; }

/// The key of the alarm that a finding becomes.
std::string key_of(const Alarm& finding);

class Board {
 public:
  /// Returns the alarms that stand, the worst first, and adds to `changes`. A controller that `is_blind` hears no
  /// node, so it cannot tell that a fault is over.
  std::vector<Alarm> post(std::vector<Alarm> findings, Duration now, std::vector<Change>& changes,
                          bool is_blind = false);

  /// For an alarm whose end is already known to have lasted.
  void end(const std::string& key, std::vector<Change>& changes);

 private:
  struct Entry {
    Alarm alarm;
    bool shown = false;
    Duration found{};                       ///< when it was last among the findings
    Duration this_bad{};                    ///< and as severe as it is shown
    std::optional<Duration> worse_since{};  ///< than it is shown
  };

  /// The shown breaks, by each of their links.
  using Breaks = std::multimap<LinkId, const Entry*>;

  /// Whether a break that was last found at `since` or later accounts for `alarm`.
  static bool is_covered(const Alarm& alarm, const Breaks& breaks, Duration since);
  static Duration patience_for(const Alarm& finding, const Breaks& breaks);

  std::map<std::string, Entry> entries_;
};

}  // namespace corvane::alarms

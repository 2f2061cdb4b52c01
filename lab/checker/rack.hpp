// One receiver: what it was asked to play, and the routes that it says it ran. The ledgers hold it to its word.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "checker/expected_routes.hpp"

namespace corvane::checker {

struct Rack {
  /// A route, from its start to its stop.
  struct Spell {
    Feed feed;
    std::size_t life = 0;
    std::int64_t from = 0;  ///< stamps
    std::int64_t until = kForever;
    TrueTime started;  ///< when it said so
    TrueTime stopped = TrueTime::never();
    Duration latency{};
    Duration next_latency{};  ///< the shortest that a route which follows it may have
    std::int64_t on_backup_from = kForever;
    TrueTime on_backup_since = TrueTime::never();  ///< when it said so

    bool began_on_backup() const { return on_backup_since == started; }
  };

  NodeId node = 0;
  ExpectedRoutes expected;
  std::map<TrueTime, std::shared_ptr<const AllowedRoutes>> tables{};  ///< the routes of each that the box has held
  std::deque<Spell> spells;                                           ///< in the order started
  Spans without_time{};         ///< as in the context, up to the time that has been judged
  Spans before_table{};         ///< the start of each life, until it first sounds or follows a table that is not blank
  Spans behind_cues{};          ///< when a version of the show waited in its mailbox for earlier cues
  Spans sounded_though_told{};  ///< of a later table, by a keeper. An old disk excuses nothing then
  Spans serves_another_show{};  ///< when that show's controller may have patched it
  std::map<std::pair<PortId, StreamId>, Spans>
      arriving{};  ///< when each stream came in. Empty if nothing witnessed that
  std::vector<std::pair<Span, SettingsByOutput>> settings{};  ///< of the table that it had to follow
};

}  // namespace corvane::checker

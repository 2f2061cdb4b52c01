// What the replay of a receiver's table keeps, for each box and for each device.
#pragma once

#include <map>
#include <vector>

#include "checker/expected_routes.hpp"
#include "checker/table_steps.hpp"

namespace corvane::checker {

/// What a change has replaced. It may play on, until a change of those outputs is acknowledged.
struct Replaced {
  TrueTime since;
  AllowedRoutes routes;
  Spans steps;  ///< of the state that had these routes
};

/// One box's time in one device's place.
struct Tenure {
  NodeId cables = 0;
  NodeId device = 0;
  Span time;
  TableStatePtr held;  ///< by the box's word
  TableStatePtr owed;  ///< the same, unless that lacks a step which was promised
  TrueTime owed_since{-kForever};
  TrueTime stepped_at{};  ///< when the box last took a request or fired a cue
  TrueTime unarmed_at{};  ///< when it last began to take requests with no cue armed
  TrueTime show_since{};
  evidence::VersionId version = 0;  ///< that the box runs
  std::optional<NodeId> leader{};   ///< the controller that the box last attached to
  std::vector<Replaced> replaced{};
  std::vector<ExpectedRoutes::Allowance> allowances{};
  std::vector<std::pair<TrueTime, SettingsByOutput>> settings{};  ///< that were owed before, each until that time

  AllowedRoutes replaced_routes() const {
    AllowedRoutes all{.silent = {}};
    for (const Replaced& each : replaced) all += each.routes;
    return all;
  }

  AllowedRoutes allowed() const { return replaced_routes() += owed->routes; }

  /// The outputs that may have been playing something else than `table` had for them.
  Spans in_doubt(const AllowedRoutes& table) const {
    const AllowedRoutes others = replaced_routes();
    Spans outputs = others.silent - table.silent;
    for (const Feed& feed : others.feeds) outputs += Spans(feed.outputs()) - table.allowing(feed);
    return outputs;
  }
};

/// A table, as it was when a box first gave its digest.
struct NamedTable {
  TableStatePtr state;
  TrueTime at;
  AllowedRoutes outgoing;
};

/// All that is known of one device's table, whichever boxes fill its place.
struct TableHistory {
  TableSteps steps;
  Tenure* latest = nullptr;                                              ///< of the box that the leader last dealt with
  std::map<std::uint64_t, NamedTable> named{};                           ///< by the digests that the boxes gave them
  Spans promised{};                                                      ///< the steps that clients have been told of
  Spans made{};                                                          ///< those that a box has said that it made
  std::vector<const ExpectedRoutes::Step*> awaited{};                    ///< accepted, and going to be acknowledged
  std::map<const ExpectedRoutes::Step*, TableStatePtr> when_answered{};  ///< of applies that did not wait for it
  TrueTime both_lost{-kForever};
};

}  // namespace corvane::checker

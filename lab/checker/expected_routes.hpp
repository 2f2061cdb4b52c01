// What the box on one device's cables had to play at each moment, and what became of each request for that device.
#pragma once

#include <map>
#include <vector>

#include "checker/allowed_routes.hpp"
#include "checker/check_context.hpp"

namespace corvane::checker {

/// replay_tables() fills it in.
class ExpectedRoutes {
 public:
  /// One request at this device.
  struct Step {
    const Request* request = nullptr;
    TrueTime may;                       ///< from when it may be in force
    TrueTime must = TrueTime::never();  ///< from when it must be, because a client was told so
    bool came_early = false;            ///< it was acknowledged before true time had come to its given time

    // Only if it has a `must`. Streams are named by their original forms.
    Spans touched;
    AllowedRoutes before;
    AllowedRoutes after;
  };

  /// Routes that may play for a while. Streams are named by their original forms.
  struct Allowance {
    Span time;
    AllowedRoutes routes;
  };

  using Stages = std::map<TrueTime, AllowedRoutes>;

  ExpectedRoutes(CheckContext& context, NodeId receiver);

  /// In the order in which they were accepted.
  const std::vector<Step>& steps() const { return steps_; }
  std::vector<Step>& steps() { return steps_; }

  /// Where allowances overlap, any one will do. Where there is none, the outputs must be silent.
  void allow(std::vector<Allowance> allowances);
  /// The box has had these routes on a disk that was out of date.
  void note_stale(TrueTime at, const AllowedRoutes& routes) { stale_.emplace(at, routes); }

  /// Each lasts until the next. The first begins before the run. A route is there in each form that its stream may
  /// have.
  const Stages& stages() const { return stages_; }

  /// Whatever was allowed at any time from `from` up to the latest stage that begins by `until`.
  AllowedRoutes during(TrueTime from, TrueTime until) const;

  /// What the box may play at `at` if its disk is old or empty: all that it has had, or the routes of a show file.
  AllowedRoutes stale_at(TrueTime at) const;

  /// When the box had a disk that was old or empty, and may not have caught up yet.
  const Spans& behind() const { return behind_; }
  /// When the store was old or empty, and may not have had this device's table back yet.
  const Spans& store_behind() const { return store_behind_; }
  /// When one copy of the table went back before the other had been rewritten. Nothing is promised across that.
  const std::vector<TrueTime>& double_losses() const { return double_losses_; }

  const Spans& out_of_touch() const { return out_of_touch_; }
  /// The same, or no controller had a version of the show under which the box could attach.
  const Spans& unconfirmable() const { return unconfirmable_; }

  /// For a box that has had good reason to wait longer than usual for show time. True if that makes its joins later.
  bool put_off_joins();

 private:
  Span first_joins(Span life, TrueTime has_time) const;
  void list_requests();
  void list_losses();
  AllowedRoutes fitted(const AllowedRoutes& routes, Span time) const;

  CheckContext& context_;
  NodeId receiver_;
  Spans out_of_touch_;
  Spans unconfirmable_;
  Spans behind_;
  Spans store_behind_;
  std::vector<TrueTime> double_losses_;
  std::vector<Step> steps_;
  Stages asked_;  ///< with streams in their original forms
  Stages stages_;
  std::multimap<TrueTime, AllowedRoutes> stale_;
};

}  // namespace corvane::checker

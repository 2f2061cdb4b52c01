// What one receiver was asked to play at each moment, worked out from the show file, the requests and the lost disks.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "checker/allowed_routes.hpp"
#include "checker/check_context.hpp"

namespace corvane::checker {

/// A request may take effect once it is accepted, and must have once it is acknowledged. One that ends in any other
/// way but a refusal stays in doubt until its outputs are patched again.
class ExpectedRoutes {
 public:
  struct Step {
    const Request* request = nullptr;  ///< else both copies of the table were lost, and any earlier one may return
    TrueTime may;
    TrueTime must = TrueTime::never();
    bool withdrawn = false;   ///< and then it must be out of force from `must` on
    bool came_early = false;  ///< it was acknowledged before true time had come to its given time

    // As they were when it had to be in force. Streams are named by their original forms.
    Spans touched;
    AllowedRoutes before;
    AllowedRoutes after;
    bool judged = false;

    const FirstFile* file = nullptr;          ///< of a lost table: the controller's file may have taken its place
    const AllowedRoutes* kept_cue = nullptr;  ///< or it was armed in an earlier run. Such a step is never among steps()
  };
  using Stages = std::map<TrueTime, AllowedRoutes>;

  ExpectedRoutes(CheckContext& hearing, NodeId receiver);

  /// In the order in which they take effect.
  const std::vector<Step>& steps() const { return steps_; }

  /// Each lasts until the next. The first begins before the run. A route is there in each form that its stream may
  /// have.
  const Stages& stages() const { return stages_; }

  /// Whatever was allowed at any time from `from` up to the latest stage that begins by `until`.
  AllowedRoutes during(TrueTime from, TrueTime until) const;

  /// What it may play at `at` if its disk is old or empty: all that it has had, or the routes of a show file.
  AllowedRoutes stale_at(TrueTime at) const;

  /// When it had a disk that was old or empty, and may not have caught up yet.
  const Spans& behind() const { return behind_; }
  /// When the store was old or empty, and may not have had this receiver's table back yet.
  const Spans& store_behind() const { return store_behind_; }
  const Spans& out_of_touch() const { return out_of_touch_; }

  /// The same, or the controller could not get its show back.
  const Spans& unconfirmable() const { return unconfirmable_; }

  /// Has this receiver's box answer for `stages` during its stay in another's place.
  void follow(const Stay& stay, const Stages& stages);

  /// For one that has had good reason to wait longer than usual for show time. True if that makes its joins later.
  bool put_off_joins();

 private:
  Span first_joins(Span life, TrueTime has_time) const;
  struct Share {
    AllowedRoutes patch;
    bool certain = true;  ///< that the scene has this receiver in it
  };
  struct Table {
    AllowedRoutes patch;
    std::map<evidence::NameKey, Share> scenes;

    Table& operator+=(const Table& other);
  };

  struct Enacted {
    AllowedRoutes before;
    AllowedRoutes after;
    Spans touched;
  };

  AllowedRoutes in_original_forms(const Feeds& feeds) const;
  Table first_table() const;
  void list_kept_cues();
  void list_requests();
  TrueTime earliest_turn(const Request& armed) const;
  void list_losses();
  void allow_overtaking(TrueTime loss);
  void doubt_unordered();
  void mark_withdrawn();
  void let_cues_overtake();
  void allow_either_order();
  void work_out_stages(Table table);
  void fit_stages();
  AllowedRoutes fitted(const AllowedRoutes& patch, Span time) const;
  void take(Step& step, Table& table, TrueTime now);
  void allow_other_orders(const Request& request, const Table& table, TrueTime now, AllowedRoutes& allowed) const;
  Spans enact_patch(const Request& request, AllowedRoutes& patch, TrueTime now) const;
  Spans enact(const Request& request, Table& table, TrueTime now) const;
  Spans edit(const Request& request, AllowedRoutes& patch, TrueTime now, TrueTime since = TrueTime::never()) const;
  AllowedRoutes basis_of(const Request& request, std::int64_t output, const AllowedRoutes& patch, TrueTime since,
                         TrueTime now) const;
  Spans apply_show(const Request& request, Table& table) const;
  void judge_removals(const Request& request, const Table& table) const;
  void note_joins(const Step& step, const AllowedRoutes& before, const AllowedRoutes& after);

  CheckContext& context_;
  NodeId receiver_;
  AllowedRoutes file_;  ///< the routes of the first show
  Spans out_of_touch_;
  Spans unconfirmable_;
  Spans behind_;
  Spans store_behind_;
  std::map<const Request*, ShowChange> changes_;  ///< of each apply
  std::vector<Step> steps_;
  std::deque<AllowedRoutes> kept_cues_;  ///< what each allows
  Stages asked_;                         ///< like every Table, it names streams by their original forms
  Stages stages_;
  std::optional<AllowedRoutes> withdrawn_;         ///< what an old disk may still be armed for
  std::map<const Request*, TrueTime> saves_from_;  ///< saves that may have met the patch as it was that early
  std::multimap<const Request*, std::pair<const Request*, TrueTime>> edits_near_;  ///< an armed change, and its start
  std::multimap<const Request*, const Request*> armed_earlier_;  ///< by an edit that was still waiting at its time
  std::map<const Request*, AllowedRoutes>
      scenes_met_;  ///< by a recall: its scene's forms, from its first try to its time
  mutable std::map<const Request*, Enacted> last_enacted_;
  Table ever_;  ///< all that it has been up to now
};

}  // namespace corvane::checker

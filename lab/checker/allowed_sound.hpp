// What a receiver's outputs may play, and from when, as the replay of its table moves from one state to the next.
#pragma once

#include <functional>
#include <map>

#include "checker/rack.hpp"
#include "checker/tenure.hpp"

namespace corvane::checker {

class AllowedSound {
 public:
  /// `now` is the replay's, which moves on.
  AllowedSound(CheckContext& context, std::map<NodeId, Rack>& racks, const TrueTime& now)
      : context_(context), racks_(racks), now_(now) {}

  /// A switch can reach back to packets that have been captured and have yet to be played.
  TrueTime before_switch(NodeId cables) const;
  TrueTime switched(NodeId cables, TrueTime from) const;
  /// From when the outputs may follow a step that the box has just made.
  TrueTime earliest(NodeId cables, const Request* request, const control::TableChange& said) const;
  /// The outputs are to follow `next`, and may have begun to at `from`.
  void owe(Tenure& tenure, const TableStatePtr& next, TrueTime from);
  /// The outputs are made ready for a cue shortly before its sample, and may switch as the table stood then.
  void allow_prepared_cues(Tenure& tenure, const TableState& next) const;
  /// With `source`, the routes of other sources stay allowed.
  void end_replaced(Tenure& tenure, const Spans& outputs, const std::function<bool(const Spans&)>& is_meant,
                    const Feed* source = nullptr) const;
  /// The box has made `request`. A route that plays on until its successor comes loses the backup that this removes.
  void remove_backups(Tenure& tenure, const Request& request, const control::TableChange& said) const;
  /// Once `request` is acknowledged, the routes that it found may no longer play with that backup.
  void end_removed_backups(Tenure& tenure, const Request& request) const;
  /// An old disk may have the settings of a version, and a table from before it. That lasts until it has caught up.
  void note_ids_of_an_old_table(const Tenure& tenure) const;
  void note_settings(Tenure& tenure);
  /// A table has each stream in the form of the last version that it took in.
  void note_forms(const Tenure& tenure, TrueTime until) const;

 private:
  void note_old_ids(const Tenure& tenure, const TableState& earlier, const TableState& later, Span time) const;
  void cut_replaced(Tenure& tenure, const TableState& next, TrueTime from) const;
  void note_joins(const Tenure& tenure, const AllowedRoutes& next, TrueTime from) const;
  void note_join(const Tenure& tenure, StreamId stream, TrueTime from) const;

  CheckContext& context_;
  std::map<NodeId, Rack>& racks_;
  const TrueTime& now_;
};

}  // namespace corvane::checker

// Follows each change of a device's table: stamps it, tells the observer, and tracks the receipts that the disk lacks.
#pragma once

#include <map>

#include "control/table/attachment.hpp"
#include "control/table/edit_window.hpp"
#include "control/table/output_driver.hpp"

namespace corvane::control {

/// For the evidence.
class TableObserver {
 public:
  virtual ~TableObserver() = default;
  virtual void table_changed(const TableChange& change) = 0;
  virtual void stream_named(const Source& source) = 0;
};

class TableChanges {
 public:
  /// `observer` may be null.
  TableChanges(Table& table, Attachment& attachment, OutputDriver& driver, TableObserver* observer)
      : table_(table), attachment_(attachment), driver_(driver), observer_(observer) {}

  /// Follows every change of the table's rows.
  void note(TableChange change = {TableCause::other});
  /// The same, for a plain edit that has just been taken. Its save may wait for its proof.
  void note_unproved_edit(TableChange change, LocalTime now);
  /// The same, for a later step of such an edit.
  void note_step_of_edit(TableChange change, LocalTime now);
  /// The same, for a cue for the earliest safe sample that has fired. Its save may wait for its proof too.
  void note_fired_scene(TableChange change, LocalTime now);
  /// The whole table has been replaced.
  void note_new_table(TableCause cause);

  /// An edit has just been taken, and its acknowledgement waits for news of the streams.
  bool is_proving(LocalTime now) const { return window_.is_open(now) && !table_.open_receipts().empty(); }
  /// Whether the save and the reports wait for that proof, and until when at the latest.
  bool are_held(LocalTime now) const { return window_.holds(table_, now); }
  LocalTime held_until() const { return window_.held_until(); }

  /// These only tell the observer.
  void tell(TableChange change) const;
  void name_streams(const Table& table) const;
  /// Names the table's streams, unless they are as they were at the last call.
  void name_new_streams();

  /// The disk cannot take the table, so the receipts that it lacks are marked as unsaved.
  void mark_unsaved_receipts();
  void begin_save();
  /// The save has succeeded, so its receipts lose that mark.
  void end_save();

 private:
  void mark_unsaved(std::uint64_t id, bool unsaved);

  Table& table_;
  Attachment& attachment_;
  OutputDriver& driver_;
  TableObserver* observer_;
  EditWindow window_;
  bool must_name_ = true;                           ///< the observer has yet to be told of the table's streams
  std::map<std::uint64_t, bool> unsaved_receipts_;  ///< by id, and whether the commit that is under way has it
};

}  // namespace corvane::control

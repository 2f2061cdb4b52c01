// Plays a device's table: hands its routes to the switcher and its levels to the outputs, and proves its receipts.
#pragma once

#include <optional>
#include <vector>

#include "control/show/show_messages.hpp"
#include "control/table/receipt_prover.hpp"
#include "control/table/start_up.hpp"
#include "control/table/table_changes.hpp"
#include "control/table/table_saver.hpp"

namespace corvane::control {

/// The parts of a RouteClient that its player and its runner both work on.
struct TableParts {
  Table& table;
  Attachment& attachment;
  OpInbox& inbox;
  TableChanges& changes;
  StartUp& start_up;
  Switcher& switcher;
  OutputDriver& driver;
  ReceiptProver& prover;
  HealthReporter& health;
  TableSaver& saver;
};

class TablePlayer {
 public:
  TablePlayer(const TableParts& parts, Playout& playout);

  /// The silence of `file_routes` is reported while the table is blank.
  void configure(std::uint16_t outputs, const std::vector<FileRoute>& file_routes);
  /// While a keeper knows of something later than the device has, its routes are silent. True if that is a change.
  bool set_outdated(bool is_outdated);

  bool has_outputs() const { return has_outputs_; }
  /// The routes that the switcher follows are silent.
  bool lacks_table() const { return lacks_table_; }

  /// The table's routes may have changed.
  void follow_soon() { must_follow_ = true; }
  /// A receipt may have become provable.
  void prove_soon() { must_prove_ = true; }

  /// The steps of a turn, in their order. The switcher runs before the last, which returns whether the prover ran.
  void follow_table();
  LocalTime drive_outputs(LocalTime now);
  bool note_switches(LocalTime now, std::optional<media::SampleTime> sample);

 private:
  /// Notes in the table which outgoing routes still play, and asserts that what is saved is then what plays.
  void save_switch(LocalTime now);

  Table& table_;
  Attachment& attachment_;
  const OpInbox& inbox_;
  TableChanges& changes_;
  StartUp& start_up_;
  Switcher& switcher_;
  OutputDriver& driver_;
  ReceiptProver& prover_;
  HealthReporter& health_;
  TableSaver& saver_;
  Playout& playout_;

  Table file_table_;
  bool has_outputs_ = false;
  bool is_outdated_ = false;
  bool lacks_table_ = false;
  bool must_follow_ = true;  ///< the switcher has yet to be told of a change
  bool must_prove_ = false;
  std::pair<Serial, std::uint64_t> saved_switch_{};  ///< the last switch and the table's digest, when they last agreed
};

}  // namespace corvane::control

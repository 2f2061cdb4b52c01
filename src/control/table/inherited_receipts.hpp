// The receipts of a node that was removed from the show, which its box hands on to the next node of that name.
#pragma once

#include <string>
#include <vector>

#include "control/table/table.hpp"

namespace corvane::control {

/// A node that is added again has another uid, and begins an empty table. Without these receipts, a retry that the
/// store has forgotten would run again on it.
class InheritedReceipts {
 public:
  /// Where the disk that a RouteClient opens shows the box's other tables of this show, each under its own prefix.
  static constexpr char kPrefix[] = "other-nodes/";

  /// Reads the tables of the other nodes that had this `name`.
  void load(const Contents& disk, const std::string& table_prefix, const std::string& name);

  /// Gives `table` those that it lacks.
  void add_to(Table& table) const;

 private:
  std::vector<Table> tables_;
};

}  // namespace corvane::control

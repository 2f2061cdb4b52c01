// Saves a device's table, its gaps and its unsaved mutes to its disk, one commit at a time, and tries again after a
// failure.
#pragma once

#include <optional>
#include <string>

#include "control/table/health_reporter.hpp"
#include "control/table/table_changes.hpp"

namespace corvane::control {

class TableSaver {
 public:
  /// Of the table's keys on the disk.
  static constexpr char kTablePrefix[] = "t/";

  TableSaver(Uid node, Table& table, Attachment& attachment, TableChanges& changes, HealthReporter& health,
             Outlet& outlet)
      : node_(node), table_(table), attachment_(attachment), changes_(changes), health_(health), outlet_(outlet) {}

  /// Whether the disk has opened, or failed to.
  bool has_read_disk() const { return disk_ != Disk::opening; }

  /// The table has been read from `contents`.
  void on_opened(const Contents& contents);
  void on_committed();
  void on_failed(std::string why);

  /// See UnsavedMutes::to_keep().
  void keep_mutes(proto::EarlyMutes mutes);
  /// Those that the disk has, or is about to be given.
  proto::EarlyMutes kept_mutes() const;

  LocalTime run(LocalTime now);

 private:
  enum class Disk : std::uint8_t { opening, broken, open };

  Uid node_;
  Table& table_;
  Attachment& attachment_;
  TableChanges& changes_;
  HealthReporter& health_;
  Outlet& outlet_;
  Disk disk_ = Disk::opening;
  std::optional<Blob> mutes_;     ///< their record
  bool has_other_mutes_ = false;  ///< than the disk has been given
  bool is_saving_mutes_ = false;
  bool is_saving_ = false;
  bool save_failed_ = false;
  std::optional<LocalTime> save_after_;
};

}  // namespace corvane::control

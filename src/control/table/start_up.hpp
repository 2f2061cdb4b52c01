// Decides when a device that has powered up may play its table, and whether what it plays counts as confirmed.
#pragma once

#include <optional>

#include "control/table/health_reporter.hpp"
#include "control/table/op_inbox.hpp"

namespace corvane::control {

/// A table is blank until it has taken a version of the show.
inline bool is_blank(const Table& table) { return table.find(Table::Kind::kShow, 0) == nullptr; }

/// A stored table may be stale, so it plays unconfirmed only when no controller answers.
class StartUp {
 public:
  /// With show time but no word from a controller for this long, a device plays what its disk holds.
  static constexpr Duration kPatience = 1s;

  StartUp(const Table& table, const OpInbox& inbox, HealthReporter& health)
      : table_(table), inbox_(inbox), health_(health) {}

  /// By a leader, since power-up.
  bool is_confirmed() const { return is_confirmed_; }
  /// Empty while the device plays nothing, because it waits for its disk or for a controller.
  const std::optional<TableStatus>& table_status() const { return table_status_; }

  /// The table has been read from the disk.
  void unconfirm() { health_.status().confirmed = is_confirmed_ = false; }
  /// A controller is about to send more, so the wait for it begins again.
  void wait_again() { patience_ends_.reset(); }

  /// In each turn: confirms the table, once the leader has sent all that the device has missed.
  void review(LocalTime now, bool has_time, bool has_outputs);
  /// After review(). Empty if the table may be played, and otherwise when to ask again.
  std::optional<LocalTime> wait(LocalTime now, bool has_time);
  /// The switcher has followed the table.
  void note_playing(const Switcher& switcher);

 private:
  bool has_missed_more(LocalTime now, bool has_time) const;
  void update_status();

  const Table& table_;
  const OpInbox& inbox_;
  HealthReporter& health_;
  bool is_confirmed_ = false;
  bool was_blank_ = false;
  std::optional<TableStatus> table_status_;
  /// The device has played unconfirmed, and this is the switcher's first revision that was not.
  std::optional<std::uint64_t> stale_until_;
  std::optional<LocalTime> patience_ends_;
  LocalTime backlog_wait_ends_ = LocalTime::never();
};

}  // namespace corvane::control

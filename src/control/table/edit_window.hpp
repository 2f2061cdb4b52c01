// The few milliseconds in which a plain edit is usually proved. Its save, its report and its status can wait for that,
// and then go once, where each step of the switch would have sent its own. See journal/edit-rate.md.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "control/table/table.hpp"

namespace corvane::control {

class EditWindow {
 public:
  /// With a sync and a round trip, this is within the 20 ms after which the leader sends the edit again.
  static constexpr Duration kLength = 12ms;

  /// Whether it only changes routes, and at once.
  static bool is_plain(const proto::Op& op) {
    const auto is_setting = [](const proto::Edit& it) { return it.verb() == proto::Edit::SET; };
    return op.has_patch() && !op.has_at() && !op.patch().restores() &&
           std::ranges::none_of(op.patch().edits(), is_setting);
  }

  /// A scene's proof may take four rests of a lane, which is not hurried while the whole plant switches.
  static constexpr Duration kLengthForScene = 40ms;

  void open(LocalTime now) { ends_ = now + kLength; }
  bool is_open(LocalTime now) const { return now < ends_; }

  /// The table's last change may wait for its save, and so may all before it that no save has begun on. If some were
  /// waiting already, their wait grows no longer.
  void hold(const Table& table, bool was_holding) {
    held_ = table.stamp();
    if (!was_holding) held_until_ = ends_;
  }

  /// The same for a scene that has just fired, with no window.
  void hold_scene(const Table& table, LocalTime now) {
    held_ = table.stamp();
    held_until_ = now + kLengthForScene;
  }

  /// Any other change of the table ends the wait, and a proof is one.
  bool holds(const Table& table, LocalTime now) const {
    return now < held_until_ && table.stamp().session() == held_.session() && std::is_eq(compare(table.stamp(), held_));
  }
  LocalTime held_until() const { return held_until_; }

 private:
  LocalTime ends_{std::numeric_limits<std::int64_t>::min()};
  LocalTime held_until_ = ends_;
  proto::TableStamp held_;
};

}  // namespace corvane::control

// Keeps on a switch's disk the latest settings that a controller has sent it.
#pragma once

#include <optional>

#include "control/show/show_messages.hpp"
#include "platform/disk.hpp"

namespace corvane::nodes {

class SwitchStore {
 public:
  /// What the disk has of another show than `show` is ignored. A version's number proves little of a real disk, which
  /// may be from an earlier run of the show, or from before an upgrade or a new port. So with `asks_again` its settings
  /// count as version zero, and serve only until a controller speaks.
  SwitchStore(platform::Disk& disk, Uid show, bool asks_again) : disk_(disk), show_(show), asks_again_(asks_again) {}

  /// Ignores any of the same show that is not later than the one it has.
  void offer(control::SwitchSettings settings);

  /// Returns when it next needs a turn.
  LocalTime run(LocalTime now) { return is_busy_ ? serve(now) : LocalTime::never(); }

  /// The settings, once after each change.
  const control::SwitchSettings* take_news();

  /// The version that is on the disk, or that a failed disk could not take: the show does not wait for such a disk.
  control::ShowVersion saved() const { return saved_; }

 private:
  LocalTime serve(LocalTime now);

  platform::Disk& disk_;
  Uid show_;
  bool asks_again_;
  control::SwitchSettings settings_;
  bool has_news_ = false;
  bool is_busy_ = true;
  bool is_open_ = false;
  bool has_failed_ = false;
  std::optional<control::ShowVersion> saving_;
  control::ShowVersion saved_ = 0;
};

}  // namespace corvane::nodes

// Keeps on a switch's disk the latest settings that a controller has sent it.
#pragma once

#include <optional>

#include "platform/disk.hpp"
#include "routing/show_messages.hpp"

namespace corvane::nodes {

class SwitchStore {
 public:
  explicit SwitchStore(platform::Disk& disk) : disk_(disk) {}

  /// Ignores any that is not later than the one it has.
  void offer(routing::SwitchSettings settings);

  /// Returns when it next needs a turn.
  LocalTime run(LocalTime now) { return is_busy_ ? serve(now) : LocalTime::never(); }

  /// The settings, once after each change.
  const routing::SwitchSettings* take_news();

  /// The version that is on the disk, or that a failed disk could not take: the show does not wait for such a disk.
  routing::ShowVersion saved() const { return saved_; }

 private:
  LocalTime serve(LocalTime now);

  platform::Disk& disk_;
  routing::SwitchSettings settings_;
  bool has_news_ = false;
  bool is_busy_ = true;
  bool is_open_ = false;
  bool has_failed_ = false;
  std::optional<routing::ShowVersion> saving_;
  routing::ShowVersion saved_ = 0;
};

}  // namespace corvane::nodes

// Keeps on the disk which routes are on their backups, in a show that has no controller and so no tables.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "media/route.hpp"
#include "platform/disk.hpp"

namespace corvane::nodes {

class FailoverStore {
 public:
  FailoverStore(platform::Disk& disk, LocalTime boot);

  /// The show file's. The failovers of any others are forgotten.
  void set_routes(std::vector<media::Route> routes);
  void note_failovers(std::span<const media::Route> routes);

  /// Returns when it next needs a turn.
  LocalTime run(LocalTime now);

  /// What is to be played, if that has changed since the last call. A route with a backup waits a little for the disk.
  std::optional<std::vector<media::Route>> take_routes();

 private:
  enum class State : std::uint8_t { opening, idle, writing };

  void take(const platform::DiskEvent& event, LocalTime now);

  platform::Disk& disk_;
  State state_ = State::opening;
  std::optional<LocalTime> waits_until_;  ///< for the disk to open
  LocalTime save_after_;
  std::vector<media::Route> routes_;
  bool has_news_ = false;
  std::set<std::string> on_backup_;  ///< a key of the disk for each route
  Transaction unsaved_;
  Transaction saving_;
};

}  // namespace corvane::nodes

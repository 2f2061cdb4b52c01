// The active scene: the last that anybody recalled. It is read from the log, and so outlives the controller.
#pragma once

#include <deque>

#include "control/controller_api.hpp"

namespace corvane::api {

class RecallHistory {
 public:
  /// In the log's order.
  void add(const control::LogEntry& entry);
  void update(const control::Reply& reply);

  /// Empty if there is none. A pending recall counts from its time, since it plays wherever it has arrived.
  std::string active_at(ShowTime now) const;

 private:
  struct Recall {
    std::uint64_t order = 0;
    std::string scene;
    std::string id;
    std::optional<ShowTime> accepted;
    std::optional<ShowTime> at;  ///< the same, unless it was armed for later
    control::Outcome outcome = control::Outcome::pending;
    bool has_withdrawal = false;
    std::uint64_t undone_by = 0;  ///< the order of the patch or the reset that takes it back
  };

  std::deque<Recall> recalls_;
};

}  // namespace corvane::api

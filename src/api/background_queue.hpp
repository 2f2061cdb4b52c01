// Shares the thread for long work, such as reading or writing a whole file, among the callers.
#pragma once

#include <deque>
#include <map>

#include "api/router.hpp"

namespace corvane::api {

/// Each caller's changes have a lane, all reads share one more, and the lanes take turns.
class BackgroundQueue {
 public:
  /// Of one caller, in one lane.
  static constexpr int kMostWaiting = 8;

  explicit BackgroundQueue(http::Executor& server) : server_(server) {}

  bool has_room_for(const Call& call) const;

  /// Has `work` done on the other thread, and then `then` on the server's.
  void add(const Call& call, std::function<void()> work, std::function<void()> then);

 private:
  using Lane = std::optional<std::string>;  ///< empty for the reads
  struct Job {
    std::string caller;
    std::function<void()> work;
    std::function<void()> then;
  };

  static Lane lane_of(const Call& call) { return call.only_reads ? Lane() : Lane(call.caller.name); }
  void start_next();

  http::Executor& server_;
  std::map<Lane, std::deque<Job>> lanes_;  ///< a job stays until it is done
  Lane last_served_;
};

}  // namespace corvane::api

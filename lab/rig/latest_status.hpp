// The latest that each node has said of its clock and its routes, kept for the conductor and for `corvane status`.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "evidence/records.hpp"
#include "rig/stream_names.hpp"

namespace corvane::rig {

/// Of one node's present life.
struct Latest {
  struct Route {
    evidence::RouteStarted started;
    media::RouteStats stats;
    std::optional<media::Gap> last_gap;
    TrueTime last_gap_at;
  };

  TrueTime booted;
  timing::ClockStatus clock;
  std::optional<Duration> latency;  ///< unless it is still the first file's
  std::map<media::OutputId, Route> routes;
};

/// For any number of threads.
class LatestStatus {
 public:
  explicit LatestStatus(std::size_t nodes) : latest_(nodes) {}

  void note(NodeId node, const evidence::Record& record);
  Latest latest(NodeId node) const;

  void note(StreamNames names);
  StreamNames stream_names() const;

  /// The ClockStatus records since the last call.
  std::vector<std::pair<NodeId, timing::ClockStatus>> take_clock_news();

 private:
  mutable std::mutex mutex_;
  std::vector<Latest> latest_;
  StreamNames stream_names_;
  std::vector<std::pair<NodeId, timing::ClockStatus>> clock_news_;
};

}  // namespace corvane::rig

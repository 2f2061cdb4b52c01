#include "rig/latest_status.hpp"

namespace corvane::rig {
namespace {

void update(Latest& latest, TrueTime at, const evidence::Boot&) { latest = {.booted = at}; }
void update(Latest& latest, TrueTime, const timing::ClockStatus& status) { latest.clock = status; }
void update(Latest& latest, TrueTime, const evidence::LatencyChanged& change) { latest.latency = change.latency; }
void update(Latest& latest, TrueTime, const evidence::RouteStarted& route) { latest.routes[route.output] = {route}; }
void update(Latest& latest, TrueTime, const evidence::RouteStopped& route) { latest.routes.erase(route.output); }

void update(Latest& latest, TrueTime, const media::RouteStats& stats) {
  if (const auto route = latest.routes.find(stats.output); route != latest.routes.end()) route->second.stats = stats;
}

void update(Latest& latest, TrueTime at, const media::Gap& gap) {
  if (const auto route = latest.routes.find(gap.output); route != latest.routes.end()) {
    route->second.last_gap = gap;
    route->second.last_gap_at = at;
  }
}

}  // namespace

void LatestStatus::note(NodeId node, const evidence::Record& record) {
  const auto visitor = [&]<class Fact>(const Fact& fact) {
    if constexpr (requires { update(latest_[node], record.at, fact); }) {
      const std::scoped_lock lock(mutex_);
      update(latest_[node], record.at, fact);
      if constexpr (std::is_same_v<Fact, timing::ClockStatus>) clock_news_.emplace_back(node, fact);
    }
  };
  std::visit(visitor, record.fact);
}

Latest LatestStatus::latest(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  return latest_[node];
}

void LatestStatus::note(StreamNames names) {
  const std::scoped_lock lock(mutex_);
  stream_names_ = std::move(names);
}

StreamNames LatestStatus::stream_names() const {
  const std::scoped_lock lock(mutex_);
  return stream_names_;
}

std::vector<std::pair<NodeId, timing::ClockStatus>> LatestStatus::take_clock_news() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(clock_news_, {});
}

}  // namespace corvane::rig

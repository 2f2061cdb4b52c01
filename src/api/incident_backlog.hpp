// Bounds the devices' incidents that wait for a server's thread, which full cores can starve while gaps pour in.
#pragma once

#include <atomic>
#include <map>
#include <utility>
#include <vector>

#include "control/controller_api.hpp"

namespace corvane::api {

/// For the controller's thread, but for note_served().
class IncidentBacklog {
 public:
  /// About 20 MiB.
  static constexpr std::size_t kMostWaiting = 50'000;

  /// False if the incident is only counted.
  bool admit(const control::DeviceIncident& news) {
    if (waiting_ < kMostWaiting) {
      ++waiting_;
      return true;
    }
    const auto* earlier = std::get_if<control::IncidentsLost>(&news.incident.what);
    Lost& lost = lost_[news.node];
    lost = {news.incident.at, lost.count + (earlier != nullptr ? earlier->count : 1)};
    return false;
  }

  void note_served() { --waiting_; }

  /// Once the server has caught up: one incident for each device, with the count of those that were not admitted.
  std::vector<control::DeviceIncident> take_losses() {
    std::vector<control::DeviceIncident> losses;
    if (lost_.empty() || waiting_ > kMostWaiting / 2) return losses;
    for (const auto& [node, lost] : std::exchange(lost_, {}))
      losses.push_back({node, {lost.last_at, control::IncidentsLost{lost.count}}});
    return losses;
  }

 private:
  struct Lost {
    std::optional<ShowTime> last_at;
    std::uint64_t count = 0;
  };

  std::atomic<std::size_t> waiting_ = 0;
  std::map<NodeId, Lost> lost_;
};

}  // namespace corvane::api

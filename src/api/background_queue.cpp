#include "api/background_queue.hpp"

#include <algorithm>

namespace corvane::api {

bool BackgroundQueue::has_room_for(const Call& call) const {
  const auto lane = lanes_.find(lane_of(call));
  return lane == lanes_.end() || std::ranges::count(lane->second, call.caller.name, &Job::caller) < kMostWaiting;
}

void BackgroundQueue::add(const Call& call, std::function<void()> work, std::function<void()> then) {
  const bool is_idle = lanes_.empty();
  lanes_[lane_of(call)].push_back({call.caller.name, std::move(work), std::move(then)});
  if (is_idle) start_next();
}

void BackgroundQueue::start_next() {
  auto lane = lanes_.upper_bound(last_served_);
  if (lane == lanes_.end()) lane = lanes_.begin();
  last_served_ = lane->first;
  server_.in_background(std::move(lane->second.front().work), [this, lane] {
    const std::function<void()> then = std::move(lane->second.front().then);
    lane->second.pop_front();
    if (lane->second.empty()) lanes_.erase(lane);
    if (!lanes_.empty()) start_next();
    then();
  });
}

}  // namespace corvane::api

#include "rig/core_balancer.hpp"

#include <algorithm>

namespace corvane::rig {
namespace {

/// A move costs a node its cache, so it is not made for a hiccup. But a sender that waits for longer than its longest
/// burst falls further behind at every turn.
Duration patience_at(Duration latency) { return std::clamp<Duration>(latency / 8, 2ms, 5ms); }

constexpr int kReviewsInPatience = 2;

/// A watcher that is this late is on a core that has stopped.
constexpr Duration kSilence = 1ms;

}  // namespace

CoreBalancer::CoreBalancer(const ProcessPlant& plant, const CoreAssignment& seating, const StallWatch& stalls,
                           Duration latency)
    : stalls_(stalls), patience_(patience_at(latency)) {
  const std::vector<os::Core> stage = seating.stage();
  std::vector<Seat> seats;
  for (const NodeId node : plant.nodes()) {
    if (seating.seats[node].priority == os::Priority::ordinary) continue;
    seats.push_back(seating.seats[node]);
    seats.back().refuge = stage;
    nodes_.push_back(&plant.channel(node).vitals());
  }
  if (seats.empty() || stage.size() < 2) return;
  thread_ = std::jthread([this, seats, clock = plant.clock()](const std::stop_token& stop) {
    attend(stop, Reseating(seats, patience_), clock);
  });
}

void CoreBalancer::attend(const std::stop_token& stop, Reseating reseating, RigClock clock) const {
  if (!os::set_priority(os::Priority::balancer)) return;
  os::wake_promptly();
  std::vector<Sighting> sightings(nodes_.size());
  TrueTime now;
  const std::function answers = [&](os::Core core) { return now - kSilence < stalls_.next_wake_on(core); };
  while (!stop.stop_requested()) {
    clock.sleep_until(clock.now() + patience_ / kReviewsInPatience);
    now = clock.now();
    std::ranges::transform(nodes_, sightings.begin(), [](const Vitals* node) {
      return Sighting{node->process, node->due, node->ran, node->waiting};
    });
    for (const Reseating::Move& move : reseating.review(now, sightings, answers)) {
      const int process = sightings[move.seat].process;
      if (os::keep_to({&move.to, 1}, process) && move.overdue) os::rouse(process);
    }
  }
}

}  // namespace corvane::rig

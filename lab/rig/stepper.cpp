#include "rig/stepper.hpp"

#include <algorithm>

#include "show/budget.hpp"
#include "show/latency.hpp"
#include "show/tree.hpp"

namespace corvane::rig {
namespace {

/// A node has hung when its turn outlasts this many waits. The waits are counted, not timed, so that a stop of the
/// whole machine counts as one however long it is.
constexpr Duration kWait = 50ms;
constexpr int kWaitsForAHang = 400;
/// A first turn may include the start of its process, which is given as long as when the plant starts.
constexpr int kWaitsForAStart = 2400;

/// Rig time may run this far ahead of the wall clock's pace, and makes up no more than this after falling behind.
constexpr Duration kPaceSlack = 2ms;

}  // namespace

Duration lockstep_step(const show::Show& show) {
  Duration spare = show.latency - show::packet_time(show) - show.skew_window;
  const std::vector<Duration> packets = show::packet_times(show);
  for (NodeId node = 0; node < show.nodes.size(); ++node)
    spare = std::min(spare, show::latency_of(show, node) - packets[node] - show::skew_window_of(show, node));
  const auto nodes_on_a_path = 2 * std::ssize(show::tiers_of(show)) + 1;
  return std::clamp<Duration>(spare / (nodes_on_a_path + 2), 10us, 1ms);
}

Stepper::Stepper(ProcessPlant& plant, Duration step)
    : plant_(plant), lockstep_(*plant.lockstep()), step_(step), paced_from_(host_now()) {}

void Stepper::run_until(TrueTime time) {
  running_.clear();
  std::ranges::copy_if(plant_.nodes(), std::back_inserter(running_), [&](NodeId id) { return plant_.is_running(id); });
  await_turns(in_turn_ = running_, kWaitsForAStart);  // of those that have just been given power
  for (; next_step_ < time; next_step_ += step_) {
    paced_from_ += lockstep_.slowing_of(step_);
    std::ranges::copy_if(running_, std::back_inserter(in_turn_),
                         [&](NodeId node) { return lockstep_.next_turn(node) <= next_step_; });
    if (in_turn_.empty()) continue;
    keep_pace(next_step_);
    lockstep_.set_time(next_step_);
    lockstep_.start_turns(in_turn_);
    await_turns(in_turn_, kWaitsForAHang);
  }
  keep_pace(time);
  lockstep_.set_time(time);
}

void Stepper::await_turns(std::vector<NodeId>& nodes, int waits_for_a_hang) {
  for (int waits = 0; !nodes.empty(); std::erase_if(nodes, [&](NodeId node) { return !lockstep_.is_in_turn(node); })) {
    if (lockstep_.await_turns(nodes, kWait)) continue;
    ++waits;
    for (const NodeId node : nodes) {
      if (waits > waits_for_a_hang && lockstep_.is_in_turn(node)) plant_.kill_hung(node);
      plant_.attend(node);
      lockstep_.wake(node);
    }
    const auto has_ended = [&](NodeId node) { return !plant_.is_running(node); };
    std::erase_if(nodes, has_ended);
    std::erase_if(running_, has_ended);
  }
}

void Stepper::keep_pace(TrueTime time) {
  const HostTime due = paced_from_ + Duration{time.ns};
  const Duration ahead = due - host_now();
  if (ahead > kPaceSlack) sleep_until(due);
  if (ahead < -kPaceSlack) paced_from_ += -ahead - kPaceSlack;
}

}  // namespace corvane::rig

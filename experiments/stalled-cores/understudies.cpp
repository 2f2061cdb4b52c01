#include "rig/understudies.hpp"

#include <algorithm>

namespace corvane::rig {
namespace {

constexpr std::size_t kMostUnderstudies = 3;
constexpr Duration kGlance = 500us;

/// Since a core's watcher should have woken. A move costs each node its cache, so it is not made for a hiccup.
constexpr Duration kOverdue = 700us;

}  // namespace

Understudies::Understudies(const ProcessPlant& plant, const CoreAssignment& seating, const StallWatch& stalls)
    : stalls_(stalls) {
  for (const NodeId node : plant.nodes()) {
    const Seat& seat = seating.seats[node];
    if (seat.priority == os::Priority::ordinary) continue;
    const auto known = std::ranges::find(parts_, seat.cores.front(), &Part::home);
    Part& part = known != parts_.end() ? *known : parts_.emplace_back(seat.cores.front());
    part.nodes.push_back(&plant.umbilical(node).vitals());
  }
  for (const os::Core spare : seating.backstage) {
    if (threads_.size() == std::min(kMostUnderstudies, parts_.size())) break;
    if (std::ranges::count(parts_, spare, &Part::home) > 0) continue;
    threads_.emplace_back(
        [this, spare, clock = plant.clock()](const std::stop_token& stop) { stand_by(stop, spare, clock); });
  }
}

void Understudies::stand_by(const std::stop_token& stop, os::Core spare, RigClock clock) {
  if (!os::keep_to({&spare, 1}) || !os::set_priority(os::Priority::watcher)) return;
  os::wake_promptly();
  Part* playing = nullptr;
  while (!stop.stop_requested()) {
    const TrueTime due = next_tick(clock.now() + kGlance / 2, kGlance) - kGlance / 2;  // between the watchers' wakes
    clock.sleep_until(due);
    const TrueTime now = clock.now();
    if (now - due > kGlance) continue;  // Perhaps the whole machine stopped, and then every core seems silent.

    if (playing == nullptr) playing = claim_silent_part(now);
    if (playing == nullptr) continue;
    if (is_silent(*playing, now)) {
      playing->call_over(spare);
    } else {
      std::exchange(playing, nullptr)->send_home();
    }
  }
}

bool Understudies::is_silent(const Part& part, TrueTime now) const {
  return now - kOverdue > stalls_.next_wake_on(part.home);
}

Understudies::Part* Understudies::claim_silent_part(TrueTime now) {
  for (Part& part : parts_) {
    if (is_silent(part, now) && !part.claimed.exchange(true)) return &part;
  }
  return nullptr;
}

// To move a process that is running, the kernel would wait for its core.
void Understudies::Part::call_over(os::Core spare) {
  for (std::size_t n = away; n < nodes.size(); ++n) {
    const int process = nodes[n]->process;
    if (process == 0 || !nodes[n]->waiting || !os::keep_to({&spare, 1}, process)) continue;
    os::rouse(process);
    std::swap(nodes[n], nodes[away++]);
  }
}

void Understudies::Part::send_home() {
  for (; away > 0; --away) {
    if (const int process = nodes[away - 1]->process; process != 0) os::keep_to({&home, 1}, process);
  }
  claimed = false;
}

}  // namespace corvane::rig

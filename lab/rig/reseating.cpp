#include "rig/reseating.hpp"

#include <algorithm>

namespace corvane::rig {
namespace {

/// Of the mean. Without a limit, the first core to come back after a pause would be given every node.
constexpr double kMostCrowding = 1.5;

/// For a node that has been moved to clear its backlog, before it is moved again.
constexpr Duration kSettling = 8ms;

/// A node that has been moved this often without running has been frozen, which says nothing of its core.
constexpr int kMostIdleMoves = 3;

}  // namespace

Reseating::Reseating(std::vector<Seat> seats, Duration patience) : patience_(patience) {
  for (Seat& seat : seats) {
    cores_.resize(std::max<std::size_t>(cores_.size(), std::ranges::max(seat.refuge) + 1));
    cores_[seat.cores.front()].load += seat.load;
    sitters_.push_back({.seat = seat, .core = seat.cores.front()});
  }
  for (Sitter& sitter : sitters_) {
    double total = 0;
    for (const os::Core core : sitter.seat.refuge) total += cores_[core].load;
    const double mean = total / static_cast<double>(sitter.seat.refuge.size());
    sitter.most_load = kMostCrowding * mean;
  }
  moves_.reserve(sitters_.size());
}

std::span<const Reseating::Move> Reseating::review(TrueTime now, std::span<const Sighting> sightings,
                                                   const std::function<bool(os::Core)>& answers) {
  moves_.clear();
  for (os::Core core = 0; CoreState & state : cores_) {
    state.punctual = state.answers = answers(core++);
    state.took_one_home = false;
  }
  for (std::size_t seat = 0; Sitter & sitter : sitters_) {
    const Sighting& sighting = sightings[seat++];
    // Each life begins at home.
    if (std::exchange(sitter.process, sighting.process) != sighting.process) put(sitter, sitter.seat.cores.front());
    if (sighting.ran > sitter.moved_at) sitter.idle_moves = 0;
    if (wait_of(sitter, sighting, now) > patience_ / 2) cores_[sitter.core].punctual = false;
  }
  // When the whole machine has stopped, every core is behind, and the first to catch up is no better than the rest.
  if (now - std::exchange(reviewed_at_, now) > 2 * patience_) resumed_at_ = now;
  if (now - resumed_at_ < kSettling) return {};

  for (std::size_t seat = 0; seat < sitters_.size(); ++seat) {
    const Sighting& sighting = sightings[seat];
    // To move a process that is running, the kernel waits for its core.
    if (sighting.process == 0 || !(sighting.waiting || cores_[sitters_[seat].core].answers)) continue;
    if (wait_of(sitters_[seat], sighting, now) > patience_) find_refuge(seat, now);
    if (sighting.waiting && sighting.due > now) try_home(seat, now);
  }
  return moves_;
}

Duration Reseating::wait_of(const Sitter& sitter, const Sighting& sighting, TrueTime now) const {
  if (sighting.process == 0 || sitter.idle_moves >= kMostIdleMoves) return 0ns;
  return now - std::max(sighting.due, sitter.moved_at + kSettling);
}

void Reseating::find_refuge(std::size_t seat, TrueTime now) {
  Sitter& sitter = sitters_[seat];
  std::optional<os::Core> best;
  for (const os::Core core : sitter.seat.refuge) {
    const CoreState& state = cores_[core];
    if (!state.punctual || now - state.left_at < kShunnedFor) continue;
    if (state.load > sitter.most_load) continue;
    if (!best || state.crowding() < cores_[*best].crowding()) best = core;
  }
  if (!best) return;
  cores_[sitter.core].left_at = sitter.moved_at = now;
  ++sitter.idle_moves;
  put(sitter, *best);
  moves_.push_back({seat, *best, true});
}

// One at a time, since the only way to learn whether a core has recovered is to try it.
void Reseating::try_home(std::size_t seat, TrueTime now) {
  Sitter& sitter = sitters_[seat];
  const os::Core home = sitter.seat.cores.front();
  CoreState& state = cores_[home];
  if (sitter.core == home || !state.punctual || now - state.left_at < kAwayFor) return;
  if (std::exchange(state.took_one_home, true)) return;
  put(sitter, home);
  moves_.push_back({seat, home, false});
}

void Reseating::put(Sitter& sitter, os::Core core) {
  const os::Core home = sitter.seat.cores.front();
  cores_[home].away += sitter.seat.load * ((core != home) - (sitter.core != home));
  cores_[std::exchange(sitter.core, core)].load -= sitter.seat.load;
  cores_[core].load += sitter.seat.load;
}

}  // namespace corvane::rig

// Every kind of trouble that the swarm can make. A new kind is one function and one line in all_mischief().
#pragma once

#include <span>
#include <string>
#include <vector>

#include "show/show.hpp"
#include "swarm/dice.hpp"

namespace corvane::swarm {

struct Event {
  Duration at{};
  std::optional<Duration> length;
  std::string keys;  ///< the rest of its block

  Duration aftermath{};          ///< how much longer than usual the plant may need to recover
  std::vector<NodeId> rebooted;  ///< what it does that bears on what can be measured: see schedule.cpp
  std::vector<LinkId> delayed;
  bool keeps_disks = true;  ///< of those that it reboots
};

/// What a maker of trouble works with. Its event comes with a time and a length, which it may change.
struct Occasion {
  const show::Show& show;
  Dice& dice;
  Event& event;
};

struct Mischief {
  void (*make)(Occasion);
  int weight;
};

std::span<const Mischief> all_mischief(bool harsh);

/// These are drawn apart from the rest, so that the seeds which tests name keep their meaning.
void bad_stamps(Occasion on);
void bad_reference(Occasion on);

/// A delay one way, on timing alone.
void asymmetry(Occasion on);

/// A cable is swapped for a longer one while it is unplugged or its ends are off.
void longer_cable(Occasion on);

}  // namespace corvane::swarm

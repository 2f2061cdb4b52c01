// A random night for a plant, as the text of a scenario file: storms of overlapping faults, and then calm.
#pragma once

#include <string>

#include "show/show.hpp"
#include "swarm/dice.hpp"

namespace corvane::swarm {

struct Schedule {
  std::string text;
  Duration healed{};  ///< when the calm begins
};

Schedule random_schedule(const show::Show& show, Dice dice);

}  // namespace corvane::swarm

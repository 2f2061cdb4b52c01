// A random night for a plant, as the text of a scenario file: storms of overlapping faults, and then calm.
#pragma once

#include <optional>
#include <string>

#include "show/show.hpp"
#include "swarm/dice.hpp"

namespace corvane::swarm {

struct Schedule {
  std::string text;
  Duration healed{};  ///< when the calm begins
};

/// With `partial`, some of the plant has no power from the start, and the crew may declare its voters off.
Schedule random_schedule(const show::Show& show, Dice dice, std::optional<Dice> partial);

}  // namespace corvane::swarm

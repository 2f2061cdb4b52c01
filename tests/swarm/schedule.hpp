// A random night for a plant, as the text of a scenario file: storms of overlapping faults, and then calm.
#pragma once

#include <optional>
#include <string>

#include "show/show.hpp"
#include "swarm/dice.hpp"

namespace corvane::swarm {

/// The 10 s that a plant has to lock in, and a little to see that it stays so.
inline constexpr Duration kCalm = 12s;

struct Schedule {
  std::string text;   ///< its events
  Duration healed{};  ///< when the calm begins
  Duration length{};
  Duration met{};  ///< when two times can meet, on a night that has that
};

/// With `partial`, some of the plant has no power from the start, and the crew may declare its voters off.
/// With `clocks`, stamps may be bad, references may lie, and a cable may be swapped for a longer one.
Schedule random_schedule(const show::Show& show, Dice dice, std::optional<Dice> partial, std::optional<Dice> clocks,
                         bool unseen_delays = false);

/// Delays one way that are there from power-up, and end by `healed`.
std::string random_asymmetries(const show::Show& show, Duration healed, Dice dice);

/// Adds a few faults that leave every clock running and every link measurable. Returns when the last ends.
Duration add_link_storm(const show::Show& show, Dice& dice, Duration start, std::string& text);

}  // namespace corvane::swarm

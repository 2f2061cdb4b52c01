// A random plant, as the text of a show file.
#pragma once

#include <string>

#include "swarm/dice.hpp"

namespace corvane::swarm {

/// Red and blue are different trees, from flat to a chain, with one to three grandmasters anywhere in them.
std::string random_plant(Dice dice);

}  // namespace corvane::swarm

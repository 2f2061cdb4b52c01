// A random plant, as the text of a show file.
#pragma once

#include <string>

#include "show/voters.hpp"
#include "swarm/dice.hpp"

namespace corvane::swarm {

/// Red and blue are different trees, from flat to a chain, with one to three grandmasters anywhere in them.
/// `referenced` is each grandmaster's chance of having an outside reference.
std::string random_plant(Dice dice, show::Voters voters, double referenced, bool own_latencies = false);

std::string random_own_latency(Dice& dice);

}  // namespace corvane::swarm

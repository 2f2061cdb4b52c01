// A feed from another clock, and faults on its sender and on the device that takes it in.
#pragma once

#include "swarm/dice.hpp"

namespace corvane::swarm {

/// For the end of a plant's text: a wall socket, and a device that resamples its feed for two amplifiers.
std::string more_to_take_in(Dice dice, bool has_second_sender);

std::string random_feed_faults(Duration until, Dice dice);

}  // namespace corvane::swarm

// Backup sources for a random plant: streams and routes that have them, and a crew and faults that exercise them.
#pragma once

#include "swarm/dice.hpp"

namespace corvane::swarm {

/// More of a show file: two desks, whose streams need not be alike, on the last output of the amplifiers.
std::string more_to_back_up(Dice dice);

/// Events until then: the desks and their cables fail, and the crew gives, removes and reverts backups.
std::string random_backup_events(Duration until, bool has_crew, Dice dice);

}  // namespace corvane::swarm

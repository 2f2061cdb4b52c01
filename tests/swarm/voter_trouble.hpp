// Trouble for the quorum: declarations that some clocks miss, other lists of voters, and leaders that half fail.
#pragma once

#include <filesystem>
#include <string>

#include "show/show.hpp"
#include "swarm/dice.hpp"

namespace corvane::swarm {

/// Voters go off, are declared off and come back, while other clocks are away. Then part of the plant restarts, on any
/// disk and perhaps from a file with other voters, which is written into `folder`. All is over by `until`.
std::string random_voter_trouble(const show::Show& show, Duration until, const std::filesystem::path& folder,
                                 Dice dice);

/// The stamps or all the cables of a grandmaster go bad, perhaps from power-up.
std::string random_sick_leaders(const show::Show& show, Duration until, Dice dice);

}  // namespace corvane::swarm

// A night on which the show changes: applies, spares, and boots with other files and disks.
#pragma once

#include <filesystem>
#include <string>

#include "show/show.hpp"
#include "swarm/dice.hpp"

namespace corvane::swarm {

/// Events for a scenario, all over by `until`. The show files that they name are written into `folder`.
/// `all_start` says that every node has power when the night begins.
std::string random_show_changes(const show::Show& show, Duration until, bool all_start,
                                const std::filesystem::path& folder, Dice dice);

}  // namespace corvane::swarm

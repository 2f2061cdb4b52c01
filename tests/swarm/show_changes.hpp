// A night on which the show changes: applies, spares, and boots with other files and disks.
#pragma once

#include <filesystem>
#include <string>

#include "show/show.hpp"
#include "swarm/dice.hpp"

namespace corvane::swarm {

/// The stores on which a controller may boot with another file than the first. Only the seeds that tests name need
/// the first two, whose nights also end with one more apply if they had a spare.
enum class Stores { none, kept, any };

struct EditDraws {
  Stores stores = Stores::none;
  bool names = false;          ///< files lose their `was` lines, and old names go to new streams
  bool latency = false;        ///< files have other latencies
  bool splits = false;         ///< an apply reaches some nodes, and the next store hears only the others
  bool voters = false;         ///< files remove voters too, and most spares are for voters
  bool venues = false;         ///< files name other venues
  bool own_latencies = false;  ///< files give devices latencies of their own, and take them away
};

/// Events for a scenario, all over by `until`. The show files that they name are written into `folder`.
std::string random_show_changes(const show::Show& show, Duration until, EditDraws draws,
                                const std::filesystem::path& folder, Dice dice);

/// More such events: some boxes and the store lose their disks, and found a show from another file while the rest of
/// the plant is out of touch. The crew keeps one side, or resets the show, or only notices at the end.
std::string random_forks(const show::Show& show, Duration until, const std::filesystem::path& folder, Dice dice);

/// Part of the healing, wherever the show may have forked: the crew keeps a side, and asks for its spares again.
std::string ending_of_forks(Duration healed);

/// More such events: a controller boots with the file or the store of another show, and the crew puts that right.
/// `all_start` says that every node has power when the night begins.
std::string random_wrong_controllers(const show::Show& show, Duration until, bool all_start,
                                     const std::filesystem::path& folder, Dice dice);

}  // namespace corvane::swarm

// Disks that have served another show, made by playing that show in the sim.
#pragma once

#include <vector>

#include "base/key_value.hpp"
#include "show/show.hpp"

namespace corvane::worlds::sim {

/// By node. The other show is as easy as possible to mistake for `show`: it has the same nodes and streams under the
/// same names, it ran a day later, so that its versions are the newer, and its crew patched it and saved scenes.
std::vector<Blob> disks_of_another_show(const show::Show& show, std::uint64_t seed);

}  // namespace corvane::worlds::sim

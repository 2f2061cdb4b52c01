// Which of the simulator's threads looks after each node.
#pragma once

#include <vector>

#include "show/show.hpp"

namespace corvane::worlds::sim {

/// By NodeId. Memory is what a large plant waits for, so a quiet host stays with its switches, in one core's cache.
/// The rest are dealt out so that each thread has an equal share of every tier's packets.
std::vector<unsigned> homes_of(const show::Show& show, unsigned threads);

}  // namespace corvane::worlds::sim

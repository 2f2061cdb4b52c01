// A night of restarts, and of applies that move switches, change their kind, remove them and add them again.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.hpp"

namespace corvane::swarm {

/// The cables stay as they were laid, so the files misdescribe the plant and the checker has nothing to judge. The
/// night fails unless every node starts again, and the controller's store then takes one more apply. Returns how many
/// applies were acknowledged.
Result<int> run_recabling(std::uint64_t seed, const std::filesystem::path& folder);

}  // namespace corvane::swarm

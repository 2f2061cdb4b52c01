// The number by which other clocks know this box, so that a vote stays with one box.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/ids.hpp"

namespace corvane::native {

/// It follows from the name and the MAC addresses, of which a missing interface's is zero. A box that has its `file`
/// and one of the cards which that names keeps its number, so a new name, or a card that is changed or missing, costs
/// no vote. A copy of the file in another box has neither card.
std::uint64_t box_serial(std::uint64_t name, PerLeg<std::uint64_t> cards,
                         const std::optional<std::filesystem::path>& file);

}  // namespace corvane::native

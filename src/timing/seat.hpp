// What the clocks know of each voter's seat: which box holds it, and how far a change of box has come.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

namespace corvane::timing {

/// Holders are kept for the first so many seats.
inline constexpr std::uint16_t kMostHeldSeats = 16;

struct Seat {
  std::uint32_t generation = 0;  ///< rises with each new holder. Zero while no holder is known
  std::uint32_t holder = 0;      ///< the serial of the box
  bool settled = false;          ///< no earlier holder's vote can count any more
  bool away = false;             ///< the holder has been seen on other cables than those of its place
  std::uint32_t request = 0;     ///< rises each time that another box asks for the seat
  bool defended = false;         ///< the holder has heard the latest request, and so is running

  /// Who has heard the latest request, or of an unsettled holder: a bit for each seat, and then for each grandmaster.
  std::uint32_t known_to = 0;

  bool is_open() const { return request > 0 || (generation > 0 && !settled); }
  bool operator==(const Seat&) const = default;
};

struct SeatTable {
  std::uint32_t voter_list = 0;
  bool confirmed = false;  ///< something besides a file says that the show has this list of voters
  std::array<Seat, kMostHeldSeats> seats{};

  bool operator==(const SeatTable&) const = default;
};

}  // namespace corvane::timing

// What the clocks know of each voter's seat: which box holds it, and how far a change of box has come.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

namespace corvane::timing {

/// Holders are kept for a show with up to this many voters.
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
  /// Of a seat that was added to the show: every leader that can have a quorum knows of it.
  bool is_admitted() const { return settled || generation > 1; }
  bool operator==(const Seat&) const = default;
};

struct SeatTable {
  std::uint32_t voter_list = 0;
  bool confirmed = false;  ///< something besides a file says that the show has this list of voters
  std::array<Seat, kMostHeldSeats> seats{};

  bool operator==(const SeatTable&) const = default;
};

/// The holders of the added seats that have been admitted. Admission needs the earlier voters, who may be gone when
/// the clocks lose their disks. So the controller keeps this too.
struct AddedSeats {
  std::uint32_t voter_list = 0;
  std::vector<Seat> seats;  ///< by place, and blank for any other seat

  /// Takes what is later in `others`, from the place `first` on. True if anything was.
  bool take(std::uint32_t list, std::span<const Seat> others, std::size_t first = 0) {
    const auto tenure = [](const Seat& seat) {
      return std::tuple(seat.generation, seat.holder, seat.settled, seat.away);
    };
    bool has_changed = false;
    for (std::size_t each = first; each < std::min<std::size_t>(others.size(), kMostHeldSeats); ++each) {
      const Seat& other = others[each];
      if (!other.is_admitted()) continue;
      if (list != voter_list) *this = {list, {}};
      if (each >= seats.size()) seats.resize(each + 1);
      if (tenure(other) <= tenure(seats[each])) continue;
      seats[each] = {other.generation, other.holder, other.settled, other.away};
      has_changed = true;
    }
    return has_changed;
  }

  bool operator==(const AddedSeats&) const = default;
};

}  // namespace corvane::timing

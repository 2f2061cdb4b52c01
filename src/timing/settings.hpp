// Everything that a clock is told before it starts.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "base/time.hpp"
#include "timing/limits.hpp"
#include "timing/profile.hpp"
#include "timing/seat.hpp"
#include "timing/status.hpp"

namespace corvane::timing {

enum class ClockRole : std::uint8_t {
  device,     ///< it passes time from one network to the other when nothing else can
  boundary,   ///< a switch: it follows on one port and serves the others
  candidate,  ///< a grandmaster, leading or standing by
};

/// The longest round trip to another clock that the show's cables account for.
struct Cabling {
  ClockIdentity to = 0;
  Duration round_trip{};
  Duration further_calibration{};  ///< of the cables after the port's own. It adds to PortSettings::calibration
  Duration allowance{};  ///< a round trip may be this much longer and still be believed, where the show is not exact
};

/// Which end of a link serves when neither has the better claim. Between switches it is the one nearer the root, so
/// that a cold plant measures its links in the direction in which time will come.
enum class Tie : std::uint8_t { by_identity, serve, follow };

struct PortSettings {
  /// How much longer a frame is known to take on its way in than on its way out.
  Duration calibration{};

  // Where the port leads to switches that forward PTP: the worst of the paths through them to another clock.
  int switches_between = 0;
  bool unaware_between = false;  ///< so that nothing is known of a round trip but its length

  /// To each clock that the show places behind this port.
  std::vector<Cabling> cabling;
  Tie tie = Tie::by_identity;

  // For a voter: the clock at the far end of that place's cable, and its PTP port number.
  ClockIdentity far_clock = 0;
  std::uint16_t far_port = 0;
};

/// As many as one datagram can name, beside the longest path trace.
inline constexpr std::uint16_t kMostVoters = 6000;

/// A declaration that voters are off names the rest, in the same datagram as a ballot.
inline constexpr std::uint16_t kMostVotersToDeclare = 2900;

/// How many voters a show that began with `voters` can come to have. Those that are added share the ballot's last byte.
constexpr std::uint16_t room_for_seats(std::uint16_t voters) {
  return voters > kMostHeldSeats ? voters : static_cast<std::uint16_t>((voters + 7) / 8 * 8);
}

/// The low bits of a Settings::replacement count the spares that have had the seat, from 1 to 3 and round again.
constexpr std::uint32_t spare_number(std::uint64_t replacement) { return replacement & 3u; }

/// That number for each of the first 16 seats, in one word.
constexpr std::uint32_t seat_mask(std::uint16_t seat) { return seat < 16 ? 3u << 2 * seat : 0; }
constexpr std::uint32_t seat_mark(std::uint16_t seat, std::uint64_t replacement) {
  return seat_mask(seat) / 3 * spare_number(replacement);
}

/// Every device pledges at a takeover, voter or not. The pledges follow the votes in a ballot, from a whole byte on.
struct Pledgers {
  std::optional<std::uint16_t> own;  ///< this clock's place among them
  std::uint16_t count = 0;           ///< zero if a ballot has no room for them
  std::uint32_t list = 0;            ///< a digest of who has which place
};

struct Settings {
  ClockIdentity identity = 0;
  ClockRole role = ClockRole::device;
  std::uint8_t priority1 = 128;
  std::uint8_t priority2 = 128;
  bool has_reference = false;       ///< a grandmaster with GNSS or a house clock
  std::vector<PortSettings> ports;  ///< by PortId

  std::optional<std::uint16_t> voter;  ///< this clock's place among the voters
  std::uint16_t voters = 0;            ///< how many the show began with. One that was added has a later place
  std::uint16_t added_voters = 0;      ///< how many an earlier build's applies added
  std::uint32_t voter_list = 0;        ///< a digest of who has which place. Another file may list other voters
  std::uint64_t replacement = 0;       ///< names the last apply that replaced or renamed this voter. Zero if none did
  std::uint32_t replaced_seats = 0;    ///< seat_mark() of each voter's replacement, together
  std::optional<std::uint16_t> grandmaster;  ///< this clock's place among the grandmasters
  std::uint16_t grandmasters = 0;            ///< how many there are. Zero if a replaced box may still lead unnoticed
  bool is_from_file = false;                 ///< a controller may have given the show other voters than these
  bool is_catching_up = false;               ///< the box's disk shows that its file is behind
  bool shows_copies = false;    ///< of too many voters to keep their holders: our switches show where each box is
  bool withholds_vote = false;  ///< the voters from before a reset may still have a quorum
  bool has_devices = false;
  Pledgers pledgers;

  Duration stamp_noise = 20ns;  ///< a timestamp is wrong by up to this much, either way
  Profile profile;
};

/// A lock needs most of the first so many seats. Every version of the show has those, and one box casts each vote.
inline std::uint16_t deciding_seats(const Settings& settings) {
  return settings.shows_copies ? settings.voters : std::min(settings.voters, kMostHeldSeats);
}

/// Whether a running clock can go from one to the other. If not, it must start again.
inline bool can_change_live(const Settings& from, const Settings& to) {
  const auto fixed = [](const Settings& it) {
    return std::tuple(it.identity, it.role, it.ports.size(), it.has_reference);
  };
  return fixed(from) == fixed(to) && keys_that_restart(from.profile, to.profile).empty();
}

}  // namespace corvane::timing

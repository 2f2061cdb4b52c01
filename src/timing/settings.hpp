// Everything that a clock is told before it starts.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/time.hpp"
#include "timing/limits.hpp"
#include "timing/seat.hpp"
#include "timing/status.hpp"

namespace corvane::timing {

enum class ClockRole : std::uint8_t {
  device,     ///< it passes time from one network to the other when nothing else can
  boundary,   ///< a switch: it follows on one port and serves the others
  candidate,  ///< a grandmaster, leading or standing by
};

enum class ElectionKind : std::uint8_t {
  show,  ///< a working leader stays, most voters must back it, and other people's clocks are ignored
  /// IEEE 1588 alone: the best dataset leads, whoever made it, so the plant can follow other people's clocks; that gain
  /// has no figure. Not the default, because a better clock then takes the lead whatever its time. Choose it for a
  /// house grandmaster, or behind other makers' boundary clocks. See journal/election.md and journal/stock-switches.md.
  stock,
};

/// The published PTP profile that the plant's other clocks run.
/// A profile lets our clocks join those clocks' election, at their domain and Announce rate. None by default, because a
/// profile implies the stock election, and its rarer Announces slow a takeover. The gain has no figure. Name the one
/// that the venue's switches run. See journal/profiles.md.
enum class Standard : std::uint8_t { none, aes67, st2059_2 };

/// `pi` is linuxptp's loop. It keeps devices about 20 ns closer in mild heat. Not the default, because in fierce heat
/// it was locked for 61 to 65% of a run against 95%. Choose it only to compare with linuxptp. See journal/servos.md.
enum class ServoKind : std::uint8_t { kalman, pi };

/// How a link tells a delayed exchange from a good one.
/// `lucky` settled at 92 to 126 ns under `kernel` stamps, where `levels` gave 309 ns and was locked for 44% of a night,
/// so those stamps choose it themselves. It is not the default, because it was worse than `levels` behind unaware
/// switches, and on other hardware links it does nothing. Choose it only to compare the two. `none` gains nothing:
/// choose it only to see what a filter is worth. See journal/kernel-stamps.md and journal/switch-kinds.md.
enum class FilterKind : std::uint8_t {
  levels,  ///< a round trip repeats, as it does between hardware stamps, and a move to another level is followed
  lucky,   ///< most are late, by a little or a lot, so each is weighed by how near it comes to the shortest
  none,    ///< all are believed. It is kept for comparison
};

/// What a switch does with PTP.
enum class SwitchKind : std::uint8_t { boundary, transparent, unaware };

/// What is the same for every clock of a show.
struct Profile {
  ElectionKind election = ElectionKind::show;
  ServoKind servo = ServoKind::kalman;
  FilterKind filter = FilterKind::levels;
  std::uint8_t domain = 0;
  std::uint64_t venue = 0;  ///< a digest of where the plant is. Round trips that were measured elsewhere are forgotten
  Duration uncalibrated = 10ns;  ///< the most fixed asymmetry that is left on any one link
  double wander_ppb = 1;         ///< the random walk of an oscillator's rate that the servo expects, for each √s
  double drift_ppb = 500;        ///< the fastest that heat can move two oscillators' rates apart, for each second
  /// Added to each timeout, lease and warrant. With 400 ms of delay into one machine, 750 ms of grace kept `election`
  /// and `status`, which broke without it. Zero by default, because with it an election takes 1.2 s and passes through
  /// holdover. Set it when paths between machines stall. See journal/crowded-hosts.md.
  Duration grace{};

  Standard standard = Standard::none;
  std::optional<std::int8_t> log_announce_interval;  ///< if absent, every pulse has an Announce

  // For ST 2059-2's synchronization metadata.
  std::int16_t time_zone_minutes = 0;  ///< ahead of UTC
  std::uint32_t frame_rate_numerator = 0;
  std::uint32_t frame_rate_denominator = 0;

  std::int8_t log_announce() const { return log_announce_interval.value_or(kLogInterval); }
  Duration announce_interval() const { return kInterval * (1 << (log_announce() - kLogInterval)); }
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

  std::optional<std::uint16_t> far_switch;  ///< the place of the switch at the cable's far end, if that has devices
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
  std::uint16_t switches = 0;        ///< that have devices. Their places follow the pledges. Zero if there is no room
  std::optional<std::uint16_t> own_switch;  ///< this clock's place among those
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
  std::uint16_t added_voters = 0;      ///< how many applies have added since
  std::uint32_t voter_list = 0;        ///< a digest of who has which place. Another file may list other voters
  std::uint64_t replacement = 0;       ///< names the last apply that replaced or renamed this voter. Zero if none did
  std::uint32_t replaced_seats = 0;    ///< seat_mark() of each voter's replacement, together
  std::optional<std::uint16_t> grandmaster;  ///< this clock's place among the grandmasters
  std::uint16_t grandmasters = 0;            ///< how many there are. Zero if a replaced box may still lead unnoticed
  bool is_from_file = false;                 ///< the show has a controller, and none has confirmed these settings
  bool is_catching_up = false;               ///< they came before this life had been in steady touch with a controller
  bool has_devices = false;
  Pledgers pledgers;

  Duration stamp_noise = 20ns;  ///< a timestamp is wrong by up to this much, either way
  Profile profile;
};

/// The show file's keys that differ between two profiles, and that a clock can change only by starting again.
inline std::vector<std::string_view> keys_that_restart(const Profile& from, const Profile& to) {
  std::vector<std::string_view> keys;
  if (from.election != to.election) keys.emplace_back("election");
  if (from.servo != to.servo) keys.emplace_back("servo");
  if (from.filter != to.filter) keys.emplace_back("delay_filter");
  if (from.domain != to.domain) keys.emplace_back("ptp_domain");
  if (from.drift_ppb != to.drift_ppb) keys.emplace_back("drift_ppb");
  return keys;
}

/// Whether a running clock can go from one to the other. If not, it must start again.
inline bool can_change_live(const Settings& from, const Settings& to) {
  const auto fixed = [](const Settings& it) {
    return std::tuple(it.identity, it.role, it.ports.size(), it.has_reference);
  };
  return fixed(from) == fixed(to) && keys_that_restart(from.profile, to.profile).empty();
}

}  // namespace corvane::timing

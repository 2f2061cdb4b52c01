// The timing settings that a show file chooses, which are the same for all of its clocks.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "timing/limits.hpp"

namespace corvane::timing {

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

/// Every clock runs the Kalman filter. A file or a stored show of 0.1.0 may name `pi`, and then gets kNoPiServo.
enum class ServoKind : std::uint8_t { kalman, pi };
inline constexpr std::string_view kNoPiServo =
    "there is no PI servo any more, so the clocks use the default; take `servo` out of the show";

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

/// The show file's keys that differ between two profiles, and that a clock can change only by starting again.
inline std::vector<std::string_view> keys_that_restart(const Profile& from, const Profile& to) {
  std::vector<std::string_view> keys;
  if (from.election != to.election) keys.emplace_back("election");
  if (from.filter != to.filter) keys.emplace_back("delay_filter");
  if (from.domain != to.domain) keys.emplace_back("ptp_domain");
  if (from.drift_ppb != to.drift_ppb) keys.emplace_back("drift_ppb");
  return keys;
}

}  // namespace corvane::timing

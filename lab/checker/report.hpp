// What the checker found: a verdict for each promise, and the figures of report.json.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "checker/chronicle.hpp"
#include "checker/fleet_figures.hpp"
#include "checker/spans.hpp"
#include "evidence/manifest.hpp"
#include "evidence/true_time.hpp"

namespace corvane::checker {

enum class Promise : std::uint8_t { play, gaps, time, align, election, slew, status, rejoin, ack, keep };

inline constexpr std::array kPromises{Promise::play,     Promise::gaps, Promise::time,   Promise::align,
                                      Promise::election, Promise::slew, Promise::status, Promise::rejoin,
                                      Promise::ack,      Promise::keep};

enum class Verdict : std::uint8_t { untested, held, broken };

struct Violation {
  TrueTime at;
  std::string who;
  std::string what;
  bool is_gap = false;      ///< a running route was silent, and nothing else was wrong
  bool is_overdue = false;  ///< something came later than a limit allows, and nothing false was said or played
};

/// One promise's account. It counts every violation and keeps the first few.
struct Finding {
  bool exercised = false;
  std::uint64_t violations = 0;
  std::uint64_t for_gaps = 0;  ///< of those
  std::uint64_t overdue = 0;   ///< likewise
  std::vector<Violation> first;
  std::optional<Violation> first_wrong;  ///< that is neither a gap nor overdue

  void add(Violation violation);
};

struct Percentiles {
  Duration p50{};
  Duration p99{};
  Duration p99_99{};
  Duration max{};
};

/// In packets, over all routes.
struct MediaFigures {
  std::uint64_t packets_played = 0;
  std::uint64_t avoidable_gaps = 0;
  std::uint64_t gaps_true = 0;
  std::uint64_t gaps_reported = 0;
  std::uint64_t damaged_frames = 0;  ///< pictures with a true gap in them
  std::uint64_t deliveries = 0;      ///< copies that reached a route, over both networks
  std::optional<Percentiles> latency_needed;
  Spans missed_deadlines;  ///< when running routes should have played their avoidable gaps, in true time

  /// To stay small, it takes in the quiet between misses once there are very many.
  void note_missed(Span deadlines);
};

/// Each is the worst seen, and absent when the run gave nothing to measure.
struct ClockFigures {
  std::optional<Duration> spread;
  std::optional<Duration> spread_settled;
  std::optional<Duration> alignment;
  std::optional<Duration> largest_step;
  std::optional<Duration> election;
  Duration echo{};                      ///< for which any two outputs sounded one sample out of line
  std::optional<Duration> widest_echo;  ///< between two such outputs
  Duration unexcused_unlocked{};        ///< summed over devices, as are the next two
  Duration locked{};
  Duration awake{};
  std::uint64_t bounds_claimed = 0;           ///< statuses whose bound could be compared with the true error
  std::uint64_t bounds_exceeded = 0;          ///< those that the true error exceeded
  std::uint64_t returns = 0;                  ///< of devices that had been cut from both networks
  bool all_locked_at_end = false;             ///< every device that is awake, and to one grandmaster
  bool all_locked_or_slewing_at_end = false;  ///< the same, but for clocks that are still too far out to have arrived

  double locked_share() const { return awake > 0ns ? seconds(locked) / seconds(awake) : 0; }
};

struct RouteFigures {
  std::uint64_t requests = 0;
  std::uint64_t acknowledged = 0;
  std::uint64_t pending = 0;   ///< at the end
  std::uint64_t outlived = 0;  ///< acknowledged changes, at each receiver, that it or a controller restarted after
};

/// How far one promise could be judged without true time.
struct Coverage {
  std::string judged;    ///< what was found
  std::string unjudged;  ///< what could not be judged, and why. Unless this is empty, the promise is never `held`
};

/// What a report on a real show has besides. Missing evidence then breaks nothing, and leaves every promise untested.
struct FieldAccount {
  std::string began;  ///< the time of day from which the report counts
  std::array<Coverage, kPromises.size()> promises{};
  std::uint64_t gaps_sent = 0;         ///< packets that were not played, though their sender says that it sent them
  std::uint64_t gaps_not_sent = 0;     ///< and those that their sender, while it ran, did not send
  std::uint64_t packets_compared = 0;  ///< of those that played, with the test signal
  std::optional<std::uint64_t> packets_owed{};  ///< if the faults were recorded
  std::vector<std::string> still_running{};     ///< or were killed last of all: their evidence has no clean end

  const Coverage& operator[](Promise promise) const { return promises.at(static_cast<std::size_t>(promise)); }
};

struct Report {
  evidence::Manifest manifest;
  Finding evidence;  ///< what is missing from it. Anything missing breaks every promise, as none can then be shown
  std::array<Finding, kPromises.size()> findings;
  std::map<std::string_view, std::uint64_t> excused;  ///< by the name of each exemption that excused anything
  MediaFigures media;
  ClockFigures clocks;
  FleetFigures fleet;
  RouteFigures routes;
  std::optional<Duration> all_playing;             ///< until every route has played
  std::optional<Duration> cold_start;              ///< until every device has locked and every route has played
  std::optional<Duration> power_on_to_playing;     ///< the slowest, of devices powered on in mid-show
  std::optional<Duration> power_on_to_last_route;  ///< the same, with any wait for an absent controller
  std::optional<Percentiles> route_ack;
  Chronicle chronicle;
  std::optional<FieldAccount> field;

  Finding& operator[](Promise promise) { return findings[static_cast<std::size_t>(promise)]; }
  const Finding& operator[](Promise promise) const { return findings[static_cast<std::size_t>(promise)]; }

  Verdict verdict(Promise promise) const;
  Verdict evidence_verdict() const { return field ? Verdict::untested : Verdict::broken; }  ///< if some is missing
  bool any_broken() const;
};

std::string_view name(Promise promise);
std::string_view name(Verdict verdict);

}  // namespace corvane::checker

// What is wrong with a show, by cause, and the one word that says whether it is safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "timing/status.hpp"

namespace corvane::alarms {

enum class Severity : std::uint8_t {
  warning,      ///< every route still has both networks, but something in reserve is going or gone
  unprotected,  ///< it sounds perfect, and one more fault would be heard
  failing,      ///< it can be heard, or nobody can say that it cannot
};

enum class Cause : std::uint8_t {
  cable_cut,
  switch_down,
  path_down,  ///< one network, somewhere among other makers' switches
  zone_down,  ///< a zone has lost its power
  node_lost,  ///< a device or a grandmaster, on both networks
  loss,       ///< packets lost or late on one network
  skew,
  margin,
  gaps,  ///< that no other alarm explains
  out_of_place,
  no_grandmaster,
  no_backup,
  clock_adrift,  ///< in holdover, or unlocked
  wrong_time,
  store,
  duplicate,  ///< two boxes claim one place
  not_understood,
  wrong_key,
  other_show,
  disk,        ///< of a device or a grandmaster
  round_trip,  ///< has grown, and waits for the crew to accept it
  reference,   ///< a grandmaster's is lost or distrusted
  input,       ///< a sender cannot read the file of a stream
  fork,        ///< boxes run a version of the show that the controller's does not include
  silence,     ///< this and the next are in a feed that the crew has chosen to watch
  clipping,
  backup_source,  ///< routes play from their backup, or their backup does not arrive
  split_sources,  ///< outputs with the same two sources are not on the same one
  activation,     ///< one that an NMOS client had scheduled has failed
  output,         ///< one of its two sound cards has gone
  feed_clock,     ///< a foreign stream's sender is off show time, or drifts from it
  no_time,        ///< on a leg that has its carrier
  stamps,         ///< a network card's have failed, and the kernel's stand in
  card,           ///< a sound card is late, or far from its rate
  restart,        ///< of our switches, without which they are not as the show says
};

struct Alarm {
  std::string key;  ///< the same for as long as the cause is: "cable-cut field-blue.up"
  Cause cause = Cause::cable_cut;
  Severity severity = Severity::warning;
  std::string title;   ///< names the cause
  std::string effect;  ///< what it does to the show
  std::string advice;  ///< how that is known, and where to look
  std::optional<Leg> network;
  std::vector<LinkId> links;      ///< where it is. Several if the evidence cannot tell them apart
  std::vector<NodeId> nodes;      ///< likewise
  std::vector<NodeId> receivers;  ///< whose routes suffer
  std::uint32_t routes = 0;

  Duration raised{};             ///< on the clock that the monitor is given
  std::optional<Duration> gone;  ///< since when the cause has not been seen. The alarm stands until that has lasted
};

/// Protected is `protected_`. Until a controller has listened for long enough, and in a standby, it is unknown.
enum class Verdict : std::uint8_t { unknown, protected_, unprotected, failing };

/// Each route is in exactly one of the first four.
struct RouteCensus {
  std::uint32_t protected_ = 0;
  std::uint32_t unprotected = 0;
  std::uint32_t failing = 0;
  std::uint32_t pending = 0;
  std::uint32_t unseen = 0;  ///< of the failing: those that may well be playing
};

struct Assessment {
  Duration at{};
  Verdict verdict = Verdict::unknown;
  RouteCensus routes;
  std::optional<NodeId> grandmaster;
  std::vector<Alarm> alarms;                                   ///< the worst first
  std::optional<timing::ClockIdentity> foreign_grandmaster{};  ///< leads, and is no node of the show
  std::vector<NodeId> cannot_lock{};   ///< clocks that follow the leader as well as their stamps and switches allow
  std::vector<std::string> notes{};    ///< limits of the plant as it is built, which are no faults
  std::vector<std::string> unheard{};  ///< nodes that may know of routes which the controller lacks
};

constexpr std::string_view name(Severity severity) {
  constexpr std::string_view kNames[] = {"warning", "unprotected", "failing"};
  return kNames[static_cast<int>(severity)];
}

constexpr std::string_view name(Cause cause) {
  constexpr std::string_view kNames[] = {
      "cable-cut",  "switch-down", "path-down",      "zone-down",      "node-lost",  "loss",          "skew",
      "margin",     "gaps",        "out-of-place",   "no-grandmaster", "no-backup",  "clock-adrift",  "wrong-time",
      "store",      "duplicate",   "not-understood", "wrong-key",      "other-show", "disk",          "round-trip",
      "reference",  "input",       "fork",           "silence",        "clipping",   "backup-source", "split-sources",
      "activation", "output",      "feed-clock",     "no-time",        "stamps",     "card",          "restart"};
  return kNames[static_cast<int>(cause)];
}

constexpr std::string_view name(Verdict verdict) {
  constexpr std::string_view kNames[] = {"unknown", "protected", "unprotected", "failing"};
  return kNames[static_cast<int>(verdict)];
}

}  // namespace corvane::alarms

// What a clock says about itself.
#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "wire/ptp.hpp"

namespace corvane::timing {

/// An IEEE 1588 clockIdentity. Zero means none.
using ClockIdentity = std::uint64_t;

enum class LockState : std::uint8_t {
  unlocked,  ///< anything else, and always when cut off from both networks
  holdover,  ///< cannot claim lock, but the bound is within half a sample
  locked,    ///< follows the show's grandmaster with a bound within 500 ns, so any two are within 1 µs
};

/// Why a clock is in its state.
enum class Reason : std::uint8_t {
  in_step,
  no_show_time,      ///< it has had none since power-up, so it sends and plays nothing
  no_source,         ///< it hears no leader
  no_majority,       ///< most voters do not reach its leader: this is an island
  bound_too_wide,    ///< its path is too uncertain, or a new leader is waiting for old claims to run out
  slewing,           ///< it knows show time, and its clock is on the way there
  no_grandmaster,    ///< a switch or a device keeps the plant in step until one comes back
  legs_disagree,     ///< two paths give different times, and nothing says which is right
  provisional_time,  ///< it plays by a time that no quorum has confirmed yet, and its clock is not set
};

/// What the hardware of one port does to its stamps, whatever the show declares.
struct StampQuality {
  Duration noise{};              ///< the most by which one stamp is wrong at random, either way
  Duration bias{};               ///< the most by which all may be wrong alike, which no round trip shows
  bool far_from_wire = false;    ///< they are made in software, so any part of a round trip may be all one way
  Duration lateness{};           ///< that this host's kernel usually adds to a message. Neighbours are not told
  bool card_has_failed = false;  ///< so the kernel stands in for it. Neighbours are not told
  bool is_trunk = false;         ///< the port leads to another machine's switch, which knows that too

  bool operator==(const StampQuality&) const = default;
};

/// What an outside reference read at one instant.
struct ReferenceReading {
  LocalTime at;
  ShowTime time;
  Duration error{};  ///< the most by which an honest one is wrong, either way
};

enum class ReferenceState : std::uint8_t {
  none,  ///< this clock is not meant to have one
  lost,
  distrusted,   ///< it has jumped, or its rate is not one that the oscillators bear out
  approaching,  ///< it is trusted, and show time is over 1 µs from it
  followed,
};

struct ReferenceStatus {
  ReferenceState state = ReferenceState::none;
  Duration ahead{};  ///< of show time

  bool operator==(const ReferenceStatus&) const = default;
};

struct ClockStatus {
  LockState state = LockState::unlocked;
  Reason reason = Reason::no_show_time;
  Duration bound = Duration::max();  ///< on the distance from show time
  ClockIdentity grandmaster = 0;     ///< its own identity while it leads
  std::optional<PortId> source;      ///< the port that it follows
  std::uint16_t steps_removed = 0;
  Duration slew_left{};  ///< until the clock has slewed onto show time, to the nearest second, and 30 years at most
  std::optional<std::int16_t> unusual_utc_offset{};  ///< in seconds

  /// Whether the time that it plays by is only from some box's calendar.
  bool is_provisional() const {
    return reason == Reason::provisional_time || (reason == Reason::no_grandmaster && bound == Duration::max());
  }

  /// By which show time is ahead of UTC.
  std::chrono::seconds utc_offset() const {
    return 1s * unusual_utc_offset.value_or(wire::ptp::TimeProperties{}.utc_offset);
  }

  bool operator==(const ClockStatus&) const = default;
};

}  // namespace corvane::timing

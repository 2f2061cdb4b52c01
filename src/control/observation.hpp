// What a node has seen that bears on breaks in the sound, and how it tells the controllers. See docs/design/report.md.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace corvane::control {

/// A stream as its receiver knew it. Positions in the show differ between versions, and these do not.
struct ObservedStream {
  Uid uid = 0;     ///< of a foreign stream, its id
  Uid sender = 0;  ///< zero if it is foreign
  std::uint32_t ssrc = 0;
  PerLeg<std::uint32_t> groups{};  ///< zero on a leg that it lacks

  bool operator==(const ObservedStream&) const = default;
};

/// A stretch of time in which one thing was so, or happened again and again.
struct Observation {
  /// These are stored, so append. A reader passes over a kind that it does not know.
  enum class Kind : std::uint8_t {
    // Gaps of one route, by the stamps of the packets. `subject` is its first output, and `mask` its count of channels.
    lost,  ///< nothing came
    late,
    early,  ///< packets came, but by the receiver's time they could not have been captured yet
    overrun,
    unlocked_mute,
    wrong_stream,
    realigned,
    no_table,

    resumed,  ///< the same fields: one of the first routes of this life began

    // These have a bit in `mask` for each output, from 64 times `subject` on.
    muted,
    delayed,  ///< by a command that changed their delay or their latency

    // Of a sender, by the stamps of the packets. `subject` is the stream's SSRC.
    sending,
    unsent,
    sent_late,

    // Of a switch that had been asked for streams. `mask` has a bit for each group, from 64 times `subject` on.
    silent,
    lossy,

    // Of any node.
    stalled,
    no_carrier,  ///< `subject` is a host's leg, or the uid of a switch's neighbour
    no_time,
    unlocked,
    renumbered,
    new_version,  ///< of the show
    new_place,    ///< this life began because the show gave a running box another place

    former_life,  ///< the time for which the observations that were saved from an earlier life are complete

    alarm,  ///< of the controller, on the cable above the node `subject` on the legs of `mask`, or else on that switch
  };

  enum class State : std::uint8_t {
    ended,
    paused,   ///< it may happen again soon, and the observation is then told again under its number
    ongoing,  ///< it lasts for as long as its node is heard to say nothing else
  };

  static constexpr std::uint64_t kMaskBits = 64;

  Kind kind = Kind::lost;
  std::uint32_t subject = 0;
  std::uint64_t mask = 0;
  std::optional<ObservedStream> stream{};
  Duration lag{};              ///< from a packet's stamp until it sounds
  Uid asker = 0;               ///< of silent streams: the switch that alone had asked for them, if one had
  bool is_from_start = false;  ///< a gap began as its route did, or a lack of carrier as its node did

  std::uint32_t number = 0;  ///< within its life
  State state = State::ended;
  Duration from{};  ///< since its life began. In the controller's log, since the log's origin
  Duration length{};
  Duration between{};         ///< the part of `length` that lay between its occurrences
  std::uint32_t repeats = 0;  ///< one less than those

  bool lacks_witnesses = false;  ///< of a gap, in the log: it came after the switches' of that time had been dropped

  // Only if it comes from the node's disk.
  std::uint64_t former_life = 0;
  std::optional<ShowTime> former_start{};

  Duration until() const { return from + length; }
  bool is_gap() const { return kind <= Kind::no_table; }
};

/// In each StatusReport. Every change of an observation has a revision, and this has the next few that are untaken.
struct Observations {
  Duration age{};           ///< of the node's life. Zero from a build that observes nothing
  std::uint64_t after = 0;  ///< the revision that a controller last said it has
  std::uint64_t up_to = 0;
  Duration told_from{};   ///< the node had no room to keep some earlier ones until they were taken
  Duration told_until{};  ///< with these, a controller has all that happened before
  std::vector<Observation> changed{};
};

/// On a device's disk, while no controller takes them.
struct SavedObservations {
  std::vector<Observation> all;
};

}  // namespace corvane::control

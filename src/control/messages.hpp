// The messages that controllers and devices exchange. Each states how things stand, so none is harmed by
// repeating.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "control/show/show.pb.h"
#include "control/show/show_messages.hpp"
#include "control/status_report.hpp"
#include "control/table/feed.hpp"
#include "control/table/table.pb.h"
#include "control/telemetry.hpp"

namespace corvane::control {

/// A nonce that names one power-up of a device, or one spell of a controller's leadership. Never zero.
using Life = std::uint64_t;

/// Names a Poll. A message that echoes one was made after it.
struct Challenge {
  Life life = 0;
  std::uint64_t count = 0;

  bool operator==(const Challenge&) const = default;
};

/// As Poll::gap_interval, this says that the plant has a storm of gaps. A device tells its gaps this often anyway.
inline constexpr Duration kStormInterval = 200ms;

/// From a controller. A device answers any with its Status, but heeds `incidents_taken` only if `device` is its life.
struct Poll {
  Challenge challenge;
  Life device = 0;
  std::uint64_t incidents_taken = 0;
  bool is_crowded = false;          ///< a trunk is, so prompted messages are to wait behind audio
  media::CatchUpLimits catch_up{};  ///< under the routes that are in force
  Duration gap_interval{};          ///< at which the device is to show a gap grow. Zero if it is not to
};

/// Counts a device's switches from 1, within one life.
using Serial = std::uint32_t;

struct Playing {
  Feed feed;
  PerLeg<bool> arriving;      ///< this and the next three are of its selected source
  Serial proved_on_both = 0;  ///< the last switch after which its stream came on both legs at once
  Serial proved_on_one = 0;
  bool wrong_stream = false;  ///< packets have lately come to its group, and proved to be something else
  PerLeg<bool> unselected_arriving{};
  bool unselected_lacks_input = false;  ///< one that the selected source has
};

/// The first switch that took hold under the table's present version of the show.
struct ShowSwitch {
  ShowVersion version = 0;
  Serial serial = 0;
  media::SampleTime from;
};

/// A mute that is in force at a device, though its leader has not named it.
struct HeldMute {
  std::uint64_t request = 0;
  std::uint64_t digest = 0;
  std::vector<Span> outputs{};

  bool operator==(const HeldMute&) const = default;
};

/// From a device: on every change, in answer to a Poll, and once a second.
struct Status {
  Challenge echo;
  Life device = 0;
  std::uint64_t sequence = 0;
  std::uint64_t session = 0;  ///< under which it is attached. Zero if it is not
  std::optional<ShowTime> time;
  std::string disk_trouble;
  bool confirmed = false;  ///< its outputs follow a table that a leader has vouched for, since power-up
  std::vector<Playing> playing;

  Health health;
  std::uint64_t first_incident = 0;  ///< how many came before these, in this life
  std::vector<Incident> incidents;

  ShowId show{};  ///< that its settings are from
  ShowVersion saved_show = 0;
  ShowSwitch show_switch{};
  std::uint64_t not_understood = 0;    ///< messages, since power-up
  std::uint64_t differing_copies = 0;  ///< of media packets, whose content was not that of an earlier copy
  media::CatchUpLimits catch_up{};     ///< from the last Poll
  std::vector<Incident> open_gaps{};   ///< which follow `incidents`, and may still grow
  /// The outputs that only an earlier leader's early mute keeps silent.
  std::vector<media::OutputId> held_mutes{};
  /// False from the builds that patch a file's changed routes whole, and refuse an Op with a `file_patching`.
  bool patches_by_output = false;
  /// Some of the requests behind `held_mutes`, less the outputs on which those are lapsing.
  std::vector<HeldMute> held_requests{};

  /// It may need several datagrams. If nothing has changed it is sent again as it was, so that its pieces add up.
  bool is_large() const { return playing.size() > 16; }
};

/// From a controller, to a box whose keys are out of date.
struct KeyUpdate {
  Blob encrypted;         ///< a KeyGeneration that it lacks, under the key that signs this message
  Generation oldest = 0;  ///< the box is to drop the generations before this one
  Life life = 0;          ///< of a device's Status, or of another node's StatusReport. Zero from an earlier build
};

using Message = std::variant<Poll, Status, StatusReport, Glance, KeyUpdate, Order, Beacon, SwitchSettings,
                             proto::ShowReport, proto::ShowDirective, proto::Invite, proto::Hello, proto::Grant,
                             proto::TableReport, proto::Ops, proto::Release, proto::EarlyMutes>;

/// Whether it may be sent to ControlTransport::kEveryone, and so be forged by any box of the plant.
inline bool is_for_everyone(const Message& message) {
  return std::holds_alternative<Beacon>(message) || std::holds_alternative<proto::Release>(message);
}

}  // namespace corvane::control

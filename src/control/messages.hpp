// The messages that controllers and devices exchange. Each states how things stand, so none is harmed by
// repeating.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "control/archive.hpp"
#include "control/show/show_messages.hpp"
#include "control/status_report.hpp"
#include "control/table/table.hpp"
#include "control/telemetry.hpp"

namespace corvane::control {

/// A nonce that names one power-up of a device, or one spell of a controller's leadership. Never zero.
using Life = std::uint64_t;

/// Whom a device obeys. It changes only for a higher epoch.
struct Leader {
  std::uint64_t epoch = 0;
  Life life = 0;

  bool operator==(const Leader&) const = default;
};

/// Names a directive. A message that echoes one was made after it.
struct Challenge {
  Life life = 0;
  std::uint64_t count = 0;

  bool operator==(const Challenge&) const = default;
};

/// From a controller. A device answers any, but obeys only one that names its life and is newer than the last.
struct Directive {
  Leader leader;
  std::uint64_t count = 0;
  Life device = 0;
  std::optional<Table> table;      ///< never one that is not in the store
  bool wants_table = false;        ///< the device's is newer than the store's
  std::optional<TableId> current;  ///< this table is the newest, and the sender led after the device powered up
  std::uint64_t incidents_taken = 0;
  std::vector<Page> pages{};         ///< of the archive, from the first that the device lacks
  PageNumber wants_pages = 0;        ///< with the table, from this one on
  std::uint64_t batch = 0;           ///< unless this is zero, `table` is to be held aside until that batch is released
  bool is_crowded = false;           ///< a trunk is, so prompted statuses are to wait behind audio
  std::optional<EditsMade> edits{};  ///< of `table`, while the store may lack an apply
  std::optional<Table> outgoing{};   ///< after a restart: old routes that are to play until their successors come
  bool has_all_outgoing = false;     ///< any others on the device's disk are out of date
};

/// From a controller to everyone: take the tables that are held aside. A forged one only makes them take effect sooner.
struct Release {
  Life leader = 0;
  std::uint64_t batch = 0;  ///< and those before it
};

/// Counts a device's switches from 1, within one life.
using Serial = std::uint32_t;

/// The device made its outputs what a table says.
struct Switch {
  Serial serial = 0;
  Version version = 0;
  media::SampleTime cues_until;
  media::SampleTime from;
  Feeds deferred{};  ///< but for these, whose streams had not come. Their outputs kept what they had
};

struct Playing {
  Feed feed;
  PerLeg<bool> arriving;
  Serial proved_on_both = 0;  ///< the last switch after which its stream came on both legs at once
  Serial proved_on_one = 0;
  bool wrong_stream = false;  ///< packets have lately come to its group, and proved to be something else
};

/// From a device: on every change, in answer to a directive, and once a second.
struct Status {
  Challenge echo;
  Life device = 0;
  std::uint64_t sequence = 0;
  Leader leader;
  std::optional<ShowTime> time;

  TableId table;
  Version synced = 0;
  std::string disk_trouble;
  bool confirmed = false;
  PageNumber pages = 0;  ///< where its archive ends

  std::vector<Switch> switches;  ///< the last few that have taken hold, oldest first
  std::vector<Playing> playing;  ///< since the last of them

  Health health;
  std::uint64_t first_incident = 0;  ///< how many came before these, in this life
  std::vector<Incident> incidents;

  ShowId show{};  ///< that its settings are from
  ShowVersion saved_show = 0;
  std::uint64_t not_understood = 0;    ///< messages, since power-up
  Life confirmed_under = 0;            ///< the last leader that it obeyed with a confirmed table. Its disk keeps this
  Version held_aside = 0;              ///< the table that waits for its Release, if any
  std::vector<RequestKey> fired{};     ///< the last cues that switched before show time went back, or the power went
  std::uint64_t differing_copies = 0;  ///< of media packets, whose content was not that of an earlier copy

  /// It may need several datagrams. If nothing has changed it is sent again as it was, so that its pieces add up.
  bool is_large() const { return playing.size() > 16; }
};

/// From a device whose table the controller wants.
struct Handover {
  Life controller = 0;
  Life device = 0;
  Table table;
  std::vector<Page> pages{};
  std::optional<EditsMade> edits{};
};

/// From a controller, to a box whose keys are out of date.
struct KeyUpdate {
  Blob encrypted;         ///< a KeyGeneration that it lacks, under the key that signs this message
  Generation oldest = 0;  ///< the box is to drop the generations before this one
  Life life = 0;          ///< of a device's Status, or of another node's StatusReport. Zero from an earlier build
};

using Message = std::variant<Directive, Status, Handover, StatusReport, Glance, KeyUpdate, Order, ShowReport,
                             ShowDirective, Beacon, SwitchSettings, Release>;

/// Whether it may be sent to ControlTransport::kEveryone, and so be forged by any box of the plant.
inline bool is_for_everyone(const Message& message) {
  return std::holds_alternative<Beacon>(message) || std::holds_alternative<Release>(message);
}

}  // namespace corvane::control

// The show as versioned data: its stored form, each node's part of it, and the messages that carry both.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/key_value.hpp"
#include "control/table/operation.hpp"
#include "media/latency.hpp"
#include "media/naming.hpp"
#include "timing/settings.hpp"

namespace corvane::control {

/// Earlier builds told most clocks nothing of their cables, and such a clock believes any first round trip.
inline bool is_outdated(const timing::Settings& stored) {
  return std::ranges::any_of(
      stored.ports, [](const timing::PortSettings& port) { return port.cabling.empty() && !port.unaware_between; });
}

/// Tells one version of one show from every other.
struct ShowId {
  Uid uid = 0;
  ShowVersion version = 0;
  std::uint64_t digest = 0;  ///< of its document

  bool operator==(const ShowId&) const = default;
};

/// What an apply asked of one receiver.
struct AppliedPart {
  Uid receiver = 0;
  Operation operation;
  std::optional<Prelude> prelude{};  ///< if it adds or drops a route
};

/// So many of these nodes must have saved a version before it is acknowledged.
struct Quorum {
  std::vector<Uid> nodes;
  std::uint32_t needed = 0;

  bool operator==(const Quorum&) const = default;
};

/// A receiver that an apply has removed, and that plays on until it hears of that.
struct Removal {
  Uid receiver = 0;
  RequestKey request = 0;
  ShowVersion version = 0;
  std::vector<StreamId> streams{};   ///< that it may be taking
  std::vector<std::string> boxes{};  ///< the names of those that may have been filling its place

  /// The same for all of one apply, and another if that is made again in another history of the show.
  RequestKey batch() const { return request ^ version; }
};

struct StoredShow {
  Uid uid = 0;
  ShowVersion version = 0;
  Blob document;                           ///< for show::from_document()
  std::vector<RequestKey> recent;          ///< the last requests that were applied, oldest first
  std::vector<AppliedPart> parts{};        ///< of the very last, so that a store which has lost it can finish its retry
  std::vector<RequestKey> acknowledged{};  ///< those of `recent` that had been by the time of the last
  /// The versions that led to this one, from the last that was not waiting for its acknowledgement.
  std::vector<ShowId> builds_on{};
  std::vector<ShowId> ancestors{};  ///< the last versions that led to this one, oldest first

  /// A controller with an older store hears a node of each of these before it trusts that store.
  std::vector<Quorum> quorums{};
  std::vector<Uid> altered{};  ///< the streams and devices that cannot be patched until those have saved it

  /// Not empty if all that it did since `builds_on` began, and before most nodes were heard, was to give these nodes'
  /// places to spares. Any version that it does not build on then replaces it, and keeps those spares.
  std::vector<Uid> spares{};

  /// Of earlier applies, oldest first: the changes to the file's routes that their receivers had yet to save.
  std::vector<AppliedPart> earlier_parts{};

  /// The receipts of requests that were refused for an unknown name before a device was last given one, the latest
  /// first. That device may never have had them, but a store that learns its name from the show does.
  std::vector<RequestKey> refused{};

  /// Of this apply and of earlier ones, unless the receiver had fallen silent or the crew has said that it is off.
  std::vector<Removal> removals{};

  ShowId id() const;

  /// Whether `other` is known to be neither this version, under any number, nor one that led to it.
  bool lacks(const ShowId& other) const;
};

/// A stream that a device sends.
struct Input {
  Source source;
  std::string wav;         ///< a file that stands in for the converter, if any
  std::string wav_name{};  ///< that file's path from the show file's folder, which is the same on every machine
  std::vector<media::Fingerprint> fingerprints{};
  std::vector<std::uint16_t> card_inputs{};  ///< of each channel. Empty if the device's streams take them in order
};

/// All that a device or a grandmaster needs to know of the show.
struct NodeSettings {
  ShowId show;
  std::string show_name;
  Uid uid = 0;
  std::string name;
  bool has_controller = true;  ///< if not, the node plays `first_table` at once
  timing::Settings timing;
  std::optional<wire::Marks> dscp;  ///< if they are not the defaults

  // Of a device.
  Duration latency{};
  bool mute_when_unlocked = false;
  std::uint16_t outputs = 0;
  std::vector<Input> inputs;
  Table first_table;  ///< the show file's routes, for a disk that has no table

  bool retired = false;  ///< a grandmaster that the show no longer has: it neither leads nor votes

  media::LatencyChange latency_change{};
  /// From a controller, every stream that has been renamed. From a file, every stream that the device sends or plays.
  std::vector<media::Naming> namings{};
  std::vector<media::Fingerprint> fingerprints{};  ///< from a controller: those of every stream, in order
  std::vector<media::Fingerprint> wrong_inputs{};  ///< likewise, those of card inputs that are not the show's

  ShowTime start{};  ///< of the show. WAV files loop from here. Zero if the node has none
};

/// What an apply can change in one of our own boundary switches. Real switches are other makers', and are set by hand.
struct SwitchSettings {
  ShowVersion version = 0;
  timing::Settings timing;
  std::vector<Uid> neighbours;  ///< for each of `timing.ports`, which the switch may number otherwise. Zero if unused
  Duration latency{};
};

/// Names a copy of a StoredShow that a node keeps for the controllers. It is encrypted, so no node can forge one.
struct CopyId {
  ShowId show;
  std::uint64_t digest = 0;  ///< of the encrypted bytes
  std::uint32_t size = 0;

  bool operator==(const CopyId&) const = default;
};

/// So as to fill no queue, a copy travels in chunks, each sent when the last has been answered.
struct CopyChunk {
  static constexpr std::uint32_t kLargest = 8000;

  CopyId copy;
  std::uint32_t offset = 0;
  Blob bytes;
};

/// From a device or a grandmaster to every controller: once a second, and on every change.
struct ShowReport {
  std::uint64_t life = 0;
  std::uint64_t sequence = 0;
  std::string box;  ///< the name that it was started with
  bool is_grandmaster = false;
  Uid uid = 0;
  ShowId show;            ///< that it runs. All zeros if it has none
  bool saved = false;     ///< those settings are on its disk
  bool has_disk = false;  ///< that works
  bool answered = false;  ///< by a controller of that show, since power-up

  CopyId copy;  ///< on its disk
  CopyId receiving;
  std::uint32_t received = 0;
  std::optional<CopyChunk> chunk;  ///< of `copy`, if one was asked for

  Duration in_service{};             ///< since a controller first answered it. Zero before that, and while it stands by
  bool stands_by = false;            ///< it does nothing but report, because another box of its name has the place
  std::uint64_t echo = 0;            ///< the last challenge that it was sent
  std::uint64_t not_understood = 0;  ///< messages, since power-up
  std::string disk_trouble{};        ///< for people
  Uid file_show = 0;                 ///< the show of the file that it was started with, if any
  std::string input_trouble{};       ///< for people: why a stream is not being sent
  bool outdated = false;             ///< an earlier build made its settings, so it wants this version's again
  bool sends_tags = false;           ///< whatever its key file. Earlier builds do not

  /// A node that was given no disk has nothing to save. One whose disk fails has.
  bool owes_save() const { return !saved && (has_disk || !disk_trouble.empty()); }
  timing::AddedSeats added_seats{};
  std::uint64_t red_card = 0;  ///< its MAC address, on a real interface
  std::uint64_t blue_card = 0;
};

/// From the leading controller. A node takes only one that names its life.
struct ShowDirective {
  std::uint64_t life = 0;
  ShowId show;
  std::optional<NodeSettings> settings;
  std::optional<CopyChunk> chunk;
  std::optional<std::uint32_t> wants_chunk;  ///< from this offset

  std::uint64_t sequence = 0;        ///< of the last report that the controller had
  std::uint64_t challenge = 0;       ///< if not zero, the box is to echo this, and do nothing else
  bool stand_by = false;             ///< the box is to stop, until it is sent a directive without this
  bool release = false;              ///< it has lost its place, so the box is to stop and forget its settings
  timing::AddedSeats added_seats{};  ///< if its report lacked some
};

/// From each controller to every node, where addresses are not fixed. It tells where that controller is.
struct Beacon {
  std::uint64_t life = 0;
  std::uint64_t sequence = 0;
  std::uint32_t red_address = 0;  ///< both are zero from an earlier build
  std::uint32_t blue_address = 0;
  Blob claim{};  ///< a proto::Claim that only controllers can read or make

  bool has_addresses() const { return red_address != 0 || blue_address != 0; }

  /// True for a copy that somebody else has sent.
  bool is_replayed(Leg leg, std::uint32_t source) const {
    return has_addresses() && source != (leg == Leg::red ? red_address : blue_address);
  }
};

}  // namespace corvane::control

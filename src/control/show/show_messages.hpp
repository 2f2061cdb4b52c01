// What a version of the show is called, and each node's part of it.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/key_value.hpp"
#include "control/request.hpp"
#include "control/table/feed.hpp"
#include "media/catch_up_limits.hpp"
#include "media/foreign_feed.hpp"
#include "media/latency.hpp"
#include "media/transport.hpp"
#include "timing/settings.hpp"

namespace corvane::show {
struct Show;
}

namespace corvane::control {

/// Tells one version of one show from every other.
struct ShowId {
  Uid uid = 0;
  ShowVersion version = 0;
  std::uint64_t digest = 0;  ///< of its document, its parent and a random number

  bool operator==(const ShowId&) const = default;
};

/// Tells a feed from a stream that is added again under its name, or is given another source.
std::string feed_key(const media::Stream& stream);

/// The addresses that feeds come from, by their keys.
using FeedSenders = std::map<std::string, PerLeg<wire::Ipv4>>;

struct StoredShow {
  Uid uid = 0;
  ShowVersion version = 0;
  Blob document;  ///< for show::from_document()
  std::uint64_t digest = 0;
  RequestKey request = 0;                       ///< of the last apply that led to it, if any
  std::vector<std::uint64_t> ancestors{};       ///< their digests
  std::optional<media::SampleTime> accepted{};  ///< when that apply was taken
  FeedSenders feed_senders{};                   ///< as the plant has learnt them
  std::shared_ptr<const show::Show> model{};    ///< what `document` reads as, unless nobody has read it yet

  ShowId id() const { return {uid, version, digest}; }
};

/// A version that some boxes run, and that the leader's does not include.
struct Fork {
  StoredShow show;  ///< its document is empty if no copy can be fetched
  std::vector<std::string> boxes;
  bool is_preferred = false;             ///< more boxes run it than any other side, so a plain `show keep` keeps it
  std::vector<std::string> sides{};      ///< the names by which `show keep --side` keeps it
  std::map<Uid, Feeds> playing{};        ///< by receiver, for those that have said
  std::map<StreamId, Source> foreign{};  ///< those of their foreign streams that the leader knows
};

/// A stream that a device sends.
struct Input {
  Source source;
  std::string wav;         ///< a file that stands in for the converter, if any
  std::string wav_name{};  ///< that file's path from the show file's folder, which is the same on every machine
  std::vector<std::uint16_t> card_inputs{};  ///< of each channel. Empty if the device's streams take them in order
  std::vector<std::string> labels{};         ///< of its first channels
  std::optional<media::ForeignFeed> feed{};  ///< that it resamples, in place of a converter
  Duration skew_window{};                    ///< of the device, if it has such a feed

  bool is_from_converter() const { return wav.empty() && !feed; }
};

struct FileRoute {
  std::string name;  ///< of its stream
  media::Route route;
  std::string backup_name{};
};

/// All that a device or a grandmaster needs to know of the show.
struct NodeSettings {
  ShowId show;
  std::string show_name;
  Uid uid = 0;
  std::string name;
  bool has_controller = true;  ///< if not, the node plays `file_routes` at once
  timing::Settings timing;
  std::optional<wire::Marks> dscp;  ///< if they are not the defaults

  // Of a device.
  Duration latency{};  ///< the show's
  media::OwnLatency own_latency{};
  media::LatencyRange own_latencies{};  ///< of all the devices that have one, if this node sends
  bool mute_when_unlocked = false;
  std::uint16_t outputs = 0;
  std::vector<Input> inputs;
  std::vector<FileRoute> file_routes;  ///< for a disk that has no table

  bool retired = false;  ///< a grandmaster that the show no longer has: it neither leads nor votes

  media::LatencyChange latency_change{};

  ShowTime start{};  ///< of the show. WAV files loop from here. Zero if the node has none
  media::CatchUpLimits catch_up{};
  std::optional<media::Transport> transport{};
  std::vector<std::string> output_labels{};  ///< of its first outputs
};

/// On a box's disk.
struct SettingsRecord {
  std::string box;
  NodeSettings settings;
};

/// The most that one stream sends.
struct StreamRate {
  wire::Ipv4 group;
  std::uint64_t bits_per_second = 0;

  bool operator==(const StreamRate&) const = default;
};

/// One cable of a switch.
struct SwitchLine {
  Uid name = 0;  ///< holder_of() a name of the node at its lower end
  std::uint64_t bits_per_second = 0;
  std::uint32_t buffer_bytes = 0;
  std::vector<StreamRate> streams{};  ///< that this node sends

  bool operator==(const SwitchLine&) const = default;
};

/// All that a switch's way with frames takes from the show.
struct Forwarding {
  media::LatencyRange latency;
  wire::Marks marks;
  bool timing_priority = true;
  std::vector<Uid> refused_clocks{};            ///< the wall sockets at which it takes no time, with keys or without
  std::vector<wire::Endpoint> unicast_feeds{};  ///< where they are sent to
  std::vector<SwitchLine> lines{};              ///< only those that the switch has named

  bool operator==(const Forwarding&) const = default;
};

/// What an apply can change in one of our own switches. Other makers' are set by hand.
struct SwitchSettings {
  ShowVersion version = 0;
  timing::Settings timing;
  std::vector<Uid> neighbours;  ///< for each of `timing.ports`, which the switch may number otherwise. Zero if unused
  Duration latency{};           ///< the longest, which is all that 0.2.0 stored and reads
  std::vector<Uid> refused_with_keys{};  ///< the wall sockets at which a plant with keys takes no time
  std::optional<Forwarding> forwarding{};
  Uid show = 0;
};

/// From each controller to every node, where addresses are not fixed. It tells where that controller is.
struct Beacon {
  std::uint64_t life = 0;
  std::uint64_t sequence = 0;
  std::uint32_t red_address = 0;
  std::uint32_t blue_address = 0;
  Blob claim{};  ///< a proto::Claim that only controllers can read or make

  /// True for a copy that somebody else has sent.
  bool is_replayed(Leg leg, std::uint32_t source) const {
    return source != (leg == Leg::red ? red_address : blue_address);
  }
};

}  // namespace corvane::control

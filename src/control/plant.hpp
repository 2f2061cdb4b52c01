// What the controller knows of the show: its devices and streams, and the links between them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "control/table/feed.hpp"
#include "control/trunk_tally.hpp"

namespace corvane::control {

/// With the longest headers that its senders may come to need, media may fill this share of a link.
inline constexpr double kMostShareWithHeaders = 0.99;

/// The longest that audio waits at a link: last in a millisecond's burst of `audio_bytes`, and behind one frame of
/// video.
Duration queueing_time(double audio_bytes, double line_rate);

/// A box takes a sample that is two seconds ahead to be from before show time went back.
inline constexpr Duration kLongestLeadOfVersion = 1800ms;

/// Whether a version of the show patches its file's routes at a receiver. A restore brings a file's routes back
/// without playing them, since its own patch follows.
enum class FilePatching : std::uint8_t { changes, blank_table_only, never };

struct Plant {
  struct Device {
    NodeId node = 0;
    std::string name;
    std::uint16_t outputs = 0;
    std::int32_t delay_samples = 0;  ///< for routes that name no delay of their own
    PerLeg<std::vector<LinkId>> to_root;
    Feeds feeds;  ///< the show file's
    Uid uid = 0;
    bool removed = false;                   ///< and so it has no outputs
    Span displays{};                        ///< these outputs take video, and all others audio
    std::uint32_t birth = 0;                ///< with `uid`, its id
    std::uint64_t placed = 0;               ///< the version of the show that gave its box the place
    std::optional<Duration> latency{};      ///< in place of the plant's
    std::optional<Duration> skew_window{};  ///< likewise
    FilePatching file_patching = FilePatching::changes;
    std::vector<StreamId> taken_in{};  ///< the foreign streams that it resamples
    /// The first outputs of the `feeds` that reverse the rule that a delay is named if it is not `delay_samples`.
    std::vector<media::OutputId> pinned_delays{};

    bool pins_delay(const Feed& feed) const { return std::ranges::count(pinned_delays, feed.outputs.first) > 0; }
  };

  struct Stream {
    Source source;
    std::optional<std::size_t> sender;  ///< in `devices`, unless it is foreign
    double bits_per_second = 0;         ///< with any room that it needs for longer headers
    bool removed = false;
    double burst_bytes = 0;  ///< a whole picture, if it sends each at once
    double audio_bytes = 0;  ///< in each millisecond's burst
    StreamWeight weight{};
  };

  struct Link {
    std::string name;
    double bits_per_second = 0;  ///< that media may use, each way
    double buffer_bytes = 0;
    double line_rate = 1e9;  ///< in bits each second
    Duration cable{};
  };

  std::deque<Device> devices;                ///< each stays where it is in memory, for its Ledger
  std::vector<Stream> streams;               ///< by StreamId
  std::vector<Link> links;                   ///< by LinkId
  std::vector<LinkId> controllers_trunks{};  ///< the links between switches from each controller up to the root

  /// The latency holds the wait for a packet's last sample, the way across the network, and the later leg's skew.
  Duration latency = 1s;
  Duration packet_time{};
  Duration skew_window{};

  /// No other plant can be on its time by chance, as it elects its own grandmaster, which follows no reference.
  bool has_own_time = false;

  /// The foreign streams that requests and tables have named. An id is a digest of all that is said of its stream, so
  /// this is only a memo: no controller can disagree with another or with a disk, and nothing here needs saving.
  mutable std::map<StreamId, Stream> foreign{};

  /// Of a plant on trunks, once all its machines' switches have reported. No show has it, so it outlasts a version.
  mutable std::shared_ptr<const MachineMap> machines{};

  /// A memo of find(), for the first `indexed_streams`.
  mutable std::unordered_map<StreamKey, std::size_t> stream_positions{};
  mutable std::size_t indexed_streams = 0;

  Duration latency_of(const Device& device) const { return device.latency.value_or(latency); }
  Duration skew_window_of(const Device& device) const { return device.skew_window.value_or(skew_window); }

  bool knows(StreamId id) const { return id < streams.size() || foreign.contains(id); }
  const Stream& stream(StreamId id) const { return media::is_foreign(id) ? foreign.at(id) : streams[id]; }

  /// Null if it is unknown, or has been removed.
  const Stream* find(StreamKey key) const;

  /// In bits each second.
  double slowest_link_to(const Device& device) const;

  /// The same, of the links between switches between it and any controller. Infinite if there is none.
  double slowest_trunk_to(const Device& device) const;

  /// Of the controller's messages to it: 200 Mb/s, or less if that is over a quarter of a trunk, where they go ahead of
  /// audio.
  Duration byte_time_to(const Device& device) const;
  static constexpr Duration kLeastByteTime = 40ns;

  /// Whether the statuses of all the devices, which a scene brings at one instant, could hold up audio on a trunk.
  bool has_crowded_trunk() const;

  /// From the sample's being chosen for a new version of the show, until every box has that version. It is `least` in
  /// all but the largest plants.
  Duration lead_of_version(Duration least) const;

  /// Makes the foreign ones among `sources` known.
  void learn(const std::vector<Source>& sources) const;

  /// Becomes `next`, but each device keeps its position. Those that `next` does not know are marked removed.
  void follow(Plant next);

  /// The first channels of a feed that was made for a stream of `format`, as far as they still fit. Empty if none do.
  std::optional<Feed> part_that_fits(Feed feed, const media::Format& format, const Device& device) const;
};

/// Whether `device` can play `feed`.
Result<> check_fit(const Feed& feed, const Plant::Device& device, const Plant& plant);

/// Gives it its id.
Source foreign_source(std::string name, media::Stream stream);

}  // namespace corvane::control

// A route, which is what a receiver plays and where, and what the receiver reports about it.
#pragma once

#include <cstdint>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "media/sample_time.hpp"
#include "media/stream.hpp"

namespace corvane::media {

/// A receiver's audio channel or display, counted from 0 in code and from 1 for people.
using OutputId = std::uint16_t;

inline constexpr std::int32_t kMaxDelaySamples = 6 * kSampleRate;

/// The backup is selected once it has played alone for this long.
inline constexpr Duration kFailOverAfter = 20ms;

/// An audio route's second source. Whatever the selected source lacks is played from the other.
struct Backup {
  Stream stream;
  std::uint16_t first_channel = 0;
  bool is_selected = false;  ///< the first source has failed, and the crew has not reverted to it

  bool operator==(const Backup&) const = default;
};

/// Consecutive channels of a stream on consecutive outputs. One route feeds an output, so `output` names the route.
/// A video route has one channel, and its delay is the lip-sync offset.
struct Route {
  Stream stream;
  std::uint16_t first_channel = 0;
  std::uint16_t channels = 1;
  OutputId output = 0;
  std::int32_t delay_samples = 0;
  std::optional<Backup> backup{};

  bool is_on_backup() const { return backup && backup->is_selected; }
  const Stream& selected() const { return is_on_backup() ? backup->stream : stream; }
  /// Of a route that has a backup.
  const Stream& unselected() const { return is_on_backup() ? stream : backup->stream; }

  bool operator==(const Route&) const = default;
};

/// Packets counted since 1970: a sample over samples_per_packet, or a frame times its packets plus a position.
using PacketNumber = std::int64_t;

enum class GapCause : std::uint8_t {
  lost,          ///< no copy had come by the deadline
  late,          ///< a copy came, but after the deadline
  overrun,       ///< a copy came in time, but this device handed it over late
  muted,         ///< a copy came in time, but this device was unlocked and is set to mute
  wrong_stream,  ///< packets came to the stream's group, but of another stream, format or sender
  realigned,     ///< the output was out of place after two times met, and paused or skipped to take its place
  waiting,       ///< the route had yet to begin: its device waited for its table, or for either of two sources
  no_table,      ///< the device had no table or an outdated one, and so could not know what to play
};

/// A running receiver reports each gap within this long of its deadline. It waits a little, to tell late from lost.
inline constexpr Duration kGapNotice = 100ms;

/// It notices each gap sooner, so that a power cut can take no more than this with it.
inline constexpr Duration kSweepInterval = 10ms;

/// Outputs that are set to mute fall silent this long after their device unlocks, or after the latency if that is less.
inline constexpr Duration kMuteNotice = 10ms;

/// A route on silent outputs begins with its stream's first packet. If that takes this long, the whole wait is a gap.
inline constexpr Duration kRoutePatience = 200ms;

struct Gap {
  OutputId output = 0;
  StreamId stream = 0;
  PacketNumber first = 0;
  std::uint32_t packets = 0;
  GapCause cause = GapCause::lost;
};

/// On each leg, every packet that fell due ends in exactly one of received, lost and late.
struct LegStats {
  std::uint64_t received = 0;
  std::uint64_t lost = 0;
  std::uint64_t late = 0;
  std::uint64_t duplicates = 0;
  std::uint64_t strays = 0;  ///< copies stamped too far from now to place
};

/// Counts run from the route's start. Skew and margin are the worst since the last report.
struct RouteStats {
  OutputId output = 0;
  StreamId stream = 0;
  PerLeg<LegStats> legs;
  std::uint64_t played = 0;
  std::uint64_t gaps = 0;            ///< in packets
  std::uint64_t damaged_frames = 0;  ///< pictures with a gap in them
  Duration skew{};                   ///< positive when blue comes later than red
  Duration margin{};                 ///< from the first copy's arrival to its deadline
  Duration mean_skew{};              ///< since the last report
  bool out_of_place = false;         ///< it is sounding, and not where its stamps say
};

}  // namespace corvane::media

// A receiver's patch as plain numbers, and the one kind of change that every edit comes down to.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.hpp"
#include "media/route.hpp"

namespace corvane::control {

/// Switches fall on whole milliseconds where they can, because packets do.
constexpr media::SampleTime whole_millisecond_after(ShowTime time) {
  constexpr std::int64_t kSamples = media::samples_in(1ms);
  return {(media::sample_at(time).n / kSamples + 1) * kSamples};
}

/// The earliest safe sample is never this far ahead, unless show time has since been founded afresh, and earlier.
inline constexpr Duration kLongestLead = 10s;

struct Source {
  std::string name;
  media::Stream stream;

  bool operator==(const Source&) const = default;
};

/// Names a stream in every version of the show: by its uid, or a foreign one by its id. Never zero.
using StreamKey = std::uint64_t;
constexpr StreamKey stream_key(const media::Stream& stream) {
  return media::is_foreign(stream.id) ? StreamKey{2} << 32 | stream.id : StreamKey{1} << 32 | stream.uid;
}
constexpr bool is_foreign_key(StreamKey key) { return key >> 32 == 2; }

/// A picture is one channel.
std::uint32_t channels_of(const media::Stream& stream);

/// Consecutive outputs.
struct Span {
  media::OutputId first = 0;
  std::uint16_t count = 0;

  constexpr int end() const { return first + count; }
  constexpr bool overlaps(Span other) const { return first < other.end() && other.first < end(); }
  bool operator==(const Span&) const = default;
};

inline constexpr Span kAllOutputs{0, 0xffff};

/// A media::Backup that names its stream without describing it.
struct FeedBackup {
  StreamId stream = 0;
  std::uint16_t first_channel = 0;
  bool is_selected = false;

  bool operator==(const FeedBackup&) const = default;
};

/// A media::Route that names its stream without describing it.
struct Feed {
  Span outputs;
  StreamId stream = 0;
  std::uint16_t first_channel = 0;
  std::int32_t delay_samples = 0;
  std::optional<FeedBackup> backup{};

  bool is_on_backup() const { return backup && backup->is_selected; }
  StreamId selected() const { return is_on_backup() ? backup->stream : stream; }
  /// Of a feed that has a backup.
  StreamId unselected() const { return is_on_backup() ? stream : backup->stream; }

  bool operator==(const Feed&) const = default;
};

/// In order of output, and never overlapping.
using Feeds = std::vector<Feed>;

Feed feed_of(const media::Route& route);
media::Route route_of(const Feed& feed, const media::Stream& stream);

/// Whether `source` has those channels, and is of the kind that those outputs of the receiver take.
Result<> check_fit(const Feed& feed, const Source& source, std::string_view receiver, Span displays);
Result<> check_delay(std::int32_t samples);

/// Says what some outputs are to play, whatever they played before. So to apply it twice is to apply it once.
struct Change {
  std::vector<Span> cleared;
  Feeds added;  ///< all within `cleared`

  bool operator==(const Change&) const = default;
};

/// A feed that is partly cleared keeps its other outputs.
void apply(const Change& change, Feeds& feeds);

/// The parts of `feeds` that are on `outputs`.
Feeds within(const Feeds& feeds, Span outputs);

}  // namespace corvane::control

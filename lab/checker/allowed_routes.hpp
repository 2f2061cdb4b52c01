// All that a receiver's outputs may rightly be playing. It is one plain patch unless some request is in doubt.
#pragma once

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <functional>

#include "checker/spans.hpp"
#include "evidence/records.hpp"

namespace corvane::checker {

inline const Span kEveryOutput{0, 1 << 17};

/// A route. The checker has its own account of what edits do, so that it cannot share a mistake with the controller.
struct Feed {
  std::int64_t first = 0;  ///< output
  std::int64_t end = 0;
  StreamId stream = 0;
  std::int64_t shift = 0;  ///< from an output to the channel on it
  std::int32_t delay_samples = 0;

  struct Backup {
    StreamId stream = 0;
    std::int32_t shift = 0;

    auto operator<=>(const Backup&) const = default;
  };
  std::optional<Backup> backup{};  ///< whichever source is selected

  /// Of anything with a route's other fields.
  static Feed of(const auto& route, StreamId stream, const std::optional<evidence::OtherSource>& other = {}) {
    Feed feed{route.output, route.output + route.channels, stream, route.first_channel - route.output,
              route.delay_samples};
    if (other) feed.backup = {other->stream, other->first_channel - route.output};
    return other && other->is_first ? feed.with_sources_swapped() : feed;
  }

  Feed with_sources_swapped() const {
    return {first, end, backup->stream, backup->shift, delay_samples, Backup{stream, static_cast<std::int32_t>(shift)}};
  }
  bool either_source(const auto& test) const { return test(stream) || (backup && test(backup->stream)); }

  Span outputs() const { return {first, end}; }
  bool feeds(std::int64_t output) const { return first <= output && output < end; }
  bool sounds_like(const Feed& other) const {
    return stream == other.stream && shift == other.shift && delay_samples == other.delay_samples &&
           backup == other.backup;
  }
  auto operator<=>(const Feed&) const = default;
};

/// Flat, because the checker copies and merges hundreds for each request that is in doubt.
using Feeds = boost::container::flat_set<Feed>;

struct AllowedRoutes {
  Feeds feeds;                 ///< where they overlap, any one will do
  Spans silent{kEveryOutput};  ///< the outputs that need play nothing

  void put(const Feed& feed);
  void keep_only(auto wanted) {
    feeds.erase(std::remove_if(feeds.begin(), feeds.end(), std::not_fn(wanted)), feeds.end());
  }
  void clear(Span outputs);

  /// Only what it allows on these outputs.
  AllowedRoutes within(const Spans& outputs) const;

  /// Allows whatever `other` allows, too.
  AllowedRoutes& operator+=(const AllowedRoutes& other);

  /// The outputs that may play what `feed` puts on them.
  Spans allowing(const Feed& feed) const;

  /// Whether its outputs must play `feed`, one of these, and nothing else.
  bool is_certain(const Feed& feed) const;

  bool operator==(const AllowedRoutes&) const = default;
};

/// The outputs on which two plain patches do not sound alike.
Spans differences(const AllowedRoutes& one, const AllowedRoutes& other);

}  // namespace corvane::checker

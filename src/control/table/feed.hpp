// A receiver's patch as plain numbers, and the one kind of change that every edit comes down to.
#pragma once

#include <cstdint>
#include <vector>

#include "media/route.hpp"

namespace corvane::control {

/// Consecutive outputs.
struct Span {
  media::OutputId first = 0;
  std::uint16_t count = 0;

  constexpr int end() const { return first + count; }
  constexpr bool overlaps(Span other) const { return first < other.end() && other.first < end(); }
  bool operator==(const Span&) const = default;
};

inline constexpr Span kAllOutputs{0, 0xffff};

/// A media::Route that names its stream without describing it.
struct Feed {
  Span outputs;
  StreamId stream = 0;
  std::uint16_t first_channel = 0;
  std::int32_t delay_samples = 0;

  bool operator==(const Feed&) const = default;
};

/// In order of output, and never overlapping.
using Feeds = std::vector<Feed>;

Feed feed_of(const media::Route& route);
media::Route route_of(const Feed& feed, const media::Stream& stream);

/// Says what some outputs are to play, whatever they played before. So to apply it twice is to apply it once.
struct Change {
  std::vector<Span> cleared;
  Feeds added;  ///< all within `cleared`

  bool touches(Span outputs) const;
  bool touches(const Change& other) const;
  bool operator==(const Change&) const = default;
};

/// A feed that is partly cleared keeps its other outputs.
void apply(const Change& change, Feeds& feeds);

/// The parts of `feeds` that are on `outputs`.
Feeds within(const Feeds& feeds, Span outputs);

/// Whether every output that `change` touches plays what it says.
bool holds(const Change& change, const Feeds& feeds);

}  // namespace corvane::control

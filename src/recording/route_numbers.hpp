// Gives a node's reports on its routes the manifest's number for their stream, where the node's own number differs.
#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "media/cadence.hpp"
#include "media/route.hpp"

namespace corvane::recording {

/// A node keeps its number for a stream that changes its sender or format, and the manifest does not.
class RouteNumbers {
 public:
  void note_start(const media::Route& route, StreamId number, media::SampleTime from) {
    const Key key{route.output, route.stream.id};
    if (number == route.stream.id && !starts_.contains(key)) return;
    std::deque<Start>& starts = starts_[key];
    if (starts.empty() || starts.front().number != number)
      starts.push_front({number, media::Cadence(route.stream.format), from});
    starts.front().from = std::min(starts.front().from, from);
    if (starts.size() > kMostStarts) starts.pop_back();
  }

  media::RouteStats numbered(media::RouteStats stats) const {
    if (const auto found = starts_.find({stats.output, stats.stream}); found != starts_.end())
      stats.stream = found->second.front().number;
    return stats;
  }

  /// A gap may be reported after its route has been replaced, so it belongs to the start that it lies after.
  media::Gap numbered(media::Gap gap) const {
    const auto found = starts_.find({gap.output, gap.stream});
    if (found == starts_.end()) return gap;
    const auto start = std::ranges::find_if(found->second, [&](const Start& it) {
      const media::PacketNumber first = it.cadence.first_heard(it.from);
      return first <= gap.first && gap.first < it.cadence.first_from(it.from + kLongestRoute);
    });
    if (start != found->second.end()) gap.stream = start->number;
    return gap;
  }

 private:
  using Key = std::pair<media::OutputId, StreamId>;
  struct Start {
    StreamId number = 0;
    media::Cadence cadence;
    media::SampleTime from;
  };

  static constexpr std::size_t kMostStarts = 8;

  /// Packets of another length are numbered decades away.
  static constexpr std::int64_t kLongestRoute = std::int64_t{media::kSampleRate} * 86'400 * 366;

  std::map<Key, std::deque<Start>> starts_;  ///< the latest first
};

}  // namespace corvane::recording

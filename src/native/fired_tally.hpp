// What a device's converters have really been given, which is not the node's own account of what it played.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "evidence/records.hpp"

namespace corvane::native {

class FiredTally {
 public:
  explicit FiredTally(std::size_t outputs) : next_(outputs) {}

  void add(const evidence::Played& played) {
    if (played.outcome == evidence::Outcome::late) return;
    if (played.output >= next_.size()) next_.resize(played.output + 1);
    std::int64_t& next = next_[played.output];
    routes += next == 0;
    samples += played.samples;
    wrong += played.outcome == evidence::Outcome::wrong ? played.samples : 0;
    // Packets may be handed over out of order, so one that fills a hole takes its samples off again.
    if (next != 0) skipped += played.fire.n >= next ? played.fire.n - next : -std::int64_t{played.samples};
    next = std::max(next, played.fire.n + played.samples);
  }

  void add(const evidence::Shown& shown) {
    if (shown.outcome == evidence::Outcome::late) return;
    packets_shown += shown.packets;
    wrong_packets += shown.outcome == evidence::Outcome::wrong ? shown.packets : 0;
  }

  std::int64_t packets_shown = 0;  ///< of pictures
  std::int64_t wrong_packets = 0;
  std::int64_t routes = 0;   ///< first outputs that have ever sounded
  std::int64_t samples = 0;  ///< for each route, however many channels it has
  std::int64_t wrong = 0;    ///< that differ from the stream's source in the show
  std::int64_t skipped = 0;  ///< between those that were fired, on any route

 private:
  std::vector<std::int64_t> next_;  ///< by output: the sample after the last
};

}  // namespace corvane::native

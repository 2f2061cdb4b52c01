// What has lately been dropped, or found wrong with a box, for the alarms.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "control/controller_api.hpp"

namespace corvane::control {

/// Nodes are named by uid. Zero stands for every sender that is not in the show, so the log stays bounded.
class TroubleLog {
 public:
  /// A trouble is listed until it has not recurred for this long.
  static constexpr Duration kListedFor = 5s;

  void count(Trouble::Kind kind, Uid node, LocalTime now, std::string detail = {}) {
    Entry& entry = entries_[{kind, node}];
    entry = {entry.count + 1, now, std::move(detail)};
  }

  /// For a node's own running total, which starts again at each power-up.
  void note_total(Trouble::Kind kind, Uid node, std::uint64_t total, LocalTime now) {
    if (total == 0 && !entries_.contains({kind, node})) return;
    Entry& entry = entries_[{kind, node}];
    if (std::exchange(entry.count, total) != total && total > 0) entry.last = now;
  }

  /// `positions` turns uids into positions in the show.
  std::vector<Trouble> list(const std::map<Uid, NodeId>& positions, LocalTime now) const {
    std::vector<Trouble> troubles;
    for (const auto& [key, entry] : entries_) {
      if (entry.count == 0 || now - entry.last >= kListedFor) continue;
      const auto position = positions.find(key.second);
      troubles.push_back({key.first, {}, entry.count, entry.detail});
      if (position != positions.end()) troubles.back().node = position->second;
    }
    return troubles;
  }

 private:
  struct Entry {
    std::uint64_t count = 0;
    LocalTime last;
    std::string detail;
  };

  std::map<std::pair<Trouble::Kind, Uid>, Entry> entries_;
};

}  // namespace corvane::control

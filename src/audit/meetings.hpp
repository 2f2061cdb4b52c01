// Which nodes a sound timing path joins, and since when they have had one time to agree on.
#pragma once

#include <deque>
#include <vector>

#include "audit/reach.hpp"
#include "audit/sample_track.hpp"

namespace corvane::audit {

/// Two times *meet* when a sound part of the plant gains a node whose sample clock is out of line with it. The nodes
/// whose time gives way then have kMeeting to be aligned, also with each other. A part that may take its time over a
/// faulty path has no one time to agree on, so its nodes count as not joined.
class Meetings {
 public:
  /// In order of time.
  void note(TrueTime at, const show::Show& show, const Reach& reach, const std::vector<SampleTrack>& clocks);
  void forget_before(TrueTime limit);

  /// When the time that the two share at `at` last met another. Never, if no sound path joins them then.
  TrueTime met_at(NodeId one, NodeId other, TrueTime at) const;

  /// Whether the two have had their time to be aligned.
  bool agreed(NodeId one, NodeId other, TrueTime at) const;

 private:
  struct Stage {
    TrueTime from;
    Parts parts;
    std::vector<TrueTime> met;  ///< by node
  };

  std::deque<Stage> stages_;
};

}  // namespace corvane::audit

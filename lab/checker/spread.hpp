// Finds, exactly, the widest distance between any two of a set of clocks at any one instant.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "checker/clock_track.hpp"

namespace corvane::checker {

class Spread {
 public:
  struct Widest {
    TrueTime at;
    NodeId ahead = 0;
    NodeId behind = 0;
    Duration distance{};
  };

  void clear();

  /// Adds a clock from `from` until `until`, as if it were `behind` by that much more.
  void add(NodeId node, const ClockTrack& clock, TrueTime from, TrueTime until, Duration behind = {});

  bool has_several_nodes() const { return several_; }

  /// Nothing unless it is more than `floor`. The higher the floor, the less work.
  std::optional<Widest> widest(Duration floor) const;

 private:
  /// In nanoseconds from the line of the first piece, so that the drift that all share widens no envelope.
  struct Piece {
    NodeId node;
    TrueTime from;
    TrueTime until;
    double first;
    double last;

    double at(TrueTime time) const { return first + (last - first) * (seconds(time - from) / seconds(until - from)); }
  };

  double height_of(const ClockPoint& point) const;
  void compare(const Piece& piece, bool at_start, Widest& widest) const;

  std::vector<Piece> pieces_;
  ClockPoint origin_;
  double drift_ = 0;
  double lowest_ = 0;
  double highest_ = 0;
  bool several_ = false;
};

}  // namespace corvane::checker

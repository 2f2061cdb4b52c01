// Which nodes a sound timing path has joined for long enough that they must be aligned.
#pragma once

#include <algorithm>
#include <deque>

#include "checker/limits.hpp"
#include "checker/reach.hpp"

namespace corvane::checker {

class Meetings {
 public:
  /// The sound parts from `at` on. Calls come in order of time.
  void note(TrueTime at, const Parts& sound) {
    if (stages_.empty() || stages_.back().parts != sound) stages_.push_back({at, sound});
  }

  void forget_before(TrueTime limit) {
    while (stages_.size() > 1 && stages_[1].from <= limit) stages_.pop_front();
  }

  /// Whether a sound path has joined the two nodes throughout the kMeeting before `at`.
  bool agreed(NodeId one, NodeId other, TrueTime at) const {
    const auto joined = [&](const Stage& stage) { return stage.parts[one] == stage.parts[other]; };
    const auto first = std::ranges::upper_bound(stages_, at - kMeeting, {}, &Stage::from);
    return first != stages_.begin() &&
           std::all_of(first - 1, std::ranges::upper_bound(stages_, at, {}, &Stage::from), joined);
  }

 private:
  struct Stage {
    TrueTime from;
    Parts parts;
  };

  std::deque<Stage> stages_;
};

}  // namespace corvane::checker

// Says when one record of packets carries straight on from another, so that a single record can stand for both.
#pragma once

#include <algorithm>

#include "evidence/records.hpp"

namespace corvane::evidence {

/// In all but how soon they were ready.
inline bool follows(const Played& run, const Played& next) {
  return next.stamp == run.stamp + run.samples && next.fire == run.fire + run.samples && next.stream == run.stream &&
         next.channels == run.channels && next.first_channel == run.first_channel && next.outcome == run.outcome &&
         next.unlocked == run.unlocked && next.displacement == run.displacement;
}

// Each extend() adds `next` to `run` if it carries straight on from it.

inline bool extend(Captured& run, const Captured& next) {
  if (next.stream != run.stream || next.first != run.first + run.packets) return false;
  run.packets += next.packets;
  return true;
}

inline bool extend(Shown& run, const Shown& next) {
  const bool alike = next.stream == run.stream && next.outcome == run.outcome && next.unlocked == run.unlocked &&
                     next.displacement == run.displacement;
  if (!alike || next.first != run.first + run.packets || next.fire - next.stamp != run.fire - run.stamp) return false;
  run.packets += next.packets;
  return true;
}

inline bool extend(media::Gap& run, const media::Gap& next) {
  if (next.stream != run.stream || next.cause != run.cause || next.first != run.first + run.packets) return false;
  run.packets += next.packets;
  return true;
}

}  // namespace corvane::evidence

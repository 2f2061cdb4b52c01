// What each audio output sounded, and where in its sender's own samples that was, for the seconds being judged.
#pragma once

#include <map>
#include <utility>

#include "checker/check_context.hpp"

namespace corvane::checker {

/// Samples that an output sounded one after another.
struct Sound {
  StreamId stream = 0;
  std::size_t life = 0;      ///< of the receiver
  Span time;                 ///< true: when they fired, less the output's set delay
  Span captured;             ///< the same samples, in their sender's count
  Duration shift{};          ///< the receiver's count, less the sender's
  Duration lag{};            ///< by which they fired after their stamps said, which sound never may
  Duration slip{};           ///< by which they were misplaced besides
  std::int64_t setting = 0;  ///< changes when the crew gives the output another delay or channel
  bool marked = false;
  TrueTime unbroken_since;  ///< its receiver has sounded the stream, but for short pauses

  /// The receiver's sample clock less this says which of the sender's samples is firing.
  Duration behind() const { return shift + lag + slip; }
};

using OutputKey = std::pair<NodeId, media::OutputId>;

/// Each output's sounds, by when they began.
using SoundLog = std::map<OutputKey, std::multimap<TrueTime, Sound>>;

}  // namespace corvane::checker

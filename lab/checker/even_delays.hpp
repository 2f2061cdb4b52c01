// When a delay on a link is no asymmetry, because it is the same both ways and the clocks at its ends could see that.
#pragma once

#include "checker/history.hpp"

namespace corvane::checker {

/// The parts of an episode in which it leaves its link sound. Both are empty for anything but such a delay.
struct EvenSpans {
  /// The oscillators kept their course as it came, so outputs must stay together. No lock is owed: the same stamps come
  /// of a delay that passes to one direction while an oscillator warms.
  Spans watched;
  Spans accepted;  ///< by the crew, so a lock is owed too
};

EvenSpans evenly_delayed(const show::Show& show, const History& history, LinkId link, const LinkEpisode& episode);

}  // namespace corvane::checker

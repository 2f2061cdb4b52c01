// When a delay on a link is no asymmetry, because it is the same both ways and the clocks at its ends could see that.
#pragma once

#include "checker/history.hpp"

namespace corvane::checker {

/// The part of `episode` in which it leaves the link sound. Empty for anything but such a delay.
///
/// A longer round trip is told from an asymmetry only by the oscillators, which keep their course through it. Where
/// they cannot bear witness, two nights look the same, and a lock that `status` asks for on one breaks `time` on the
/// other.
Spans evenly_delayed(const show::Show& show, const History& history, LinkId link, const LinkEpisode& episode);

}  // namespace corvane::checker

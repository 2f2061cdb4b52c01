// A run against time, coarse enough to draw however long it was: the worst of each slice, and the faults beside it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "evidence/true_time.hpp"

namespace corvane::checker {

struct Slice {
  std::optional<Duration> locked_spread;  ///< between the devices that said locked
  std::optional<Duration> spread;         ///< between all that were running on show time, whatever they said
  std::optional<Duration> skew;           ///< as the receivers reported it, either way
  std::optional<Duration> margin;         ///< of the audio that was played
  double gap_packets = 0;                 ///< as the receivers reported them
};

/// Faults of one kind that began and ended together.
struct FaultMark {
  TrueTime from;
  TrueTime until;
  std::string what;
};

/// The gaps that one receiver reported.
struct Dropouts {
  std::uint64_t packets = 0;
  TrueTime first = TrueTime::never();
  TrueTime last;
  Duration longest{};  ///< on one output, without a break
  std::set<std::string> streams;
};

struct Chronicle {
  Duration slice{};
  std::vector<Slice> slices;
  std::vector<FaultMark> faults;             ///< in order of beginning
  std::map<std::string, Dropouts> dropouts;  ///< by receiver
};

}  // namespace corvane::checker

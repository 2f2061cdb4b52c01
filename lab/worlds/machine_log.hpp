// What one machine of several says of its own part in a run, and of the real paths to it from the others.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "evidence/true_time.hpp"
#include "scenario/placement.hpp"

namespace corvane::evidence {

/// A stretch in which nothing came from another machine.
struct Silence {
  TrueTime from;
  TrueTime until = TrueTime::never();
};

/// What the real path from another machine did. No injected fault has a part in any of it.
struct PathLog {
  show::MachineId from = 0;
  std::uint64_t datagrams = 0;  ///< that came, of those that carry frames
  std::uint64_t bytes = 0;
  std::uint64_t lost = 0;        ///< at the first attempt
  std::uint64_t unrepaired = 0;  ///< of those, the ones that did not come within the latency either
  std::uint64_t unheard = 0;     ///< sent into one of the silences, and not counted as lost
  std::uint64_t detoured = 0;    ///< that came by way of a third machine, because this path had stalled or lost them
  Duration delay_p50{};          ///< one way, in rig time
  Duration delay_p99{};
  Duration delay_max{};
  Duration disagreement{};  ///< the most by which its rig time was measured to differ from this machine's
  Duration doubt{};         ///< the most that any such measurement could be wrong by: half its round trip
  std::vector<Silence> silences;
};

struct MachineLog {
  std::uint64_t run = 0;  ///< drawn at the start, and the same on every machine
  std::vector<std::string> machines;
  show::MachineId machine = 0;
  show::Placement placement;
  TrueTime joined;         ///< zero, unless it came to a run that had begun
  Duration began_unix{};   ///< its wall clock at true time zero
  std::uint64_t junk = 0;  ///< datagrams that did not bear the show's seal
  std::vector<PathLog> paths;
};

/// A power cut leaves either this log or the one before it.
Result<> save(const MachineLog& log, const std::filesystem::path& file);
Result<MachineLog> load_machine_log(const std::filesystem::path& file);

}  // namespace corvane::evidence

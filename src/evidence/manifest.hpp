// What was run and how, which makes a folder of evidence complete without the show's or the scenario's file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "base/time.hpp"
#include "show/show.hpp"

namespace corvane::evidence {

/// What a world measures about itself. A world leaves out what has no meaning in it.
struct Measurements {
  Duration duration{};  ///< the true time at which the run ended, which is when the nodes were told to write End
  Duration wall{};
  std::optional<Duration> began_unix;  ///< the wall clock at true time zero, to date faults made from outside
  std::uint32_t processes = 1;
  std::optional<double> cores;  ///< processor time over wall time, of all processes
  std::optional<double> memory_mib;
  std::optional<Duration> host_stall;
  std::optional<std::uint64_t> datagrams_lost;  ///< by the host, and so by no injected fault
  std::vector<std::string> failures;            ///< such as a crash or lost records. Each one fails the run
  std::vector<std::string> warnings;            ///< such as an overload, for the verdict to repeat

  /// From when until when a native rehearsal's network lagged behind the conductor's records, if by over 50 ms.
  std::vector<std::pair<Duration, Duration>> late_changes;

  std::optional<Duration> host_withheld;  ///< how long the host kept runnable cores waiting, summed over the cores

  // With installed nodes. The nodes have the rest of `cores`.
  std::optional<double> switch_cores;
  std::optional<double> launcher_cores;
  std::optional<Duration> last_started;  ///< the true time by which the first power-up had started every process
};

struct Manifest {
  std::string world = "sim";       ///< sim, rig, lockstep, native or installed
  std::string timestamps = "phy";  ///< phy or kernel
  std::string scenario;
  std::uint64_t seed = 0;
  std::uint32_t machines = 1;
  show::Show show;  ///< as run. Only what the checker needs is stored: see docs/reference/evidence.md
  std::optional<Measurements> measured;  ///< absent until the run has ended
};

Result<> save(const Manifest& manifest, const std::filesystem::path& file);
Result<Manifest> load_manifest(const std::filesystem::path& file);

}  // namespace corvane::evidence

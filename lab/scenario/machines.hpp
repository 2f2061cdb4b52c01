// What can be done to a machine from outside.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "show/fault.hpp"
#include "show/machines.hpp"

namespace corvane::show {

struct MachineFault {
  enum class Kind : std::uint8_t { power_off, pause, partition, delay };

  Kind kind{};
  Duration at{};
  std::optional<Duration> length;
  std::vector<MachineId> machines;  ///< for a partition, one of its two sides
  Duration delay{};                 ///< of all that they send
  DiskState disk{};                 ///< on which they come back from a power-off
};

}  // namespace corvane::show

// What the launcher and its processes take from the machine.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace corvane::rig {

/// Of this process, and of all its children that have ended.
Duration cpu_time_used();

/// Of one process that has not been reaped.
Duration cpu_time_of(pid_t process);

/// Since this machine started: how long its host has kept runnable cores waiting, summed over the cores.
Duration time_withheld();

/// The peak of a sum of proportional set sizes. Reading one takes a millisecond or so, so they are read one by one.
class MemoryGauge {
 public:
  /// A reading is put off when the scenario will need the thread sooner than this.
  static constexpr Duration kTimeToRead = 100ms;

  explicit MemoryGauge(std::size_t slots) : kib_(slots) {}

  /// The slot that is to be read now, if any, when the run is so `old`.
  std::optional<std::size_t> next_slot(Duration old);

  /// A `process` of zero empties the slot.
  void read(std::size_t slot, pid_t process);

  double peak_mib() const { return static_cast<double>(peak_kib_) / 1024; }

 private:
  std::vector<std::size_t> kib_;
  std::size_t peak_kib_ = 0;
  std::size_t readings_ = 0;
};

}  // namespace corvane::rig

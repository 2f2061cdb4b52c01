// What the launcher and its processes take from the machine.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <vector>

#include "base/time.hpp"

namespace corvane::rig {

/// Of this process, and of all its children that have ended.
Duration cpu_time_used();

/// The peak of a sum of proportional set sizes. Reading one takes a millisecond or so, so they are read one by one.
class MemoryGauge {
 public:
  explicit MemoryGauge(std::size_t slots) : kib_(slots) {}

  /// A `process` of zero empties the slot.
  void read(std::size_t slot, pid_t process);

  double peak_mib() const { return static_cast<double>(peak_kib_) / 1024; }

 private:
  std::vector<std::size_t> kib_;
  std::size_t peak_kib_ = 0;
};

}  // namespace corvane::rig

// Every context switch of one core, as the kernel's performance events report them.
#pragma once

#include <functional>
#include <memory>

#include "evidence/true_time.hpp"
#include "os/descriptor.hpp"
#include "os/scheduling.hpp"

namespace corvane::installed {

class CoreTrace {
 public:
  /// The time, by machine_now(), for which one thread had the core. Both ids are zero while the core was idle.
  struct Slice {
    TrueTime from;
    TrueTime until;
    int process = 0;
    int thread = 0;
  };

  /// Needs CAP_PERFMON.
  static Result<CoreTrace> open(os::Core core);

  /// Gives the slices that have ended since the last call, in order. The kernel has room for half a second's.
  void read(const std::function<void(const Slice&)>& take);

  /// How many records the kernel had no room for.
  std::uint64_t lost() const { return lost_; }

 private:
  struct Unmap {
    void operator()(std::uint8_t* start) const;
  };

  Descriptor event_;
  std::unique_ptr<std::uint8_t, Unmap> mapping_;
  Slice running_;
  std::uint64_t lost_ = 0;
};

}  // namespace corvane::installed

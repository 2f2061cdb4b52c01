#include "native/clock_calls.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>

namespace corvane::native {
namespace {

class KernelCalls final : public ClockCalls {
  int open_to_read(const char* path) override { return ::open(path, O_RDONLY | O_CLOEXEC); }
  int clock_gettime(clockid_t clock, timespec* now) override { return ::clock_gettime(clock, now); }
  int ioctl(int device, unsigned long request, void* answer) override { return ::ioctl(device, request, answer); }
  int read_ntp_state(ntptimeval* state) override { return ::ntp_gettimex(state); }
};

}  // namespace

ClockCalls& ClockCalls::of_kernel() {
  static KernelCalls calls;
  return calls;
}

}  // namespace corvane::native

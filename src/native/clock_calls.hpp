// The system calls by which a node reads the machine's clocks and its cards'. Tests put an emulated card behind them.
#pragma once

#include <sys/timex.h>

#include <ctime>

namespace corvane::native {

/// They stand for open, clock_gettime, ioctl and ntp_gettime, and set errno. None of them can change a clock.
class ClockCalls {
 public:
  virtual ~ClockCalls() = default;

  virtual int open_to_read(const char* path) = 0;
  virtual int clock_gettime(clockid_t clock, timespec* now) = 0;
  virtual int ioctl(int device, unsigned long request, void* answer) = 0;
  virtual int read_ntp_state(ntptimeval* state) = 0;

  static ClockCalls& of_kernel();
};

}  // namespace corvane::native

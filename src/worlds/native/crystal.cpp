#include "worlds/native/crystal.hpp"

#include <fcntl.h>
#include <linux/ptp_clock.h>
#include <sys/ioctl.h>

namespace corvane::native {
namespace {

/// A clock that parts from the crystal faster than any daemon slews has been stepped.
constexpr double kFastestSlew = 1e-3;
constexpr Duration kReadingNoise = 5us;

/// After a step, stamps that were waiting in sockets have all been read by then.
constexpr Duration kDoubt = 100ms;

std::int64_t ns_of(const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }
std::int64_t ns_of(const ptp_clock_time& time) { return time.sec * 1'000'000'000 + time.nsec; }

std::int64_t read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return ns_of(now);
}

/// The kernel's FD_TO_CLOCKID, which it does not export.
clockid_t clock_of(const Descriptor& device) { return ~device.number() * 8 | 3; }

}  // namespace

TrueTime machine_now() { return {read_clock(CLOCK_MONOTONIC_RAW)}; }

std::optional<StampClock> StampClock::of_card(int number) {
  StampClock clock;
  clock.device_ = Descriptor(open(fmt::format("/dev/ptp{}", number).c_str(), O_RDONLY | O_CLOEXEC));
  return clock.device_ ? std::optional(std::move(clock)) : std::nullopt;
}

// Where the card cannot latch both clocks at once, the tightest of three tries leaves out any that was interrupted.
StampClock::Comparison StampClock::read_both() const {
  if (ptp_sys_offset_precise both{}; is_card() && ioctl(device_.number(), PTP_SYS_OFFSET_PRECISE, &both) == 0) {
    return {{ns_of(both.sys_monoraw)}, ns_of(both.device)};
  }
  Comparison best;
  Duration tightest = Duration::max();
  for (int attempt = 0; attempt < 3; ++attempt) {
    const TrueTime before = machine_now();
    const std::int64_t reading = read_clock(is_card() ? clock_of(device_) : CLOCK_REALTIME);
    const Duration took = machine_now() - before;
    if (took >= tightest) continue;
    tightest = took;
    best = {before + took / 2, reading};
  }
  return best;
}

void StampClock::compare() {
  const Comparison now = read_both();
  if (latest_) {
    const Duration elapsed = now.machine - latest_->machine;
    const Duration parted = abs(Duration{now.reading_ns - latest_->reading_ns} - elapsed);
    if (parted > kReadingNoise + from_seconds(seconds(elapsed) * kFastestSlew)) doubted_until_ = now.machine + kDoubt;
  }
  latest_ = now;
}

std::optional<TrueTime> StampClock::translate(const timespec& stamp) const {
  if (!latest_ || latest_->machine < doubted_until_ || ns_of(stamp) == 0) return {};
  const Duration age{latest_->reading_ns - ns_of(stamp)};
  return age < 0ns ? std::nullopt : std::optional(latest_->machine - age);
}

}  // namespace corvane::native

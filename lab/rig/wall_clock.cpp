#include "rig/wall_clock.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace corvane::rig {
namespace {

std::int64_t ns_of(const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

std::int64_t read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return ns_of(now);
}

}  // namespace

// The two coarse clocks stand still between the kernel's ticks, so their difference has no reading error. Tens of
// nanoseconds of that would go straight into the node's time. A daemon that slews moves both alike.
WallTime wall_time_at(HostTime epoch) {
  for (;;) {
    const std::int64_t monotonic = read_clock(CLOCK_MONOTONIC_COARSE);
    const std::int64_t wall = read_clock(CLOCK_REALTIME_COARSE);
    if (read_clock(CLOCK_MONOTONIC_COARSE) == monotonic) return {epoch.ns + wall - monotonic};
  }
}

std::optional<WallTime> stamp_of(const msghdr& message) {
  for (cmsghdr* part = CMSG_FIRSTHDR(&message); part; part = CMSG_NXTHDR(const_cast<msghdr*>(&message), part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SO_TIMESTAMPING) continue;
    timespec by_software{};
    std::memcpy(&by_software, CMSG_DATA(part), sizeof by_software);
    if (ns_of(by_software) != 0) return WallTime{ns_of(by_software)};
  }
  return std::nullopt;
}

bool WallClock::check() {
  const WallTime origin = read_origin_();
  if (origin == origin_) return false;
  former_ = std::exchange(origin_, origin);
  doubted_ = stepped_in_pass_ = true;
  return true;
}

std::optional<TrueTime> WallClock::exactly(std::optional<WallTime> stamp) const {
  return stamp && !doubted_ ? std::optional(translate(*stamp)) : std::nullopt;
}

// Of the two readings of a doubted stamp, the later is right unless it has not happened yet.
TrueTime WallClock::roughly(std::optional<WallTime> stamp, TrueTime now) const {
  if (!stamp) return now;
  const TrueTime as_is = translate(*stamp);
  const TrueTime as_was = doubted_ ? translate(*stamp + (origin_ - former_)) : as_is;
  const auto [earlier, later] = std::minmax(as_is, as_was);
  return later <= now ? later : std::min(earlier, now);
}

}  // namespace corvane::rig

#include "native/host_clock.hpp"

#include <linux/ptp_clock.h>

#include <algorithm>
#include <span>

#include "base/timeline.hpp"

namespace corvane::native {
namespace {

/// A card's clock that parts from the crystal faster than this has been stepped.
constexpr double kFastestSlew = 1e-3;
constexpr Duration kReadingNoise = 5us;

/// After a step back, stamps that were waiting in sockets have all been read by then.
constexpr Duration kDoubt = 100ms;

/// Two comparisons this far apart give a rate to about 1 ppm.
constexpr Duration kRateSpan = 50ms;

/// Until the rate is known, a card's stamp that is older than this could be out by more than its noise.
constexpr Duration kFreshStamp = 500us;

/// A card's stamp that seems older may be from another clock.
constexpr Duration kOldestStamp = 2s;

/// Of a card's own stamps, and of reading its clock across the bus.
constexpr Duration kCardNoise = 50ns;

/// The tightest of so many readings leaves out any that was interrupted.
constexpr int kTries = 3;

std::int64_t ns_of(const timespec& time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }
std::int64_t ns_of(const ptp_clock_time& time) { return time.sec * 1'000'000'000 + time.nsec; }

/// The kernel's FD_TO_CLOCKID, which it does not export.
clockid_t clock_of(const Descriptor& device) { return ~device.number() * 8 | 3; }

TrueTime read_crystal(ClockCalls& calls) {
  timespec now{};
  calls.clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return {ns_of(now)};
}

}  // namespace

TrueTime machine_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return {ns_of(now)};
}

Result<StampClock> StampClock::of_card(const std::string& path, ClockCalls& calls) {
  StampClock clock(calls);
  clock.device_ = Descriptor(calls.open_to_read(path.c_str()));
  if (!clock.device_ && errno == EACCES) {
    return fail(
        "this user may not read {}, and setcap does not change that; install deploy/60-corvane-ptp.rules and "
        "join the group audio",
        path);
  }
  if (!clock.device_) return refused("open " + path);
  clock.window_ = kOldestStamp;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const std::optional<Duration> window = clock.compare();
    if (!window) return refused("read the time of " + path);
    clock.window_ = std::min(clock.window_, *window);
  }
  return clock;
}

// The card latches its time at the same point of every window, and nothing says which.
timing::StampQuality StampClock::quality() const { return {.noise = kCardNoise, .bias = window_ / 2}; }

std::optional<StampClock::Comparison> StampClock::read_both() const {
  if (!is_card()) return read_between(CLOCK_REALTIME);
  if (ptp_sys_offset_precise both{}; calls_->ioctl(device_.number(), PTP_SYS_OFFSET_PRECISE, &both) == 0) {
    return Comparison{{ns_of(both.sys_monoraw)}, ns_of(both.device)};
  }
  const std::optional<Comparison> in_driver = read_in_driver();
  return in_driver ? in_driver : read_between(clock_of(device_));
}

/// The window holds the whole system call.
std::optional<StampClock::Comparison> StampClock::read_between(clockid_t clock) const {
  std::optional<Comparison> best;
  for (int attempt = 0; attempt < kTries; ++attempt) {
    const TrueTime before = read_crystal(*calls_);
    timespec reading{};
    if (calls_->clock_gettime(clock, &reading) != 0) return std::nullopt;
    const Duration took = read_crystal(*calls_) - before;
    if (!best || took < best->window) best = Comparison{before + took / 2, ns_of(reading), took};
  }
  return best;
}

/// The driver reads the system's clock on either side of the one register that latches the card's.
std::optional<StampClock::Comparison> StampClock::read_in_driver() const {
  ptp_sys_offset_extended tries{.n_samples = kTries};
  if (calls_->ioctl(device_.number(), PTP_SYS_OFFSET_EXTENDED, &tries) != 0) return std::nullopt;
  const std::optional<Comparison> system = read_between(CLOCK_REALTIME);
  const auto window = [](const auto& each) { return Duration{ns_of(each[2]) - ns_of(each[0])}; };
  const auto& best = *std::ranges::min_element(std::span(tries.ts).first(kTries), {}, window);
  if (!system || window(best) < 0ns) return std::nullopt;
  const TrueTime before = system->machine - Duration{system->reading_ns - ns_of(best[0])};
  return Comparison{before + window(best) / 2, ns_of(best[1]), window(best) + system->window};
}

// The two coarse clocks stand still between the kernel's ticks, and a daemon that slews moves both alike, however fast.
// So their difference is exact, and only a step changes it.
std::optional<Duration> StampClock::read_steps() const {
  const auto read = [this](clockid_t clock) {
    timespec now{};
    calls_->clock_gettime(clock, &now);
    return ns_of(now);
  };
  const std::int64_t monotonic = read(CLOCK_MONOTONIC_COARSE);
  const Duration steps{read(CLOCK_REALTIME_COARSE) - monotonic};
  return read(CLOCK_MONOTONIC_COARSE) == monotonic ? std::optional(steps) : std::nullopt;
}

// A stamp from before a step forward seems older than it is, by the whole step, so a younger one is sound. A stamp from
// before a step back seems younger, so none is sound until the clock has made up the step.
void StampClock::note_step(Duration step, TrueTime found_at) {
  if (step > -kDoubt) {
    sound_from_ = std::max(sound_from_, found_at - step + kReadingNoise);
  } else {
    doubted_until_ = found_at + kDoubt;
  }
}

void StampClock::compare_system() {
  latest_.reset();
  for (int attempt = 0; attempt < kTries && !latest_; ++attempt) {
    const std::optional<Duration> steps = read_steps();
    const std::optional<Comparison> read = read_both();
    if (!steps || !read || steps != read_steps()) continue;
    latest_ = read;
    const Duration step = *steps - std::exchange(steps_, *steps);
    if (!next_earlier_ || step == 0ns) return;
    note_step(step, read->machine);
    next_earlier_->reading_ns += step.count();
    if (earlier_) earlier_->reading_ns += step.count();
  }
}

// Nothing says when a card's clock is stepped, so that is told from how far it has parted from the crystal.
std::optional<Duration> StampClock::compare_card() {
  const std::optional<Comparison> read = read_both();
  is_last_reading_too_wide_ = read && read->window > window_ + kWindowSlack;
  if (is_last_reading_too_wide_) return read->window;
  const std::optional<Comparison> before = std::exchange(latest_, read);
  if (!read) return std::nullopt;
  if (before) {
    const Duration elapsed = read->machine - before->machine;
    const Duration gained = Duration{read->reading_ns - before->reading_ns} - elapsed;
    const Duration least_step = abs(gained) - share_of(elapsed, kFastestSlew) - (read->window + before->window) / 2;
    if (least_step <= kReadingNoise) return read->window;
    note_step(gained > 0ns ? least_step : -kDoubt, read->machine);
  }
  earlier_ = next_earlier_ = std::nullopt;
  return read->window;
}

std::optional<Duration> StampClock::compare() {
  if (!is_card()) compare_system();
  const std::optional<Duration> window = is_card() ? compare_card() : Duration{};
  if (latest_ && (!next_earlier_ || latest_->machine - next_earlier_->machine >= kRateSpan)) {
    earlier_ = std::exchange(next_earlier_, latest_);
  }
  return window;
}

bool StampClock::could_have_made(const timespec& stamp) const {
  return ns_of(stamp) != 0 && latest_ && abs(Duration{latest_->reading_ns - ns_of(stamp)}) < kOldestStamp;
}

std::optional<TrueTime> StampClock::translate(const timespec& stamp) const {
  if (!latest_ || latest_->machine < doubted_until_ || ns_of(stamp) == 0) return {};
  if (is_card() && (is_last_reading_too_wide_ || !could_have_made(stamp))) return {};
  const Duration age{latest_->reading_ns - ns_of(stamp)};
  if (age < 0ns || latest_->machine - age < sound_from_ || (!earlier_ && is_card() && age > kFreshStamp)) return {};
  if (!earlier_ || latest_->reading_ns <= earlier_->reading_ns) return latest_->machine - age;
  // The age is in this clock's own nanoseconds, which may be 100 ppm from the crystal's.
  const double pace =
      seconds(latest_->machine - earlier_->machine) / seconds(Duration{latest_->reading_ns - earlier_->reading_ns});
  return latest_->machine - share_of(age, pace);
}

}  // namespace corvane::native

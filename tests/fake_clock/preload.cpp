// Preloaded into a program, this puts its clocks, its sleeps and its sockets' stamps on the fake clock whose file is
// named by FAKE_CLOCK. Its sockets, disks, threads and signals stay real.
//
// A wait with an absolute deadline that is not replaced here ends at once, because the real clock is ahead. A program
// that then waits again spins, and the fake clock stops for good. Each such call must be added here.
#include <dlfcn.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdarg>
#include <cstring>
#include <span>
#include <string_view>

#include "fake_clock/shared_clock.hpp"

namespace fake_clock {
namespace {

/// The program is told that it has this many, whatever the host has.
constexpr int kCores = 4;

/// Or a frame could cross two gateways in no time, as no real one can, and clocks would trust that path.
constexpr Nanoseconds kDelayBetweenMachines = 50'000;

/// A longer sleep ends on its microsecond, as it must for the periods of JACK's dummy card.
constexpr Nanoseconds kShortestExactSleep = 25 * kMillisecond;

SharedClock& shared() {
  static SharedClock& clock = SharedClock::map(std::getenv("FAKE_CLOCK"));
  return clock;
}

std::size_t own_index = 0;

[[gnu::constructor]] void register_process() {
  own_index = shared().process_count++;
  shared().processes.at(own_index).id = getpid();
  ask_for_short_time_slices();
}

bool is_faked(clockid_t clock) {
  return clock >= 0 && clock != CLOCK_PROCESS_CPUTIME_ID && clock != CLOCK_THREAD_CPUTIME_ID;
}

/// The Unix time at which `clock` read zero.
Nanoseconds origin_of(clockid_t clock) {
  return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI ? 0 : shared().booted.load();
}

void sleep_until(Nanoseconds time) {
  SharedClock& clock = shared();
  if (time <= clock.now) return;
  thread_local Sleeper& self = clock.sleepers.at(clock.sleeper_count++);
  if (self.thread == 0) {
    self.process = own_index;
    self.thread = gettid();
  }
  self.until = round_up(time, time - clock.now < kShortestExactSleep ? kTick : 1000);
  if (self.state.exchange(State::asleep) == State::awake && --clock.awake <= 0) wake(clock.awake);
  while (self.state == State::asleep) wait_while(self.state, State::asleep, kSecond);
}

/// A test sends SIGRTMAX to one thread, as if the host had taken its core for 300 ms.
[[gnu::constructor]] void stall_on_request() {
  struct sigaction action {};
  action.sa_handler = [](int) {
    for (const Nanoseconds end = shared().now + 300 * kMillisecond; shared().now < end;) sleep_until(end);
  };
  action.sa_flags = SA_RESTART;
  sigaction(SIGRTMAX, &action, nullptr);
}

/// False if the deadline came first.
bool poll_until(Nanoseconds deadline, const auto& is_ready) {
  for (Nanoseconds now = shared().now; !is_ready(); now = shared().now) {
    if (now >= deadline) return false;
    sleep_until(now + 1);
  }
  return true;
}

/// What the fake clock read at a recent real time.
Nanoseconds fake_time_at(Nanoseconds real) {
  const SharedClock& clock = shared();
  const std::size_t count = clock.step_count;
  const auto step = [&](std::size_t index) -> const Step& { return clock.steps[index % clock.steps.size()]; };
  std::size_t low = count - std::min(count, clock.steps.size() / 2);
  for (std::size_t high = count; high - low > 1;) {
    const std::size_t middle = low + (high - low) / 2;
    (step(middle).real <= real ? low : high) = middle;
  }
  return step(low).fake;
}

/// Returns the packet's stamp, which is zero if it has none.
Nanoseconds translate_stamp(msghdr& message) {
  for (cmsghdr* part = CMSG_FIRSTHDR(&message); part; part = CMSG_NXTHDR(&message, part)) {
    const bool is_stamp = part->cmsg_type == SO_TIMESTAMPING || part->cmsg_type == SO_TIMESTAMPNS;
    if (part->cmsg_level != SOL_SOCKET || !is_stamp) continue;
    timespec stamp{};
    std::memcpy(&stamp, CMSG_DATA(part), sizeof stamp);
    if (stamp.tv_sec == 0) continue;
    const Nanoseconds delay = part->cmsg_type == SO_TIMESTAMPNS ? kDelayBetweenMachines : 0;
    stamp = to_timespec(fake_time_at(from_timespec(stamp)) + delay);
    std::memcpy(CMSG_DATA(part), &stamp, sizeof stamp);
    return from_timespec(stamp);
  }
  return 0;
}

/// True if `socket` is a gateway's, which alone ask for SO_TIMESTAMPNS, and no datagram has reached it yet.
bool nothing_has_arrived(int socket) {
  int is_gateways = 0;
  socklen_t size = sizeof is_gateways;
  if (getsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &is_gateways, &size) != 0 || is_gateways == 0) return false;
  alignas(cmsghdr) std::array<char, 64> control{};
  msghdr next{.msg_control = control.data(), .msg_controllen = control.size()};
  return syscall(SYS_recvmsg, socket, &next, MSG_PEEK) < 0 || translate_stamp(next) > shared().now;
}

/// ptp4l has one thread, and keeps all its timeouts in timer files. It polls those, and sets them again without
/// reading.
bool is_ptp4l() { return std::string_view(program_invocation_short_name) == "ptp4l"; }

/// When each of ptp4l's timer files is due, by descriptor. Zero while it is not set.
std::array<Nanoseconds, 1024> timers{};

}  // namespace
}  // namespace fake_clock

using namespace fake_clock;

extern "C" {

int clock_gettime(clockid_t clock, timespec* now) noexcept {
  if (!is_faked(clock)) return static_cast<int>(syscall(SYS_clock_gettime, clock, now));
  *now = to_timespec(shared().now - origin_of(clock));
  return 0;
}

int gettimeofday(timeval* now, void* /*zone*/) noexcept {
  const timespec time = to_timespec(shared().now);
  *now = {time.tv_sec, time.tv_nsec / 1000};
  return 0;
}

int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* /*left*/) {
  sleep_until(from_timespec(*time) + (flags & TIMER_ABSTIME ? origin_of(clock) : shared().now.load()));
  return 0;
}

int nanosleep(const timespec* span, timespec* left) { return clock_nanosleep(CLOCK_MONOTONIC, 0, span, left); }

int usleep(useconds_t span) {
  sleep_until(shared().now + Nanoseconds{span} * 1000);
  return 0;
}

int ppoll(pollfd* watched, nfds_t count, const timespec* timeout, const sigset_t* mask) {
  int ready = 0;
  poll_until(timeout ? shared().now + from_timespec(*timeout) : INT64_MAX, [&] {
    timespec no_wait{};
    return (ready = static_cast<int>(syscall(SYS_ppoll, watched, count, &no_wait, mask, _NSIG / 8))) != 0;
  });
  return ready;
}

// On the real clock, ptp4l would give up on a master whose Announces come slowly only because the host is busy.
int timerfd_settime(int timer, int flags, const itimerspec* value, itimerspec* old) noexcept {
  const Nanoseconds span = from_timespec(value->it_value);
  if (!is_ptp4l()) {
    // Asio sets a timer again until the fake clock has reached it, and that clock stands still while a thread runs.
    const bool is_short = (flags & TFD_TIMER_ABSTIME) == 0 && span > 0 && span < kMillisecond;
    const itimerspec real{value->it_interval, is_short ? to_timespec(kMillisecond) : value->it_value};
    return static_cast<int>(syscall(SYS_timerfd_settime, timer, flags, &real, old));
  }
  timers.at(timer) = span == 0 ? 0 : span + (flags & TFD_TIMER_ABSTIME ? shared().booted : shared().now).load();
  return 0;
}

int poll(pollfd* watched, nfds_t count, int timeout_ms) {
  static const auto real = reinterpret_cast<decltype(&poll)>(dlsym(RTLD_NEXT, __func__));
  if (!is_ptp4l() || timeout_ms >= 0) return real(watched, count, timeout_ms);
  int ready = 0;
  poll_until(INT64_MAX, [&] {
    ready = real(watched, count, 0);
    for (pollfd& each : std::span(watched, ready < 0 ? 0 : count)) {
      if (each.fd < 0 || timers.at(each.fd) == 0 || timers.at(each.fd) > shared().now) continue;
      each.revents = POLLIN;
      ++ready;
    }
    return ready != 0;
  });
  return ready;
}

// GStreamer's clock waits on a futex, with a deadline that the kernel would read on the real clock.
long syscall(long number, ...) noexcept {
  static const auto real = reinterpret_cast<decltype(&syscall)>(dlsym(RTLD_NEXT, __func__));
  std::array<long, 6> arguments;
  va_list list;
  va_start(list, number);
  for (long& argument : arguments) argument = va_arg(list, long);
  va_end(list);
  const auto [word, operation, value, deadline, fifth, sixth] = arguments;
  if (number != SYS_futex || static_cast<int>(operation) != FUTEX_WAIT_BITSET_PRIVATE || deadline == 0) {
    return real(number, word, operation, value, deadline, fifth, sixth);
  }
  const auto has_changed = [word = reinterpret_cast<std::atomic<int>*>(word), was = static_cast<int>(value)] {
    return *word != was;
  };
  if (poll_until(from_timespec(*reinterpret_cast<timespec*>(deadline)) + shared().booted, has_changed)) return 0;
  errno = ETIMEDOUT;
  return -1;
}

// The kernel would read the deadline on the real clock, which is ahead. The C++ library waits again if woken early.
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock, const timespec* until) {
  static const auto real = reinterpret_cast<decltype(&pthread_cond_clockwait)>(dlsym(RTLD_NEXT, __func__));
  const Nanoseconds left = from_timespec(*until) + origin_of(clock) - shared().now;
  const timespec real_until = to_timespec(read_real(clock) + std::max(left, kMillisecond));
  return real(condition, mutex, clock, &real_until);
}

// Which clock a condition variable uses is private, but only the time of day is so large.
int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex, const timespec* until) {
  return pthread_cond_clockwait(condition, mutex, until->tv_sec > 1'000'000'000 ? CLOCK_REALTIME : CLOCK_MONOTONIC,
                                until);
}

// Python's timed waits.
int sem_clockwait(sem_t* semaphore, clockid_t clock, const timespec* until) {
  if (poll_until(from_timespec(*until) + origin_of(clock), [&] { return sem_trywait(semaphore) == 0; })) return 0;
  errno = ETIMEDOUT;
  return -1;
}

int kill(pid_t id, int signal) noexcept {
  const auto result = static_cast<int>(syscall(SYS_kill, id, signal));
  if (signal != SIGSTOP && signal != SIGCONT) return result;
  for (Process& process : shared().processes) {
    if (process.id == id) process.frozen = signal == SIGSTOP;
  }
  return result;
}

// Work takes no time on this clock, so cores and priorities would change nothing but how long a test takes.
int sched_getaffinity(pid_t /*thread*/, std::size_t size, cpu_set_t* cores) noexcept {
  CPU_ZERO_S(size, cores);
  for (int core = 0; core < kCores; ++core) CPU_SET_S(core, size, cores);
  return 0;
}
int sched_setaffinity(pid_t, std::size_t, const cpu_set_t*) noexcept { return 0; }
int sched_setscheduler(pid_t, int, const sched_param*) noexcept { return 0; }

ssize_t recvmsg(int socket, msghdr* message, int flags) {
  if (nothing_has_arrived(socket)) {
    errno = EAGAIN;
    return -1;
  }
  const ssize_t size = syscall(SYS_recvmsg, socket, message, flags);
  if (size >= 0) translate_stamp(*message);
  return size;
}

int recvmmsg(int socket, mmsghdr* messages, unsigned room, int flags, timespec* timeout) {
  const auto count = static_cast<int>(syscall(SYS_recvmmsg, socket, messages, room, flags, timeout));
  for (int each = 0; each < count; ++each) translate_stamp(messages[each].msg_hdr);
  return count;
}

}  // extern "C"

// Advances the fake clock, but only while no process on it has work to do. So a program is late on this clock only if
// it chose to sleep for too long, and never because the host was slow (journal/test-pairs.md).
#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>
#include <span>
#include <string>

#include "fake_clock/shared_clock.hpp"

namespace fake_clock {
namespace {

/// Threads that are woken by a socket or a lock, and not by the clock, are waited for this often.
constexpr Nanoseconds kBetweenFullChecks = 10 * kMillisecond;

/// After a slow stretch, the clock makes up no more than this.
constexpr Nanoseconds kLongestCatchUp = 5 * kMillisecond;

constexpr int kMostRestlessLooks = 20;

void sleep_real(Nanoseconds span) { wait_while(std::atomic(0), 0, span); }

std::filesystem::path folder_of(pid_t thread) {
  return std::filesystem::path("/proc") / std::to_string(thread) / "task" / std::to_string(thread);
}

/// False if the thread is blocked or has ended. One that is stopped, or that waits for a disk, is only held up.
bool has_work(const std::filesystem::path& thread) {
  std::string line;
  std::getline(std::ifstream(thread / "stat"), line);
  const std::size_t name_ends = line.rfind(") ");
  return name_ends != std::string::npos && std::string_view("SZX").find(line[name_ends + 2]) == std::string::npos;
}

class Driver {
 public:
  explicit Driver(SharedClock& clock) : clock_(clock) {
    const Nanoseconds now = read_real(CLOCK_REALTIME) / kTick * kTick;
    clock_.booted = now - read_real(CLOCK_MONOTONIC) / kTick * kTick;
    clock_.processes[clock_.process_count++].id = getppid();  // so that a slow host does not delay the test's script
    advance_to(now);
  }

  [[noreturn]] void run() {
    ask_for_short_time_slices();
    for (Nanoseconds check_due = 0;;) {
      await_woken_threads();
      for (; is_held(); check_due = 0) sleep_real(kMillisecond);
      if (clock_.now >= check_due) {
        while (is_anyone_busy()) sleep_real(kMillisecond / 2);
        check_due = clock_.now + kBetweenFullChecks;
      }
      const Nanoseconds next = next_alarm();
      keep_to_real_pace(next - clock_.now);
      advance_to(next);
    }
  }

 private:
  std::span<Sleeper> sleepers() const { return std::span(clock_.sleepers).first(clock_.sleeper_count); }

  bool is_held() const {
    const Nanoseconds limit = clock_.limit;
    return limit != 0 && clock_.now >= limit;
  }

  // A woken thread may never sleep again: it may end, be killed, or wait for another thread. The count of those that
  // are awake only says when to look, since a thread can be held up between going to sleep and counting itself out.
  void await_woken_threads() {
    const auto is_awake = [this](const Sleeper& sleeper) {
      return sleeper.state == State::awake && !clock_.processes[sleeper.process].frozen;
    };
    restless_looks_ = 0;
    for (int awake = clock_.awake; std::ranges::any_of(sleepers(), is_awake); awake = clock_.awake) {
      wait_while(clock_.awake, awake, 2 * kMillisecond);
      if (clock_.awake != awake || !is_everyone_idle()) continue;
      for (Sleeper& sleeper : sleepers()) {
        State expected = State::awake;
        sleeper.state.compare_exchange_strong(expected, State::elsewhere);
      }
    }
    clock_.awake = 0;
  }

  /// Threads that wake one another can each be idle when it is looked at. So none may have run during the look.
  /// But a thread in a timed wait on a condition wakes in real time, and does so during every look that is slow.
  bool is_everyone_idle() {
    if (is_anyone_busy()) return false;
    const std::uint64_t before = times_run();
    return !is_anyone_busy() && (times_run() == before || ++restless_looks_ >= kMostRestlessLooks);
  }

  /// Leaves out the test's script, which polls in real time.
  std::uint64_t times_run() const {
    std::uint64_t total = 0;
    for (const Process& process : std::span(clock_.processes).first(clock_.process_count).subspan(1)) {
      std::error_code error;
      std::filesystem::directory_iterator thread(folder_of(process.id).parent_path(), error);
      for (; !error && thread != std::filesystem::directory_iterator(); thread.increment(error)) {
        std::uint64_t running_ns = 0;
        std::uint64_t waiting_ns = 0;
        std::uint64_t times = 0;
        std::ifstream(thread->path() / "schedstat") >> running_ns >> waiting_ns >> times;
        total += times;
      }
    }
    return total;
  }

  bool is_anyone_busy() {
    std::set<pid_t> asleep;
    for (const Sleeper& sleeper : sleepers()) {
      const State state = sleeper.state;
      const pid_t thread = sleeper.thread;
      if (state == State::asleep) asleep.insert(thread);
      if (state == State::awake && !clock_.processes[sleeper.process].frozen && has_work(folder_of(thread)))
        return true;
    }
    return std::ranges::any_of(std::span(clock_.processes).first(clock_.process_count),
                               [&](Process& process) { return is_busy(process, asleep); });
  }

  static bool is_busy(Process& process, const std::set<pid_t>& asleep) {
    const pid_t id = process.id;
    if (id == 0 || process.frozen) return false;
    std::error_code error;
    std::filesystem::directory_iterator thread(folder_of(id).parent_path(), error);
    if (error) process.id = 0;
    for (; !error && thread != std::filesystem::directory_iterator(); thread.increment(error)) {
      if (asleep.contains(std::stoi(thread->path().filename()))) continue;
      if (has_work(*thread)) return true;
    }
    return false;
  }

  Nanoseconds next_alarm() const {
    Nanoseconds next = round_up(clock_.now + 1, kTick);
    for (const Sleeper& sleeper : sleepers()) {
      if (sleeper.state == State::asleep) next = std::min(next, sleeper.until.load());
    }
    return std::max(next, clock_.now.load());
  }

  /// The kernel's own timers and the test's script keep real time, so the fake clock must not outrun them.
  void keep_to_real_pace(Nanoseconds step) {
    const Nanoseconds real = read_real(CLOCK_MONOTONIC);
    real_due_ = std::max(real_due_ + step, real - kLongestCatchUp);
    if (real_due_ > real) sleep_real(real_due_ - real);
  }

  void advance_to(Nanoseconds time) {
    Step& step = clock_.steps[clock_.step_count % clock_.steps.size()];
    step.real = read_real(CLOCK_REALTIME);
    step.fake = time;
    ++clock_.step_count;
    clock_.now = time;
    for (Sleeper& sleeper : sleepers()) {
      if (sleeper.state != State::asleep || sleeper.until > time) continue;
      ++clock_.awake;
      sleeper.state = State::awake;
      wake(sleeper.state);
    }
  }

  SharedClock& clock_;
  int restless_looks_ = 0;
  Nanoseconds real_due_ = read_real(CLOCK_MONOTONIC);
};

}  // namespace
}  // namespace fake_clock

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  fake_clock::Driver(fake_clock::SharedClock::map(argv[1])).run();
}

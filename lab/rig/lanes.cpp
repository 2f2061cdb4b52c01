#include "rig/lanes.hpp"

#include <cstring>

#include "base/assert.hpp"

namespace corvane::rig {
namespace {

/// Of the second lane's stack and of its heap, so that an ordinary turn there takes no page fault.
constexpr std::size_t kTouchedBytes = 32 << 10;

/// A lane that found the other in a long turn looks again after this long.
constexpr Duration kBetweenRescues = 200us;

Lane other_than(Lane lane) { return lane == Lane::first ? Lane::second : Lane::first; }

[[gnu::noinline]] void touch_stack_and_heap() {
  std::array<std::uint8_t, kTouchedBytes> stack;
  explicit_bzero(stack.data(), stack.size());
  std::vector<std::uint8_t> heap(kTouchedBytes);
  explicit_bzero(heap.data(), heap.size());
}

bool is_running(pthread_t thread) {
  clockid_t clock{};
  timespec before{};
  timespec after{};
  return pthread_getcpuclockid(thread, &clock) != 0 || clock_gettime(clock, &before) != 0 ||
         clock_gettime(clock, &after) != 0 || before.tv_nsec != after.tv_nsec;
}

}  // namespace

Lanes::Lanes(const WakeTable& table, Sleeper& own, const Seat& seat, RigClock clock)
    : table_(table), own_(own), seat_(seat), home_(seat.cores.front()), clock_(clock) {
  own_.begin_life();
  const auto body = [](void* lanes) -> void* {
    static_cast<Lanes*>(lanes)->start_second();
    return nullptr;
  };
  CORVANE_ASSERT(pthread_create(&second_, nullptr, body, this) == 0);
}

void Lanes::start_second() {
  touch_stack_and_heap();
  os::set_priority(seat_.priority);
  const os::Core core = own_.second_core;
  os::keep_to({&core, 1});
  own_.second_thread = gettid();
  take_turns(Lane::second);
}

void Lanes::run(Turn turn, const Forecast& forecast) {
  turn_ = std::move(turn);
  forecast_ = &forecast;
  take_turn(Lane::first, RigClock(clock_).now());
  take_turns(Lane::first);
  pthread_join(second_, nullptr);
}

void Lanes::take_turns(Lane lane) {
  const RigClock clock = clock_;
  for (TrueTime undisturbed_until; !over_;) {
    const Forecast* forecast = forecast_;
    own_.sleep(lane, std::exchange(undisturbed_until, {}));
    if (forecast) forecast->fetch();
    const TrueTime now = clock.now();
    if (const TrueTime wanted = own_.wanted(); wanted <= now && !over_) {
      if (own_.begin_turn(now)) {
        take_turn(lane, wanted);
      } else {
        rescue(other_than(lane));
        undisturbed_until = now + kBetweenRescues;
      }
    }
    const os::Core core = sched_getcpu();
    table_.wake_next(core, clock.now());
    if (lane == Lane::first && core != home_) os::keep_to(seat_.cores);
  }
}

void Lanes::take_turn(Lane lane, TrueTime wanted) {
  if (const std::optional<Pause> pause = turn_(wanted)) return own_.end_turn(pause->timer, pause->rests_until);
  own_.second_thread = 0;
  over_ = true;
  own_.wake(other_than(lane));
}

void Lanes::rescue(Lane lane) {
  if (is_running(lane == Lane::first ? first_ : second_)) return;
  const os::Core core = sched_getcpu();
  if (lane == Lane::first) {
    os::keep_to({&core, 1}, first_thread_);
  } else {
    own_.second_core = core;
    os::keep_to({&core, 1}, own_.second_thread);
  }
}

}  // namespace corvane::rig

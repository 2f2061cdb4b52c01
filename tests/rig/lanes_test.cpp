// A node's two lanes, on real threads. Each test waits for what it expects, however long the host takes.
#include "rig/lanes.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "os/shared_memory.hpp"
#include "rig/dispatchers.hpp"

namespace corvane::rig {
namespace {

struct TwoLanes : testing::Test {
  void SetUp() override {
    if (cores.size() < 2) GTEST_SKIP() << "it needs two cores";
    cores.resize(2);
    table.enrol(cores[0], std::array<NodeId, 1>{0});
    own().second_core = cores[1];
  }

  /// Runs the node until `over` is set and a lane is woken. `turn` is told which lane has the turn.
  std::jthread start(Duration period, const std::function<void(Lane)>& turn) {
    return std::jthread([=, this] {
      const Seat seat{{cores[0]}};
      const Forecast forecast;
      const auto first = std::this_thread::get_id();
      Lanes lanes(table, own(), seat, RigClock(epoch));
      os::keep_to(seat.cores);
      lanes.run(
          [&](TrueTime) -> std::optional<Lanes::Pause> {
            if (over) return std::nullopt;
            turn(std::this_thread::get_id() == first ? Lane::first : Lane::second);
            return Lanes::Pause{RigClock(epoch).now() + period};
          },
          forecast);
      ended = true;
    });
  }

  bool wake_until(std::initializer_list<Lane> lanes, const std::function<bool()>& done) const {
    for (const HostTime deadline = host_now() + 60s; !done() && host_now() < deadline;) {
      for (const Lane lane : lanes) own().wake(lane);
      std::this_thread::sleep_for(20us);
    }
    return done();
  }

  void end_from(Lane lane) {
    over = true;
    EXPECT_TRUE(wake_until({lane}, [&] { return ended.load(); }));
  }

  Sleeper& own() const { return *table.find(0); }

  std::vector<os::Core> cores = os::allowed_cores();
  SharedMemory memory = SharedMemory::create(WakeTable::footprint(1)).value();
  WakeTable table{memory.bytes(), 1};
  HostTime epoch = host_now();
  std::atomic<bool> over;
  std::atomic<bool> ended;
  std::atomic<int> by_first;
  std::atomic<int> by_second;
};

TEST_F(TwoLanes, BothTakeTurnsButNeverAtOnce) {
  std::atomic<int> inside = 0;
  const std::jthread node = start(0ms, [&](Lane lane) {
    EXPECT_EQ(++inside, 1);
    std::this_thread::sleep_for(50us);
    ++(lane == Lane::first ? by_first : by_second);
    --inside;
  });
  EXPECT_TRUE(wake_until({Lane::second}, [&] { return by_second > 3; }));
  EXPECT_TRUE(wake_until({Lane::first}, [&] { return by_first > 3; }));
  EXPECT_TRUE(wake_until({Lane::first, Lane::second}, [&] { return by_first + by_second > 100; }));
  end_from(Lane::second);
}

TEST_F(TwoLanes, MoveATurnThatIsHeldUpToTheOtherCoreAndThenGoHome) {
  std::atomic<bool> moved = false;
  std::atomic<bool> is_home_again = false;
  const std::jthread node = start(0ms, [&](Lane lane) {
    if (lane == Lane::second) return;
    if (moved && sched_getcpu() == cores[0]) is_home_again = true;
    for (++by_first; by_first == 2 && !moved && !over; moved = sched_getcpu() == cores[1]) {
      std::this_thread::sleep_for(1ms);
    }
  });
  EXPECT_TRUE(wake_until({Lane::first}, [&] { return by_first >= 2; }));
  EXPECT_TRUE(wake_until({Lane::second}, [&] { return moved.load(); }));
  EXPECT_TRUE(wake_until({Lane::first}, [&] { return is_home_again.load(); }));
  end_from(Lane::first);
}

TEST_F(TwoLanes, GoOnWhileTheHomeCoreIsTakenAway) {
  if (!os::may_run_in_real_time()) GTEST_SKIP() << "it needs real-time priority";
  const std::jthread node = start(1ms, [&](Lane lane) { ++(lane == Lane::first ? by_first : by_second); });
  EXPECT_TRUE(wake_until({Lane::first}, [&] { return by_first > 1 && own().second_thread != 0; }));
  const Dispatchers dispatchers(table, cores, RigClock(epoch));
  std::jthread([&] {
    os::keep_to({cores.data(), 1});
    os::set_priority(os::Priority::network_switch);
    const int enough = by_second + 3;
    for (const HostTime deadline = host_now() + 30s; by_second < enough && host_now() < deadline;) {
    }
    EXPECT_GE(by_second, enough);
  }).join();
  end_from(Lane::first);
}

}  // namespace
}  // namespace corvane::rig

// How the nodes of a chain are woken. Every time here is made up, so no answer depends on the host.
#include "rig/wake_table.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "rig/shared_memory.hpp"
#include "rig/wake_chain.hpp"

namespace corvane::rig {
namespace {

constexpr os::Core kHome = 3;

TrueTime at(Duration time) { return TrueTime{} + time; }

/// A node that is asleep for as long as this lasts.
class Asleep {
 public:
  Asleep(Sleeper& sleeper, os::Core core, TrueTime timer, TrueTime rests_until)
      : sleeper_(sleeper), thread_([=, this] {
          sleeper_.sleep(core, timer, rests_until);
          woke_ = true;
        }) {
    while (sleeper.wanted() > timer) std::this_thread::yield();
  }
  ~Asleep() {
    for (; !woke_; std::this_thread::yield()) sleeper_.wake();
  }

 private:
  Sleeper& sleeper_;
  std::atomic<bool> woke_ = false;
  std::jthread thread_;
};

struct AWakeTable : testing::Test {
  AWakeTable() { table.enrol(kHome, std::array<NodeId, 2>{2, 0}); }

  SharedMemory memory = SharedMemory::create(WakeTable::footprint(3)).value();
  WakeTable table{memory.bytes(), 3};
};

TEST_F(AWakeTable, KeepsEachCoresNodesInTheOrderGiven) {
  ASSERT_EQ(table.at_home_on(kHome).size(), 2u);
  EXPECT_EQ(table.find(2), &table.at_home_on(kHome).front());
  EXPECT_EQ(table.find(0), &table.at_home_on(kHome).back());
  EXPECT_EQ(table.find(1), nullptr);
  EXPECT_TRUE(table.at_home_on(kHome + 1).empty());
}

TEST_F(AWakeTable, WantsANodeAtItsFirstFrameButNotDuringItsRest) {
  Sleeper& node = *table.find(0);
  const Asleep asleep(node, kHome, at(9ms), at(2ms));
  EXPECT_EQ(node.wanted(), at(9ms));
  node.expect_frame(at(4ms));
  node.expect_frame(at(5ms));
  EXPECT_EQ(node.wanted(), at(4ms));
  node.expect_frame(at(1ms));
  EXPECT_EQ(node.wanted(), at(2ms));
}

TEST_F(AWakeTable, RemembersAFrameThatCameDuringATurn) {
  Sleeper& node = *table.find(0);
  Wiring wiring;
  wiring.far_ends = {{.node = 1}, {.node = 0}};
  WakeChain neighbour(table, 2, wiring);
  node.expect_frame(at(1ms));
  node.begin_turn();
  neighbour.note_sent(0, at(2ms));
  neighbour.note_sent(1, at(3ms));
  neighbour.note_sent(1, at(4ms));
  neighbour.tell_neighbours();
  EXPECT_EQ(node.wanted(), TrueTime::never());
  const Asleep asleep(node, kHome, at(9ms), at(0ms));
  EXPECT_EQ(node.wanted(), at(3ms));
}

TEST_F(AWakeTable, LetsTheClaimOfAKilledWakerLapse) {
  Sleeper& node = *table.find(0);
  EXPECT_TRUE(node.claim(at(1ms), at(2ms)));
  EXPECT_FALSE(node.claim(at(1999us), at(3ms)));
  EXPECT_TRUE(node.claim(at(2ms), TrueTime::never()));
  EXPECT_FALSE(node.claim(at(1s), at(2s)));
  node.shorten_claim(at(1s));
  EXPECT_TRUE(node.claim(at(1s), at(2s)));
}

TEST_F(AWakeTable, PassesOverANodeThatIsNotDue) {
  const Asleep first(*table.find(2), kHome, at(9ms), at(0ms));
  const Asleep second(*table.find(0), kHome, at(1ms), at(0ms));
  table.wake_next(kHome, at(5ms));
  EXPECT_TRUE(table.find(2)->claim(at(5ms), at(6ms)));
  EXPECT_FALSE(table.find(0)->claim(at(5ms), at(6ms)));
}

TEST_F(AWakeTable, LeavesANodeThatIsAwayToTheDispatcher) {
  const Asleep away(*table.find(2), kHome + 1, at(1ms), at(0ms));
  table.wake_next(kHome, at(5ms));
  EXPECT_TRUE(table.find(2)->claim(at(5ms), at(6ms)));
}

}  // namespace
}  // namespace corvane::rig

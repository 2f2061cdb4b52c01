// How the nodes of a chain are woken. Every time here is made up, so no answer depends on the host.
#include "rig/wake_table.hpp"

#include <gtest/gtest.h>

#include "os/shared_memory.hpp"
#include "rig/listener_rest.hpp"
#include "rig/wake_chain.hpp"

namespace corvane::rig {
namespace {

constexpr os::Core kHome = 3;

TrueTime at(Duration time) { return TrueTime{} + time; }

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
  node.end_turn(at(9ms), at(2ms));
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
  ASSERT_TRUE(node.begin_turn(at(5ms)));
  neighbour.note_sent(0, at(2ms));
  neighbour.note_sent(1, at(3ms));
  neighbour.note_sent(1, at(4ms));
  neighbour.tell_neighbours();
  EXPECT_EQ(node.wanted(), at(5ms) + Sleeper::kLongTurn);
  node.end_turn(at(9ms), at(0ms));
  EXPECT_EQ(node.wanted(), at(3ms));
}

TEST_F(AWakeTable, LetsTheClaimOfAKilledWakerLapse) {
  Sleeper& node = *table.find(0);
  EXPECT_TRUE(node.claim(Lane::first, at(1ms), at(2ms)));
  EXPECT_FALSE(node.claim(Lane::first, at(1999us), at(3ms)));
  EXPECT_TRUE(node.claim(Lane::first, at(2ms), TrueTime::never()));
  EXPECT_FALSE(node.claim(Lane::first, at(1s), at(2s)));
  node.shorten_claim(Lane::first, at(1s));
  EXPECT_TRUE(node.claim(Lane::first, at(1s), at(2s)));
}

TEST_F(AWakeTable, PassesOverANodeThatIsNotDue) {
  table.find(2)->end_turn(at(9ms), at(0ms));
  table.find(0)->end_turn(at(1ms), at(0ms));
  table.wake_next(kHome, at(5ms));
  EXPECT_TRUE(table.find(2)->claim(Lane::first, at(5ms), at(6ms)));
  EXPECT_FALSE(table.find(0)->claim(Lane::first, at(5ms), at(6ms)));
}

TEST_F(AWakeTable, LeavesTheTurnToTheSecondLaneOfANodeThatWasWokenAndHasNotRun) {
  Sleeper& node = *table.find(2);
  node.end_turn(at(1ms), at(0ms));
  table.wake_next(kHome, at(5ms));
  EXPECT_TRUE(node.claim(Lane::second, at(5ms), at(6ms)));
  EXPECT_TRUE(node.begin_turn(at(5ms)));
  EXPECT_FALSE(node.begin_turn(at(30ms)));
}

TEST(AListener, RestsLongerOnlyWhileItIsAlwaysKeptWaiting) {
  ListenerRest rest(400us);
  const auto after_many = [&](Duration wait) {
    for (int turn = 0; turn < 500; ++turn) rest.after(wait);
    return rest.after(wait);
  };
  EXPECT_EQ(after_many(150us), 400us);
  EXPECT_EQ(rest.after(25ms), 400us);
  EXPECT_GT(after_many(500us), 1ms);
  EXPECT_LT(after_many(1s), 2ms);
  EXPECT_EQ(after_many(150us), 400us);
}

}  // namespace
}  // namespace corvane::rig

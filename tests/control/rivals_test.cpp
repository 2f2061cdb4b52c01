// Which of two controllers leads, when no store decides it.
#include "control/leader/rivals.hpp"

#include <gtest/gtest.h>

namespace corvane::control {
namespace {

using State = Rivals::State;

class TwoStores : public testing::Test {
 protected:
  /// Each hears the plant, commits when it should, and hears the others' claims if they `meet`.
  void run_for(Duration span, const std::vector<Rivals*>& running, bool meet = true) {
    for (const LocalTime end = now + span; now < end; now = now + 1ms) {
      for (Rivals* each : running) {
        each->note_node(now);
        each->end_commit();
        each->run(now);
        if (each->wants_commit() && each != deposed) each->begin_commit();
        if (!each->is_urgent() && now.ns % Duration(kStatusReportInterval).count() != 0) continue;
        recorded.push_back(each->claim(now));
        for (Rivals* other : meet ? running : std::vector<Rivals*>{}) other->hear(recorded.back(), now);
      }
    }
  }

  LocalTime now;
  Rivals first{1, 100, false};
  Rivals second{3, 200, false};
  Rivals twin{5, 100, false};
  const Rivals* deposed = nullptr;
  std::vector<proto::Claim> recorded;
};

TEST_F(TwoStores, AWorkingLeaderIsNeverOutbidAndIsSucceededOnlyOnCommand) {
  run_for(1s, {&first});
  second.note_promise(99);
  for (int ms = 0; ms < 5000; ++ms) {
    second.lead();
    run_for(1ms, {&first, &second});
    ASSERT_EQ(first.state(), State::working);
    ASSERT_NE(second.state(), State::working);
  }
  EXPECT_TRUE(first.has_rival(now));
  run_for(30s, {&second});
  EXPECT_EQ(second.state(), State::waiting);
  second.lead();
  run_for(1s, {&second});
  EXPECT_EQ(second.state(), State::working);
}

TEST_F(TwoStores, OfTwoLeadersThatMeetTheLowerPromiseStandsBy) {
  first.note_promise(7);
  second.note_promise(6);
  run_for(1s, {&first, &second}, false);
  run_for(1s, {&first, &second});
  EXPECT_EQ(first.state(), State::working);
  EXPECT_EQ(second.state(), State::standing_by);
}

TEST_F(TwoStores, ACopyOfTheLeadersStoreIsAnotherStore) {
  run_for(1s, {&first});
  run_for(2s, {&first, &twin});
  EXPECT_EQ(first.state(), State::working);
  EXPECT_EQ(twin.state(), State::standing_by);
}

TEST_F(TwoStores, ALeaderThatHasLostTheSameStoreIsNoRival) {
  run_for(1s, {&first});
  deposed = &first;
  run_for(2s, {&first, &twin});
  EXPECT_EQ(twin.state(), State::working);
  EXPECT_FALSE(twin.has_rival(now));
}

TEST_F(TwoStores, ARecordingOfALeaderMakesNobodyStandBy) {
  run_for(10s, {&first});
  for (const proto::Claim& claim : std::exchange(recorded, {})) {
    second.hear(claim, now);
    run_for(200ms, {&second});
    ASSERT_NE(second.state(), State::standing_by);
  }
  EXPECT_EQ(second.state(), State::working);
}

}  // namespace
}  // namespace corvane::control

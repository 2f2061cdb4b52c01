// When findings become alarms, and when they stop being.
#include "alarms/board.hpp"

#include <gtest/gtest.h>

namespace corvane::alarms {
namespace {

class Boards : public testing::Test {
 protected:
  /// Posts the same findings five times a second, and returns what stands at the end.
  std::vector<Alarm> post_for(Duration span, const std::vector<Alarm>& findings) {
    std::vector<Alarm> standing;
    for (const Duration end = now_ + span; now_ < end; now_ += 200ms) standing = board_.post(findings, now_, changes_);
    return standing;
  }

  static Alarm cable(Severity severity) {
    return {.key = "a.up", .cause = Cause::cable_cut, .severity = severity, .links = {1}};
  }

  Board board_;
  Duration now_{};
  std::vector<Change> changes_;
};

TEST_F(Boards, WorseShowsAtOnceAndBetterOnlyWhenItHasLasted) {
  post_for(1s, {cable(Severity::unprotected)});
  EXPECT_EQ(post_for(200ms, {cable(Severity::failing)}).at(0).severity, Severity::failing);
  EXPECT_EQ(post_for(4s, {cable(Severity::unprotected)}).at(0).severity, Severity::failing);
  EXPECT_EQ(post_for(2s, {cable(Severity::unprotected)}).at(0).severity, Severity::unprotected);
}

TEST_F(Boards, AFlappingCableIsRaisedOnce) {
  for (int flap = 0; flap < 10; ++flap) {
    post_for(1s, {cable(Severity::unprotected)});
    EXPECT_EQ(post_for(3s, {}).size(), 1u);
  }
  EXPECT_EQ(changes_.size(), 1u);
}

TEST_F(Boards, ACableAlarmGivesWayAtOnceToTheDeadSwitchThatExplainsIt) {
  post_for(1s, {cable(Severity::unprotected)});
  const std::vector<Alarm> standing = post_for(400ms, {{.key = "a", .cause = Cause::switch_down, .links = {1, 2, 3}}});
  ASSERT_EQ(standing.size(), 1u);
  EXPECT_EQ(standing[0].key, "switch-down a");
}

}  // namespace
}  // namespace corvane::alarms

#include "api/active_scene.hpp"

#include <gtest/gtest.h>

namespace corvane::api {
namespace {

using control::Outcome;
using control::RecallScene;

class ActiveScene : public testing::Test {
 protected:
  void log(Duration time, const control::Action& action, Outcome outcome, std::optional<Duration> at = {}) {
    ++order_;
    const auto* recall = std::get_if<RecallScene>(&action);
    const auto* withdrawal = std::get_if<control::Withdraw>(&action);
    history_.add({.order = order_,
                  .time = ShowTime{} + time,
                  .id = std::to_string(order_),
                  .outcome = outcome,
                  .patched_at = ShowTime{} + at.value_or(time),
                  .recalls = recall ? recall->name : "",
                  .withdraws = withdrawal ? withdrawal->request : ""});
  }
  std::string at(Duration time) const { return history_.active_at(ShowTime{} + time); }

  RecallHistory history_;
  std::uint64_t order_ = 0;
};

TEST_F(ActiveScene, IsTheLastRecallThatWasNotRefused) {
  log(1s, control::SaveScene{"one"}, Outcome::acknowledged);
  EXPECT_EQ(at(2s), "");
  log(2s, RecallScene{"one", true}, Outcome::acknowledged);
  log(3s, RecallScene{"two"}, Outcome::pending);
  EXPECT_EQ(at(4s), "two");
  history_.update({.outcome = Outcome::refused, .order = 3});
  EXPECT_EQ(at(4s), "one");
}

TEST_F(ActiveScene, AnArmedRecallCountsFromItsTimeUnlessItIsWithdrawn) {
  log(1s, RecallScene{"armed"}, Outcome::pending, 10s);
  log(2s, RecallScene{"withdrawn"}, Outcome::superseded, 20s);
  log(3s, RecallScene{"now"}, Outcome::acknowledged);
  log(4s, control::Withdraw{"2"}, Outcome::acknowledged);
  EXPECT_EQ(at(9s), "now");
  EXPECT_EQ(at(30s), "armed");
}

TEST_F(ActiveScene, AResetEndsEveryEarlierRecallWheneverThatWasDue) {
  log(1s, RecallScene{"fired"}, Outcome::acknowledged, 2s);
  log(3s, RecallScene{"ended"}, Outcome::superseded, 10s);
  log(3s, RecallScene{"at-a-rack-that-is-off"}, Outcome::pending, 20s);
  history_.add({.order = ++order_, .time = ShowTime{} + 4s, .id = "reset", .recalls = "\n"});
  for (const Duration time : {5s, 15s, 25s}) EXPECT_EQ(at(time), "");
  history_.update({.outcome = Outcome::unavailable, .order = order_});
  EXPECT_EQ(at(5s), "fired");
}

TEST_F(ActiveScene, OutlastsAShowTimeThatBeginsAgain) {
  log(100s, RecallScene{"friday"}, Outcome::acknowledged);
  EXPECT_EQ(at(1s), "friday");
  log(2s, RecallScene{"saturday"}, Outcome::acknowledged);
  EXPECT_EQ(at(200s), "saturday");
}

}  // namespace
}  // namespace corvane::api

// What counts as a sign of life.
#include "control/leader/status_cache.hpp"

#include <gtest/gtest.h>

namespace corvane::control {
namespace {

TEST(StatusCache, AReplayedStatusReportDoesNotMakeASilentNodeLookAlive) {
  const auto at = [](Duration span) { return LocalTime{} + span; };
  StatusCache board;
  board.pin(3, Leg::red, {.life = 7, .sequence = 50}, at(0s));
  board.pin(3, Leg::red, {.life = 9, .sequence = 1}, at(1s));
  board.pin(3, Leg::blue, {.life = 9, .sequence = 1}, at(2s));
  board.pin(3, Leg::red, {.life = 9, .sequence = 1}, at(3s));
  board.pin(3, Leg::red, {.life = 7, .sequence = 51}, at(4s));
  EXPECT_EQ(board.list(3, at(5s)).at(0).age, (PerLeg<Duration>{4s, 3s}));
}

TEST(StatusCache, AReplayFromAnUnknownLifeDoesNotSilenceALivingNodeForGood) {
  StatusCache board;
  board.pin(3, Leg::red, {.life = 9, .sequence = 100}, {});
  board.pin(3, Leg::red, {.life = 7, .sequence = 50}, {});
  for (const std::uint64_t sequence : {101, 102, 103}) board.pin(3, Leg::red, {.life = 9, .sequence = sequence}, {});
  EXPECT_EQ(board.list(3, {}).at(0).report.life, 9);
}

}  // namespace
}  // namespace corvane::control

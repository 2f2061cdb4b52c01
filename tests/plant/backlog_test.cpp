// A switch that wakes from a freeze must not harm the streams that never crossed it.
#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

TEST(Backlog, AThawedSwitchDoesNotHoldUpOtherStreamsWithDeadAudio) {
  const Rehearsal run("shows/club.toml", R"(
    duration = "12s"
    event = [
      { at = "4s", do = "cut", role = "uplink", network = "blue" },
      { at = "5s", for = "6.0007s", do = "freeze", node = "field-red" },
    ])");
  EXPECT_TRUE(run.holds({checker::Promise::play, checker::Promise::gaps}));
  EXPECT_LT(run.report().media.latency_needed->max, 1200us);
}

}  // namespace
}  // namespace corvane::test

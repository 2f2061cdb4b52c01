// A guest's feed from another clock in a whole plant, and what the checker holds it to.
#include <fmt/format.h>

#include "physics/feed_tones.hpp"
#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using checker::Promise;

std::string plant(std::string_view red, std::string_view blue, std::string_view more = "") {
  return fmt::format(R"(
name = "Feed"
switch = [{{ name = "core" }}]
grandmaster = [{{ name = "gm", switch = "core" }}]
wall = [{{ name = "truck", switch = "core" }}]
device = [{{ name = ["desk", "left", "right"], kind = "amplifier", switch = "core", outputs = 2 }}]
route = [{{ stream = "mix", to = ["left", "right"] }}]
[[stream]]
name = "mix"
from = "desk"
{}
sdp = """
v=0
o=- 1 0 IN IP4 10.1.200.1
s=truck
t=0 0
a=group:DUP a b
m=audio 5004 RTP/AVP 96
c=IN IP4 {}
a=rtpmap:96 L24/48000/2
a=mid:a
m=audio 5004 RTP/AVP 96
c=IN IP4 {}
a=rtpmap:96 L24/48000/2
a=mid:b
"""
)",
                     more, red, blue);
}

constexpr char kCuts[] = R"(
duration = "9s"
event = [{ at = "4s", for = "2s", do = "cut", link = "truck.red" }, { at = "7s", do = "cut", link = "truck.blue" }]
)";

TEST(AFeedFromAnotherClock, PlaysInStepOnTwoArraysThroughEitherLegsCut) {
  const Rehearsal night(plant("239.61.0.1", "239.62.0.1"), kCuts);
  EXPECT_TRUE(night.holds({Promise::play, Promise::align}));
  EXPECT_GT(night.report().media.packets_played, 2 * 7000u);
  for (const auto& gap : night.facts<media::Gap>("left"))
    EXPECT_LT(media::time_of({(gap.first + gap.packets) * 48}), night.show().start + 2s);
}

TEST(AFeedFromAnotherClock, MayComeByUnicast) {
  const show::Show show = load_show(plant("239.61.0.1", "239.62.0.1"));
  const int host = 1 + static_cast<int>(show.streams[0].sender);
  const Rehearsal night(plant(fmt::format("10.1.0.{}", host), fmt::format("10.2.0.{}", host)), kCuts);
  EXPECT_TRUE(night.holds({Promise::play, Promise::align}));
  EXPECT_GT(night.report().media.packets_played, 2 * 7000u);
}

TEST(AFeedFromAnotherClock, IsOwedAgainSoonAfterEitherOfItsEndsRestarts) {
  const Rehearsal night(plant("239.61.0.1", "239.62.0.1"), R"(
duration = "13s"
event = [{ at = "3s", for = "1s", do = "power-off", node = "truck" }, { at = "7s", for = "1s", do = "power-off", node = "desk" }]
)");
  EXPECT_TRUE(night.holds({Promise::play, Promise::gaps}));
  EXPECT_GT(night.report().media.packets_played, 2 * 7000u);
}

TEST(TheChecker, HoldsAFeedToThePromisedSkewWhateverItsBuffer) {
  const Rehearsal night(plant("239.61.0.1", "239.62.0.1", "buffer = \"2ms\""), R"(
duration = "5s"
[[event]]
at = "3s"
for = "1s"
do = "delay"
by = "2ms"
traffic = "audio"
link = ["truck.*", "desk.*"]
)");
  EXPECT_EQ(night.report().verdict(Promise::play), checker::Verdict::broken);
}

TEST(TheChecker, ExcusesAFeedThatNobodySends) {
  const Rehearsal night(plant("10.1.0.200", "10.2.0.200"), "duration = \"3s\"");
  EXPECT_TRUE(night.holds());
  EXPECT_TRUE(night.report().excused.contains("lost-feed"));
}

TEST(TheChecker, OwesNoSoundFromAFeedWhoseSenderIsNeverOn) {
  const Rehearsal night(plant("239.61.0.1", "239.62.0.1"), R"(
duration = "6s"
event = [{ at = "0s", do = "power-off", node = "truck" }]
)");
  EXPECT_TRUE(night.holds());
}

TEST(TheChecker, CatchesAFeedThatArrivesAndNeverPlays) {
  const Rehearsal night(plant("239.61.0.1", "239.62.0.1"), R"(
duration = "8s"
event = [{ at = "0s", do = "power-off", node = "gm" }, { at = "0s", for = "2s", do = "power-off", node = "truck" }]
)");
  ASSERT_FALSE(night.report()[Promise::play].first.empty());
  EXPECT_TRUE(night.report()[Promise::play].first.front().what.starts_with("never played"));
}

TEST(TheChecker, HearsASlipASwapOrSilenceInAFeedsTones) {
  std::vector<std::uint8_t> sound(50 * 6);
  for (std::int64_t first = 0; first < 48; ++first) {
    physics::render_tones(first, 2, 3, sound);
    EXPECT_TRUE(physics::are_tones(2, sound));
    EXPECT_FALSE(physics::are_tones(2, Bytes(sound).subspan(3, 49 * 6)));
    physics::render_tones(first + 3, 2, 3, MutableBytes(sound).subspan(2 * 6));
    EXPECT_FALSE(physics::are_tones(2, sound));
  }
  EXPECT_FALSE(physics::are_tones(2, std::vector<std::uint8_t>(50 * 6)));
}

}  // namespace
}  // namespace corvane::test

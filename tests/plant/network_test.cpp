// The switches under a whole plant. Most of these cut blue's media, so that red has to be perfect by itself.
#include <fmt/core.h>

#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using checker::Promise;
using evidence::PortCounters;

/// Red is a chain of eight switches with its root in the middle. Blue is a star. Streams cross in both directions.
constexpr const char* kShow = R"(
name = "Chain and star"
switch = [
  { name = "r4", network = "red" },
  { name = ["r3", "r2", "r1"], network = "red", uplink = ["r4", "r3", "r2"] },
  { name = ["r5", "r6", "r7", "r8"], network = "red", uplink = ["r4", "r5", "r6", "r7"] },
  { name = "hub", network = "blue" },
  { name = ["b1", "b2", "b3"], network = "blue", uplink = "hub" },
]
grandmaster = [{ name = "gm", red = "r4", blue = "b3" }]
device = [
  { name = "west", kind = "console", red = "r1", blue = "b1", outputs = 16 },
  { name = "east", kind = "console", red = "r8", blue = "b2", outputs = 16 },
  { name = "middle", kind = "console", red = "r5", blue = "hub", outputs = 16 },
  { name = "bystander", kind = "amplifier", red = "r3", blue = "b3", outputs = 2 },
  { name = "screen", kind = "led-processor", red = "r6", blue = "b1", outputs = 1 },
]
stream = [
  { name = "eastward", from = "west", channels = 8 },
  { name = "westward", from = "east", channels = 3 },
  { name = "unheard", from = "west" },
  { name = "view", from = "middle", picture = "128x72", rate = 25 },
]
route = [
  { stream = "eastward", to = ["east", "middle", "west"] },
  { stream = "westward", to = ["west", "middle"] },
  { stream = "view", to = "screen" },
]
)";

constexpr const char* kOnlyRed =
    R"({ at = "10s", do = "cut", role = "sender", network = "blue", direction = "up", traffic = "media" })";

std::string scenario(const std::string& events) { return fmt::format("duration = \"20s\"\nevent = [{}]", events); }
std::string on_red_alone(const std::string& events) { return scenario(fmt::format("{}, {}", kOnlyRed, events)); }

PortCounters last_counters(const Rehearsal& run, const std::string& node, PortId port) {
  PortCounters last;
  for (const auto& counters : run.facts<PortCounters>(node)) {
    if (counters.port == port) last = counters;
  }
  return last;
}

std::uint64_t harmed(const Rehearsal& run, const std::string& node, evidence::Harm harm) {
  std::uint64_t packets = 0;
  for (const auto& each : run.facts<evidence::Harmed>(node)) packets += each.harm == harm ? each.packets : 0;
  return packets;
}

void expect_flawless(const Rehearsal& run) {
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_EQ(run.report().media.gaps_true, 0);
}

TEST(Network, EitherTreeAloneCarriesEveryStream) {
  for (const char* cut : {"red", "blue"}) {
    const std::string event = R"(at = "10s", do = "cut", role = "sender", direction = "up", traffic = "media")";
    expect_flawless(Rehearsal(kShow, scenario(fmt::format("{{ {}, network = \"{}\" }}", event, cut))));
  }
}

TEST(Network, StreamsGoOnlyWhereTheyAreWanted) {
  const Rehearsal run(kShow, scenario(""));
  for (const char* device : {"west", "east", "middle", "bystander", "screen"}) {
    for (const Leg leg : kLegs) EXPECT_EQ(last_counters(run, device, port_of(leg)).unwanted, 0) << device;
  }
  EXPECT_GT(last_counters(run, "r1", 1).unwanted, 10'000) << "the stream with no route ends at its first switch";
  EXPECT_EQ(last_counters(run, "r2", 1).unwanted, 0);
}

TEST(Network, ARestartedSwitchCarriesItsStreamsAgainWithinTenMilliseconds) {
  const Rehearsal run(kShow, on_red_alone(R"({ at = "12s", for = "3s", do = "power-off", node = "r2" })"));
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  constexpr int kRoutesAcrossIt = 3;
  EXPECT_NEAR(run.report().media.gaps_true, kRoutesAcrossIt * 3'005, kRoutesAcrossIt * 5);
}

TEST(Network, LosingAllIgmpCostsNoPacket) {
  expect_flawless(Rehearsal(kShow, on_red_alone(R"({ at = "10s", do = "cut", link = "*", traffic = "control" })")));
}

TEST(Network, JunkAtThriceTheLineRateOverflowsAndIsCountedButCostsNoPacket) {
  const Rehearsal run(kShow, on_red_alone(R"(
      { at = "12s", for = "1s", do = "flood", link = ["east.red", "r6.up"], load = 3, burst = 400 })"));
  expect_flawless(run);
  constexpr double kFullFramesInASecond = 1e9 / 8 / 1538;
  EXPECT_NEAR(last_counters(run, "r8", 1).overflowed, 2 * kFullFramesInASecond, 0.5 * kFullFramesInASecond);
}

TEST(Network, AFloodOfVideoCostsPicturesAndNeverAudio) {
  const Rehearsal run(kShow, on_red_alone(R"(
      { at = "12s", for = "1s", do = "flood", link = "r6.up", traffic = "video", load = 3 })"));
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_FALSE(run.facts<media::Gap>("screen").empty());
  for (const char* device : {"west", "east", "middle"}) EXPECT_TRUE(run.facts<media::Gap>(device).empty()) << device;
}

TEST(Network, EveryCorruptFrameIsCountedAtTheNextHopAndGoesNoFurther) {
  const Rehearsal run(kShow,
                      scenario(R"({ at = "12s", for = "5s", do = "corrupt", link = "r7.up", direction = "down", )"
                               R"(traffic = "media", share = 0.5 })"));
  expect_flawless(run);
  EXPECT_GT(harmed(run, "r6", evidence::Harm::corrupted), 2'000);
  EXPECT_EQ(last_counters(run, "r7", 0).malformed, harmed(run, "r6", evidence::Harm::corrupted));
  EXPECT_EQ(last_counters(run, "r8", 0).malformed, 0);
}

}  // namespace
}  // namespace corvane::test

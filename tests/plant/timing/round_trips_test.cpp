// Each link's round trip outlives the power at both its ends. One that grew meanwhile waits for the crew's word.
#include <fmt/core.h>

#include "plant/timing/witness.hpp"
#include "worlds/assemble.hpp"

namespace corvane::test {
namespace {

using enum audit::Promise;

/// Both trunks grow by 6 µs, one way or both, while all four switches are off. `more` are further events.
std::string grown_unobserved(std::string_view direction, std::string_view more = {}) {
  return fmt::format(R"(
    duration = "45s"
    event = [
      {{ at = "6s", for = "2s", do = "power-off", role = "switch" }},
      {{ at = "7s", do = "delay", link = "far-*.up", traffic = "timing", by = "6us" {} }},
      {}
    ])",
                     direction, more);
}

constexpr auto kOneWay = R"(, direction = "down")";
constexpr auto kAccept = R"({ at = "20s", do = "accept-cable", node = ["far-red", "far-blue"], port = 0 },)";

TEST(ARoundTripThatGrewUnobserved, IsNotTrusted) {
  for (const char* direction : {kOneWay, ""}) {
    const Rehearsal run(kTwoRooms, grown_unobserved(direction));
    EXPECT_TRUE(run.holds({time})) << direction;
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << direction;
    EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 12s, 45s)) << direction;
    EXPECT_TRUE(stayed(run, "near-1", LockState::locked, 12s, 45s)) << direction;
  }
}

TEST(ARoundTripThatGrewUnobserved, IsNotTrustedWhileEitherEndHasKeptItsDisk) {
  for (const char* emptied : {"near-*", "far-*"}) {
    const Rehearsal run(
        kTwoRooms,
        grown_unobserved(
            kOneWay, fmt::format(R"({{ at = "7.5s", do = "power-on", role = "switch", node = "{}", disk = "empty" }})",
                                 emptied)));
    EXPECT_TRUE(run.holds({time})) << emptied;
    EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 12s, 45s)) << emptied;
  }
}

TEST(AnAcceptedRoundTrip, IsTrustedAtBothEndsAndAfterAnotherPowerCut) {
  const Rehearsal run(kTwoRooms, grown_unobserved("", kAccept + std::string(R"(
    { at = "35s", for = "1s", do = "power-off", role = "switch" })")));
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 12s, 20s));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 22s, 34s));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 41s, 45s));
}

TEST(AnAcceptedRoundTrip, ThatIsReallyADelayOneWayExcusesItsOwnError) {
  const Rehearsal run(kTwoRooms, grown_unobserved(kOneWay, kAccept));
  EXPECT_GT(run.report().clocks.spread, 2us);
  EXPECT_TRUE(run.holds({time}));
}

TEST(AcceptingACable, ThatHasNotGrownCostsNoLock) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "12s"
    event = [{ at = "8s", do = "accept-cable", node = "*" }])");
  for (const std::string& amplifier : kAmplifiers) EXPECT_TRUE(stayed(run, amplifier, LockState::locked, 4s, 12s));
}

TEST(ANewVenue, ForgetsEveryRoundTrip) {
  std::map<NodeId, int> lives;
  worlds::RunOptions options{.threads = 1};
  show::Show moved = load_show("venue = \"the next town\"\n" + kTwoRooms);
  for (show::Link& link : moved.links) link.length_m += 6e-6 / show::kSecondsPerMetre;
  options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& platform,
                         platform::Ports& ports, routing::Desk** desk) {
    return worlds::assemble_node(++lives[node] == 1 ? show : moved, node, platform, ports, desk);
  };
  const Rehearsal run(load_show(kTwoRooms), R"(
    duration = "16s"
    event = [
      { at = "6s", for = "2s", do = "power-off", node = "*" },
      { at = "7s", do = "delay", link = "*", traffic = "timing", by = "6us" },
    ])",
                      options);
  for (const std::string& amplifier : kAmplifiers) EXPECT_TRUE(stayed(run, amplifier, LockState::locked, 13s, 16s));
}

}  // namespace
}  // namespace corvane::test

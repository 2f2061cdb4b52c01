// Each link's round trip outlives the power at both its ends. One that grew meanwhile waits for the crew's word.
#include <fmt/core.h>

#include <fstream>
#include <list>

#include "assembly/assemble.hpp"
#include "control/show/show_client.hpp"
#include "control/stored.hpp"
#include "fabric/switch_store.hpp"
#include "plant/timing/witness.hpp"
#include "timing/settings.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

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

TEST(AcceptingACable, DoesNotCoverADelayThatComesLater) {
  // The far end is away at the order, away since the switches restarted, or goes just after the order.
  for (const char* away : {R"({ at = "4s", for = "5s", do = "power-off", node = "far-1" })",
                           R"({ at = "4s", for = "5s", do = "power-off", node = "far-1" },
                              { at = "4.5s", for = "100ms", do = "power-off", node = "far-{red,blue}" })",
                           R"({ at = "0s", for = "7s", do = "delay", node = "far-1", by = "1us" },
                              { at = "6.001s", for = "3s", do = "power-off", node = "far-1" })"}) {
    const Rehearsal run(kTwoRooms, fmt::format(R"(
      duration = "14s"
      event = [
        {},
        {{ at = "6s", do = "accept-cable", node = "far-{{red,blue}}" }},
        {{ at = "8s", do = "delay", node = "far-1", direction = "down", by = "10us" }},
      ])",
                                               away));
    EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 12s, 14s)) << away;
  }
}

TEST(ANewVenue, ForgetsEveryRoundTrip) {
  std::map<NodeId, int> lives;
  worlds::RunOptions options{.threads = 1};
  show::Show moved = load_show("venue = \"the next town\"\n" + kTwoRooms);
  for (show::Link& link : moved.links) link.length_m += 6e-6 / show::kSecondsPerMetre;
  options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& platform,
                         platform::Ports& ports, control::ControllerApi** desk) {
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

/// At each of its power-ups, far-1 starts from the next of `files`.
Rehearsal with_files(const show::Show& plant, const std::string& scenario, const std::vector<show::Show>& files) {
  std::size_t lives = 0;
  worlds::RunOptions options{.threads = 1};
  options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& platform,
                         platform::Ports& ports, control::ControllerApi** desk) {
    return worlds::assemble_node(show.nodes[node].name == "far-1" ? files.at(lives++) : show, node, platform, ports,
                                 desk);
  };
  return {plant, scenario, options};
}

/// The show as a crew would write it that allows for 6 km more than any of its cables has.
show::Show overstated(show::Show show) {
  for (show::Link& link : show.links) link.length_m += 6000;
  return show;
}

TEST(ARoundTripThatTheCableCannotHave, IsNotBelievedThoughItWasNeverShorter) {
  for (const char* where : {R"(node = "far-1")", R"(link = "far-*.up")"}) {
    for (const char* by : {"1500ns", "50us"}) {
      const Rehearsal run(kTwoRooms, fmt::format(R"(
        duration = "10s"
        event = [{{ at = "0s", do = "delay", {}, direction = "down", by = "{}" }}])",
                                                 where, by));
      EXPECT_TRUE(run.holds({time})) << where << by;
      EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << where << by;
      EXPECT_NE(status_at(run, "far-1", 9s).state, LockState::locked) << where << by;
      EXPECT_TRUE(stayed(run, "near-1", LockState::locked, 5s, 10s)) << where << by;
    }
  }
}

TEST(ARoundTripThatTheCableCannotHave, IsBelievedOnceTheCrewAcceptsIt) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "12s"
    event = [{ at = "0s", do = "delay", node = "far-1", by = "3us" }, { at = "6s", do = "accept-cable", node = "far-1" }])");
  EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 4s, 6s));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 8s, 12s));
}

TEST(ARoundTripThatTheCableCannotHave, CostsNoLockOverTheOtherLegHoweverLongItIs) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const Rehearsal run(kTwoRooms, R"(
      duration = "6s"
      event = [{ at = "0s", do = "delay", link = "*-?.blue", traffic = "timing", direction = "down", by = "100ms" }])",
                        seed);
    for (const std::string& amplifier : kAmplifiers)
      EXPECT_TRUE(stayed(run, amplifier, LockState::locked, 4s, 6s)) << amplifier << " with seed " << seed;
  }
}

TEST(ANetworkOfUndescribedTransparentClocks, HidesNoDelayAndLocksOverALongWayOnceThatIsAccepted) {
  const Rehearsal run(R"(
    defaults.switch.ptp = "transparent"
    grandmaster = [{ name = "gm", link = { length_m = 300 } }]
    device = [{ name = ["near", "far", "delayed", "slightly-delayed"], kind = "amplifier" }])",
                      R"(
    duration = "9s"
    event = [
      { at = "0s", do = "delay", node = "far", by = "15us" },
      { at = "0s", do = "delay", node = "delayed", direction = "down", by = "50us" },
      { at = "0s", do = "delay", node = "slightly-delayed", direction = "down", by = "30us" },
      { at = "4s", do = "accept-cable", node = "far" },
    ])");
  EXPECT_EQ(run.report().verdict(time), checker::Verdict::held);
  EXPECT_TRUE(stayed(run, "near", LockState::locked, 3s, 9s));
  EXPECT_TRUE(stayed(run, "far", LockState::locked, 6s, 9s));
}

const std::string kWithController =
    "name = 'Tour'\ncontroller = [{ name = 'controller', switch = 'near' }]\n" + kTwoRooms;

TEST(ANewVenue, DoesNotAcceptADelayBothWaysThatCameAtTheLastOne) {
  const evidence::Scratch folder;
  const std::string saturday = folder.path() / "saturday.toml";
  std::ofstream(saturday) << "latency = '4ms'\nvenue = 'Saturday'\n" << kWithController;
  const Rehearsal run(load_show(kWithController, 4ms), fmt::format(R"(
    duration = "12s"
    event = [{{ at = "4s", do = "delay", link = "far-*.up", by = "50us" }}, {{ at = "6s", do = "apply-show", file = "{}" }}])",
                                                                   saturday));
  EXPECT_TRUE(never_locked(run, "far-1", 5500ms, 12s));
  EXPECT_LT(spread(run, kAmplifiers, 11s), 1us);
}

TEST(ACableOfNoStatedLength, MayBeAHundredMetresLongOnceItIsAccepted) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "9s"
    event = [
      { at = "0s", do = "delay", link = ["far-1.*", "gm-*"], by = "440ns" },
      { at = "4s", do = "accept-cable", node = ["far-1", "gm-*"] },
    ])");
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 6s, 9s));
}

TEST(ACableOfNoStatedLength, HidesNoDelayOneWayThatCouldAddUpWithOthers) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "6s"
    event = [
      { at = "0s", do = "delay", node = "near-1", direction = "down", by = "850ns" },
      { at = "0s", do = "delay", node = "near-2", direction = "up", by = "850ns" },
    ])");
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
  for (const char* node : {"near-1", "near-2"}) EXPECT_TRUE(stayed(run, node, LockState::holdover, 3s, 6s)) << node;
  EXPECT_TRUE(stayed(run, "near-3", LockState::locked, 3s, 6s));
}

const std::string kThreeMicrosecondsOneWay = R"(
  duration = "6s"
  event = [{ at = "0s", do = "delay", node = "far-1", direction = "down", by = "3us" }])";

TEST(ADelayOneWayFromPowerUp, DoesNotHideInTheAllowanceForKernelStamps) {
  const Rehearsal run(silenced(load_show(kTwoRooms)), kThreeMicrosecondsOneWay, {.stamps = physics::Stamps::kernel});
  EXPECT_TRUE(run.holds({time}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 4s, 6s));
}

TEST(ADelayOneWayFromPowerUp, DoesNotHideInWhatAQuickKernelLeavesOfThatAllowance) {
  for (const char* by : {"500ns", "1000ns", "1100ns"}) {
    const Rehearsal run(silenced(load_show(kTwoRooms)),
                        fmt::format(R"(
      duration = "12s"
      event = [
        {{ at = "0s", do = "delay", node = "near-1", direction = "down", by = "{0}" }},
        {{ at = "0s", do = "delay", node = "near-2", direction = "up", by = "{0}" }},
      ])",
                                    by),
                        {.stamps = physics::Stamps::kernel});
    EXPECT_TRUE(run.holds({time})) << by;
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << by;
    EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 5s, 12s)) << by;
  }
}

TEST(ADelayOneWayFromPowerUp, GivesNoFalseLockUnderAnyFilter) {
  for (const std::string filter : {"lucky", "none"}) {
    const Rehearsal run(silenced(load_show("delay_filter = '" + filter + "'\n" + kTwoRooms)), kThreeMicrosecondsOneWay);
    EXPECT_TRUE(run.holds({time})) << filter;
  }
}

TEST(AChainOfCables, HidesNoDelayOneWayThatIsWithinEachOnesNoise) {
  const Rehearsal run(silenced(load_show("shows/towers.toml")), R"(
    duration = "10s"
    event = [{ at = "0s", do = "delay", link = "*", traffic = "timing", direction = "down", by = "120ns" }])");
  const Duration error = abs(offset(run, "amp-10-01", 9s) - offset(run, "gm-main", 9s));
  EXPECT_GT(error, 500ns);
  EXPECT_GT(status_at(run, "amp-10-01", 9s).bound, error);
}

TEST(ANewVenue, StillHoldsEveryCableToItsLengthEvenOneThatWasAcceptedAtTheLast) {
  const show::Show friday = load_show("surveyed = true\n" + kTwoRooms);
  const show::Show saturday = load_show("surveyed = true\nvenue = 'Saturday'\n" + kTwoRooms);
  const Rehearsal run = with_files(friday, R"(
    duration = "20s"
    event = [
      { at = "0s", for = "9s", do = "delay", node = "far-1", by = "3us" },
      { at = "3s", do = "accept-cable", node = "far-1" },
      { at = "8s", for = "2s", do = "power-off", node = "far-1" },
      { at = "9s", do = "delay", node = "far-1", direction = "down", by = "6us" },
    ])",
                                   {friday, saturday});
  EXPECT_TRUE(run.holds({time}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 14s, 20s));
}

// Its own files allow for the delay, so only its switches' memory can tell.
TEST(ABoxWithAnotherVenuesFile, LeavesItsSwitchesMemoryOfABadCableAlone) {
  const show::Show plant = load_show(kTwoRooms);
  const Rehearsal run = with_files(plant, R"(
    duration = "20s"
    event = [
      { at = "5s", do = "delay", node = "far-1", direction = "down", by = "6us" },
      { at = "7s", for = "1s", do = "power-off", node = "far-1" },
      { at = "12s", for = "1s", do = "power-off", node = "far-1" },
    ])",
                                   {plant, load_show("venue = 'last week'\n" + kTwoRooms), overstated(plant)});
  EXPECT_TRUE(run.holds({time}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 16s, 20s));
}

TEST(ABoxWithAnotherVenuesFile, DoubtsARoundTripThatItsSwitchesHaveSeenShorter) {
  const show::Show plant = load_show(kTwoRooms);
  const Rehearsal run = with_files(plant, R"(
    duration = "14s"
    event = [
      { at = "5s", do = "delay", node = "far-1", direction = "down", by = "6us" },
      { at = "7s", for = "1s", do = "power-off", node = "far-1", disk = "empty" },
    ])",
                                   {plant, overstated(load_show("venue = 'last week'\n" + kTwoRooms))});
  EXPECT_TRUE(run.holds({time}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 11s, 14s));
}

/// The red trunk is 50 µs slower one way until `until`, which its declared length allows. Blue dies at 6 s.
Rehearsal with_a_convicted_leg(std::string_view until, std::string_view more = {}) {
  const show::Show plant = load_show(kTwoRooms);
  const show::Show told = overstated(plant);
  worlds::RunOptions options{.threads = 1};
  options.assemble = [&](const show::Show&, NodeId node, const platform::Platform& platform, platform::Ports& ports,
                         control::ControllerApi** desk) {
    return worlds::assemble_node(told, node, platform, ports, desk);
  };
  return {plant,
          fmt::format(R"(
    duration = "25s"
    event = [
      {{ at = "0s", for = "{}", do = "delay", link = "far-red.up", direction = "down", by = "50us" }},
      {{ at = "6s", do = "power-off", role = "switch", network = "blue" }},
      {}
    ])",
                      until, more),
          options};
}

TEST(ALegThatWasProvedWrong, GivesNoLockWhenItIsAloneNorAfterARestart) {
  const Rehearsal run = with_a_convicted_leg("1h", R"({ at = "15s", for = "1s", do = "power-off", node = "far-1" })");
  EXPECT_EQ(run.report().verdict(time), checker::Verdict::held);
  for (const char* node : {"far-1", "far-2"}) EXPECT_TRUE(stayed(run, node, LockState::unlocked, 17s, 25s)) << node;
}

TEST(ALegThatWasProvedWrong, GivesALockAgainWhenItsDelayEnds) {
  const Rehearsal run = with_a_convicted_leg("12s");
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 18s, 25s));
}

}  // namespace
}  // namespace corvane::test

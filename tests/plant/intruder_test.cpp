// Hostile junk on one network costs no gap, no wrong sample, no lock and no acknowledgement.
#include "plant/intruder.hpp"

#include "plant/rehearsal.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::test {
namespace {

using checker::Promise;

constexpr auto kHall = R"(
  switch = [{ name = "core" }, { name = "field", uplink = "core" }, { name = "foyer", uplink = "field" }]
  grandmaster = [{ name = "gm-{1..2}", switch = "core" }]
  controller = [{ name = "controller", switch = "core" }]
  wall = [{ name = "wall", switch = "field" }]
  device = [{ name = "desk", kind = "console", switch = "core" },
            { name = "spare", kind = "amplifier", switch = "field" },
            { name = "amp-{1..6}", kind = "amplifier", switch = ["core", "field", "foyer"], outputs = 4 }]
  stream = [{ name = "mix-{1..12}", from = "desk" }]
  route = [{ stream = "mix-1", to = ["amp-*", "spare"] }])";

constexpr auto kEdits = R"(
  duration = "9s"
  event = [{ at = "5s", every = "250ms", until = "8s", do = "edit-routes", node = "amp-*", edits = 2 }])";

struct Raid {
  const char* name;
  std::vector<Attack> attacks;
};

void PrintTo(const Raid& raid, std::ostream* out) { *out << raid.name; }

class Intrusion : public testing::TestWithParam<Raid> {
 protected:
  void expect_no_harm_from(const std::string& place, bool has_keys) {
    worlds::RunOptions options;
    if (has_keys) options.keys = {"", {control::KeyGeneration::of_show(1, control::derive_key({}, "a secret"))}};
    options.assemble = [&](const show::Show& show, NodeId node, const platform::Platform& platform,
                           platform::Ports& ports, control::ControllerApi** desk) -> std::unique_ptr<platform::Node> {
      auto rightful = worlds::assemble_node(show, node, platform, ports, desk);
      if (show.nodes[node].name != place) return rightful;
      return std::make_unique<Intruder>(show, node, GetParam().attacks, 4s, platform, ports, std::move(rightful));
    };
    const Rehearsal run(load_show(kHall), kEdits, options);
    EXPECT_TRUE(run.holds({Promise::play, Promise::time, Promise::status, Promise::ack}));
    EXPECT_EQ(run.report().media.gaps_true, 0);

    const auto replies = run.facts<evidence::Replied>("controller");
    EXPECT_EQ(std::ranges::count(replies, control::Outcome::acknowledged, &evidence::Replied::outcome), 24);
    EXPECT_LT(run.report().route_ack.value().max, 100ms);
    for (const auto& status : run.facts<timing::ClockStatus>("amp-2")) {
      ASSERT_TRUE(status.when < TrueTime{} + 4s || status.state == timing::LockState::locked);
    }
  }
};

TEST_P(Intrusion, FromAWallSocketDoesNoHarmEvenToAShowWithoutAKey) { expect_no_harm_from("wall", false); }

TEST_P(Intrusion, FromADevicesOwnCableDoesNoHarm) { expect_no_harm_from("spare", true); }

INSTANTIATE_TEST_SUITE_P(By, Intrusion,
                         testing::Values(Raid{"Media", {Attack::media}}, Raid{"Time", {Attack::time}},
                                         Raid{"Membership", {Attack::membership}}, Raid{"Control", {Attack::control}},
                                         Raid{"Broadcast", {Attack::broadcast}},
                                         Raid{"AllAtOnce",
                                              {Attack::media, Attack::time, Attack::membership, Attack::control,
                                               Attack::broadcast}}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace corvane::test

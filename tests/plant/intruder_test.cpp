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

worlds::RunOptions with_intruder(const std::string& place, const std::vector<Attack>& attacks, bool has_keys) {
  worlds::RunOptions options;
  if (has_keys) options.keys = {"", {control::KeyGeneration::of_show(1, control::derive_key({}, "a secret"))}};
  options.assemble = [=](const show::Show& show, NodeId node, const platform::Platform& platform,
                         platform::Ports& ports, control::ControllerApi** desk) -> std::unique_ptr<platform::Node> {
    auto rightful = worlds::assemble_node(show, node, platform, ports, desk);
    if (show.nodes[node].name != place) return rightful;
    return std::make_unique<Intruder>(show, node, attacks, 4s, platform, ports, std::move(rightful));
  };
  return options;
}

class Intrusion : public testing::TestWithParam<Raid> {
 protected:
  void expect_no_harm_from(const std::string& place, bool has_keys) {
    const Rehearsal run(load_show(kHall), kEdits, with_intruder(place, GetParam().attacks, has_keys));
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

show::Show stock_hall(const std::string& keys = "") { return load_show("election = 'stock'" + (kHall + keys)); }

bool is_guest_followed(const show::Show& show, const worlds::RunOptions& options) {
  const Rehearsal run(show, kEdits, options);
  return std::ranges::count(run.facts<timing::ClockStatus>("amp-2"), Intruder::kIdentity,
                            &timing::ClockStatus::grandmaster) > 0;
}

TEST(AnIntruder, WithNoKeyLeadsAPlantWithKeysOnlyFromASocketThatWelcomesItsClock) {
  const auto guest = [](bool has_keys) { return with_intruder("wall", {Attack::stock_time}, has_keys); };
  EXPECT_FALSE(is_guest_followed(load_show(kHall), guest(true)));
  EXPECT_FALSE(is_guest_followed(stock_hall(), guest(true)));
  EXPECT_TRUE(is_guest_followed(stock_hall("\ndefaults.wall.refuse_clock = false"), guest(true)));
  EXPECT_TRUE(is_guest_followed(stock_hall(), guest(false)));
}

TEST(AGuestsClock, GoesOnLeadingAShowThatWasStoredWithItThoughTheSwitchesReadTheFileAfresh) {
  worlds::RunOptions options = with_intruder("wall", {Attack::stock_time}, true);
  show::Show stored = stock_hall();
  for (show::Node& node : stored.nodes) node.guest_clock = show::GuestClock::inherited;
  options.assemble = [&stored, assemble = options.assemble](const show::Show& file, NodeId node, auto&&... rest) {
    return assemble(file.nodes[node].role == show::Role::controller ? stored : file, node, rest...);
  };
  EXPECT_TRUE(is_guest_followed(stock_hall(), options));
}

// tests/bugs/guests-joins-fill-a-trunk
TEST(AnIntruder, DISABLED_WhoJoinsEveryStreamLeavesRoomOnTheTrunk) {
  constexpr auto kThinTrunk = R"(
    switch = [{ name = "core" }, { name = "field", uplink = "core", link = { rate = "100M" } }]
    grandmaster = [{ name = "gm", switch = "core" }]
    wall = [{ name = "wall", switch = "field" }]
    device = [{ name = "desk", kind = "console", switch = "core" },
              { name = "amp", kind = "amplifier", switch = "field", outputs = 16 }]
    stream = [{ name = "mix-{1..16}", from = "desk", channels = 8 }]
    route = [{ stream = "mix-1", to = "amp", output = 1 }, { stream = "mix-16", to = "amp", output = 9 }])";
  const auto gaps = [&](const std::vector<Attack>& attacks) {
    constexpr auto kNoBlue = R"(duration = "6s"
      event = [{ at = "3s", do = "cut", link = "field-blue.up" }])";
    return Rehearsal(load_show(kThinTrunk), kNoBlue, with_intruder("wall", attacks, true)).report().media.gaps_true;
  };
  CORVANE_ASSERT(gaps({}) == 0);
  EXPECT_EQ(gaps({Attack::listening}), 0);
}

}  // namespace
}  // namespace corvane::test

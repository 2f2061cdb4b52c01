// Which nodes the checker takes to be joined, under each kind of fault.
#include "checker/reach.hpp"

#include <gtest/gtest.h>

#include "scenario/load.hpp"
#include "show/tree.hpp"

namespace corvane::checker {
namespace {

using show::Direction;
using show::TrafficSet;
using wire::Traffic;

class Reaching : public testing::Test {
 protected:
  Reaching() {
    for (NodeId node = 0; node < show_.nodes.size(); ++node)
      history_.add({{}, evidence::NodeFaultBegan{0, node, show::PowerOn{}}});
  }

  NodeId id(std::string_view name) const { return show::find_node(show_, name).value(); }

  void on_link(std::string_view name, const show::LinkFault& fault) {
    history_.add({{1}, evidence::LinkFaultBegan{++faults_, show::find_link(show_, name).value(), fault}});
  }

  void on_node(std::string_view name, const show::NodeFault& fault) {
    history_.add({{1}, evidence::NodeFaultBegan{++faults_, id(name), fault}});
  }

  /// The best that can be said of the way from the main grandmaster to `name`.
  std::string way_to(std::string_view name, Duration at = 1ms) {
    history_.close(history_.end());
    reach_.emplace(show_, history_);
    while (reach_->next_change() <= TrueTime{} + at) reach_->advance();
    const auto joins = [&](const Parts& parts) { return parts[id(name)] == parts[id("gm-main")]; };
    return joins(reach_->sound())      ? "sound"
           : joins(reach_->usable())   ? "usable"
           : joins(reach_->possible()) ? "possible"
                                       : "none";
  }

  std::string way_over_red_with(const show::LinkFault& fault, Duration at = 1ms) {
    on_link("bar-amp.blue", {show::Cut{}});
    on_link("bar-amp.red", fault);
    return way_to("bar-amp", at);
  }

  show::Show show_ = show::load_show(CORVANE_SOURCE_DIR "/shows/club.toml").value();
  History history_{show_, TrueTime{} + 100s};
  evidence::FaultId faults_ = 0;
  std::optional<Reach> reach_;
};

TEST_F(Reaching, OneNetworkIsEnough) {
  on_node("core-red", show::PowerOff{});
  EXPECT_EQ(way_to("field-array"), "sound");
}

TEST_F(Reaching, ANodeOnBothNetworksCarriesTimeFromOneToTheOther) {
  on_link("field-red.up", {show::Cut{}});
  on_link("field-array.blue", {show::Cut{}});
  EXPECT_EQ(way_to("field-array"), "sound");
}

TEST_F(Reaching, AFrozenSwitchJoinsNothingAndItsDevicesAreCutOff) {
  on_node("field-red", show::Freeze{});
  on_node("field-blue", show::PowerOff{});
  EXPECT_EQ(way_to("field-array"), "none");
  EXPECT_TRUE(reach_->is_cut_off(id("field-array")));
}

TEST_F(Reaching, AnIslandHearsNoGrandmasterButIsNotCutOff) {
  on_link("field-red.up", {show::Cut{}, Direction::down});
  on_link("field-blue.up", {show::Cut{}});
  EXPECT_EQ(way_to("field-array"), "possible");
  EXPECT_FALSE(reach_->may_hear_grandmaster(id("field-array")));
  EXPECT_FALSE(reach_->is_cut_off(id("field-array")));
}

TEST_F(Reaching, ADeviceThatCanOnlyListenMayStillHaveASource) {
  EXPECT_EQ(way_over_red_with({show::Cut{}, Direction::up}), "possible");
  EXPECT_TRUE(reach_->may_hear_grandmaster(id("bar-amp")));
}

TEST_F(Reaching, LostCarrierCutsBothWaysAndAllTraffic) {
  EXPECT_EQ(way_over_red_with({show::Cut{true}, Direction::up, TrafficSet::only(Traffic::video)}), "none");
}

TEST_F(Reaching, AFaultOnMediaLeavesTimingSound) {
  EXPECT_EQ(way_over_red_with({show::Cut{}, {}, TrafficSet::only(Traffic::audio)}), "sound");
}

TEST_F(Reaching, ADelayIsNotSound) {
  EXPECT_EQ(way_over_red_with({show::Delay{50us, 50us}, Direction::up}), "possible");
}

class EvenDelay : public Reaching {
 protected:
  /// Over red alone, with `delay` from 5 s on.
  std::string way_with(const show::Delay& delay, Duration at, std::vector<std::optional<Direction>> ways = {{}}) {
    on_link("bar-amp.blue", {show::Cut{}});
    for (const auto way : ways) {
      const LinkId link = show::find_link(show_, "bar-amp.red").value();
      history_.add({TrueTime{} + 5s, evidence::LinkFaultBegan{++faults_, link, {delay, way}}});
    }
    return way_to("bar-amp", at);
  }
};

TEST_F(EvenDelay, IsSound) { EXPECT_EQ(way_with({2ms, 2ms}, 5s), "sound"); }
TEST_F(EvenDelay, ExcusesTheLockOfTheClockBehindItAndOfNoOther) {
  way_with({2ms, 2ms}, 5s);
  const Parts& parts = reach_->sound_for_a_lock();
  EXPECT_NE(parts[id("bar-amp")], parts[id("gm-main")]);
  EXPECT_EQ(parts[id("field-array")], parts[id("gm-main")]);
}
TEST_F(EvenDelay, IsSoundWhenWrittenOneWayAtATime) {
  EXPECT_EQ(way_with({50us, 50us}, 5s, {Direction::up, Direction::down}), "sound");
}
TEST_F(EvenDelay, IsSoundOnceItsRampIsOver) { EXPECT_EQ(way_with({0s, 50us, 10s}, 15s), "sound"); }
TEST_F(EvenDelay, IsNotWhileItMoves) { EXPECT_EQ(way_with({0s, 50us, 10s}, 14s), "possible"); }
TEST_F(EvenDelay, IsNotWhenItCreepsLikeWander) { EXPECT_EQ(way_with({0s, 2us, 60s}, 70s), "possible"); }
TEST_F(EvenDelay, IsNotWhenAnEndWasAsleepAsItCame) {
  history_.add_outside(id("bar-amp"), show::Freeze{}, between(TrueTime{} + 4s, TrueTime{} + 6s));
  EXPECT_EQ(way_with({50us, 50us}, 20s), "possible");
}
TEST_F(EvenDelay, IsNotWhenItWasThereFromTheStart) {
  EXPECT_EQ(way_over_red_with({show::Delay{25us, 25us}}, 5s), "possible");
}
TEST_F(EvenDelay, IsStillSoundAfterALaterSpellOfLightLoss) {
  history_.add_outside(show::find_link(show_, "bar-amp.red").value(), {show::RandomLoss{0.05}},
                       between(TrueTime{} + 10s, TrueTime{} + 12s));
  EXPECT_EQ(way_with({50us, 50us}, 20s), "sound");
}

TEST_F(Reaching, LightLossIsUsable) { EXPECT_EQ(way_over_red_with({show::RandomLoss{0.05}}), "usable"); }
TEST_F(Reaching, HeavyLossIsNot) { EXPECT_EQ(way_over_red_with({show::RandomLoss{0.4}}), "possible"); }
TEST_F(Reaching, AFloodBelowTimingIsNoExcuse) { EXPECT_EQ(way_over_red_with({show::Flood{2}}), "sound"); }
TEST_F(Reaching, AReplayIsNoExcuse) { EXPECT_EQ(way_over_red_with({show::Replay{1s}}), "sound"); }
TEST_F(Reaching, AFastFlapIsInDoubtThroughout) { EXPECT_EQ(way_over_red_with({show::Flap{1s, 100ms}}), "possible"); }
TEST_F(Reaching, ASlowFlapWorksBetweenItsCuts) { EXPECT_EQ(way_over_red_with({show::Flap{1s, 20s}}, 5s), "sound"); }

}  // namespace
}  // namespace corvane::checker

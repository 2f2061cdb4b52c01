// What waits for a receiver that is away is bounded, and never stops a mute.
#include "base/progress.hpp"
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

Patch mute(std::string receiver, int value = 1) {
  return {.settings = {{std::move(receiver), 0, {}, Setting::mute, value}}};
}

class BesideADeadRack : public AtTheDesk {
 protected:
  BesideADeadRack() : AtTheDesk(small_plant(4, 12)) {
    model.store().keeps_past = false;
    for (NodeId node = 0; node <= 4; ++node) model.node(node).disk.keeps_past = false;
    model.node(0).power_off();
    model.run_for(5s);
  }

  bool is_muted(NodeId node, media::OutputId output = 0) {
    return model.node(node).settings[output][Setting::mute] != 0;
  }

  std::ptrdiff_t stored_entries() {
    return std::ranges::count_if(model.store().contents,
                                 [](const auto& it) { return it.first.find("/mail/") != std::string::npos; });
  }

  void expect_a_mute_to_work() {
    const Reply all = ask(mute("*"), 50ms);
    ASSERT_EQ(all.outcome, Outcome::pending) << all.reason;
    EXPECT_TRUE(is_muted(1));
    model.node(0).power_on();
    EXPECT_EQ(outcome_after(15s, all), Outcome::acknowledged);
    EXPECT_TRUE(is_muted(0));
  }

  static Patch gains(std::size_t count, const std::string& receiver) {
    return {.settings = std::vector(count, OutputEdit{receiver, 0, {}, Setting::gain, -100})};
  }
};

TEST_F(BesideADeadRack, VersionsThatSayNothingNewOfItDoNotPileUp) {
  for (int version = 0; version < 20; ++version) {
    const Blob file = model.edited_file([&](Plant& plant) { plant.devices[1].delay_samples = 1 + version; });
    ASSERT_EQ(ask(ApplyShow{file}).outcome, Outcome::acknowledged);
  }
  EXPECT_EQ(stored_entries(), 2);
  expect_a_mute_to_work();
}

TEST_F(BesideADeadRack, ThousandsOfDifferentMutesLeaveRoomForTheNext) {
  for (int pattern = 0; pattern < 2100; ++pattern) {
    Patch patch;
    for (media::OutputId output = 0; output < 12; ++output)
      patch.settings.push_back({rack(0), output, 1, Setting::mute, pattern >> output & 1});
    ASSERT_EQ(desk().submit(request(patch)).outcome, Outcome::pending) << pattern;
  }
  model.run_for(100ms);
  EXPECT_LT(stored_entries(), 300);
  expect_a_mute_to_work();
}

TEST_F(BesideADeadRack, RecallsGoOnWhileItsMailboxIsNearlyFullOfGains) {
  ask(SaveScene{"act"});
  for (int each = 0; each < 990; ++each) desk().submit(request(gains(1, rack(0))));
  for (int each = 0; each < 30; ++each) ASSERT_EQ(ask(RecallScene{"act"}, 10ms).outcome, Outcome::pending) << each;
}

TEST_F(BesideADeadRack, AGainForAllReachesTheOthersThoughItsMailboxIsFull) {
  for (int each = 0; each < 1000; ++each)
    CORVANE_ASSERT(desk().submit(request(gains(1, rack(0)))).outcome == Outcome::pending);
  ask(gains(1, "*"));
  EXPECT_EQ(model.node(1).settings[0][Setting::gain], -100);
}

TEST_F(BesideADeadRack, ThousandsOfGainsLeaveItWithTheLastOfEachOutput) {
  const auto gain = [&](int output, int value) {
    return Patch{.settings = {{rack(0), static_cast<media::OutputId>(output), 1, Setting::gain, value}}};
  };
  const Reply lone = ask(gain(3, -700));
  for (int each = 0; each < 2100; ++each)
    ASSERT_EQ(desk().submit(request(gain(each % 3, -each))).outcome, Outcome::pending) << each;
  model.node(0).power_on();
  EXPECT_EQ(outcome_after(5s, lone), Outcome::acknowledged);
  for (int output = 0; output < 3; ++output) EXPECT_EQ(model.node(0).settings[output][Setting::gain], -2097 - output);
  EXPECT_EQ(model.node(0).settings[3][Setting::gain], -700);
}

TEST_F(BesideADeadRack, AnOldMuteStaysIfNoLaterOneHasItsOutput) {
  const Reply old = ask(Patch{.settings = {{rack(0), 5, 1, Setting::mute, 1}}});
  for (int each = 0; each < 2100; ++each)
    desk().submit(request(Patch{.settings = {{rack(0), 0, 5, Setting::mute, 0}}}));
  model.node(0).power_on();
  EXPECT_EQ(outcome_after(5s, old), Outcome::acknowledged);
  EXPECT_TRUE(is_muted(0, 5));
}

TEST_F(BesideADeadRack, AnEarlyMuteThatIsDroppedDoesNotLastForEver) {
  model.store().full = true;
  ask(mute(rack(1)), 50ms);
  for (int each = 0; each < 2100; ++each) desk().submit(request(mute(rack(1))));
  const Reply unmute = ask(mute(rack(1), 0));
  model.store().full = false;
  EXPECT_EQ(outcome_after(20s, unmute), Outcome::acknowledged);
  EXPECT_FALSE(is_muted(1));
}

TEST_F(BesideADeadRack, LargeRequestsFillItsMailboxSoonerAndStopNoMute) {
  Reply reply;
  int taken = 0;
  while (taken < 100 && (reply = desk().submit(request(gains(8000 + taken, rack(0))))).outcome == Outcome::pending)
    ++taken;
  EXPECT_LT(taken, 30);
  EXPECT_THAT(reply.reason, HasSubstr("no room for more: switch it on"));
  EXPECT_EQ(ask(gains(8000, rack(1)), 2s).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(mute("*"), 50ms).outcome, Outcome::pending);
  EXPECT_TRUE(is_muted(1));
}

TEST_F(BesideADeadRack, OpeningItsMailboxFeedsTheWatchdog) {
  ask(gains(10, rack(0)));
  has_progressed = false;
  model.run_for(1s);
  EXPECT_FALSE(has_progressed);
  model.controller().reboot();
  model.run_for(1s);
  EXPECT_TRUE(has_progressed);
}

TEST_F(BesideADeadRack, ARequestThatCoversItsOutputsOverAndOverIsRefused) {
  for (const Patch& patch :
       {gains(10'000, rack(1)), Patch{std::vector(10'000, Edit{Verb::remove, rack(1), 0, "", 0, 12})}}) {
    const Reply reply = ask(patch);
    EXPECT_EQ(reply.outcome, Outcome::refused);
    EXPECT_THAT(reply.reason, HasSubstr("cover 120000 outputs"));
  }
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

}  // namespace
}  // namespace corvane::control::test

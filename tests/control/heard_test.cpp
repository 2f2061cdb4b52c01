// What a rack has saved is what it plays, and what the crew was told.
#include "base/seeds.hpp"
#include "control/desk_fixture.hpp"
#include "control/table/edit.hpp"
#include "control/table/step.hpp"

namespace corvane::control::test {
namespace {

constexpr int kOutputs = 4;
constexpr int kMixes = 4;

Edit edit_of(Verb verb, Span outputs, int mix = 0, std::uint16_t channel = 0) {
  const bool has_stream = verb == Verb::add || verb == Verb::swap || verb == Verb::backup;
  return {verb, rack(0), outputs.first, has_stream ? fmt::format("mix-{}", mix) : "", channel, outputs.count};
}

Patch setting_of(Span outputs, Setting setting, int value) {
  return {.settings = {{rack(0), outputs.first, outputs.count, setting, value}}};
}

class OneRack : public AtTheDesk {
 public:
  explicit OneRack(std::size_t racks = 1) : AtTheDesk(small_plant(racks, kOutputs)) {
    model.store().keeps_past = amp().disk.keeps_past = false;
  }

 protected:
  Model::Node& amp() { return model.node(0); }
  Table saved() { return RouteClient::stored_table(amp().disk.contents, "").value(); }
  media::OutputLevel level(int output) { return amp().settings[output].level(); }
  Feeds on(int output, const Feeds& feeds) { return within(feeds, {static_cast<media::OutputId>(output), 1}); }

  void restart() {
    amp().reboot();
    model.run_for(1s);
  }

  void fail_over() {
    std::vector<media::Route> routes = saved().routes(saved().outgoing());
    std::ranges::copy(saved().routes(saved().outputs()), std::back_inserter(routes));
    std::erase_if(routes, [&](const media::Route& it) {
      return !it.backup || it.backup->is_selected || std::ranges::count(playing(0), feed_of(it)) == 0;
    });
    if (!routes.empty()) amp().agent->note_failovers(routes);
    model.run_for(100ms);
  }

  Request in(Duration wait, Action action) {
    Request armed = request(std::move(action));
    armed.at = model.show_time() + wait;
    return armed;
  }
};

/// Random work on few outputs, so that locks, scenes, backups and swaps that wait for their streams all meet.
class RandomWork : public OneRack {
 public:
  explicit RandomWork(std::uint64_t seed) : random_(seed) {}

  void TestBody() override {
    for (int step = 0; step < 60 && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("step {}", step));
      const Feeds before = playing(0);
      const auto levels = amp().settings;
      const Feeds asked = saved().feeds(saved().outputs());
      const bool is_one_request = work();
      model.run_for(600ms);
      expect_that_all_agree();
      if (is_one_request) expect_no_rise_of_replaced_sources(before, asked, levels);
      if (random_.chance(0.1)) expect_the_same_after_a_restart();
    }
  }

 private:
  Span span() {
    const auto first = static_cast<media::OutputId>(random_.below(kOutputs));
    return {first, static_cast<std::uint16_t>(first + 1 < kOutputs && random_.chance(0.6) ? 2 : 1)};
  }

  Action action() {
    const Span outputs = span();
    const int mix = static_cast<int>(random_.below(kMixes));
    const auto channel = static_cast<std::uint16_t>(outputs.count == 1 ? random_.below(2) : 0);
    const int flag = static_cast<int>(random_.below(2));
    const std::string scene = flag == 0 ? "one" : "two";
    const std::vector<Action> actions{Patch{{edit_of(Verb::add, outputs, mix, channel)}},
                                      Patch{{edit_of(Verb::add, outputs, mix, channel)}},
                                      Patch{{edit_of(Verb::swap, outputs, mix, channel)}},
                                      Patch{{edit_of(Verb::remove, outputs)}},
                                      Patch{{{Verb::delay, rack(0), outputs.first, {}, 0, outputs.count, flag * 48}}},
                                      Patch{{edit_of(Verb::backup, outputs, mix, channel)}},
                                      Patch{{edit_of(Verb::remove_backup, outputs)}},
                                      Patch{{edit_of(Verb::revert, outputs)}},
                                      setting_of({outputs.first, 1}, Setting::lock, flag),
                                      setting_of(outputs, Setting::mute, flag),
                                      setting_of(outputs, Setting::gain, -600 * mix),
                                      SaveScene{scene},
                                      RecallScene{scene},
                                      RecallScene{scene}};
    return actions[random_.below(actions.size())];
  }

  /// False if that was two requests.
  bool work() {
    if (const auto mix = static_cast<StreamId>(random_.below(kMixes)); random_.chance(0.2)) {
      if (model.silent_streams.erase(mix) == 0) model.silent_streams.insert(mix);
    } else if (random_.chance(0.1)) {
      fail_over();
    } else if (const Action asked = action(); std::holds_alternative<SaveScene>(asked) || random_.chance(0.75)) {
      ask(asked, 0ms);
    } else {
      // Another request comes while the outputs are being made ready for the cue, or just after it.
      ask(in(400ms, asked), 320ms + 1ms * random_.below(100));
      if (random_.chance(0.5)) return true;
      ask(action(), 0ms);
      return false;
    }
    return true;
  }

  void expect_that_all_agree() {
    EXPECT_EQ(sounding_feeds(saved()), playing(0)) << "on the rack's disk";
    const ListedDevice listed = desk().devices().at(0);
    Feeds told;
    for (const ListedRoute& it : listed.live.value_or(listed.routes)) told.push_back(feed_of(it.route));
    EXPECT_EQ(told, playing(0)) << "as a backup would have it";
    for (int output = 0; output < kOutputs; ++output) {
      EXPECT_EQ(listed.outputs.at(output).sounding, amp().settings[output]) << "as a backup would have it";
      if (!listed.outputs.at(output).is_pending) {
        EXPECT_EQ(listed.outputs[output].settings, amp().settings[output]) << output;
      }
    }
  }

  void expect_no_rise_of_replaced_sources(const Feeds& before, const Feeds& asked,
                                          std::map<media::OutputId, OutputSettings> levels) {
    for (int output = 0; output < kOutputs; ++output) {
      const Feeds heard = on(output, playing(0));
      if (heard.empty() || heard != on(output, before)) continue;
      const auto replaces_it = [&](const Feeds& table) { return on(output, table).at(0).stream != heard[0].stream; };
      if (!replaces_it(asked) || !replaces_it(saved().feeds(saved().outputs()))) continue;
      EXPECT_GE(level(output).muted, levels[output].level().muted) << output;
      EXPECT_LE(level(output).gain, levels[output].level().gain) << output;
    }
  }

  void expect_the_same_after_a_restart() {
    const Feeds before = playing(0);
    const auto levels = amp().settings;
    restart();
    EXPECT_EQ(playing(0), before);
    EXPECT_EQ(amp().settings, levels);
  }

  Random random_;
};

TEST(WhatIsHeard, IsWhatIsSavedAndListedAfterEveryStepOfRandomWork) {
  for (const std::uint64_t seed : corvane::test::seeds(100)) {
    if (testing::Test::HasFailure()) break;
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomWork(seed).TestBody();
  }
}

TEST_F(OneRack, ARecallBesideALockLeavesNoOldRouteToComeBack) {
  ask(SaveScene{"act"});
  ask(edit_of(Verb::add, {1, 1}, 1));
  ask(setting_of({0, 1}, Setting::lock, 1));
  ASSERT_EQ(ask(RecallScene{"act"}).outcome, Outcome::acknowledged);
  model.silent_streams = {0};
  restart();
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(OneRack, AnUnmuteWaitsForTheNewSourceEvenThroughARestart) {
  ask(setting_of({0, 2}, Setting::mute, 1));
  model.silent_streams = {1};
  ask(swap(0, 0, 1));
  const Reply unmute = ask(setting_of({0, 2}, Setting::mute, 0), 1s);
  EXPECT_THAT(unmute.reason, HasSubstr("once mix-1 has arrived"));
  model.on_tick = [&] { ASSERT_TRUE(playing(0) != Feeds{stereo(0, 0)} || level(0).muted); };
  restart();
  model.silent_streams = {};
  EXPECT_EQ(outcome_after(1s, unmute), Outcome::acknowledged);
  EXPECT_FALSE(level(0).muted);
}

TEST_F(OneRack, AToneIsRefusedWhileAnUnmuteWaitsForTheNewSource) {
  const Patch tone{.settings = {{rack(0), 0, 1, Setting::tone, 0, {-2000, 1000, 1s}}}};
  ask(setting_of({0, 2}, Setting::mute, 1));
  model.silent_streams = {1};
  ask(swap(0, 0, 1));
  ask(setting_of({0, 2}, Setting::mute, 0));
  EXPECT_EQ(ask(tone, 3s).outcome, Outcome::refused);
  model.silent_streams = {};
  model.run_for(1s);
  EXPECT_EQ(ask(tone, 3s).outcome, Outcome::acknowledged);
}

TEST_F(OneRack, AnArmedRecallWhoseBackupIsRemovedLeavesTheBackupThatPlays) {
  ask(add(0, 2, 0));
  ask(edit_of(Verb::backup, {0, 2}, 1));
  ask(edit_of(Verb::backup, {2, 2}, 1));
  ask(SaveScene{"act"});
  ask(add(0, 2, 3));
  ask(edit_of(Verb::backup, {0, 2}, 2));
  ask(edit_of(Verb::backup, {2, 2}, 2));
  fail_over();
  const Feed on_backup = playing(0).at(0);
  ASSERT_TRUE(on_backup.is_on_backup());
  const Reply armed = ask(in(4s, RecallScene{"act"}));
  ask(ApplyShow{.file = model.edited_file([](Plant& it) { it.streams[1].removed = true; }), .may_remove = {"*"}});
  restart();
  EXPECT_EQ(outcome_after(5s, armed), Outcome::superseded);
  EXPECT_EQ(playing(0), (Feeds{on_backup, stereo(2, 0)})) << "another first source does not get the old one's backup";
}

TEST_F(OneRack, ABackupThatIsRemovedStopsPlayingUnderASwapThatWaits) {
  ask(edit_of(Verb::backup, {0, 2}, 2));
  fail_over();
  model.silent_streams = {1};
  ask(swap(0, 0, 1));
  ASSERT_TRUE(playing(0).at(0).is_on_backup());
  EXPECT_EQ(ask(edit_of(Verb::remove_backup, {0, 2})).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

/// An armed change, and a request that is accepted just before its sample.
class LateRequest : public OneRack {
 public:
  /// The other racks are the keepers, so that an apply commits at once.
  LateRequest() : OneRack(3) {}

  struct Ending {
    Outcome outcome = Outcome::pending;
    std::vector<Span> outputs;
    bool names_a_lock = false;
    Feeds playing;

    bool operator==(const Ending&) const = default;
  };

  std::vector<Action> armed_changes() {
    return {RecallScene{"act"}, Patch{{swap(0, 0, 2)}}, Patch{{add(0, 0, 2)}},
            Patch{{{Verb::delay, rack(0), 0, {}, 0, {}, 48}}}};
  }

  std::vector<Action> late_requests() {
    const auto without = [&](int mix) {
      return ApplyShow{.file = model.edited_file([=](Plant& it) { it.streams[mix].removed = true; }),
                       .may_remove = {"*"}};
    };
    return {setting_of({0, 1}, Setting::lock, 1),
            setting_of({3, 1}, Setting::lock, 0),
            Patch{{remove(0, 0)}},
            Patch{{edit_of(Verb::add, {1, 1}, 3)}},
            without(1),
            without(2)};
  }

  /// If the rack `is_late`, it has made and proved the armed change before it hears of the request.
  Ending play(std::size_t change, std::size_t late, bool is_late) {
    ask(SaveScene{"act", {}, std::vector{add(0, 0, 2), add(0, 2, 3)}});
    ask(add(0, 0, 1));
    ask(setting_of({3, 1}, Setting::lock, 1));
    const Reply armed = ask(in(2s, armed_changes()[change]), 1500ms);
    model.is_lost = [=](const Model::Datagram& it) { return is_late && it.to == 0; };
    ask(late_requests()[late], 900ms);
    model.is_lost = {};
    model.run_for(3s);
    const Reply reply = desk().reply(armed.id).value();
    if (reply.outcome != Outcome::acknowledged) return {reply.outcome, {}, false, playing(0)};
    return {reply.outcome, reply.receivers.at(0).outputs, reply.reason.find("locked") != std::string::npos, playing(0)};
  }

  void TestBody() override {}
};

TEST(AnArmedChange, EndsTheSameWhetherAnEarlierRequestReachesItsRackBeforeItsSampleOrAfter) {
  for (std::size_t change = 0; change < 4; ++change) {
    for (std::size_t late = 0; late < 6; ++late) {
      const LateRequest::Ending in_order = LateRequest().play(change, late, false);
      const LateRequest::Ending overtaken = LateRequest().play(change, late, true);
      EXPECT_NE(in_order.outcome, Outcome::pending);
      EXPECT_EQ(overtaken.outcome, in_order.outcome) << change << " " << late;
      EXPECT_EQ(overtaken.playing, in_order.playing) << change << " " << late;
      EXPECT_TRUE(overtaken == in_order) << change << " " << late;
    }
  }
}

class ARemovedStream : public AtTheDesk {
 protected:
  Reply arm(Action action) {
    Request armed = request(std::move(action));
    armed.at = model.show_time() + 4s;
    return ask(armed);
  }
  ApplyShow removal() {
    return {.file = model.edited_file([](Plant& it) { it.streams[1].removed = true; })};
  }
  void remove_it() {
    ApplyShow apply = removal();
    const Reply refusal = ask(apply);
    EXPECT_TRUE(std::ranges::any_of(refusal.losses, &Loss::armed));
    apply.may_remove = {"*"};
    ASSERT_EQ(ask(apply).outcome, Outcome::acknowledged);
  }
};

TEST_F(ARemovedStream, EndsAnArmedPatchAtOnceAndWhatPlaysGoesOn) {
  const Reply armed = arm(Patch{{add(0, 0, 1), swap(1, 0, 1)}});
  remove_it();
  EXPECT_EQ(desk().reply(armed.id)->outcome, Outcome::superseded);
  EXPECT_TRUE(desk().armed().empty());
  model.run_for(5s);
  for (NodeId node = 0; node < 2; ++node) EXPECT_EQ(playing(node), Feeds{stereo(0, 0)});
}

TEST_F(ARemovedStream, LeavesAnArmedRecallItsOtherOutputs) {
  ask(add(0, 4, 3));
  ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(0, 2, 2)}});
  const Reply armed = arm(RecallScene{"act"});
  remove_it();
  EXPECT_EQ(outcome_after(5s, armed), Outcome::superseded);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(2, 2)}));
}

TEST_F(ARemovedStream, DoesNotLetItsArmedChangeUnmuteTheSourceThatStays) {
  ask(setting_of({0, 2}, Setting::mute, 1));
  arm(Patch{.edits = {add(0, 0, 1)}, .settings = setting_of({0, 2}, Setting::mute, 0).settings});
  remove_it();
  model.run_for(5s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
  EXPECT_EQ(model.node(0).settings[0][Setting::mute], 1);
}

TEST_F(ARemovedStream, LeavesTheRestOfAnArmedPatchToBeWithdrawn) {
  const Reply armed = arm(Patch{{add(0, 0, 1), add(1, 0, 2)}});
  remove_it();
  EXPECT_EQ(ask(Withdraw{armed.id}).outcome, Outcome::acknowledged);
  model.run_for(5s);
  EXPECT_EQ(playing(1), Feeds{stereo(0, 0)});
}

}  // namespace
}  // namespace corvane::control::test

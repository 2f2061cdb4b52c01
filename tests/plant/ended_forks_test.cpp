// What is left of the crew's work once a fork of the show has ended, or the show has begun afresh.
#include "api/sides.hpp"
#include "patch_files/running_plant.hpp"
#include "show/box_names.hpp"
#include "show/labels.hpp"
#include "show/tree.hpp"

namespace corvane::patch_files::test {
namespace {

using control::ApplyShow;
using control::Outcome;
using control::Patch;
using control::Setting;
using control::Verb;
using testing::ElementsAre;

constexpr NodeId kDesk = 0;
constexpr NodeId kAmp = 4;
constexpr auto kMix = "{ stream = 'mix', to = 'amp' }";

show::Show file_with(std::string_view label, std::string_view routes = kMix, std::string_view amp = "name = 'amp'",
                     std::string_view streams = "'mix', 'mics'") {
  return parsed(fmt::format(R"(
    switch = [{{ name = "core" }}]
    grandmaster = [{{ name = "gm", switch = "core" }}]
    controller = [{{ name = "control", switch = "core" }}]
    device = [{{ name = "desk", kind = "console", switch = "core" }},
              {{ name = ["a", "b", "c"], kind = "stage-box", switch = "core", keeper = true, outputs = 4 }},
              {{ {}, kind = "amplifier", switch = "core", outputs = 6, labels = ["{}"] }}]
    stream = [{{ name = [{}], from = "desk" }}]
    route = [{}])",
                            amp, label, streams, routes));
}

Patch set(Setting setting, int value) { return {.settings = {{"amp", 0, 2, setting, value}}}; }

class EndedFork : public testing::Test, public RunningPlant {
 protected:
  EndedFork() : RunningPlant(file_with("first")) {}

  /// The desk and the amplifier go away with a copy of the store, and are given that file and that patch.
  void fork(const show::Show& theirs = file_with("laptop"), const Patch& patch = {}) {
    const auto store = model.store().contents;
    reach([](NodeId id) { return id == kDesk || id == kAmp; });
    ASSERT_THAT(ask(ApplyShow{.file = to_document(theirs), .may_remove = {"*"}, .switched_off = {"*"}}),
                testing::Field(&control::Reply::outcome, testing::AnyOf(Outcome::acknowledged, Outcome::pending)));
    if (!patch.edits.empty()) {
      ASSERT_THAT(ask(patch), IsAcknowledged());
    }
    model.run_for(1s);
    model.controller().power_off();
    model.store().contents = store;
    reach([](NodeId id) { return id != kDesk && id != kAmp; });
    model.controller().power_on();
    model.run_for(5s);
    show::Show ours = show();
    ours.streams[0].labels.texts = {"main"};
    ASSERT_THAT(apply(ours), IsAcknowledged());
  }

  void reach(const std::function<bool(NodeId)>& is_near = [](NodeId) { return true; }) {
    for (NodeId id = 0; id <= kAmp; ++id) model.node(id).cut = {!is_near(id), !is_near(id)};
    model.run_for(5s);
  }

  void keep(std::string side) {
    reach();
    ASSERT_EQ(desk().forks().size(), 1);
    EXPECT_THAT(ask(ApplyShow{.kind = ApplyShow::Kind::keep, .side = std::move(side)}), IsAcknowledged());
    model.run_for(5s);
  }

  void leave_pending(std::string id, control::Action action) {
    const control::Request request{.id = std::move(id), .action = std::move(action), .ticket = desk().ticket()};
    EXPECT_EQ(desk().submit(request).outcome, Outcome::pending);
    model.run_for(200ms);
  }

  Outcome outcome_of(std::string_view id) { return desk().reply(id).value().outcome; }
  int setting(Setting which) { return model.node(kAmp).settings[0][which]; }

  std::vector<std::string> playing(NodeId node = kAmp) {
    std::vector<std::string> routes;
    for (const control::Feed& feed : model.node(node).playing())
      routes.push_back(fmt::format("{} on {}", show().streams[feed.stream].name, feed.outputs.first + 1));
    return routes;
  }
};

TEST_F(EndedFork, NeedsConsentToDropAStreamThatTheOtherSideMayUseOutOfSight) {
  fork(file_with("laptop", kMix, "name = 'amp'", "'mix', 'mics', 'extra'"));
  reach();
  ApplyShow keep{.kind = ApplyShow::Kind::keep, .side = "control"};
  const control::Reply reply = ask(keep);
  EXPECT_EQ(reply.refusal, control::Refusal::would_remove);
  EXPECT_THAT(reply.reason, testing::HasSubstr("from extra that amp has in scenes"));
  keep.may_remove = {"extra"};
  EXPECT_THAT(ask(keep), IsAcknowledged());
}

show::Show file_with_feed(std::string_view label, std::string_view binding) {
  const std::string feed = fmt::format(
      R"('mix', 'mics'], from = "desk" }}, {{ {} sdp = {}, name = ['truck')", binding,
      R"("v=0\no=- 1 0 IN IP4 10.1.0.98\ns=truck\nt=0 0\nm=audio 5004 RTP/AVP 96\nc=IN IP4 239.69.0.2\na=rtpmap:96 L24/48000/2\n")");
  return file_with(label, kMix, "name = 'amp'", feed);
}

TEST_F(EndedFork, LeavesAFeedTheSenderOfTheSideThatIsKept) {
  ASSERT_THAT(apply(file_with_feed("first", "red_sender = '10.1.0.98',")), IsAcknowledged());
  ASSERT_THAT(apply(file_with_feed("second", "")), IsAcknowledged());
  fork(file_with_feed("laptop", ""));
  ASSERT_THAT(apply(file_with_feed("main", "red_sender = '10.1.0.99',")), IsAcknowledged());
  keep("amp");
  ASSERT_EQ(desk().show()->feed_senders.size(), 1);
  EXPECT_EQ(desk().show()->feed_senders.begin()->second.red, wire::Ipv4::of(10, 1, 0, 98));
}

TEST_F(EndedFork, CompletesTheMuteAndTheGainThatWaitedForIt) {
  fork();
  leave_pending("mute", set(Setting::mute, 1));
  leave_pending("gain", set(Setting::gain, -600));
  keep("control");
  EXPECT_EQ(setting(Setting::mute), 1);
  EXPECT_EQ(setting(Setting::gain), -600);
  EXPECT_EQ(outcome_of("mute"), Outcome::acknowledged);
}

TEST_F(EndedFork, DoesNotBringBackAMuteThatWasTakenBack) {
  fork();
  leave_pending("mute", set(Setting::mute, 1));
  leave_pending("patch", Patch{{{Verb::add, "amp", 2, "mics"}}});
  leave_pending("unmute", set(Setting::mute, 0));
  keep("control");
  EXPECT_EQ(setting(Setting::mute), 0);
  EXPECT_EQ(outcome_of("unmute"), Outcome::acknowledged);
}

TEST_F(EndedFork, DoesNotUnmuteWithoutThePatchThatCameFirst) {
  ASSERT_THAT(ask(set(Setting::mute, 1)), IsAcknowledged());
  fork();
  leave_pending("patch", Patch{{{Verb::add, "amp", 0, "mics"}}});
  leave_pending("unmute", set(Setting::mute, 0));
  keep("control");
  EXPECT_EQ(setting(Setting::mute), 1);
  EXPECT_EQ(outcome_of("patch"), Outcome::unavailable);
  EXPECT_EQ(outcome_of("unmute"), Outcome::unavailable);
}

TEST_F(EndedFork, CompletesAWithdrawalThatWaitedForIt) {
  desk().submit({"cue", "crew", Patch{{{Verb::add, "amp", 0, "mics"}}}, model.show_time() + 60s});
  model.run_for(1s);
  fork();
  leave_pending("withdrawal", control::Withdraw{"cue"});
  keep("control");
  model.run_for(40s);
  EXPECT_THAT(playing(), ElementsAre("mix on 1"));
  EXPECT_EQ(outcome_of("withdrawal"), Outcome::acknowledged);
}

TEST_F(EndedFork, IsListedByTheNamesOfItsNodesAndOfItsBoxes) {
  ASSERT_THAT(apply(file_with("first", "", "name = 'pa', was = 'amp'")), IsAcknowledged());
  fork(file_with("laptop", "", "name = 'pa', was = 'amp'"));
  reach();
  EXPECT_THAT(desk().forks().at(0).sides, testing::UnorderedElementsAre("desk", "pa", "amp"));
}

TEST_F(EndedFork, LeavesTheLosingSidesSpareOnlyWhereTheKeptSidesBoxIsAway) {
  const show::Show file = file_with("first");
  const auto compiler = assembly::controller_config(file, find_node(file, "control").value()).routing.compiler;
  const Blob kept = to_document(file);
  const Blob losing = to_document(file_with("first", kMix, "name = 'amp', box = 'spare'"));
  const auto box_when = [&](std::set<std::string> heard) {
    const control::Revision revision{.number = 3, .boxes_in_reach = std::move(heard)};
    const show::Show next = sound(show::from_document(sound(compiler.keep(kept, {kept, losing}, revision)).document));
    return box_names_of(next)[find_node(next, "amp").value()];
  };
  EXPECT_THAT(box_when({"spare"}), ElementsAre("spare"));
  EXPECT_THAT(box_when({"spare", "amp"}), ElementsAre("amp"));
}

TEST_F(EndedFork, AResetWaitsForAnExportOfAllThatItGivesUp) {
  const ApplyShow afresh{.file = to_document(file_with("first")), .kind = ApplyShow::Kind::reset};
  api::ShowRequest reset{{"reset", "crew", afresh}, api::digest_of_sides(desk())};
  ASSERT_THAT(ask(Patch{{{Verb::add, "amp", 2, "mics"}}}), IsAcknowledged());
  EXPECT_EQ(api::submit(desk(), reset).reason, api::kSidesHaveChanged);
  fork();
  reset.if_sides = api::digest_of_sides(desk());
  reach();
  EXPECT_EQ(api::submit(desk(), reset).reason, api::kSidesHaveChanged);
  reset.if_sides = api::digest_of_sides(desk());
  EXPECT_THAT(until_final([&] { return api::submit(desk(), reset); }), IsAcknowledged());
}

TEST_F(EndedFork, LeavesTheRoutesOfAReceiverOnTheLosingSide) {
  fork(file_with("laptop", "{ stream = 'mix', to = 'amp', output = 3 }"), Patch{{{Verb::add, "amp", 0, "mics"}}});
  keep("control");
  EXPECT_THAT(playing(), ElementsAre("mics on 1", "mix on 3"));
}

TEST_F(EndedFork, SupersedesAWaitingApplyWhoseDroppedRouteItLeaves) {
  fork();
  leave_pending("drop", ApplyShow{.file = to_document(file_with("first", "")), .may_remove = {"*"}});
  keep("control");
  EXPECT_THAT(playing(), ElementsAre("mix on 1"));
  EXPECT_EQ(outcome_of("drop"), Outcome::superseded);
}

TEST_F(EndedFork, CompletesAWaitingApplyWhoseDroppedRouteIsGone) {
  fork(file_with("laptop", "{ stream = 'mics', to = 'amp', output = 3 }"));
  leave_pending("drop", ApplyShow{.file = to_document(file_with("first", "")), .may_remove = {"*"}});
  keep("control");
  EXPECT_THAT(playing(), ElementsAre("mics on 3"));
  EXPECT_EQ(outcome_of("drop"), Outcome::acknowledged);
}

TEST_F(EndedFork, DoesNotHideALaterApplyFromAReceiverThatMissedBoth) {
  fork(file_with("laptop", "{ stream = 'mix', to = 'amp' }, { stream = 'mics', to = 'amp', output = 3 }"));
  reach();
  reach([](NodeId id) { return id != kAmp; });
  leave_pending("keep", ApplyShow{.kind = ApplyShow::Kind::keep, .side = "control"});
  model.run_for(5s);
  leave_pending("drop", ApplyShow{.file = to_document(file_with("first", "")), .may_remove = {"*"}});
  model.run_for(5s);
  model.controller().power_off();
  model.store().contents.clear();
  model.controller().power_on();
  model.run_for(10s);
  reach();
  EXPECT_THAT(playing(), ElementsAre("mics on 3"));
}

TEST_F(EndedFork, AResetLeavesTheOutputsSettings) {
  ASSERT_THAT(ask(set(Setting::mute, 1)), IsAcknowledged());
  ASSERT_THAT(ask(set(Setting::gain, -600)), IsAcknowledged());
  ASSERT_THAT(ask(ApplyShow{.file = to_document(file_with("first")), .kind = ApplyShow::Kind::reset}),
              IsAcknowledged());
  EXPECT_EQ(setting(Setting::mute), 1);
  EXPECT_EQ(setting(Setting::gain), -600);
}

TEST_F(EndedFork, NoChangeOfGrandmasterDropsASettingOrALabel) {
  const Blob file = to_document(file_with("first", kMix, "name = 'amp', grandmaster = true"));
  const auto expect_refusal = [&](ApplyShow::Kind kind) {
    const control::Reply reply = ask(ApplyShow{.file = file, .may_remove = {"*"}, .kind = kind});
    EXPECT_EQ(reply.outcome, Outcome::refused);
    EXPECT_THAT(reply.reason, testing::HasSubstr("without its mutes"));
  };
  for (const Setting each : {Setting::mute, Setting::silence_alarm}) {
    ASSERT_THAT(ask(set(each, 1)), IsAcknowledged());
    expect_refusal(ApplyShow::Kind::apply);
    expect_refusal(ApplyShow::Kind::reset);
    ASSERT_THAT(ask(set(each, 0)), IsAcknowledged());
  }
  const show::Show labelled = with_labels(show(), std::array{control::Label{"amp", 0, "Left"}}).value();
  ASSERT_THAT(ask(ApplyShow{.file = to_document(labelled)}), IsAcknowledged());
  expect_refusal(ApplyShow::Kind::apply);
  EXPECT_NE(ask(ApplyShow{.file = file, .kind = ApplyShow::Kind::reset}).outcome, Outcome::refused);
  EXPECT_TRUE(show().nodes.back().may_lead);
  EXPECT_THAT(show().nodes.back().labels.texts, testing::Contains("Left"));
}

TEST_F(EndedFork, LeavesTheRoutesOfTheControllersSideIfThatLoses) {
  fork(file_with("laptop", "{ stream = 'mix', to = 'a' }, { stream = 'mix', to = 'a', output = 3 }"));
  ASSERT_THAT(ask(Patch{{{Verb::add, "a", 0, "mics"}}}), IsAcknowledged());
  keep("amp");
  EXPECT_THAT(playing(1), ElementsAre("mics on 1", "mix on 3"));
}

TEST_F(EndedFork, KeepsTheMuteThatTheOtherSideGaveARackWhichHadLostItsDisk) {
  ASSERT_THAT(ask(set(Setting::gain, -300)), IsAcknowledged());
  const auto store = model.store().contents;
  const auto restart_with = [&](control::test::Model::Node& node, const Contents& contents) {
    node.power_off();
    node.disk.contents = contents;
    node.power_on();
  };
  reach([](NodeId id) { return id == kDesk || id == kAmp; });
  restart_with(model.controller(), {});
  for (const NodeId box : {kDesk, kAmp}) restart_with(model.node(box), {});
  model.run_for(5s);
  ASSERT_THAT(ask(ApplyShow{.file = to_document(file_with("laptop")), .switched_off = {"*"}}), IsAcknowledged());
  ASSERT_THAT(ask(set(Setting::mute, 1)), IsAcknowledged());
  reach([](NodeId) { return false; });
  restart_with(model.controller(), store);
  reach([](NodeId id) { return id != kDesk && id != kAmp; });
  ASSERT_THAT(apply(file_with("main")), IsAcknowledged());
  keep("amp");
  EXPECT_EQ(setting(Setting::mute), 1);
}

}  // namespace
}  // namespace corvane::patch_files::test

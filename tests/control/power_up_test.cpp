// What a rack plays first after power-up, and what the leader says that a rack plays.
#include <deque>

#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

using ARackThatStarts = AtTheDesk;
using AControllerThatStarts = AtTheDesk;

std::ptrdiff_t sent(const Model& model, NodeId from, NodeId to) {
  return std::ranges::count_if(
      model.wiretap, [&](const Model::Datagram& it) { return it.from == from && it.to == to && it.leg == Leg::red; });
}

TEST_F(AControllerThatStarts, CallsTheBoxesTenTimesASecondUntilAllHaveAnswered) {
  const auto beacons_in_a_second = [&] {
    model.wiretap.clear();
    model.run_for(1s);
    return std::ranges::count_if(model.wiretap, [](const Model::Datagram& it) {
      return it.to == 1 && it.leg == Leg::red &&
             ControlTransport::recipient_of(it.bytes) == ControlTransport::kEveryone;
    });
  };
  model.learns_addresses = true;
  model.node(0).power_off();
  model.controller().reboot();
  model.run_for(200ms);
  EXPECT_EQ(beacons_in_a_second(), 10);
  model.node(0).power_on();
  model.run_for(200ms);
  EXPECT_EQ(beacons_in_a_second(), 2);
}

// Five statuses a second from each of thousands of racks once kept a controller from ever answering the crew.
TEST(ARackOfAVeryLargePlant, RemindsItsControllerOfGapsLessOften) {
  const auto datagrams_in_four_seconds = [](std::size_t racks) {
    Model model(small_plant(racks));
    for (NodeId id = 1; id + 2 < racks; ++id) model.node(id).power_off();
    model.is_lost = [&](const Model::Datagram& it) { return !model.node(it.to).has_power(); };
    model.run_for(2s);
    model.controller().frozen = true;
    media::PacketNumber next = 0;
    model.on_tick = [&] { model.node(0).agent.value().incident_log().note_gap({.first = next++, .packets = 1}); };
    model.run_for(1s);
    model.wiretap.clear();
    model.run_for(4s);
    return sent(model, 0, model.controller().id);
  };
  EXPECT_GE(datagrams_in_four_seconds(3), 24);
  EXPECT_LE(datagrams_in_four_seconds(3000), 18);
}

TEST(AFirstNight, WaitsForNoSyncOfARacksDiskOnceTheShowIsFounded) {
  Model model(small_plant(20));
  model.node(1).power_off();  // so that the controller must listen
  model.run_for(1s);
  ASSERT_EQ(model.controller().desk->show()->version, 0);
  EXPECT_FALSE(model.node(0).agent->is_confirmed());
  EXPECT_FALSE(model.controller().desk->devices().at(0).reconciled);
  model.node(0).disk.slowness = 10s;
  model.run_for(400ms);
  EXPECT_TRUE(model.node(0).agent->is_confirmed());
}

TEST_F(AControllerThatStarts, RepeatsNothingWhileTheAnswerMayBeInItsOwnQueue) {
  constexpr Duration kLag = 150ms;
  const NodeId controller = model.controller().id;
  std::deque<std::pair<ShowTime, Model::Datagram>> queue;
  model.is_lost = [&](const Model::Datagram& it) {
    if (it.to == controller) queue.emplace_back(model.show_time() + kLag, it);
    return it.to == controller;
  };
  // Junk keeps it reading, as the rest of a large plant would.
  model.on_tick = [&] {
    const LocalTime arrived = model.controller().now() - kLag;
    model.controller().desk->on_datagram(Leg::red, {}, arrived);
    for (; !queue.empty() && queue.front().first <= model.show_time(); queue.pop_front())
      model.controller().desk->on_datagram(queue.front().second.leg, queue.front().second.bytes, arrived);
  };
  model.controller().reboot();
  model.wiretap.clear();
  while (desk().devices().empty() || !desk().devices()[0].reconciled) model.run_for(10ms);
  EXPECT_LE(sent(model, controller, 0), 12);

  model.run_for(2s);
  model.wiretap.clear();
  ASSERT_EQ(ask(add(0, 2, 1), 600ms).outcome, Outcome::acknowledged);
  EXPECT_LE(sent(model, controller, 0), 4);
  EXPECT_LE(sent(model, 0, controller), 7);
}

TEST_F(ARackThatStarts, InTheMiddleOfASwapNeverSoundsTheOldRouteThoughAnEditWaitsForAnotherStream) {
  model.silent_streams = {1, 2};
  ASSERT_EQ(ask(swap(0, 0, 1)).outcome, Outcome::pending);
  model.node(0).reboot();
  model.run_for(70ms);
  ASSERT_TRUE(model.node(0).agent->table_status());
  model.silent_streams = {2};
  model.run_for(20ms);
  model.node(0).frozen = true;  // so that the edit comes in the turn that brings show time
  ask(add(0, 4, 2), 20ms);
  model.node(0).frozen = false;
  for (int turn = 0; turn < 200; ++turn) {
    model.run_for(1ms);
    ASSERT_EQ(playing(0).at(0), stereo(0, 1)) << turn;
  }
}

TEST_F(ARackThatStarts, AfterSeveralSwapsWaitsInSilenceForTheLast) {
  model.node(0).power_off();
  model.silent_streams = {3};
  for (const char* stream : {"mix-1", "mix-2", "mix-3"}) ask(Edit{Verb::swap, "*", 0, stream});
  ASSERT_EQ(playing(1), Feeds{stereo(0, 2)});
  model.node(0).power_on();
  model.on_tick = [&] { ASSERT_THAT(playing(0), testing::AnyOf(Feeds{}, Feeds{stereo(0, 3)})); };
  model.run_for(3s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 3)});
  model.silent_streams = {};
  model.run_for(1s);
  EXPECT_EQ(playing(0), playing(1));
}

TEST_F(ARackThatStarts, AfterASwapThatItHadSavedPlaysItsOldRouteWhateverElseItMissed) {
  model.silent_streams = {3};
  ask(swap(0, 0, 3));
  model.node(0).power_off();
  for (const Edit& edit : {swap(0, 0, 3), add(0, 4, 1), swap(0, 4, 2)}) ask(edit);
  model.node(0).power_on();
  model.run_for(3s);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 2)}));
}

TEST_F(ARackThatStarts, WithAnEmptyDiskDoesNotPassItsFilesRoutesForTheLivePatch) {
  ASSERT_EQ(ask(swap(0, 0, 1)).outcome, Outcome::acknowledged);
  model.silent_streams = {2};
  ASSERT_EQ(ask(add(0, 4, 2)).outcome, Outcome::pending);
  model.node(0).cut = {true, true};
  reboot_with(model.node(0), {});
  model.run_for(2s);
  ASSERT_EQ(playing(0), Feeds{stereo(0, 0)});
  model.node(0).cut = {};
  std::set<StreamId> exported;
  for (int turn = 0; turn < 2000; ++turn) {
    model.run_for(1ms);
    const ListedDevice rack = desk().devices().at(0);
    if (rack.reconciled && (rack.live || !rack.has_pending_routes))
      exported.insert(rack.live.value_or(rack.routes).at(0).route.stream.id);
  }
  EXPECT_THAT(exported, testing::ElementsAre(1));
}

TEST_F(ARackThatStarts, DoesNotAnswerEveryCopyOfWhatItsLastLifeWasSent) {
  const auto is_to_its_box = [&](const Model::Datagram& it) {
    return it.to == 0 && ControlTransport::recipient_of(it.bytes) == model.node(0).box->address();
  };
  std::vector<Model::Datagram> recorded;
  std::ranges::copy_if(model.wiretap, std::back_inserter(recorded), is_to_its_box);
  model.node(0).reboot();
  model.run_for(2s);
  model.wiretap.clear();
  for (int turn = 0; turn < 100; ++turn) {
    for (const Model::Datagram& each : recorded) model.inject(each);
    model.run_for(1ms);
  }
  EXPECT_THAT(std::ranges::count(model.wiretap, 0, &Model::Datagram::from),
              testing::AllOf(testing::Gt(10), testing::Lt(50)));
}

/// Opens a node's datagrams, as the controller does.
struct Eavesdropper final : Outlet {
  void send(Leg, Uid, Bytes) override {}
  void commit(Transaction) override {}
  KeyStore& keys() override { return store; }

  KeyStore store{show_keys()};
  ControlTransport transport{uid_of(4), *this, 1};
};

TEST_F(AtTheDesk, WhatARackIsSaidToPlayIsNeverOlderThanAnAcknowledgedChange) {
  Eavesdropper listener;
  model.is_lost = [&](const Model::Datagram& it) {
    const auto message = it.from == 0 ? listener.transport.receive(it.bytes).message : std::nullopt;
    return message && std::holds_alternative<Status>(*message);
  };
  ASSERT_EQ(ask(swap(0, 0, 1)).outcome, Outcome::acknowledged);
  ask(swap(0, 0, 2), 0s);
  const ListedDevice rack = desk().devices().at(0);
  EXPECT_EQ(rack.live.value().at(0).stream, "mix-1");
  EXPECT_EQ(rack.plays_instead.value().at(0).stream.id, 1);
}

TEST_F(ARackThatStarts, InTheMiddleOfASwapWaitsAMomentForTheNewStreamOnceItHasShowTime) {
  for (Duration comes_after = 70ms; comes_after < 190ms; comes_after += 10ms) {
    ASSERT_EQ(ask(swap(0, 0, 0)).outcome, Outcome::acknowledged);
    model.silent_streams = {1};
    ASSERT_EQ(ask(swap(0, 0, 1)).outcome, Outcome::pending);
    model.node(0).reboot();
    model.on_tick = [&] { ASSERT_NE(playing(0), Feeds{stereo(0, 0)}) << comes_after / 1ms; };
    model.run_for(comes_after);
    model.silent_streams = {};
    model.run_for(200ms);
    model.on_tick = {};
    ASSERT_EQ(playing(0), Feeds{stereo(0, 1)});
  }
}

TEST_F(ARackThatStarts, AsASpareHasTheUnsavedMuteThatWasListedForItsNode) {
  model.store().full = true;
  ask(Patch{.settings = {{rack(0), 0, {}, Setting::mute, 1}}}, 1s);
  model.controller().power_off();
  model.store().full = false;
  model.controller().power_on();
  model.run_for(5s);
  model.node(0).power_off();
  ask(ApplyShow{model.edited_file([](Plant& it) { it.devices[0].placed = 2; })}, 5s);
  model.node(0).power_on();
  reboot_with(model.node(0), {});
  int sounding = 0;
  model.on_tick = [&] { sounding += !playing(0).empty() && model.node(0).settings[0][Setting::mute] == 0; };
  model.run_for(5s);
  EXPECT_EQ(sounding, 0);
}

TEST_F(ARackThatStarts, NeverPlaysTheRouteThatAMissedSwapReplacesThoughTheNewStreamHasYetToCome) {
  model.node(0).power_off();
  model.silent_streams = {2};
  ask(Patch{{swap(0, 0, 2), swap(1, 0, 1), swap(2, 0, 2)}});
  ASSERT_EQ(playing(2), Feeds{stereo(0, 0)});
  model.node(0).power_on();
  model.on_tick = [&] { ASSERT_NE(playing(0), Feeds{stereo(0, 0)}); };
  model.run_for(3s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 2)});
}

TEST_F(ARackThatStarts, AfterAnApplyOfAStreamThatCameAndDiedIsSilentLikeItsNeighbours) {
  model.node(0).power_off();
  model.run_for(3s);
  const Blob file = model.edited_file([](Plant& it) {
    for (const NodeId node : {0, 1, 2}) it.devices[node].feeds = {stereo(0, 1)};
  });
  ask(ApplyShow{file}, 5s);
  CORVANE_ASSERT(playing(1) == Feeds{stereo(0, 1)});
  model.silent_streams = {1};
  model.run_for(2s);
  model.node(0).power_on();
  model.run_for(5s);
  const Feeds on_its_return = playing(0);
  model.silent_streams = {};
  model.run_for(2s);
  CORVANE_ASSERT(playing(0) == playing(1));
  EXPECT_NE(on_its_return, Feeds{stereo(0, 0)});
}

TEST_F(ARackThatStarts, AfterOneSwapToAStreamThatCameAndDiedIsSilentLikeItsNeighbours) {
  model.node(0).power_off();
  const Reply reply = ask(Edit{Verb::swap, "*", 0, "mix-1"});
  ASSERT_EQ(playing(1), Feeds{stereo(0, 1)});
  model.silent_streams = {1};
  model.run_for(2s);
  model.node(0).power_on();
  model.on_tick = [&] { ASSERT_NE(playing(0), Feeds{stereo(0, 0)}); };
  EXPECT_EQ(outcome_after(3s, reply), Outcome::pending);
  EXPECT_EQ(playing(0), playing(1));
  model.silent_streams = {};
  EXPECT_EQ(outcome_after(1s, reply), Outcome::acknowledged);
}

}  // namespace
}  // namespace corvane::control::test

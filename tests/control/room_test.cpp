// A link's room is not given away while a receiver that cannot be heard may be using it.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

/// Racks 0 and 1 are behind a trunk with room for three streams, and rack 0 fills it. Rack 2 is elsewhere.
class Trunk : public AtTheDesk {
 protected:
  Trunk() : AtTheDesk(plant()) { EXPECT_EQ(ask(Patch{{add(0, 2, 1), add(0, 4, 2)}}).outcome, Outcome::acknowledged); }

  static Plant plant() {
    Plant plant = small_plant(3);
    for (const Leg leg : kLegs) {
      for (const int rack : {0, 1}) plant.devices[rack].to_root[leg].push_back(static_cast<LinkId>(plant.links.size()));
      plant.links.push_back({fmt::format("trunk.{}", name(leg)), 35e6});
    }
    return plant;
  }

  void restart_with(Contents store) {
    reboot_with(model.controller(), std::move(store));
    model.run_for(2s);
  }
};

TEST_F(Trunk, APendingRemovalKeepsItsRoomThroughARestart) {
  model.node(0).cut = {true, true};
  const Reply removal = ask(remove(0, 4));
  for (int restarts = 0; restarts < 2; ++restarts) {
    restart_with(model.store().contents);
    EXPECT_EQ(ask(add(1, 2, 3)).refusal, Refusal::overload);
  }
  model.node(0).cut = {};
  EXPECT_EQ(outcome_after(1s, removal), Outcome::acknowledged);
  EXPECT_EQ(ask(add(1, 2, 3)).outcome, Outcome::acknowledged);
}

TEST_F(Trunk, APendingWithdrawalKeepsTheRoomOfItsCue) {
  ask(remove(0, 4));
  Request armed = request(add(0, 4, 2));
  armed.at = model.show_time() + 60s;
  ask(armed);
  model.node(0).cut = {true, true};
  const Reply withdrawal = ask(Withdraw{armed.id});
  EXPECT_EQ(ask(add(1, 2, 3)).refusal, Refusal::overload);
  model.node(0).cut = {};
  EXPECT_EQ(outcome_after(1s, withdrawal), Outcome::acknowledged);
  EXPECT_EQ(ask(add(1, 2, 3)).outcome, Outcome::acknowledged);
}

TEST_F(Trunk, AfterALostStoreOnlyWhatMayNotFitBesideAnUnheardRackWaitsForIt) {
  model.node(0).power_off();
  restart_with({});
  const Request fourth = request(add(1, 2, 3));
  EXPECT_THAT(ask(fourth).reason, HasSubstr("rack-0 has not been heard"));
  EXPECT_EQ(ask(add(2, 2, 3)).outcome, Outcome::acknowledged) << "it crosses no link of rack 0's";
  EXPECT_EQ(ask(add(1, 4, 0)).outcome, Outcome::acknowledged) << "that stream is on the trunk already";
  restart_with(model.store().contents);
  EXPECT_EQ(ask(fourth).outcome, Outcome::unavailable) << "the new store remembers what it lacks";
  model.node(0).power_on();
  model.run_for(1s);
  EXPECT_EQ(ask(fourth).refusal, Refusal::overload);
}

TEST_F(Trunk, WhatWasQueuedBeforeTheLossWasKnownWaitsTooButHoldsUpNothingElse) {
  model.node(0).power_off();
  reboot_with(model.controller(), {});
  model.node(1).cut = {true, true};
  model.run_for(100ms);
  const Reply fourth = ask(add(1, 2, 3));
  model.node(1).cut = {};
  EXPECT_EQ(outcome_after(3s, fourth), Outcome::pending);
  EXPECT_EQ(ask(remove(1, 0)).outcome, Outcome::acknowledged);
  EXPECT_EQ(outcome_after(0s, fourth), Outcome::refused);
}

TEST_F(Trunk, AStoreThatWasKeptKnowsWhatAnUnheardRackHolds) {
  ask(remove(0, 4));
  for (NodeId node = 0; node <= 4; ++node) model.node(node).power_off();
  for (NodeId node = 1; node <= 4; ++node) model.node(node).power_on();
  model.run_for(2s);
  EXPECT_EQ(ask(add(1, 2, 3)).outcome, Outcome::acknowledged);
}

TEST_F(Trunk, ARoomyLinkDoesNotWaitAfterALostStore) {
  // The trunk has room beside all that the unheard rack's own link can carry.
  for (Plant::Link& link : model.plant().links) link.bits_per_second = link.name.starts_with("rack") ? 60e6 : 85e6;
  model.node(0).power_off();
  restart_with({});
  EXPECT_EQ(ask(add(1, 2, 3)).outcome, Outcome::acknowledged);
}

/// Rack 0 fills a trunk that has room for all the show's own streams, with two of somebody else's.
class TrunkWithGuests : public Trunk {
 protected:
  TrunkWithGuests() {
    for (Plant::Link& link : model.plant().links) {
      if (link.name.starts_with("trunk")) link.bits_per_second = 85e6;
    }
    restart_with(model.store().contents);
    EXPECT_EQ(ask(Patch{{guest(0, 6, 1), guest(0, 7, 2)}}).outcome, Outcome::acknowledged);
    EXPECT_EQ(ask(add(1, 2, 3)).refusal, Refusal::overload);
  }

  static Edit guest(int to, media::OutputId output, std::uint8_t which) {
    const media::Flow red{{}, {wire::Ipv4::of(239, 69, 0, which), 5004}};
    const media::Flow blue{{}, {wire::Ipv4::of(239, 69, 1, which), 5004}};
    const media::AudioFormat format{.channels = 20, .samples_per_packet = 12};
    return {.receiver = rack(to),
            .output = output,
            .stream = fmt::format("guest-{}", which),
            .channels = 1,
            .foreign = {{0, format, {red, blue}, {{96, 24, 0}}}}};
  }

  Outcome patch_beside_the_unheard_rack() {
    model.node(0).power_off();
    restart_with({});
    return ask(add(1, 2, 4)).outcome;
  }
};

TEST_F(TrunkWithGuests, AnUnheardRackMayTakeForeignStreamsLikeThoseThatOthersHave) {
  ASSERT_EQ(ask(guest(2, 6, 3)).outcome, Outcome::acknowledged);
  EXPECT_EQ(patch_beside_the_unheard_rack(), Outcome::unavailable);
}

TEST_F(TrunkWithGuests, NoPatchOverloadsItThoughOnlyAnUnheardRackHasForeignStreams) {
  EXPECT_EQ(patch_beside_the_unheard_rack(), Outcome::unavailable);
}

TEST_F(Trunk, NoPatchOverloadsItThoughItIsAnEmergency) {
  model.node(0).cut = {true, true};
  restart_with({});
  Request alarm = request(add(1, 2, 3));
  alarm.emergency = true;
  ask(alarm);
  std::set<StreamId> crossing;
  for (const NodeId rack : {0, 1}) {
    for (const Feed& feed : playing(rack)) crossing.insert(feed.stream);
  }
  EXPECT_LE(crossing.size(), 3u);
}

}  // namespace
}  // namespace corvane::control::test

// Tickets, backlogs, and what a leader forgets when its store proves old.
#include "control/desk_fixture.hpp"
#include "control/leader/mirror.hpp"

namespace corvane::control::test {
namespace {

class Mailboxes : public AtTheDesk {
 protected:
  Mailboxes() { model.store().keeps_past = model.node(0).disk.keeps_past = false; }

  void restart_with(Contents store, Duration then_wait = 2s) {
    reboot_with(model.controller(), std::move(store));
    model.run_for(then_wait);
  }

  ApplyShow removal_of_rack_0() {
    const auto remove_it = [](Plant& plant) {
      plant.devices[0].removed = true;
      plant.devices[0].outputs = 0;
      plant.devices[0].feeds.clear();
    };
    return {.file = model.edited_file(remove_it), .may_remove = {"*"}, .switched_off = {rack(0)}};
  }
};

TEST_F(Mailboxes, AStaleTicketStartsNothingAndItsReplyGivesTheNext) {
  Request patch = request(add(0, 4, 1));
  patch.ticket = desk().ticket();
  restart_with(model.store().contents);
  const Reply stale = ask(patch);
  model.run_for(1s);
  EXPECT_EQ(stale.outcome, Outcome::unavailable);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
  patch.ticket = stale.ticket;
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
  restart_with(model.store().contents);
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged) << "the log answers under any ticket";
}

TEST_F(Mailboxes, ARequestThatMayHaveEndedIsNotRefusedForARackThatWasRemovedUnheard) {
  Request patch = request(add(0, 4, 1));
  ASSERT_EQ(ask(patch).outcome, Outcome::acknowledged);
  model.node(0).power_off();
  restart_with({});
  model.run_for(5s);
  ASSERT_EQ(ask(removal_of_rack_0(), 3s).outcome, Outcome::acknowledged);
  patch.ticket = desk().ticket();
  patch.may_have_ended = true;
  EXPECT_EQ(ask(patch).outcome, Outcome::unavailable);
}

TEST_F(Mailboxes, AnOldStoreForgetsItsEntriesAndNoLateCopyBringsThemBack) {
  model.node(0).power_off();
  Request given_up = request(add(0, 4, 1));
  ask(given_up);
  const Contents with_entry = model.store().contents;
  restart_with({});
  model.node(0).power_on();
  ASSERT_EQ(ask(add(0, 4, 2), 2s).outcome, Outcome::acknowledged);

  model.node(0).cut = {true, true};
  restart_with(with_entry);
  given_up.ticket = desk().ticket();
  ASSERT_EQ(ask(given_up).outcome, Outcome::pending);
  model.node(0).cut = {};
  model.run_for(2s);
  EXPECT_EQ(model.outcome_of(given_up.id).outcome, Outcome::unavailable);
  EXPECT_EQ(ask(given_up).outcome, Outcome::unavailable);
  model.run_for(1s);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(4, 2)}));
  given_up.ticket = desk().ticket();
  EXPECT_EQ(ask(given_up).outcome, Outcome::acknowledged) << "a client that still waits can send it again";
}

TEST_F(Mailboxes, ABacklogOfManyMessagesDrainsInOrderAndHoldsUpNoOtherRack) {
  model.node(0).power_off();
  Reply last;
  for (int i = 0; i < 900; ++i) last = desk().submit(request(add(0, 2 * (i % 4), i % 7)));
  model.run_for(1s);
  model.loss = 0.1;
  model.node(0).power_on();
  model.run_for(500ms);
  EXPECT_EQ(ask(add(1, 4, 1), 200ms).outcome, Outcome::acknowledged);
  EXPECT_EQ(outcome_after(10s, last), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(0, 0), stereo(2, 1), stereo(4, 2), stereo(6, 3)}));
  for (const LogEntry& entry : desk().log(0, 1000)) EXPECT_NE(entry.outcome, Outcome::pending) << entry.id;
}

TEST_F(Mailboxes, OneEditSendsAndWritesNoMoreWithManyScenesThanWithNone) {
  const auto cost_of_an_edit = [&](int mix) {
    model.run_for(1s);
    const Contents before = model.store().contents;
    model.wiretap.clear();
    EXPECT_EQ(ask(add(0, 4, mix), 1s).outcome, Outcome::acknowledged);
    std::size_t bytes = 0;
    for (const Model::Datagram& datagram : model.wiretap) bytes += datagram.bytes.size();
    for (const auto& [key, value] : model.store().contents)
      bytes += before.contains(key) && before.at(key) == value ? 0 : value.size();
    return bytes;
  };
  const std::size_t with_none = cost_of_an_edit(1);
  for (int scene = 0; scene < 256; ++scene) ask(SaveScene{fmt::format("scene {}", scene)}, 20ms);
  ASSERT_EQ(desk().scenes().size(), 256);
  EXPECT_LT(cost_of_an_edit(2), with_none * 5 / 4);
}

TEST_F(Mailboxes, AFileThatNoNodeRunsDecidesNothing) {
  const Request patch = request(add(0, 4, 1));
  ASSERT_EQ(ask(patch).outcome, Outcome::acknowledged);
  model.file = removal_of_rack_0().file;
  model.controller().cut = {true, true};
  restart_with({}, 10s);
  EXPECT_EQ(ask(patch).outcome, Outcome::unavailable);
  const Reply queued = ask(add(1, 4, 1), 10s);
  EXPECT_EQ(queued.outcome, Outcome::pending);
  model.controller().cut = {};
  EXPECT_EQ(outcome_after(3s, queued), Outcome::unavailable) << "its names were read by that file";
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
}

TEST_F(Mailboxes, ARemovedRacksEntriesAreSupersededForGood) {
  model.node(0).power_off();
  const Request patch = request(add(0, 4, 1));
  const Reply waiting = ask(patch, 5s);
  ASSERT_EQ(ask(removal_of_rack_0(), 3s).outcome, Outcome::acknowledged);
  EXPECT_EQ(outcome_after(1s, waiting), Outcome::superseded);
  restart_with({}, 5s);
  EXPECT_EQ(ask(patch).outcome, Outcome::superseded);
}

TEST_F(Mailboxes, AnEntryThatAReceiptShowsAsAcknowledgedStaysSoWhenItsRackIsRemoved) {
  model.node(0).cut = {true, true};
  const Request patch = request(add(0, 4, 1));
  ask(patch);
  const Contents with_entry = model.store().contents;
  model.node(0).cut = {};
  ASSERT_EQ(ask(patch, 2s).outcome, Outcome::acknowledged);
  restart_with(with_entry, 2s);
  model.node(0).power_off();
  const Reply waiting = ask(add(0, 6, 1), 5s);
  ASSERT_EQ(ask(removal_of_rack_0(), 3s).outcome, Outcome::acknowledged);
  EXPECT_EQ(outcome_after(1s, waiting), Outcome::superseded);
  EXPECT_EQ(ask(patch).outcome, Outcome::acknowledged);
}

TEST_F(Mailboxes, RemovingAnUnheardRackOnAnOldStoreChangesNoOutcome) {
  model.node(0).cut = {true, true};
  const Request patch = request(add(0, 4, 1));
  ask(patch);
  const Contents with_entry = model.store().contents;
  model.node(0).cut = {};
  ASSERT_EQ(ask(patch, 2s).outcome, Outcome::acknowledged);
  model.node(0).power_off();
  restart_with(with_entry, 5s);
  ASSERT_EQ(ask(removal_of_rack_0(), 3s).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(patch).outcome, Outcome::unavailable);
}

TEST_F(Mailboxes, ALateCopyOfASaveKeepsItsOutcomeThroughALostStoreAndARestart) {
  const Request save = request(SaveScene{"one", {}, std::vector{add(0, 0, 1)}});
  ASSERT_EQ(ask(save).outcome, Outcome::acknowledged);
  model.node(1).cut = {true, true};
  restart_with({});
  const Reply copy = ask(save);
  ASSERT_EQ(copy.outcome, Outcome::pending);
  restart_with(model.store().contents);
  model.node(1).cut = {};
  EXPECT_EQ(outcome_after(2s, copy), Outcome::acknowledged);
}

TEST_F(Mailboxes, AnOldStoreCarriesOutNoPatchUnderARacksFormerName) {
  const Contents older = model.store().contents;
  const Blob renamed = model.edited_file([](Plant& plant) { plant.devices[0].name = "stage"; });
  ASSERT_EQ(ask(ApplyShow{renamed}).outcome, Outcome::acknowledged);
  model.controller().cut = {true, true};
  restart_with(older);
  const Request patch = request(add(0, 4, 1));
  ASSERT_EQ(ask(patch).outcome, Outcome::pending);
  model.controller().cut = {};
  model.run_for(3s);
  EXPECT_EQ(ask(patch).outcome, Outcome::refused);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

TEST_F(Mailboxes, ARackThatSwitchedLateIsNamedAfterAnyRestart) {
  model.node(1).cut = {true, true};
  const Request scene = request(Patch{{add(0, 4, 1), add(1, 4, 1)}, true});
  const Reply first = ask(scene);
  const Contents pending = model.store().contents;
  model.node(1).cut = {};
  model.run_for(2s);
  for (const Contents& store : {pending, Contents{}}) {
    model.node(1).reboot();
    restart_with(store);
    EXPECT_EQ(ask(scene).reason, "switched late: rack-1");
    EXPECT_EQ(ask(scene).at, first.at);
  }
}

TEST_F(Mailboxes, ASwapsOldRouteStaysAwayWheneverTheLeaderDiesAndTheRackThenRestarts) {
  for (Duration dies_after = 10ms; dies_after < 30ms; dies_after += 2ms) {
    ask(swap(0, 0, 0));
    ask(swap(0, 0, 1), dies_after);
    model.controller().power_off();
    model.run_for(100ms);
    ASSERT_EQ(playing(0), Feeds{stereo(0, 1)});
    model.silent_streams = {1};
    model.node(0).reboot();
    model.controller().power_on();
    model.run_for(2s);
    EXPECT_EQ(playing(0), Feeds{stereo(0, 1)});
    model.silent_streams = {};
  }
}

TEST_F(Mailboxes, TheRetryOfADeletionReachesTheOnlyRackThatStillHasTheScene) {
  ASSERT_EQ(ask(SaveScene{"act", {}, std::vector{add(0, 0, 1), add(1, 0, 1)}}).outcome, Outcome::acknowledged);
  model.node(1).power_off();
  const Request deletion = request(DeleteScene{"act"});
  ASSERT_EQ(ask(deletion).outcome, Outcome::pending);
  restart_with({});
  ASSERT_EQ(ask(deletion).outcome, Outcome::pending);
  model.node(1).power_on();
  EXPECT_EQ(ask(deletion, 3s).outcome, Outcome::acknowledged);
  EXPECT_TRUE(desk().scenes().empty());
}

TEST_F(Mailboxes, AShowFoundedBesideABlankRackGivesWayThoughRequestsWaitForTheOthers) {
  ASSERT_EQ(ask(add(1, 4, 1)).outcome, Outcome::acknowledged);
  const Feeds before = playing(1);
  for (const NodeId node : {1, 2, 3}) model.node(node).cut = {true, true};
  model.controller().power_off();
  reboot_with(model.node(0), {});
  model.file = model.edited_file([](Plant& plant) { plant.devices[1].feeds.clear(); });
  restart_with({}, 4s);
  const Request patch = request(add(2, 4, 1));
  ASSERT_EQ(ask(patch).outcome, Outcome::pending);
  for (const NodeId node : {1, 2, 3}) model.node(node).cut = {};
  model.run_for(3s);
  EXPECT_EQ(ask(patch, 2s).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(1), before);
}

TEST_F(Mailboxes, NoListingLacksARouteOfARackThatHasJustAttachedToAnEmptyStore) {
  ASSERT_EQ(ask(add(0, 4, 1)).outcome, Outcome::acknowledged);
  model.node(0).cut = {true, true};
  restart_with({});
  const Blob renamed = model.edited_file([](Plant& plant) { plant.devices[1].name = "stage"; });
  ask(ApplyShow{renamed}, 2s);
  model.node(0).cut = {};
  model.on_tick = [&] {
    const ListedDevice listed = desk().devices().at(0);
    ASSERT_TRUE(!listed.reconciled || listed.routes.size() == 2);
  };
  model.run_for(2s);
  EXPECT_EQ(standing(0, 1), Standing::acknowledged);
}

TEST_F(Mailboxes, ARackThatIsStartingIsNotExportedAsHavingNoRoutes) {
  model.node(0).power_off();
  ASSERT_EQ(ask(add(0, 4, 1)).outcome, Outcome::pending);
  model.node(0).power_on();
  model.on_tick = [&] {
    const ListedDevice listed = desk().devices().at(0);
    ASSERT_TRUE(!listed.live || !listed.live->empty());
  };
  model.run_for(2s);
  EXPECT_EQ(standing(0, 1), Standing::acknowledged);
}

TEST_F(Mailboxes, AnApplyNeedsConsentForTheRouteUnderAPendingSwapAtAnUnheardRack) {
  ASSERT_EQ(ask(add(0, 4, 1)).outcome, Outcome::acknowledged);
  model.silent_streams = {2};
  ASSERT_EQ(ask(swap(0, 4, 2)).outcome, Outcome::pending);
  model.node(0).cut = {true, true};
  restart_with(model.store().contents);
  const Blob without = model.edited_file([](Plant& plant) {
    plant.streams[1].removed = true;
    for (Plant::Device& device : plant.devices) std::erase(device.feeds, stereo(0, 1));
  });
  const Reply reply = ask(ApplyShow{.file = without, .may_remove = {rack(1), rack(2)}}, 2s);
  EXPECT_EQ(reply.outcome, Outcome::refused);
  EXPECT_THAT(reply.reason, HasSubstr(rack(0)));
}

TEST(Mirror, NoEpochThatABoxClaimsMakesTheNextOneWrap) {
  constexpr std::uint64_t kLast = ~std::uint64_t{};
  for (const std::uint64_t claimed : {kLast - 1, kLast}) {
    Mirror mirror(small_plant(1).devices[0], 1, Random(1));
    proto::Hello hello;
    hello.mutable_head()->mutable_stamp()->set_epoch(claimed);
    for (int attachment = 0; attachment < 3; ++attachment) {
      mirror.hear(hello, {});
      EXPECT_EQ(std::get<proto::Grant>(mirror.next_message(0, {}, {})).stamp().epoch(), kLast);
    }
  }
}

TEST_F(Mailboxes, AStoreOpensWhicheverOfItsKeysIsDamaged) {
  ask(add(0, 4, 1));
  ask(SaveScene{"act"});
  const Contents sound = model.store().contents;
  for (const auto& [key, value] : sound) {
    Contents damaged = sound;
    damaged.erase(key);
    damaged[key.substr(0, key.size() - 1) + '?'] = value;
    restart_with(damaged, 1500ms);
    ASSERT_EQ(desk().scenes().size(), 1) << key;
    EXPECT_EQ(standing(0, 1), Standing::acknowledged) << key;
  }
}

}  // namespace
}  // namespace corvane::control::test

// Retries that come long after their first try, when the store's log no longer knows of it.
#include "control/desk_fixture.hpp"

namespace corvane::control::test {
namespace {

/// Rack 0 has taken an addition and a swap, and then lost the route that they made.
class LateRetries : public AtTheDesk {
 protected:
  LateRetries() {
    model.store().keeps_past = model.node(0).disk.keeps_past = false;
    ask(added);
    ask(swapped);
    ask(remove(0, 4));
  }

  /// Requests that change nothing, in bursts.
  void bury_under(std::size_t requests, int at = 0) {
    Reply last;
    for (std::size_t sent = 1; sent <= requests; ++sent) {
      last = desk().submit(request(SaveScene{rack(at), {rack(at)}}));
      if (sent % 50 != 0 && sent != requests) continue;
      ASSERT_EQ(outcome_after(60ms, last), Outcome::acknowledged);
      model.wiretap.clear();
    }
  }

  void lose(Model::Node& node, Duration then_wait = 2s) {
    reboot_with(node, {});
    model.run_for(then_wait);
  }

  void expect_both_are_known(Duration wait = 500ms) {
    EXPECT_EQ(ask_until_available(swapped, wait).outcome, Outcome::acknowledged) << "that was its last word";
    EXPECT_EQ(ask(added, wait).outcome, Outcome::acknowledged);
    EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
  }

  const Request added = request(add(0, 4, 1));
  const Request swapped = request(swap(0, 4, 2));
};

TEST_F(LateRetries, AreKnownByAStoreThatHasOnlyJustComeBackEmpty) {
  bury_under(1500);
  lose(model.controller(), 5ms);
  expect_both_are_known();
}

TEST_F(LateRetries, AreKnownAfterTheRackAndThenTheStoreHaveLostTheirDisksOnALossyNetwork) {
  bury_under(1500);
  model.loss = 0.3;
  model.duplication = 0.2;
  model.jitter = 20ms;
  lose(model.node(0), 5s);
  model.node(0).reboot();
  lose(model.controller(), 5s);
  model.controller().reboot();
  lose(model.node(0), 5s);
  expect_both_are_known(3s);
}

TEST_F(LateRetries, AreKnownWhereverAPowerCutFallsAsTheStoreCatchesUp) {
  bury_under(1500);
  for (Duration cut_after = 4ms; cut_after < 40ms; cut_after += 2ms) {
    lose(model.controller(), cut_after);
    model.controller().reboot();
    model.run_for(5ms);
    expect_both_are_known();
  }
}

TEST_F(LateRetries, AreKnownAfterDamageToTheStoresLogAndArchive) {
  bury_under(300);
  Contents damaged = model.store().contents;
  for (auto& [key, value] : damaged) value.back() ^= key.starts_with("log/") || key == "archive/rack-0/000000000000";
  reboot_with(model.controller(), damaged);
  model.run_for(100ms);
  expect_both_are_known();
}

TEST_F(LateRetries, AreKnownAfterTheLogHasDroppedThem) {
  bury_under(4'000);
  bury_under(6'100, 1);
  ASSERT_FALSE(desk().reply(added.id));
  expect_both_are_known();
}

TEST_F(LateRetries, DoNotRunAgainWithAnyTicketOnceTheLogAndTheRackHaveBothDroppedThem) {
  Request again = added;
  const Ticket first = desk().ticket();
  bury_under(10'100);
  ASSERT_FALSE(desk().reply(added.id));
  ASSERT_FALSE(model.node(0).agent->table().receipt(key_of(added.id)));
  again.ticket = first;
  EXPECT_EQ(ask(again).outcome, Outcome::unavailable);
  for (const std::optional<Ticket> ticket : {std::optional(desk().ticket()), std::optional<Ticket>()}) {
    again.ticket = ticket;
    EXPECT_EQ(ask(again).outcome, Outcome::acknowledged);
  }
  model.run_for(1s);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 0)});
}

/// Rack 1 has missed a request that rack 0 took, and the store has lost it.
class AHalfTakenRequest : public AtTheDesk {
 protected:
  void lose_half_of(const Request& asked) {
    model.node(1).cut = {true, true};
    ask(asked);
    reboot_with(model.controller(), {});
    model.node(1).cut = {};
    model.run_for(3s);
  }
};

TEST_F(AHalfTakenRequest, DoesNotUndoALaterApply) {
  const Request both = request(Patch{{add(0, 4, 1), add(1, 4, 1)}});
  lose_half_of(both);
  const Blob file = model.edited_file([](Plant& it) { it.devices[1].feeds.push_back(stereo(4, 2)); });
  ASSERT_EQ(ask(ApplyShow{.file = file}, 2s).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(both).outcome, Outcome::superseded);
  EXPECT_EQ(playing(1), (Feeds{stereo(0, 0), stereo(4, 2)}));
}

TEST_F(AHalfTakenRequest, IsFinishedAfterAnApplyOfOtherOutputs) {
  const Request both = request(Patch{{add(0, 4, 1), add(1, 4, 1)}});
  lose_half_of(both);
  const Blob file = model.edited_file([](Plant& it) { it.devices[1].feeds.push_back(stereo(6, 2)); });
  ASSERT_EQ(ask(ApplyShow{.file = file}, 2s).outcome, Outcome::acknowledged);
  EXPECT_EQ(ask(both).outcome, Outcome::acknowledged);
}

TEST_F(AHalfTakenRequest, OfASceneGivesWayOnlyToALaterSaveOfThatScene) {
  for (const auto& [later, outcome] : {std::pair("other", Outcome::acknowledged), {"act", Outcome::superseded}}) {
    ask(SaveScene{"act", {}, std::vector{add(0, 2, 1), add(1, 2, 1)}});
    const Request recall = request(RecallScene{"act"});
    lose_half_of(recall);
    ASSERT_EQ(ask(SaveScene{later, {}, std::vector{add(0, 2, 2), add(1, 2, 2)}}).outcome, Outcome::acknowledged);
    EXPECT_EQ(ask(recall, 1s).outcome, outcome) << later;
  }
}

TEST_F(LateRetries, AreAcknowledgedIfTheyAreStillInForce) {
  const Request standing = request(add(0, 6, 3));
  ask(standing);
  bury_under(300);
  lose(model.controller());
  EXPECT_EQ(ask(standing).outcome, Outcome::acknowledged);
}

TEST_F(LateRetries, AreNotRefusedForTheirTimeBeforeTheirRackHasBeenHeard) {
  Request timed = request(add(0, 6, 3));
  timed.at = model.show_time() + 300ms;
  ASSERT_EQ(ask(timed, 1s).outcome, Outcome::acknowledged);
  model.node(0).cut = {true, true};
  lose(model.controller());
  EXPECT_EQ(ask(timed).outcome, Outcome::unavailable);
  model.node(0).cut = {};
  model.run_for(1s);
  EXPECT_EQ(ask(timed).outcome, Outcome::acknowledged);
}

TEST_F(LateRetries, DoNotRunAgainAtARackThatHasForgottenWhatAnotherStillWaitsFor) {
  model.silent_streams = {3};
  const Request both = request(Patch{{swap(0, 0, 1), swap(1, 0, 3)}});
  ASSERT_EQ(ask(both).outcome, Outcome::pending);
  ask(swap(0, 0, 2));
  bury_under(Table::kMostReceipts);
  lose(model.controller());
  model.silent_streams = {};
  EXPECT_EQ(ask(both).outcome, Outcome::superseded);
  EXPECT_EQ(playing(0), Feeds{stereo(0, 2)});
}

TEST_F(LateRetries, AreNotRefusedAsAWholeWhenOneRackTookTheFirstTry) {
  model.node(1).cut = {true, true};
  const Request both = request(Patch{{swap(0, 0, 3), swap(1, 0, 3)}});
  ask(both);
  lose(model.controller(), 0s);
  model.node(1).cut = {};
  model.run_for(1s);
  ask(remove(1, 0));
  const Reply again = ask(both);
  ASSERT_EQ(again.receivers.size(), 2);
  EXPECT_EQ(again.receivers[0].outcome, Outcome::acknowledged);
  EXPECT_EQ(again.receivers[1].outcome, Outcome::refused);
}

}  // namespace
}  // namespace corvane::control::test

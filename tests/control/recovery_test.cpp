// Reboots, lost and damaged disks, deposed leaders and intruders, one at a time.
#include <set>

#include "control/desk_fixture.hpp"
#include "control/other_format.hpp"

namespace corvane::control::test {
namespace {

/// Rack 0 has been through three edits, and there are copies of both disks from after the first.
class Recovery : public AtTheDesk {
 protected:
  explicit Recovery(std::size_t controllers = 1) : AtTheDesk(small_plant(3), controllers) {
    ask(first);
    older_store = model.store().contents;
    older_disk = model.node(0).disk.contents;
    ask(remove(0, 0));
    ask(add(0, 4, 2));
  }

  const Request first = request(add(0, 4, 1));
  const Feeds current{stereo(4, 2)};
  Contents older_store;
  Contents older_disk;
};

TEST_F(Recovery, ARackWithAnOlderDiskNeverPlaysItWhileAControllerAnswers) {
  model.on_tick = [&] { ASSERT_TRUE(playing(0).empty() || playing(0) == current); };
  reboot_with(model.node(0), older_disk);
  model.run_for(200ms);
  EXPECT_EQ(playing(0), current);
}

TEST_F(Recovery, AQueuedEditThatAStoreBringsBackIsNotRefusedIfItHasRunOnce) {
  model.node(0).power_off();
  model.controller().reboot();
  model.run_for(2s);
  const Reply swapped = ask(swap(0, 4, 3));
  ASSERT_EQ(swapped.outcome, Outcome::pending);
  const Contents with_queue = model.store().contents;
  model.node(0).power_on();
  ASSERT_EQ(outcome_after(1s, swapped), Outcome::acknowledged);
  ask(remove(0, 4));
  reboot_with(model.controller(), with_queue);
  EXPECT_EQ(outcome_after(1s, swapped), Outcome::acknowledged);
  EXPECT_EQ(playing(0), Feeds{});
}

TEST_F(Recovery, ASpareTakesADeadRacksRoutesWhateverItsDiskHolds) {
  for (int i = 0; i < 5; ++i) ask(add(1, 2, i));
  for (const Contents& disk : {Contents{}, model.node(1).disk.contents, Contents{{"table", Blob(99, 1)}}}) {
    reboot_with(model.node(0), disk);
    model.run_for(200ms);
    EXPECT_EQ(playing(0), current);
    EXPECT_NE(model.node(0).disk.contents, disk);
  }
}

TEST_F(Recovery, WithNoControllerARackPlaysItsStoredRoutesUnconfirmed) {
  model.controller().power_off();
  model.node(0).reboot();
  model.run_for(1200ms);
  EXPECT_EQ(playing(0), current);
  EXPECT_FALSE(model.node(0).agent->table_status()->confirmed);

  model.controller().power_on();
  model.run_for(50ms);
  EXPECT_TRUE(model.node(0).agent->table_status()->confirmed);
}

TEST_F(Recovery, AStaleRouteDoesNotPlayOnForWantOfItsSuccessorsStream) {
  model.controller().power_off();
  reboot_with(model.node(0), older_disk);
  model.run_for(1500ms);
  model.silent_streams = {2};
  model.controller().power_on();
  model.run_for(300ms);
  EXPECT_EQ(playing(0), current);
}

TEST_F(Recovery, AStoreOfAnotherFormatIsNamedAndLeftAsItIs) {
  Contents other = model.store().contents;
  for (auto& [key, value] : other) value = corvane::test::in_format(1, value);
  reboot_with(model.controller(), other);
  model.run_for(1s);
  EXPECT_THAT(ask(add(0, 6, 3)).reason,
              HasSubstr("is in stored format 1, and this corvane reads only formats 3 and 4"));
  EXPECT_EQ(model.store().contents, other);
}

TEST_F(Recovery, AControllerThatRefusesTheStoreMakesWayForAStandby) {
  Contents other = model.store().contents;
  for (auto& [key, value] : other) value = corvane::test::in_format(1, value);
  reboot_with(model.controller(), other);
  model.run_for(10ms);
  EXPECT_TRUE(model.controller().desk->is_deaf());
}

TEST_F(Recovery, AnEmptyOlderOrCorruptStoreCatchesUpAndUndoesNothing) {
  Contents corrupt = model.store().contents;
  for (auto& [key, value] : corrupt) value[value.size() / 2] ^= 1;
  model.on_tick = [&] { ASSERT_EQ(playing(0), current); };
  for (const Contents& store : {Contents{}, older_store, corrupt}) {
    reboot_with(model.controller(), store);
    model.run_for(100ms);
    EXPECT_EQ(desk().devices()[0].routes.size(), 1);
    EXPECT_EQ(standing(0, 0), Standing::acknowledged);
  }
  EXPECT_THAT(desk().leadership().trouble, HasSubstr("corrupt"));
}

TEST_F(Recovery, AnEmptyStoreThatHasHeardNobodyDoesNotVouchForItsFile) {
  model.controller().cut = {true, true};
  reboot_with(model.controller(), {});
  model.run_for(2s);
  EXPECT_TRUE(desk().may_have_old_show());
  model.controller().cut = {};
  model.run_for(1s);
  EXPECT_FALSE(desk().may_have_old_show());
}

TEST_F(Recovery, AStoreThatHasServedAPlantDoesNotVouchForItsShowUntilItHearsOne) {
  Contents store = model.store().contents;
  model.controller().cut = {true, true};
  reboot_with(model.controller(), store);
  model.run_for(6s);
  EXPECT_EQ(desk().show_backing(), ControllerApi::Backing::unheard);
  model.controller().cut = {};
  model.run_for(1s);
  EXPECT_EQ(desk().show_backing(), ControllerApi::Backing::confirmed);
}

TEST_F(Recovery, AnEditWaitsUnnumberedUntilTheStoreHasCaughtUp) {
  model.node(0).cut = {true, true};
  reboot_with(model.controller(), older_store);
  model.run_for(100ms);
  const Reply edit = ask(add(0, 6, 3));
  EXPECT_EQ(edit.receivers.at(0).version, 0);
  EXPECT_FALSE(desk().devices()[0].reconciled);

  model.node(0).cut = {};
  EXPECT_EQ(outcome_after(1s, edit), Outcome::acknowledged);
  EXPECT_EQ(playing(0), (Feeds{stereo(4, 2), stereo(6, 3)}));
}

TEST_F(Recovery, APendingEditCompletesAcrossARestartOfBothEnds) {
  model.node(0).power_off();
  model.controller().reboot();
  model.run_for(100ms);
  const Reply edit = ask(add(0, 6, 3));
  model.controller().reboot();
  model.node(0).power_on();
  EXPECT_EQ(outcome_after(1s, edit), Outcome::acknowledged);
}

TEST_F(Recovery, ARetryTakesEffectOnceEvenAfterTheStoreIsLost) {
  reboot_with(model.controller(), {});
  model.run_for(10ms);
  EXPECT_EQ(ask_until_available(first).outcome, Outcome::acknowledged);
  EXPECT_EQ(playing(0), current);
}

TEST_F(Recovery, AnOldStoresQueueIsNotRunAgainAfterTheRackHasForgottenIt) {
  model.node(0).power_off();
  model.controller().reboot();
  model.run_for(100ms);
  ask(add(0, 4, 7));
  const Contents with_queue = model.store().contents;
  model.node(0).power_on();
  for (std::size_t i = 0; i <= 128; ++i) ask(add(0, 4, 2), 30ms);
  model.run_for(1s);

  reboot_with(model.controller(), with_queue);
  model.run_for(1s);
  EXPECT_EQ(playing(0), current);
}

TEST_F(Recovery, ASwapInAnOldStoresQueueCannotBorrowTheProofOfALaterEdit) {
  model.node(0).power_off();
  model.controller().reboot();
  model.run_for(100ms);
  const Reply swapped = ask(swap(0, 4, 7));
  const Contents with_queue = model.store().contents;
  model.node(0).cut.blue = true;
  model.node(0).power_on();
  Edit later = add(0, 4, 7);
  later.delay_samples = 910;
  ask(later);
  ASSERT_EQ(outcome_after(1s, swapped), Outcome::superseded);

  model.node(0).cut = {};
  reboot_with(model.controller(), with_queue);
  EXPECT_EQ(outcome_after(1s, swapped), Outcome::superseded);
}

TEST_F(Recovery, AFullStoreAcknowledgesNothingAndSaysSo) {
  model.store().full = true;
  const Reply edit = ask(add(0, 6, 3), 2s);
  EXPECT_EQ(edit.outcome, Outcome::pending);
  EXPECT_EQ(edit.reason, "the controller cannot save: the disk is full");
  EXPECT_EQ(ask(add(1, 6, 3)).outcome, Outcome::unavailable);
  EXPECT_EQ(playing(0), current);

  model.store().full = false;
  EXPECT_EQ(outcome_after(1s, edit), Outcome::acknowledged);
}

TEST_F(Recovery, ARacksFullDiskAcknowledgesNothingAndSaysSo) {
  model.node(0).disk.full = true;
  const Reply edit = ask(add(0, 6, 3), 2s);
  EXPECT_EQ(edit.reason, "rack-0: it cannot save: the disk is full");
  model.node(0).disk.full = false;
  EXPECT_EQ(outcome_after(1s, edit), Outcome::acknowledged);
}

TEST_F(Recovery, ADiskFromAnAbandonedHistoryDoesNotCountAsHavingSavedThisOne) {
  const Contents store_before = model.store().contents;
  const Contents disk_before = model.node(0).disk.contents;
  model.node(0).power_off();
  const Reply edit = ask(add(0, 6, 3));
  const Contents store_with_edit = model.store().contents;

  reboot_with(model.controller(), store_before);
  reboot_with(model.node(0), disk_before);
  model.run_for(200ms);
  ask(add(0, 0, 5));
  const Contents later_disk_without_edit = model.node(0).disk.contents;

  model.node(0).disk.full = true;
  reboot_with(model.controller(), store_with_edit);
  reboot_with(model.node(0), disk_before);
  model.run_for(200ms);
  ask(add(0, 2, 5));
  reboot_with(model.node(0), later_disk_without_edit);
  EXPECT_EQ(outcome_after(1s, edit), Outcome::pending);
}

TEST_F(Recovery, StoredRoutesFollowTheirStreamsIntoAnEditedShowFile) {
  model.file = model.edited_file([](Plant& plant) {
    std::swap(plant.streams[2].source.name, plant.streams[5].source.name);
    std::swap(plant.streams[2].source.stream.uid, plant.streams[5].source.stream.uid);
  });
  ASSERT_EQ(ask(ApplyShow{model.file}).outcome, Outcome::acknowledged);
  model.controller().reboot();
  model.node(0).reboot();
  model.run_for(500ms);
  EXPECT_EQ(playing(0), Feeds{stereo(4, 5)});
  EXPECT_EQ(standing(0, 0), Standing::acknowledged);
}

TEST_F(Recovery, AControllerWithAnotherKeyIsNotHeard) {
  model.controller().key_store.replace(show_keys({"guess"}));
  model.controller().reboot();
  model.run_for(100ms);
  EXPECT_EQ(ask(add(0, 4, 7)).outcome, Outcome::pending);
  EXPECT_EQ(playing(0), current);
  EXPECT_GT(model.node(0).rejected, 0);
}

TEST_F(Recovery, ADatagramWithAnyBitChangedIsRejected) {
  Model::Datagram datagram = model.wiretap.back();
  Model::Node& addressee = model.node(datagram.to);
  for (std::size_t bit = 0; bit < 8 * datagram.bytes.size(); ++bit) {
    datagram.bytes[bit / 8] ^= 1 << bit % 8;
    model.inject(datagram);
    datagram.bytes[bit / 8] ^= 1 << bit % 8;
  }
  model.run_for(1ms);
  EXPECT_EQ(addressee.rejected, 8 * datagram.bytes.size());
}

TEST_F(Recovery, AReplayNeitherPatchesARackNorSpeaksForIt) {
  const auto recording = model.wiretap;
  const auto replay = [&] {
    for (const Model::Datagram& datagram : recording) model.inject(datagram);
    model.run_for(2s);
  };
  model.controller().power_off();
  reboot_with(model.node(0), {});
  model.run_for(10ms);
  replay();
  EXPECT_EQ(model.node(0).agent->table_status(), (TableStatus{0, false}));

  model.node(0).power_off();
  reboot_with(model.controller(), older_store);
  model.run_for(10ms);
  replay();
  EXPECT_FALSE(desk().devices()[0].health);
}

class LastWords : public Recovery {
 protected:
  LastWords() : Recovery(2) {}
};

TEST_F(LastWords, ALeaderThatWakesToAProofDoesNotAcknowledgeWhatItsSuccessorSuperseded) {
  std::set<Outcome> told;
  std::string id;
  model.on_event = [&](const Event& event) {
    const auto* reply = std::get_if<Reply>(&event);
    if (reply && reply->id == id && reply->outcome != Outcome::pending) told.insert(reply->outcome);
  };
  for (Duration pause_after = 1ms; pause_after < 30ms; pause_after += 1ms) {
    told.clear();
    const Request edit = request(add(0, 4, 6));
    id = edit.id;
    ask(edit, pause_after);
    Model::Node& old = model.controller(std::exchange(leader, 1 - leader));
    old.frozen = true;
    model.run_for(20ms);
    model.node(0).cut.blue = true;
    model.node(0).reboot();
    model.run_for(500ms);
    ask(add(0, 4, 7));
    model.node(0).cut = {};
    old.frozen = false;
    model.run_for(500ms);
    EXPECT_LE(told.size(), 1) << pause_after / 1ms;
    old.reboot();
  }
}

TEST_F(Recovery, AnAcknowledgementIsInTheStoreBeforeItIsGiven) {
  const Reply edit = ask(add(0, 4, 6), 0s);
  while (outcome_after(1ms, edit) == Outcome::pending) continue;
  model.node(0).power_off();
  model.controller().reboot();
  EXPECT_EQ(outcome_after(10ms, edit), Outcome::acknowledged);
}

/// The first controller pauses with an edit in hand, and the second takes over and makes another.
class Takeover : public Recovery {
 protected:
  Takeover() : Recovery(2) {
    EXPECT_EQ(model.controller(1).desk->submit(first).outcome, Outcome::unavailable);
    overtaken = ask(add(0, 4, 6), 0s);
    model.controller(0).frozen = true;
    model.run_for(500ms);
    leader = 1;
    EXPECT_EQ(ask(add(0, 4, 7)).outcome, Outcome::acknowledged);
  }

  Reply overtaken;
};

TEST_F(Takeover, ThePausedLeaderCannotOverwriteANewerChange) {
  model.controller(0).frozen = false;
  model.run_for(1s);
  EXPECT_EQ(playing(0), Feeds{stereo(4, 7)});
  EXPECT_EQ(model.outcome_of(overtaken.id).outcome, Outcome::pending);
  EXPECT_FALSE(model.controller(0).desk->leadership().leading);
}

TEST_F(Takeover, NorCanItConfirmAStaleTableOnARackThatHasRebooted) {
  model.controller(1).cut = {true, true};
  reboot_with(model.node(0), older_disk);
  model.controller(0).frozen = false;
  model.run_for(2s);
  EXPECT_FALSE(model.node(0).agent->table_status()->confirmed);
}

}  // namespace
}  // namespace corvane::control::test

// One receiver's queue must have the effect of its operations, taken one after another.
#include "control/ledger.hpp"

#include "control/desk_fixture.hpp"
#include "control/stored.hpp"

namespace corvane::control::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AReceiversQueue : public testing::Test {
 protected:
  static ShowTime after(Duration span) { return ShowTime{1'800'000'000'000'000'000} + span; }

  void enqueue(Step step, Ticket ticket) { ledger.enqueue({Steps{{step}}, ticket, true}); }
  void issue(Duration at) {
    ledger.issue(after(at), false, [](const Operation&, const Change&) { return Result<>(); });
  }

  Plant plant = small_plant(1);
  Ledger ledger{plant, plant.devices[0]};
};

TEST_F(AReceiversQueue, AnAppliedRouteReplacesTheOldOneThoughItsStreamIsRemovedMeanwhile) {
  enqueue({Verb::add, stereo(0, 1)}, {.request = 1, .show = 1});
  plant.streams[1].removed = true;
  issue(0ms);
  EXPECT_THAT(ledger.table().feeds, IsEmpty());
}

TEST_F(AReceiversQueue, ACueDoesNotSwitchBeforeOneThatWasArmedEarlier) {
  enqueue({Verb::add, stereo(0, 1)}, {.request = 1, .at = media::sample_at(after(400ms))});
  enqueue({Verb::add, stereo(0, 2)}, {.request = 2, .at = media::sample_at(after(200ms))});
  issue(0ms);
  issue(500ms);
  EXPECT_THAT(ledger.table().feeds, ElementsAre(stereo(0, 2)));
}

TEST_F(AReceiversQueue, ACueGivesNoSourceToOutputsThatItOnlyDelays) {
  enqueue({Verb::add, stereo(0, 1)}, {.request = 1});
  enqueue({Verb::add, stereo(2, 1)}, {.request = 2});
  issue(0ms);
  Feed delay{{0, 0}};
  delay.delay_samples = 48;
  for (const Step& other :
       {Step{Verb::add, stereo(2, 2)}, Step{Verb::swap, {{2, 0}, 2}}, Step{Verb::remove, {{2, 0}}}}) {
    Ledger copy = ledger;
    copy.enqueue({Steps{{{Verb::delay, delay}, other}}, {.request = 3, .at = media::sample_at(after(10s))}, true});
    copy.issue(after(5s), false, [](const Operation&, const Change&) { return Result<>(); });
    ASSERT_EQ(copy.table().cues.size(), 1);
    const Cue& cue = copy.table().cues.front();
    EXPECT_FALSE(cue.gives_a_source({0, 2}));
    EXPECT_TRUE(cue.gives_a_source({2, 1}));
    EXPECT_TRUE(cue.gives_a_source({3, 1}));
  }
}

TEST_F(AReceiversQueue, FromAnEarlierBuildDoesNotOverruleTheOldRoutesOnTheReceiversDisk) {
  const std::string key = fmt::format("{}{:08x}", Ledger::kPrefix, plant.devices[0].uid);
  ASSERT_EQ(ledger.load(Contents{{key, to_stored(Ledger::Record{.table = ledger.table()})}}), 0);
  EXPECT_FALSE(ledger.has_all_outgoing());
  ledger.note_outgoing({}, {});
  Transaction saved;
  ledger.begin_save(saved, 1);
  Ledger next{plant, plant.devices[0]};
  ASSERT_EQ(next.load(Contents{{key, *saved.at(key)}}), 0);
  EXPECT_TRUE(next.has_all_outgoing());
}

TEST_F(AReceiversQueue, ACueThatAddsARouteAndSwapsItOutlivesTheFirstStream) {
  Feed delayed = stereo(2, 1);
  delayed.delay_samples = 7;
  const Steps steps{{{Verb::add, delayed}, {Verb::swap, {{2, 0}, 2}}, {Verb::add, stereo(0, 1)}}};
  ledger.enqueue({steps, {.request = 1, .at = media::sample_at(after(200ms))}, true});
  issue(0ms);
  plant.streams[1].removed = true;
  ledger.follow_plant(true);
  issue(300ms);
  delayed.stream = 2;
  EXPECT_THAT(ledger.table().feeds, ElementsAre(delayed));
}

TEST_F(AReceiversQueue, AnApplyDropsARouteOnlyAfterTheCuesThatCouldPlayIt) {
  enqueue({Verb::add, stereo(0, 1)}, {.request = 1, .at = media::sample_at(after(200ms))});
  enqueue({Verb::remove, stereo(0, 0), true}, {.request = 2, .show = 1});
  issue(0ms);
  EXPECT_FALSE(ledger.took(2));
  issue(300ms);
  EXPECT_TRUE(ledger.took(2));
}

TEST_F(AReceiversQueue, AnApplyThatDropsARouteAwaitsTheProofOfTheSwapThatReplacedIt) {
  enqueue({Verb::swap, stereo(0, 1)}, {.request = 1});
  enqueue({Verb::remove, stereo(0, 0), true}, {.request = 2, .show = 1});
  issue(0ms);
  EXPECT_THAT(ledger.table().feeds, ElementsAre(stereo(0, 1)));
  EXPECT_THAT(ledger.awaited().back().change.added, ElementsAre(stereo(0, 1)));
}

/// The receiver is armed at 0 s to play stream 1 from 2 s. An apply at 1 s patches stream 2 there, and beside it.
class ARecoveredApply : public AReceiversQueue {
 protected:
  ARecoveredApply() {
    enqueue({Verb::add, stereo(0, 1)}, {.request = 1, .at = media::sample_at(after(2s)), .scheduled = true});
    issue(0s);
  }

  bool recover() {
    return ledger.recover_part({.deed = Steps{{{Verb::add, stereo(0, 2)}, {Verb::add, stereo(2, 2)}}},
                                .ticket = {.request = 2, .show = static_cast<ShowVersion>(after(1s).ns / 1000)},
                                .accepted = after(1s)});
  }
};

TEST_F(ARecoveredApply, LeavesItsOutputsToALaterCueThatHasBeenFolded) {
  issue(3s);
  EXPECT_TRUE(recover());
  issue(4s);
  EXPECT_THAT(ledger.table().feeds, ElementsAre(stereo(0, 1), stereo(2, 2)));
}

TEST_F(ARecoveredApply, IsTakenThoughALaterTableWasIssuedForAReceipt) {
  ledger.note({3, Outcome::refused, 1, 1});
  issue(1500ms);
  EXPECT_TRUE(recover());
  issue(1600ms);
  EXPECT_THAT(ledger.table().feeds, ElementsAre(stereo(0, 2), stereo(2, 2)));
}

TEST_F(ARecoveredApply, LeavesItsOutputsToALaterEdit) {
  enqueue({Verb::add, stereo(2, 1)}, {.request = 3});
  issue(1500ms);
  issue(3s);
  recover();
  issue(4s);
  EXPECT_THAT(ledger.table().feeds, ElementsAre(stereo(0, 1), stereo(2, 1)));
}

TEST_F(ARecoveredApply, IsTakenBesideALaterEditThatChangedNothingAndOverAnEarlierOne) {
  enqueue({Verb::remove, stereo(0, 0)}, {.request = 3});
  issue(500ms);
  enqueue({Verb::remove, stereo(2, 0)}, {.request = 4});
  issue(1200ms);
  EXPECT_TRUE(recover());
  issue(1500ms);
  EXPECT_THAT(ledger.table().feeds, ElementsAre(stereo(0, 2)));
}

TEST_F(ARecoveredApply, UndoesNoLaterEditThatIsTooOldToBeListed) {
  enqueue({Verb::add, stereo(2, 1)}, {.request = 3});
  issue(1100ms);
  for (media::OutputId output = 4; output < 100; ++output) {
    enqueue({Verb::remove, {{output, 1}}}, {.request = output});
    issue(1100ms + output * 1ms);
  }
  recover();
  issue(4s);
  EXPECT_THAT(within(ledger.table().feeds, {2, 2}), ElementsAre(stereo(2, 1)));
}

TEST_F(ARecoveredApply, IsTakenBesideAnyNumberOfLaterEdits) {
  for (media::OutputId output = 2; output < 100; ++output) {
    enqueue({Verb::remove, {{output, 2}}}, {.request = output + 10U});
    issue(1100ms + output * 1ms);
  }
  EXPECT_TRUE(recover());
  issue(1500ms);
  EXPECT_THAT(ledger.table().feeds, ElementsAre(stereo(0, 2)));
}

/// An apply at 1 s puts stream 2 on the first outputs, the crew then puts stream 1 there, and the store is lost.
class AnOverwrittenApply : public AReceiversQueue {
 protected:
  void patch(RequestKey request, Duration at) {
    enqueue({Verb::add, stereo(0, 1)}, {.request = request});
    issue(at);
    ledger.retire([](const Awaited&) { return true; });
  }

  void refuse(std::size_t count) {
    while (count-- > 0) {
      ledger.note({key_of(std::to_string(count)), Outcome::refused, 1, 1});
      if (count % 50 == 0) issue(3s);
    }
  }

  bool is_recovered_by_an_empty_store(const Prelude& prelude) {
    std::vector<Page> pages;
    for (PageNumber each = 0; each < ledger.archive().end(); ++each)
      std::ranges::copy(ledger.archive().pages(each, each + 1), std::back_inserter(pages));
    Ledger empty{plant, plant.devices[0]};
    empty.meet(ledger.table(), pages, 0, {});
    return empty.recover_part(apply, prelude);
  }

  const Operation apply{.deed = Steps{{{Verb::add, stereo(0, 2)}}},
                        .ticket = {.request = 5, .show = static_cast<ShowVersion>(after(1s).ns / 1000)},
                        .admitted = true};
};

TEST_F(AnOverwrittenApply, IsNotMadeAgainOnceRefusalsHaveFilledTheArchive) {
  const Prelude prelude = ledger.prelude_to(5, after(1s));
  ledger.enqueue(apply);
  issue(1s);
  patch(6, 2s);
  refuse(4400);
  EXPECT_FALSE(is_recovered_by_an_empty_store(prelude));
}

TEST_F(AnOverwrittenApply, IsNotMadeOnceRefusalsHaveMovedTheLaterEditToAPageWithAnEarlierOne) {
  patch(9, 0s);
  const Prelude prelude = ledger.prelude_to(5, after(1s));
  patch(6, 2s);
  refuse(300);
  EXPECT_FALSE(is_recovered_by_an_empty_store(prelude));
}

TEST_F(AnOverwrittenApply, IsMadeIfOnlyRefusalsHaveFollowedIt) {
  patch(9, 0s);
  const Prelude prelude = ledger.prelude_to(5, after(1s));
  refuse(300);
  EXPECT_TRUE(is_recovered_by_an_empty_store(prelude));
}

TEST_F(AReceiversQueue, ASaveThatDoesNotFitAFetchedShowIsRefusedWhole) {
  ledger.enqueue({SaveShare{"act", Feeds{stereo(0, 1), stereo(2, 2)}}, {.request = 1}, true});
  plant.streams[2].removed = true;
  ledger.follow_plant(true, true);
  issue(0ms);
  EXPECT_THAT(ledger.table().shares, IsEmpty());
  EXPECT_EQ(ledger.awaited().at(0).verdict, Outcome::refused);
}

TEST(Ledger, ARequestThatAReceiptShowsAsAcknowledgedStaysSoWhenItsReceiverIsRemoved) {
  Plant plant = small_plant(1);
  Ledger ledger(plant, plant.devices[0]);
  const Ticket ended{.request = 7, .digest = 5, .parts = 1};
  ledger.enqueue({RecallScene{"act"}, ended});
  ledger.enqueue({RecallScene{"act"}, {.request = 8, .digest = 6, .parts = 1}});
  ledger.note(ended.receipt(Outcome::acknowledged));
  plant.devices[0].removed = true;
  ledger.follow_plant(true);
  ASSERT_EQ(ledger.awaited().size(), 2);
  for (const Awaited& it : ledger.awaited()) {
    EXPECT_EQ(it.proved ? it.proved->outcome : it.verdict,
              it.ticket.request == ended.request ? Outcome::acknowledged : Outcome::superseded);
  }
}

}  // namespace
}  // namespace corvane::control::test

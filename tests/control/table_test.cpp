// A table by itself: what each operation does to it, and how it is saved and mirrored.
#include <gmock/gmock.h>

#include "control/one_table.hpp"
#include "control/table/attachment.hpp"

namespace corvane::control {
namespace {

using proto::Receipt;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(OneTable, ADelayOutlastsARepatchAndARemoval) {
  run(delay({1, 0}, 480));
  run(add({0, 2}, 1));
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 1, 0, 480}));
  run(remove({0, 0}));
  run(add({0, 3}, 2));
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 2, 0, 480}, Feed{{2, 1}, 2, 2}));
  run(edit(proto::Edit::ADD, {0, 3}, 2, 0));
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 3}, 2}));
}

TEST_F(OneTable, AFileThatNamesNoDelayLeavesTheCrews) {
  run(delay({0, 0}, 480));
  device.feeds = {{{0, 2}, 1}};
  take_show();
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 1, 0, 480}));
  for (const int samples : {96, 0}) {
    device.feeds = {{{0, 2}, 1, 0, samples}};
    take_show();
    EXPECT_EQ(feeds(), device.feeds);
  }
}

TEST_F(OneTable, ARangeMeansExactlyThoseOutputsAndOneNumberItsRoute) {
  EXPECT_EQ(run(swap({1, 0}, 1)).outputs(0).count(), 2);
  EXPECT_EQ(run(swap({1, 1}, 2)).outputs(0).count(), 1);
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 1}, 1}, Feed{{1, 1}, 2}));
  EXPECT_EQ(run(delay({1, 2}, 48)).reason(), "nothing feeds output 3 of amp: add a route");
}

TEST_F(OneTable, AWideAddKeepsEveryOldRouteUnderItEvenOneOfItsOwnStream) {
  run(add({2, 1}, 1));
  run(add({0, 4}, 1));
  run(swap({0, 0}, 2));
  EXPECT_THAT(table.feeds(table.outgoing()), ElementsAre(Feed{{0, 2}, 0}, Feed{{2, 1}, 1}));
}

TEST_F(OneTable, ASelectedBackupPlaysOnUnderAnotherChannelOfTheFirstSourceOrAnotherBackup) {
  run(edit(proto::Edit::BACKUP, {0, 2}, 1));
  fail_over(table, table.routes(table.outputs()));
  const Feeds on_backup = feeds();
  run(edit(proto::Edit::BACKUP, {0, 1}, 2));
  run(swap({1, 1}, 0));
  EXPECT_EQ(sounding_feeds(table), on_backup);
}

TEST_F(OneTable, ARequestRunsOnceAndItsIdIsRefusedForOtherContents) {
  const proto::Op first = swap({0, 0}, 1);
  run(first);
  proto::Op second = swap({0, 0}, 2);
  run(second);
  EXPECT_EQ(run(first).result(), Receipt::SUPERSEDED);
  second.set_request(first.request());
  EXPECT_EQ(run(second).refusal(), static_cast<int>(Refusal::id_reused));
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 2}));
}

TEST_F(OneTable, AWithdrawalTakesAFiredCueFromUnderLaterEditsUntilItIsClosed) {
  const proto::Op cue = armed(swap({0, 0}, 1), 1000);
  run(cue);
  fire_cues(table, {1000});
  run(delay({0, 0}, 48));
  EXPECT_TRUE(run(withdraw(cue)).late());
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 0, 0, 48}));

  proto::Op next = armed(swap({0, 0}, 2), 2000);
  run(next);
  fire_cues(table, {2000});
  next.set_close(true);
  run(next);
  EXPECT_EQ(run(withdraw(next)).result(), Receipt::REFUSED);
  EXPECT_THAT(table.cues(), IsEmpty());
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 2, 0, 48}));
}

TEST_F(OneTable, AWithdrawalThatComesFirstKeepsItsTargetFromBeingArmed) {
  const proto::Op cue = armed(swap({0, 0}, 1), 1000);
  run(withdraw(cue));
  EXPECT_EQ(run(cue).result(), Receipt::SUPERSEDED);
  EXPECT_THAT(table.cues(), IsEmpty());
}

TEST_F(OneTable, AnEditFromBeforeACuesTimeComesBeforeItHoweverLateItArrives) {
  run(armed(swap({0, 0}, 1), 1000));
  fire_cues(table, {5000});
  proto::Op earlier = add({0, 4}, 2);
  earlier.set_accepted(999);
  run(earlier);
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 4}, 1}));
}

TEST_F(OneTable, AFailoverDoesNotPutSuchAnEditAfterTheCue) {
  run(add({6, 1}, 2));
  run(edit(proto::Edit::BACKUP, {6, 1}, 3));
  run(armed(swap({0, 0}, 1), 1000));
  fire_cues(table, {5000});
  fail_over(table, std::vector{table.routes(table.outputs()).back()});
  proto::Op earlier = add({0, 4}, 2);
  earlier.set_accepted(999);
  run(earlier);
  EXPECT_EQ(feeds().front(), (Feed{{0, 4}, 1}));
  EXPECT_TRUE(table.outputs()[6].on_backup());
}

TEST_F(OneTable, ARemovedStreamIsCutOutOfRoutesCuesAndShares) {
  run(add({2, 2}, 1));
  run(save("one"));
  const proto::Op cue = armed(swap({0, 0}, 1), 1000);
  run(cue);
  plant.streams[1].removed = true;
  take_show();
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 0}));
  EXPECT_EQ(table.share("one")->routes_size(), 1);
  EXPECT_EQ(table.sources().size(), 1);
  fire_cues(table, {1000});
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 0}));
  EXPECT_EQ(run(cue).result(), Receipt::SUPERSEDED);
}

TEST_F(OneTable, ASaveThatNoLongerFitsTheShowIsRefusedWhole) {
  proto::Op op = save("act");
  for (const Span outputs : {Span{0, 2}, Span{6, 2}})
    *op.mutable_save()->mutable_routes()->add_routes() = make_route(outputs, name_source(op, plant.streams[1].source));
  device.outputs = 4;
  take_show();
  EXPECT_EQ(run(op).result(), Receipt::REFUSED);
  EXPECT_FALSE(table.share("act"));
}

TEST_F(OneTable, AnEditWritesAFewRowsHoweverManyScenesAndOutputsThereAre) {
  device.outputs = 1024;
  for (media::OutputId output = 2; output < 1024; ++output) device.feeds.push_back({{output, 1}, 2});
  take_show();
  for (int scene = 0; scene < 256; ++scene) run(save(std::to_string(scene)));
  EXPECT_EQ(run(save("too many")).result(), Receipt::REFUSED);
  commit();
  run(swap({500, 0}, 1));
  EXPECT_LT(commit(), 1000);
}

TEST_F(OneTable, ItKeepsOnlyItsNewestReceiptsInMemoryAndOnTheDisk) {
  const proto::Op unproved = add({2, 2}, 1);
  const proto::Op first = save("one");
  run(unproved);
  run(first);
  for (std::size_t n = 1; n < Table::kMostReceipts; ++n) run(save("one"));
  EXPECT_TRUE(has_run(table, first));
  commit();
  const std::size_t full = disk.size();
  run(save("one"));
  commit();
  EXPECT_FALSE(has_run(table, first));
  EXPECT_TRUE(has_run(table, unproved));
  EXPECT_EQ(disk.size(), full);
}

TEST_F(OneTable, AReceiptThatWasOpenForLongIsKeptAsLongAsAnyOtherOnceItCloses) {
  const proto::Op unproved = add({2, 2}, 1);
  proto::Op cue = armed(swap({0, 0}, 1), 1000);
  run(unproved);
  run(cue);
  for (std::size_t n = 0; n < Table::kMostReceipts; ++n) run(save("one"));
  run(add({2, 2}, 2));
  run(withdraw(cue));
  cue.set_close(true);
  step(table, cue);
  for (std::size_t n = 2; n < Table::kMostReceipts; ++n) run(save("one"));
  commit();
  ASSERT_TRUE(table.load(disk, "t/").value());
  table.collect_garbage();
  EXPECT_TRUE(has_run(table, unproved));
  EXPECT_TRUE(table.receipt(cue.request()));
  for (int n = 0; n < 2; ++n) run(save("one"));
  EXPECT_FALSE(has_run(table, unproved));
  EXPECT_FALSE(table.receipt(cue.request()));
}

TEST_F(OneTable, ACueThatOnlyDelaysARouteLeavesTheOldOneUnderItPlaying) {
  run(swap({0, 0}, 1));
  run(armed(delay({0, 0}, 48), 1000));
  run(armed(swap({0, 0}, 2), 2000));
  fire_cues(table, {1000});
  EXPECT_THAT(table.feeds(table.outgoing()), ElementsAre(Feed{{0, 2}, 0}));
  fire_cues(table, {2000});
  EXPECT_THAT(table.feeds(table.outgoing()), IsEmpty());
}

TEST_F(OneTable, ACueThatAddsARouteAndSwapsItOutlivesTheFirstStream) {
  proto::Op op = edit(proto::Edit::ADD, {2, 2}, 1, 7);
  op.MergeFrom(swap({2, 0}, 2));
  op.MergeFrom(add({0, 2}, 1));
  run(armed(op, 1000));
  plant.streams[1].removed = true;
  take_show();
  fire_cues(table, {1000});
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 0}, Feed{{2, 2}, 2, 0, 7}));
}

TEST_F(OneTable, ACueThatIsTooFarAheadTakesTheNearerOnesWithItButNotThoseForAGivenTime) {
  const proto::Op scheduled = armed(add({2, 2}, 1), media::samples_in(5s));
  run(scheduled);
  for (const Duration ahead : {kLongestLead - 100ms, kLongestLead + 100ms}) {
    proto::Op op = add({4, 2}, 2);
    op.set_at(media::samples_in(ahead));
    run(op);
  }
  fire_cues(table, {});
  ASSERT_EQ(table.cues().size(), 1);
  EXPECT_EQ(table.cues().front()->request(), scheduled.request());
}

TEST_F(OneTable, AFilesRouteIsPatchedOnceWhateverFollows) {
  device.feeds = {{{0, 2}, 2}};
  take_show();
  run(add({0, 2}, 1));
  for (std::size_t n = 0; n <= Table::kMostReceipts; ++n) run(swap({6, 0}, 1));
  take_show();
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 1}));
}

TEST_F(OneTable, ATableThatLacksARowRanksBelowEveryOtherCopy) {
  run(save("one"));
  table.edit_head().mutable_stamp()->set_epoch(7);
  commit();
  Table read;
  EXPECT_TRUE(read.load(disk, "t/").value());
  EXPECT_EQ(read.whole().SerializeAsString(), table.whole().SerializeAsString());
  for (const auto& [key, value] : disk) {
    Contents damaged = disk;
    damaged.erase(key);
    EXPECT_FALSE(read.load(damaged, "t/").value()) << key;
    EXPECT_EQ(read.stamp().epoch(), 0);
  }
}

TEST_F(OneTable, ASparesUneditedTableGivesWayToAFullerOneThatItsStoreLacked) {
  const auto grant_for = [](Attachment& attachment, std::uint64_t placed, std::uint64_t epoch) {
    proto::Grant grant;
    grant.set_challenge(attachment.answer({})->challenge());
    grant.mutable_stamp()->set_placed(placed);
    grant.mutable_stamp()->set_epoch(epoch);
    grant.mutable_stamp()->set_session(100 * placed + epoch);
    return grant;
  };
  const Table of_an_empty_store = table;
  Attachment first_box(table, 1);
  first_box.attach(grant_for(first_box, 0, 1));
  const Table of_an_old_store = table;
  first_box.attach(grant_for(first_box, 0, 2));
  const Table of_the_same_session = table;
  run(save("one"));
  first_box.stamp_changes();
  for (Table its : {of_an_empty_store, of_an_old_store, of_the_same_session}) {
    Attachment spare(its, 2);
    spare.attach(grant_for(spare, 5, 3));
    proto::Grant kept = grant_for(spare, 5, 4);
    if (may_have_forked(its.head(), table.head())) *kept.mutable_mirror() = table.whole();
    EXPECT_EQ(spare.consider(kept), Attachment::Verdict::took_mirror);
    EXPECT_TRUE(its.share("one"));
  }
}

TEST_F(OneTable, AnOutputWithALaterBuildsSettingIsNotUnderstood) {
  proto::TableDelta delta = table.whole();
  ASSERT_TRUE(delta.mutable_rows(0)->mutable_outputs()->mutable_outputs(0)->MergeFromString("\x78\x01"));
  EXPECT_FALSE(is_valid(delta.rows(0)));
}

TEST_F(OneTable, OnlyChangedRowsAreReportedEvenAfterARestart) {
  Table mirror;
  std::uint64_t epoch = 0;
  const auto report = [&](Attachment& attachment) {
    attachment.stamp_changes();
    attachment.snapshot();
    attachment.publish();
    const proto::TableDelta delta = attachment.report({}).delta();
    EXPECT_TRUE(mirror.merge(delta));
    attachment.note_mirrored(mirror.stamp().seq());
    return delta.rows_size();
  };
  const auto attach = [&](Attachment& attachment) {
    proto::Grant grant;
    grant.set_challenge(attachment.answer({})->challenge());
    grant.mutable_stamp()->set_epoch(++epoch);
    grant.mutable_stamp()->set_session(epoch);
    *grant.mutable_mirror()->mutable_head() = mirror.head();
    EXPECT_EQ(attachment.consider(grant), Attachment::Verdict::keeps_table);
    attachment.attach(grant);
    EXPECT_EQ(attachment.consider(grant), Attachment::Verdict::ignored) << "a replay";
    return report(attachment);
  };
  Attachment first(table, 1);
  attach(first);
  run(save("one"));
  EXPECT_EQ(report(first), 3) << "the share, the receipt and its list of receivers";
  Attachment second(table, 2);
  EXPECT_EQ(attach(second), 0);
}

TEST_F(OneTable, ARevertOutlastsARecallEvenIfItWasOfPartOfARoute) {
  run(edit(proto::Edit::BACKUP, {0, 2}, 1));
  run(save("act"));
  const Feeds on_first = feeds();
  fail_over(table, table.routes(table.outputs()));
  const Feeds on_backup = feeds();
  for (const Span reverted : {Span{0, 1}, Span{0, 2}}) {
    run(edit(proto::Edit::REVERT, reverted, 0));
    const Feeds as_reverted = feeds();
    EXPECT_NE(as_reverted, on_backup);
    proto::Op recall = request();
    recall.set_recall("act");
    run(recall);
    EXPECT_EQ(feeds(), reverted.count == 2 ? on_first : as_reverted);
  }
}

TEST_F(OneTable, ARecalledStereoRouteIsWhollyOnItsBackupIfOneSideHasStayedThere) {
  run(edit(proto::Edit::BACKUP, {0, 2}, 1));
  run(save("act"));
  fail_over(table, table.routes(table.outputs()));
  const Feeds on_backup = feeds();
  run(add({0, 1}, 2));
  proto::Op recall = request();
  recall.set_recall("act");
  run(recall);
  EXPECT_EQ(feeds(), on_backup);
}

}  // namespace
}  // namespace corvane::control

// A table by itself: what each operation does to it, and how it is saved and mirrored.
#include <gmock/gmock.h>

#include "control/table/attachment.hpp"
#include "control/table/edit.hpp"
#include "control/table/step.hpp"

namespace corvane::control {
namespace {

using proto::Receipt;
using testing::ElementsAre;
using testing::IsEmpty;

class OneTable : public testing::Test {
 protected:
  OneTable() {
    for (StreamId id = 0; id < 4; ++id)
      plant.streams.push_back({{fmt::format("s{}", id), {.id = id, .format = media::AudioFormat{8}, .uid = 100 + id}}});
    take_show();
  }

  void take_show() {
    proto::Op op;
    std::set<StreamKey> streams;
    for (const auto& [key, source] : table.sources()) streams.insert(key);
    ++requests;
    set_show(op, requests, requests, plant, device, streams);
    step(table, op);
  }

  proto::Op request() {
    proto::Op op;
    op.set_request(++requests);
    op.set_digest(requests << 32);
    set_receivers(op, {1});
    return op;
  }

  proto::Op edit(proto::Edit::Verb verb, Span outputs, std::optional<StreamId> stream, std::optional<int> delay = {}) {
    proto::Op op = request();
    proto::Route route = make_route(outputs, stream ? name_source(op, plant.streams[*stream].source) : 0);
    if (delay) route.set_delay(*delay);
    *op.mutable_patch()->add_edits() = make_edit(verb, route);
    return op;
  }
  proto::Op add(Span outputs, StreamId stream) { return edit(proto::Edit::ADD, outputs, stream); }
  proto::Op swap(Span outputs, StreamId stream) { return edit(proto::Edit::SWAP, outputs, stream); }
  proto::Op remove(Span outputs) { return edit(proto::Edit::REMOVE, outputs, {}); }
  proto::Op delay(Span outputs, int samples) { return edit(proto::Edit::DELAY, outputs, {}, samples); }
  proto::Op save(const std::string& scene) {
    proto::Op op = request();
    op.mutable_save()->set_scene(scene);
    return op;
  }
  proto::Op withdraw(const proto::Op& target) {
    proto::Op op = request();
    op.mutable_withdraw()->set_request(target.request());
    return op;
  }
  static proto::Op armed(proto::Op op, std::int64_t at) {
    op.set_at(at);
    op.set_scheduled(true);
    return op;
  }

  Receipt run(const proto::Op& op) {
    step(table, op);
    return *table.receipt(op.request(), op.digest());
  }
  Feeds feeds() const { return table.feeds(table.outputs()); }

  /// Returns the bytes written.
  std::size_t commit() {
    Transaction transaction;
    table.begin_save(transaction, "t/");
    table.end_save();
    corvane::apply(transaction, disk);
    std::size_t bytes = 0;
    for (const auto& [key, value] : transaction) bytes += key.size() + (value ? value->size() : 0);
    return bytes;
  }

  Plant plant;
  Plant::Device device{.name = "amp", .outputs = 8, .feeds = {{{0, 2}, 0}}};
  Table table;
  Contents disk;
  std::uint64_t requests = 0;
};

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
  EXPECT_THAT(feeds(), IsEmpty());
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
  EXPECT_THAT(feeds(), ElementsAre(Feed{{2, 2}, 2, 0, 7}));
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

}  // namespace
}  // namespace corvane::control

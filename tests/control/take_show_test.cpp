// What a version of the show does to a table that the crew has edited.
#include "base/random.hpp"
#include "control/one_table.hpp"
#include "control/table/backup_edit.hpp"

namespace corvane::control {
namespace {

using testing::ElementsAre;

class NextVersion : public OneTable {
 protected:
  proto::Op recall(const std::string& scene) {
    proto::Op op = request();
    op.set_recall(scene);
    return op;
  }
  void apply(Feeds file, std::int32_t device_delay = 0) {
    device.feeds = std::move(file);
    device.delay_samples = device_delay;
    take_show();
  }
};

TEST_F(NextVersion, AWiderRoutePatchesOnlyItsNewOutputs) {
  apply({{{0, 2}, 0, 0, 100}});
  run(delay({0, 0}, 103));
  run(remove({1, 1}));
  apply({{{0, 4}, 0, 0, 100}});
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 1}, 0, 0, 103}, Feed{{2, 2}, 0, 2, 100}));
}

TEST_F(NextVersion, OutputsThatPlayTheFileAreGroupedAsItGroupsThem) {
  for (const Feeds& file : {Feeds{{{0, 4}, 0}}, Feeds{{{0, 1}, 0}, {{1, 3}, 0, 1}}, Feeds{{{0, 3}, 0}}}) {
    apply(file);
    EXPECT_EQ(feeds(), file);
  }
}

TEST_F(NextVersion, ARoutesNewDelayReachesItsOutputsAndLeavesTheirSources) {
  run(swap({0, 1}, 1));
  run(remove({1, 1}));
  apply({{{0, 2}, 0, 0, 96}});
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 1}, 1, 0, 96}));
  EXPECT_EQ(table.outputs()[1].delay(), 96);
}

TEST_F(NextVersion, ADevicesNewDelayReachesEveryOutputThatNoEditGaveOne) {
  apply({{{0, 2}, 0, 0, 100}}, 100);
  run(add({2, 2}, 1));
  run(save("one"));
  run(recall("one"));
  run(add({4, 2}, 2));
  run(delay({5, 1}, 100));
  run(edit(proto::Edit::REMOVE, {6, 1}, {}, 100));  // as a restore by an earlier build left it
  apply({{{0, 2}, 0, 0, 200}}, 200);
  run(add({6, 1}, 3));
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 0, 0, 200}, Feed{{2, 2}, 1, 0, 200}, Feed{{4, 1}, 2, 0, 200},
                                   Feed{{5, 1}, 2, 1, 100}, Feed{{6, 1}, 3, 0, 200}));
}

TEST_F(NextVersion, ANewRouteKeepsTheCrewsDelayButNotThatOfARouteWhichAnEarlierFileDropped) {
  apply({{{0, 2}, 0, 0, 4800}});
  run(delay({1, 1}, 100));
  apply({});
  apply({{{0, 2}, 1}});
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 1}, 1}, Feed{{1, 1}, 1, 1, 100}));
}

TEST_F(NextVersion, AnOutputThatIsRemovedAndAddedAgainIsNewThoughACueIsStillOpen) {
  run(armed(add({0, 1}, 1), 1000));
  fire_cues(table, {1000});
  proto::Op louder = edit(proto::Edit::SET, {7, 1}, {});
  louder.mutable_patch()->mutable_edits(0)->set_setting(static_cast<std::uint32_t>(Setting::gain));
  louder.mutable_patch()->mutable_edits(0)->set_value(600);
  run(louder);
  ASSERT_NE(table.outputs()[7].settings(), OutputSettings{});
  for (const std::uint16_t outputs : {4, 8}) {
    device.outputs = outputs;
    take_show();
  }
  EXPECT_EQ(table.outputs()[7].settings(), OutputSettings{});
}

TEST_F(NextVersion, ANarrowerBackupStaysOnTheOutputsThatItStillHasChannelsFor) {
  run(edit(proto::Edit::BACKUP, {0, 2}, 1));
  run(save("one"));
  run(armed(recall("one"), 1000));
  plant.streams[1].source.stream.format = media::AudioFormat{1};
  take_show();
  const Feeds live{{{0, 1}, 0, 0, 0, FeedBackup{1}}, {{1, 1}, 0, 1}};
  EXPECT_EQ(feeds(), live);
  fire_cues(table, {1000});
  EXPECT_EQ(feeds(), live);
  run(recall("one"));
  EXPECT_EQ(feeds(), live);
}

TEST_F(NextVersion, AnArmedBackupWhoseStreamIsNarrowedGoesOnTheOutputsThatItStillHasChannelsFor) {
  run(armed(edit(proto::Edit::BACKUP, kAllOutputs, 1), 1000));
  plant.streams[1].source.stream.format = media::AudioFormat{1};
  take_show();
  fire_cues(table, {1000});
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 1}, 0, 0, 0, FeedBackup{1}}, Feed{{1, 1}, 0, 1}));
}

TEST_F(NextVersion, AnArmedBackupDoesNotTakeAChannelThatWasRemovedAndAddedAgain) {
  run(armed(edit(proto::Edit::BACKUP, {0, 2}, 1), 1000));
  const auto format = std::exchange(plant.streams[1].source.stream.format, media::AudioFormat{1});
  take_show();
  plant.streams[1].source.stream.format = format;
  take_show();
  fire_cues(table, {1000});
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 1}, 0, 0, 0, FeedBackup{1}}, Feed{{1, 1}, 0, 1}));
}

TEST_F(NextVersion, AnArmedBackupOfAllRoutesStillSwitches) {
  run(armed(edit(proto::Edit::BACKUP, kAllOutputs, 1), 1000));
  take_show();
  fire_cues(table, {1000});
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 0, 0, 0, FeedBackup{1}}));
}

TEST_F(NextVersion, ASwapThatHasFiredOutlivesTheStreamThatItReplacedAndCanStillBeWithdrawn) {
  const proto::Op cue = armed(swap({0, 0}, 1), 1000);
  run(cue);
  fire_cues(table, {1000});
  plant.streams[0].removed = true;
  apply({});
  EXPECT_THAT(feeds(), ElementsAre(Feed{{0, 2}, 1}));
  run(withdraw(cue));
  EXPECT_EQ(feeds(), Feeds{});
}

/// Files and edits are drawn from so few values that they often agree in some fields.
class RandomVersions : public NextVersion {
 protected:
  std::uint16_t below(int end) { return static_cast<std::uint16_t>(random.next() % end); }

  Feeds draw_file(std::int32_t device_delay) {
    Feeds file;
    for (media::OutputId output = 0; output < device.outputs;) {
      const Span span{output, static_cast<std::uint16_t>(1 + below(device.outputs - output))};
      Feed feed{span, below(2), below(4) > 0 ? output : std::uint16_t{}, below(2) == 0 ? device_delay : 10 * below(3)};
      if (below(2) == 0) feed.backup = {static_cast<StreamId>(2 + below(2)), output};
      if (below(4) > 0) file.push_back(feed);
      output += span.count;
    }
    return file;
  }

  proto::Op draw_edit() {
    using E = proto::Edit;
    const media::OutputId output = below(device.outputs);
    const Span span{output, below(1 + std::min(device.outputs - output, 3))};
    const E::Verb verb = std::array{E::ADD, E::REMOVE, E::SWAP, E::DELAY, E::BACKUP, E::REMOVE_BACKUP}[below(6)];
    const StreamId stream = below(4);
    return edit(verb, span, stream, verb == E::DELAY ? std::optional(5 * below(6)) : std::nullopt);
  }

  /// Leaves a table of one file and some edits, and returns the next file.
  std::pair<Feeds, std::int32_t> begin(std::uint64_t seed) {
    random = Random(seed);
    table = {};
    const std::int32_t first = 10 * below(3);
    apply(draw_file(first), first);
    for (int edits = below(8); edits > 0; --edits) run(draw_edit());
    const std::int32_t next = below(3) > 0 ? first : 10 * below(3);
    return {draw_file(next), next};
  }

  /// What a blank receiver makes of the latest file.
  Outputs as_written() {
    Table live = std::exchange(table, {});
    take_show();
    return std::exchange(table, std::move(live)).outputs();
  }

  void expect_outputs(const Outputs& wanted, std::uint64_t seed) {
    const Outputs found = table.outputs();
    const auto fields_of = [](const OutputState& it) {
      return std::tuple(it.stream(), it.channel(), it.delay(), it.backup(), it.backup_channel());
    };
    for (std::size_t each = 0; each < wanted.size(); ++each)
      EXPECT_EQ(fields_of(found[each]), fields_of(wanted[each])) << "seed " << seed << ", output " << each + 1;
  }

  Random random{0};
};

TEST_F(RandomVersions, AnApplyChangesExactlyWhatItsFileChanges) {
  for (std::uint64_t seed = 1; seed <= 2000 && !HasFailure(); ++seed) {
    const auto [file, device_delay] = begin(seed);
    const auto first_default = static_cast<std::uint32_t>(device.delay_samples);
    const bool has_same_default = device_delay == device.delay_samples;
    const Outputs was = as_written();
    const Outputs before = table.outputs();
    apply(file, device_delay);
    const Outputs is = as_written();
    const Outputs after = table.outputs();
    for (std::size_t each = 0; each < after.size(); ++each) {
      SCOPED_TRACE(fmt::format("seed {}, output {}", seed, each + 1));
      if (same_source(was[each], is[each])) {
        EXPECT_TRUE(same_source(after[each], before[each]));
        EXPECT_TRUE(!same_backup(was[each], is[each]) || same_backup(after[each], before[each]));
        // A route that keeps the device's old delay, when that changes, has begun to name it.
        const bool is_first_named = is[each].stream() != 0 && !has_same_default && is[each].delay() == first_default;
        EXPECT_TRUE(was[each].delay() != is[each].delay() ||
                    after[each].delay() == (is_first_named ? is : before)[each].delay());
      } else {
        const bool keeps_the_crews = is[each].stream() == 0 && !same_source(before[each], was[each]);
        EXPECT_TRUE(same_source(after[each], keeps_the_crews ? before[each] : is[each]));
      }
      if (is[each].stream() == 0) {
        EXPECT_TRUE(!has_same_default || after[each].delay() == before[each].delay());
        continue;
      }
      EXPECT_TRUE(before[each].delay() != was[each].delay() || after[each].delay() == is[each].delay());
      const bool was_as_written = same_source(before[each], was[each]) && same_backup(before[each], was[each]);
      EXPECT_TRUE(!was_as_written || same_backup(after[each], is[each]));
    }
  }
}

TEST_F(RandomVersions, ItMakesNoDifferenceWhetherTheCuesThatHaveFiredWereClosedFirst) {
  for (std::uint64_t seed = 1; seed <= 2000 && !HasFailure(); ++seed) {
    begin(seed);
    std::vector<proto::Op> cues;
    for (int at = 1; at <= 4; ++at) run(cues.emplace_back(armed(draw_edit(), at)));
    fire_cues(table, {4});
    Table open = table;
    for (proto::Op& cue : cues) {
      cue.set_close(true);
      run(cue);
    }
    Plant::Stream& stream = plant.streams[below(4)];
    const Plant::Stream whole = stream;
    stream.removed = below(2) == 0;
    stream.source.stream.format = media::AudioFormat{static_cast<std::uint16_t>(1 + below(3))};
    apply({});
    const Outputs closed = std::exchange(table, std::move(open)).outputs();
    apply({});
    expect_outputs(closed, seed);
    stream = whole;
  }
}

TEST_F(RandomVersions, AFileOfMonoRoutesSoundsTheSame) {
  for (std::uint64_t seed = 1; seed <= 2000 && !HasFailure(); ++seed) {
    const auto [file, device_delay] = begin(seed);
    Table edited = table;
    apply(file, device_delay);
    const Outputs whole = std::exchange(table, std::move(edited)).outputs();
    Feeds mono;
    for (media::OutputId output = 0; output < device.outputs; ++output)
      std::ranges::copy(within(file, {output, 1}), std::back_inserter(mono));
    apply(mono, device_delay);
    expect_outputs(whole, seed);
  }
}

}  // namespace
}  // namespace corvane::control

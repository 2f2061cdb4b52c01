// The records of a node's threads come out in one order of time, with their own dates.
#include "evidence/record_merger.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "evidence/record_ring.hpp"

namespace corvane::evidence {
namespace {

using testing::ElementsAre;

struct Dates final : Sink {
  void write(const Record& record) override { all.push_back(record.at.ns); }
  std::vector<std::int64_t> all;
};

TEST(RecordMerger, HoldsARecordUntilAStalledThreadHasPassedItsTime) {
  RecordMerger merger(3);
  Dates dates;
  merger.input(0).write(progress_mark({10}));
  for (const std::int64_t at : {5, 20, 40}) merger.input(1).write({{at}, Boot{}});
  merger.release(dates);
  EXPECT_THAT(dates.all, ElementsAre(5));

  merger.input(0).write({{15}, Lost{1}});
  merger.input(0).write(progress_mark({30}));
  merger.release(dates);
  EXPECT_THAT(dates.all, ElementsAre(5, 15, 20));

  merger.input(0).write(progress_mark(TrueTime::never()));
  merger.release(dates);
  EXPECT_THAT(dates.all, ElementsAre(5, 15, 20, 40));

  merger.input(0).write({{50}, Boot{}});
  merger.input(1).write(progress_mark({60}));
  merger.release(dates);
  EXPECT_THAT(dates.all, ElementsAre(5, 15, 20, 40, 50));
}

TEST(RecordMerger, EndsTheLockOfAStarvedControlThreadBeforeTheLanesRecordsGoAhead) {
  struct Statuses final : Sink {
    void write(const Record& record) override {
      if (const auto* status = std::get_if<timing::ClockStatus>(&record.fact))
        all.emplace_back(record.at, status->state);
    }
    std::vector<std::pair<TrueTime, timing::LockState>> all;
  } statuses;
  RecordMerger merger(2);
  merger.input(0).write({TrueTime{} + 1s, timing::ClockStatus{.state = timing::LockState::locked}});
  for (TrueTime at = TrueTime{} + 1s; !merger.is_full(); at += 5us) merger.input(1).write({at, Captured{}});
  for (TrueTime at = TrueTime{} + 7s; at < TrueTime{} + 8s; at += 5us) merger.input(1).write({at, Captured{}});
  merger.release(statuses);
  EXPECT_THAT(statuses.all, ElementsAre(std::pair(TrueTime{} + 1s, timing::LockState::locked),
                                        std::pair(TrueTime{} + 1440ms, timing::LockState::unlocked)));
}

TEST(RecordMerger, WaitsAgainForAThreadThatWasIdleOnceItSaysThatItIsBusy) {
  RecordMerger merger(3);
  Dates dates;
  merger.input(2).write(progress_mark(TrueTime::never()));
  merger.input(1).write({{20}, Captured{}});
  merger.release(dates);
  merger.input(1).write({{40}, Captured{}});
  merger.input(2).write(progress_mark({10}));
  merger.release(dates);
  EXPECT_THAT(dates.all, ElementsAre(20));

  merger.input(2).write({{30}, Captured{}});
  merger.input(2).write(progress_mark(TrueTime::never()));
  merger.release(dates);
  EXPECT_THAT(dates.all, ElementsAre(20, 30, 40));
}

TEST(RecordMerger, ThatCouldWaitNoLongerForControlGivesNoReadingOfTheClockAnotherDate) {
  RecordMerger merger(2);
  Dates dates;
  merger.input(0).write(progress_mark({10}));
  for (std::int64_t at = 0; at < (1 << 20) + 100; ++at) merger.input(1).write({{at}, Played{}});
  merger.release(dates);
  ASSERT_EQ(dates.all.back(), 99);

  dates.all.clear();
  merger.input(0).write({{20}, SampleClockReading{{20}}});
  merger.input(0).write({{20}, ClockReading{{20}}});
  merger.input(0).write({{100}, ClockReading{{100}}});
  merger.release(dates);
  EXPECT_THAT(dates.all, ElementsAre(100, 100));
}

TEST(RecordMerger, LeavesABacklogInItsRingUntilItsTurnAndMissesNoWordOfAnIdleThread) {
  constexpr std::int64_t kBacklog = 20'000;
  struct alignas(64) Memory {
    std::array<std::uint8_t, 4 << 20> bytes;
  };
  std::vector<Memory> memory(3);
  const auto ring = [&](std::size_t thread) { return MessageRing(memory[thread].bytes); };
  for (std::int64_t at = 0; at < kBacklog; ++at) {
    RecordWriter(ring(1)).write({{2 * at}, Captured{}});
    RecordWriter(ring(2)).write({{2 * at + 1}, Captured{}});
    RecordWriter(ring(2)).write(progress_mark(TrueTime::never()));
  }
  RecordWriter(ring(1)).write(progress_mark(TrueTime::never()));
  RecordMerger merger(3);
  Dates dates;
  merger.input(0).write(progress_mark({0}));
  EXPECT_LT(merger.read(1, ring(1)), kBacklog / 10) << "control is stalled";

  merger.input(0).write(progress_mark(TrueTime::never()));
  for (std::size_t taken = 1; taken > 0; merger.release(dates)) {
    taken = merger.read(1, ring(1));
    taken += merger.read(2, ring(2));
    taken += merger.has_read_ahead();
  }
  std::vector<std::int64_t> all(2 * kBacklog);
  std::iota(all.begin(), all.end(), 0);
  EXPECT_EQ(dates.all, all);
}

TEST(RecordMerger, PutsWhatAStandbyHasPlayedAfterTheStartThatTheFirstLaneRecordsLater) {
  RecordMerger merger(3);
  Dates dates;
  merger.input(1).write({{30}, RouteStarted{}});
  merger.input(2).write({{20}, Played{}});
  merger.release(dates);
  EXPECT_THAT(dates.all, ElementsAre());

  merger.input(1).write(progress_mark({30}));
  merger.input(2).write(progress_mark({40}));
  merger.release(dates);
  EXPECT_THAT(dates.all, ElementsAre(30, 30));
}

}  // namespace
}  // namespace corvane::evidence

#include <gmock/gmock.h>

#include "native/host_clock.hpp"
#include "native/take_recorder.hpp"

namespace corvane::native {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr media::SampleTime at(std::int64_t second) { return {second * media::kSampleRate}; }
constexpr SampleMap ahead_by(std::int64_t seconds) { return {at(seconds).n}; }

/// A take's number, its first and last second of the count, and the first of show time. An open part ends at 0.
using Row = std::array<std::int64_t, 4>;

std::vector<Row> parts_of(TakeSchedule schedule) {
  std::vector<Row> rows;
  for (; const auto part = schedule.first_part(); schedule.drop_first_part()) {
    const auto second = [](media::SampleTime sample) { return sample.n / media::kSampleRate; };
    rows.push_back({part->take.number, second(part->from), second(part->until.value_or(at(0))),
                    second(part->map.show_time(part->from))});
  }
  return rows;
}

TEST(TakeSchedule, PlacesATakeByShowTimeAtARecorderThatWasRenumbered) {
  TakeSchedule schedule;
  schedule.update(at(90), {}, 1);
  schedule.follow({{1, "", at(111), {}}}, 1);
  schedule.update(at(100), ahead_by(10), 1);
  schedule.follow({{1, "", at(111), at(131)}}, 2);
  schedule.update(at(120), ahead_by(10), 1);
  EXPECT_THAT(parts_of(schedule), ElementsAre(Row{1, 101, 121, 111}));
  EXPECT_EQ(schedule.loss, "");
}

TEST(TakeSchedule, GoesOnInANewPartWithNothingLostWhenShowTimeJumps) {
  for (const std::int64_t jump : {600, -600}) {
    TakeSchedule schedule;
    schedule.follow({{1, "", at(1001), {}}}, 1);
    schedule.update(at(1000), {}, 1);
    schedule.update(at(1010), ahead_by(jump), 1);
    schedule.follow({{1, "", at(1001), at(1021 + jump)}}, 2);
    schedule.update(at(1020), ahead_by(jump), 1);
    EXPECT_THAT(parts_of(schedule), ElementsAre(Row{1, 1001, 1010, 1001}, Row{1, 1010, 1021, 1010 + jump}));
  }
}

TEST(TakeSchedule, ResumesAnOpenTakeAfterAColdStartAtAnyTimeAndSaysWhatIsMissing) {
  for (const std::int64_t now : {400, 2000}) {
    TakeSchedule schedule;
    schedule.follow({{1, "", at(300), at(1000)}, {2, "", at(1000), {}}}, 5);
    schedule.update(at(now), {}, 1);
    EXPECT_THAT(parts_of(schedule), ElementsAre(Row{2, now, 0, now}));
    EXPECT_THAT(schedule.loss, HasSubstr("Take 2 lacks"));
    schedule.follow({{3, "", at(now + 11), {}}}, 6);
    schedule.update(at(now + 10), {}, 1);
    EXPECT_THAT(parts_of(schedule), ElementsAre(Row{2, now, now + 11, now}, Row{3, now + 11, 0, now + 11}));
    EXPECT_EQ(schedule.loss, "");
  }
}

TEST(TakeSchedule, TellsOfATakeThatBeganAndEndedWhileTheRecorderWasOff) {
  TakeSchedule schedule;
  schedule.follow({{1, "", at(10), at(20)}}, 2);
  schedule.update(at(100), {}, 1);
  EXPECT_EQ(schedule.loss, "");
  schedule.follow({{1, "", at(10), at(20)}, {2, "", at(30), at(40)}}, 4);
  schedule.update(at(101), {}, 1);
  EXPECT_THAT(parts_of(schedule), ElementsAre());
  EXPECT_THAT(schedule.loss, HasSubstr("Take 2 lacks"));
}

/// Its time leaps forward, as it does for a recorder whose disk has stalled.
class LateRecorder : public testing::Test {
 protected:
  ~LateRecorder() override {
    recorder_.reset();
    std::filesystem::remove_all(folder_);
  }

  /// Returns what the recorder says is lost, once it has written the last take.
  std::string record(const std::vector<media::Take>& takes, std::int64_t played_until) {
    const media::Route route{{.format = media::AudioFormat{1, 48}}};
    const std::vector<std::uint8_t> second(3 * media::kSampleRate, 1);
    recorder_->ports().outputs.grow_to(1, false);
    set_time(at(1));
    for (std::int64_t n = 1000; n < played_until; ++n)
      EXPECT_TRUE(recorder_->ports().outputs.play({route, 0, at(n), at(n), second}));
    recorder_->follow({.name = "rec", .outputs = 1, .transport = media::Transport{.takes = takes}});
    set_time(at(played_until));
    while (frames_of(takes.back().number) < takes.back().until - takes.back().from) std::this_thread::sleep_for(5ms);
    return recorder_->trouble().loss;
  }

  std::int64_t frames_of(std::uint32_t take) const {
    return SndfileHandle(folder_ + fmt::format("/rec-take-{:03}.wav", take)).frames();
  }

 private:
  void set_time(media::SampleTime now) {
    recorder_->ports().set_time({machine_now(), media::time_of(now)});
    recorder_->attend(37s);
  }

  const std::string folder_ = testing::TempDir() + "corvane-takes-" + std::to_string(getpid());
  std::unique_ptr<TakeRecorder> recorder_ = std::make_unique<TakeRecorder>(folder_);
};

TEST_F(LateRecorder, WritesEveryTakeThatWasAskedForMeanwhileFromItsFirstSample) {
  record({{1, "", at(1000), at(1001)}, {2, "", at(1001), at(1003)}, {3, "", at(1008), at(1009)}}, 1009);
  EXPECT_EQ(frames_of(1), at(1).n);
  EXPECT_EQ(frames_of(2), at(2).n);
}

TEST_F(LateRecorder, SaysThatSoundWasOverwrittenBeforeItCouldBeWritten) {
  EXPECT_THAT(record({{1, "", at(1000), at(1004)}}, 1013), HasSubstr("Take 1 has a marked gap"));
}

}  // namespace
}  // namespace corvane::native

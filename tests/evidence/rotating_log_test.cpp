#include "evidence/rotating_log.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/random.hpp"
#include "base/synced_folder.hpp"

namespace corvane::evidence {
namespace {

namespace fs = std::filesystem;

constexpr std::uintmax_t kMostBytes = 256 << 10;

class ARotatingLog : public testing::Test {
 protected:
  ~ARotatingLog() override { fs::remove_all(folder); }

  /// A second of clock readings, which pack badly.
  void append_second(RotatingLog& log) {
    std::vector<Record> batch;
    for (int reading = 0; reading < 100; ++reading)
      batch.push_back({now += 10ms, ClockReading{ShowTime{static_cast<std::int64_t>(random.next() >> 4)}}});
    ASSERT_TRUE(log.append(batch));
  }

  std::uintmax_t size() const {
    std::uintmax_t bytes = 0;
    for (const auto& file : fs::directory_iterator(folder)) bytes += file.file_size();
    return bytes;
  }

  fs::path folder = fs::path(testing::TempDir()) / ("rotating-log-" + std::to_string(getpid()));
  TrueTime now;
  Random random{1};
};

TEST_F(ARotatingLog, NeverOutgrowsItsSizeThroughManyStartsAndUsesMostOfIt) {
  for (int start = 0; start < 5; ++start) {
    RotatingLog log(folder, kMostBytes, {});
    for (int second = 0; second < 150; ++second) {
      append_second(log);
      ASSERT_LE(size(), kMostBytes);
    }
  }
  EXPECT_GT(segments_in(folder).front().number, 1);
  EXPECT_GT(size(), kMostBytes / 2);
}

TEST_F(ARotatingLog, OutgrowsItsSizeToKeepItsLeastTimeAndNoMore) {
  RotatingLog log(folder, kMostBytes, {}, 80h);
  for (int second = 0; second < 400; ++second) append_second(log);
  const std::vector<SegmentFiles> segments = segments_in(folder);
  ASSERT_EQ(segments.front().number, 1);
  ASSERT_GT(size(), 3 * kMostBytes / 2);

  fs::last_write_time(segments[2].records, fs::file_time_type::clock::now() - 81h);
  for (int second = 0; second < 30; ++second) append_second(log);
  EXPECT_EQ(segments_in(folder).front().number, 4);
}

TEST_F(ARotatingLog, KeepsWhatItHasSyncedThroughAPowerCut) {
  test::SyncedFolder disk;
  RotatingLog log(folder, kMostBytes, {});
  append_second(log);
  log.sync();
  log.name_streams({{1, "music"}});
  const fs::path left = folder / "left";
  fs::create_directory(left);
  disk.copy_to(left);
  const std::vector<SegmentFiles> segments = segments_in(left);
  ASSERT_EQ(segments.size(), 1);
  EXPECT_EQ(fs::file_size(segments[0].header), fs::file_size(segments_in(folder)[0].header));
  EXPECT_EQ(fs::file_size(segments[0].records), fs::file_size(segments_in(folder)[0].records));
}

TEST_F(ARotatingLog, BeginsEachSegmentWithTheRoutesThatAreStillInForce) {
  RotatingLog log(folder, kMostBytes, {});
  ASSERT_TRUE(log.append(
      std::vector<Record>{{now, RouteStarted{.output = 1}}, {now, RouteStarted{.output = 4}}, {now, RouteStopped{1}}}));
  while (segments_in(folder).size() < 3) append_second(log);

  const SegmentFiles last = segments_in(folder).back();
  EXPECT_EQ(load_segment_header(last.header)->carried, 1);
  EXPECT_EQ(std::get<RouteStarted>(FileReader(last.records).next_before(TrueTime::never())->fact).output, 4);
}

}  // namespace
}  // namespace corvane::evidence

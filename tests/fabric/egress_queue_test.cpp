#include "fabric/egress_queue.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <vector>

#include "base/random.hpp"

namespace corvane::fabric {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::Traffic;

class Egress : public testing::Test {
 protected:
  static constexpr std::size_t kSize = 996;  // 1,000 bytes in the buffer, 1,020 on the line

  void offer(int frame, Traffic traffic, std::size_t size = kSize) {
    queue.push(frame, size, traffic, now, [&](int lost) { dropped.push_back(lost); });
  }

  std::vector<int> drain() {
    std::vector<int> order;
    while (!queue.empty()) order.push_back(queue.pop().frame);
    return order;
  }

  EgressQueue<int, LocalTime> queue{1'000'000'000, 3'000};
  LocalTime now{1'000};
  std::vector<int> dropped;
};

TEST_F(Egress, FramesFollowEachOtherAtLineRateWithPreambleAndGap) {
  offer(1, Traffic::audio, 1514);
  offer(2, Traffic::audio, 20);
  EXPECT_EQ(queue.pop().start, now);
  const auto second = queue.pop();
  EXPECT_EQ(second.start - now, 12'304ns);
  EXPECT_EQ(second.end - second.start, 672ns);
}

TEST_F(Egress, TimingWaitsForTheFrameOnTheLineAndForNoOther) {
  ASSERT_TRUE(queue.send_if_idle(kSize, now));
  EXPECT_FALSE(queue.send_if_idle(kSize, now + 8'159ns));
  offer(1, Traffic::video);
  offer(2, Traffic::audio);
  offer(3, Traffic::timing);
  EXPECT_EQ(queue.next_start() - now, 8'160ns);
  EXPECT_THAT(drain(), ElementsAre(3, 2, 1));
}

TEST_F(Egress, AFullBufferRefusesItsOwnClassAndLowerOnes) {
  for (const int frame : {1, 2, 3, 4}) offer(frame, Traffic::audio);
  offer(5, Traffic::other, 20);
  EXPECT_THAT(dropped, ElementsAre(4, 5));
  EXPECT_THAT(queue.counters().overflowed, ElementsAre(0, 0, 1, 0, 1));
  EXPECT_THAT(drain(), ElementsAre(1, 2, 3));
}

TEST_F(Egress, AHigherClassPushesOutTheNewestOfTheLowest) {
  offer(1, Traffic::other);
  offer(2, Traffic::other);
  offer(3, Traffic::video);
  offer(4, Traffic::audio);
  EXPECT_THAT(dropped, ElementsAre(2));
  EXPECT_THAT(drain(), ElementsAre(4, 3, 1));
}

TEST_F(Egress, NothingIsPushedOutInVain) {
  offer(1, Traffic::audio, 1400);
  offer(2, Traffic::audio, 1400);
  offer(3, Traffic::other, 100);
  offer(4, Traffic::audio);
  EXPECT_THAT(dropped, ElementsAre(4));
}

TEST_F(Egress, UnderOverloadTheLineIsFullAndEveryFrameEndsInOneCounter) {
  constexpr int kOffered = 100'000;
  Random random(1);
  Duration busy{};
  for (int frame = 0; frame < kOffered; ++frame) {
    now += Duration{random.below(3'000)};
    while (queue.next_start() <= now) {
      const auto departure = queue.pop();
      busy += departure.end - departure.start;
    }
    offer(frame, static_cast<Traffic>(random.below(kTrafficClasses)), random.below(wire::kMaxFrameSize));
  }
  queue.flush([](int) {});

  const EgressCounters& counters = queue.counters();
  EXPECT_EQ(std::reduce(counters.overflowed.begin(), counters.overflowed.end()), dropped.size());
  EXPECT_EQ(counters.frames + dropped.size() + counters.flushed, kOffered);
  EXPECT_NEAR(seconds(busy) / seconds(now - LocalTime{}), 1, 0.01);
  EXPECT_THAT(drain(), IsEmpty());
}

/// The same traffic twice over: with junk as counted runs, and with each frame of it pushed alone.
class Twins {
 public:
  void pour(std::size_t frames, Traffic traffic, LocalTime now) {
    runs_.push_junk(frames, traffic, now, [&](int lost) { by_runs.push_back({lost, -1}); });
    while (frames-- > 0) push_singly(kJunk, kJunkSize, traffic, now);
  }

  void offer(int frame, std::size_t size, Traffic traffic, LocalTime now) {
    runs_.push(frame, size, traffic, now, [&](int lost) { by_runs.push_back({lost, -1}); });
    push_singly(frame, size, traffic, now);
  }

  void play_to(LocalTime now) {
    while (runs_.next_start() <= now) {
      if (runs_.junk_is_next()) {
        runs_.pop_junk(now);
      } else {
        const auto left = runs_.pop();
        by_runs.push_back({left.frame, left.start.ns});
      }
    }
    while (singles_.next_start() <= now) {
      if (const auto left = singles_.pop(); left.frame != kJunk) singly.push_back({left.frame, left.start.ns});
    }
  }

  void expect_same_counters_once_flushed() {
    runs_.flush([](int) {});
    singles_.flush([](int) {});
    EXPECT_EQ(runs_.counters().bytes, singles_.counters().bytes);
    EXPECT_EQ(runs_.counters().overflowed, singles_.counters().overflowed);
    EXPECT_EQ(runs_.counters().flushed, singles_.counters().flushed);
  }

  std::vector<std::pair<int, std::int64_t>> by_runs, singly;  ///< each frame, and when it left if it did

 private:
  static constexpr int kJunk = 0;

  void push_singly(int frame, std::size_t size, Traffic traffic, LocalTime now) {
    singles_.push(frame, size, traffic, now, [&](int lost) {
      if (lost != kJunk) singly.push_back({lost, -1});
    });
  }

  EgressQueue<int, LocalTime> runs_{1'000'000'000, 40'000};
  EgressQueue<int, LocalTime> singles_{1'000'000'000, 40'000};
};

TEST(Junk, InCountedRunsItDelaysAndDropsFramesExactlyAsItWouldOneByOne) {
  Twins twins;
  Random random(1);
  LocalTime now;
  for (int frame = 1; frame <= 50'000; ++frame) {
    twins.play_to(now += Duration{random.below(40'000)});
    const auto traffic = static_cast<Traffic>(random.below(kTrafficClasses));
    if (random.below(8) == 0) twins.pour(1 + random.below(16), traffic, now);
    twins.offer(frame, 60 + random.below(1400), static_cast<Traffic>(random.below(kTrafficClasses)), now);
  }
  EXPECT_EQ(twins.by_runs, twins.singly);
  EXPECT_GT(std::ranges::count(twins.singly, -1, &std::pair<int, std::int64_t>::second), 1000);
  twins.expect_same_counters_once_flushed();
}

}  // namespace
}  // namespace corvane::fabric

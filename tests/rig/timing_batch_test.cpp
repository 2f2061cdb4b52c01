// PTP frames wait for their device's slot, and lose neither their order nor their times.
#include "rig/timing_batch.hpp"

#include <gtest/gtest.h>

namespace corvane::rig {
namespace {

TrueTime at(Duration time) { return TrueTime{} + time; }

struct ATimingBatch : testing::Test {
  void receive(PortId, const fabric::Frame&, TrueTime arrival) { arrivals.push_back(arrival); }

  Timetable slots{8ms, {3ms}};
  TimingBatch batch{slots};
  std::vector<TrueTime> arrivals;
};

TEST_F(ATimingBatch, KeepsFramesUntilTheNextSlot) {
  batch.release_if_due(at(4ms), *this);
  batch.add(0, {}, at(5ms), *this);
  batch.add(1, {}, at(6ms), *this);
  batch.release_if_due(at(10ms), *this);
  EXPECT_TRUE(arrivals.empty());
  batch.release_if_due(at(11ms), *this);
  EXPECT_EQ(arrivals, (std::vector{at(5ms), at(6ms)}));
}

TEST_F(ATimingBatch, LosesNothingOfABacklog) {
  for (int each = 0; each < 100; ++each) batch.add(0, {}, at(each * 1us), *this);
  batch.release_if_due(at(3ms), *this);
  EXPECT_EQ(arrivals.size(), 100u);
  EXPECT_TRUE(std::ranges::is_sorted(arrivals));
}

}  // namespace
}  // namespace corvane::rig

#include "native/drain_pace.hpp"

#include <gtest/gtest.h>

#include <array>

namespace corvane::native {
namespace {

/// The first lane writes so many records in each millisecond, and the standby none.
void look(DrainPace& pace, int times, std::size_t per_ms, std::size_t standbys_room = 64'000) {
  for (int each = 0; each < times; ++each) {
    const std::size_t records = per_ms * static_cast<std::size_t>(pace.interval() / 1ms);
    pace.note(std::array<DrainPace::Fill, 3>{{{1, 2048}, {records, 64'000}, {0, standbys_room}}});
  }
}

TEST(DrainPace, SlowsDownWhileRecordsAreFewAndIsQuickAgainAtOnce) {
  DrainPace pace;
  look(pace, 200, 100);
  EXPECT_EQ(pace.interval(), DrainPace::kQuietInterval);
  look(pace, 1, 400);
  EXPECT_EQ(pace.interval(), DrainPace::kBusyInterval);
}

TEST(DrainPace, DoesNotTakeAStalledLaneForAQuietOne) {
  DrainPace pace;
  look(pace, 200, 400);
  look(pace, 10, 0);
  EXPECT_EQ(pace.interval(), DrainPace::kBusyInterval);
}

TEST(DrainPace, LeavesAnIdleStandbyRoomForTheFirstLanesRecords) {
  DrainPace pace;
  look(pace, 200, 100, 8000);
  EXPECT_EQ(pace.interval(), DrainPace::kBusyInterval);
}

}  // namespace
}  // namespace corvane::native

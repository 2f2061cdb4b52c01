// Who leaves a core that has fallen behind, and when they come home.
#include "rig/reseating.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace corvane::rig {
namespace {

/// Equal nodes on eight cores, each wanting a turn every millisecond.
class Stage : public testing::Test {
 protected:
  static constexpr os::Core kCores = 8;
  static constexpr std::size_t kNodes = 80;
  static constexpr Duration kPatience = 4ms;

  static os::Core home_of(std::size_t node) { return static_cast<os::Core>(node) % kCores; }

  Stage() {
    std::vector<Seat> seats;
    for (std::size_t node = 0; node < kNodes; ++node) {
      seats.push_back({.cores = {home_of(node)}, .refuge = {0, 1, 2, 3, 4, 5, 6, 7}, .load = 0.03});
      sightings_.push_back({.process = 100 + static_cast<int>(node), .waiting = true});
      cores_.push_back(home_of(node));
    }
    reseating_.emplace(seats, kPatience);
    run_for(1s);
  }

  void run_for(Duration span) {
    for (const TrueTime end = now_ + span; now_ < end; now_ += 1ms) {
      for (std::size_t node = 0; node < kNodes; ++node) {
        if (slow_.contains(cores_[node]) || stopped_.contains(cores_[node]) || frozen_.contains(node)) continue;
        sightings_[node].ran = now_;
        sightings_[node].due = now_ + 1ms;
      }
      for (const auto& move :
           reseating_->review(now_, sightings_, [&](os::Core at) { return !stopped_.contains(at); })) {
        cores_[move.seat] = move.to;
        ++moves_;
      }
    }
  }

  std::ptrdiff_t on(os::Core core) const { return std::ranges::count(cores_, core); }

  std::optional<Reseating> reseating_;
  std::vector<Sighting> sightings_;
  std::vector<os::Core> cores_;
  std::set<os::Core> slow_;
  std::set<os::Core> stopped_;
  std::set<std::size_t> frozen_;
  TrueTime now_;
  int moves_ = 0;
};

TEST_F(Stage, NobodyIsMovedForAHiccup) {
  stopped_ = {3};
  run_for(kPatience);
  stopped_ = {};
  run_for(1s);
  EXPECT_EQ(moves_, 0);
}

TEST_F(Stage, TheNodesOfASlowCoreAreSpreadOverTheRestAndComeHomeWhenItRecovers) {
  slow_ = {3};
  run_for(2 * kPatience);
  EXPECT_EQ(on(3), 0);
  for (os::Core core = 0; core < kCores; ++core) EXPECT_LE(on(core), 12);

  slow_ = {};
  run_for(2 * Reseating::kAwayFor);
  for (std::size_t node = 0; node < kNodes; ++node) EXPECT_EQ(cores_[node], home_of(node));
}

TEST_F(Stage, ACoreThatItsOwnNodesHaveLeftIsNotTakenForAnIdleOne) {
  slow_ = {3};
  run_for(Reseating::kAwayFor / 2);
  slow_ = {3, 5};
  run_for(2 * kPatience);
  EXPECT_EQ(on(3) + on(5), 0);
}

TEST_F(Stage, ANodeInTheMiddleOfItsTurnIsMovedOnlyIfItsCoreAnswers) {
  sightings_[3].waiting = sightings_[5].waiting = false;
  stopped_ = {3};
  slow_ = {5};
  run_for(2 * kPatience);
  EXPECT_EQ(cores_[3], 3);
  EXPECT_NE(cores_[5], 5);
}

TEST_F(Stage, TheLastCoreThatRunsIsNotGivenEveryNode) {
  stopped_ = {1, 2, 3, 4, 5, 6, 7};
  run_for(100ms);
  EXPECT_LE(on(0), 16);
}

TEST_F(Stage, NobodyIsMovedWhileTheWholeMachineCatchesUpAfterAPause) {
  now_ += 50ms;
  slow_ = {4, 5, 6, 7};
  run_for(kPatience);
  EXPECT_EQ(moves_, 0);
}

TEST_F(Stage, AFrozenNodeIsSoonLeftAlone) {
  frozen_ = {9};
  run_for(5s);
  EXPECT_LE(moves_, 3);
}

}  // namespace
}  // namespace corvane::rig

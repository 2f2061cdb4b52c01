#include "physics/modelled_disk.hpp"

#include <gtest/gtest.h>

#include <set>

#include "platform/disk_log.hpp"

namespace corvane::physics {
namespace {

using namespace platform;

class Disks : public testing::Test {
 protected:
  ModelledDisk mount(show::DiskState state = show::DiskState::kept) {
    return {medium, state, Random(++lives), [this] { return TrueTime{now.ns}; }};
  }

  /// The next event, within a few seconds.
  std::optional<DiskEvent> await(Disk& disk) {
    for (const LocalTime end = now + 3s; now < end; now = std::min(disk.next_poll(now), end)) {
      if (auto event = disk.poll(now)) return event;
    }
    return std::nullopt;
  }

  int open(Disk& disk) {
    const Contents contents = std::get<DiskOpened>(await(disk).value()).contents;
    return contents.empty() ? 0 : contents.at("value").at(0);
  }

  DiskEvent write(Disk& disk, std::uint8_t value) {
    disk.commit({{"value", Blob(50, value)}}, now);
    return await(disk).value();
  }

  Medium medium;
  LocalTime now;
  std::uint64_t lives = 0;
};

TEST_F(Disks, APowerLossKeepsWhatWasSyncedAndDropsTearsOrKeepsTheRest) {
  std::set<int> seen;
  int torn = 0;
  for (int i = 0; i < 50; ++i) {
    {
      ModelledDisk disk = mount();
      seen.insert(open(disk));
      write(disk, 1);
      disk.commit({{"value", Blob(50, 2)}}, now);
    }
    torn += replay_log(medium.log).ends.back() < medium.log.size();
    ModelledDisk again = mount();
    EXPECT_GE(open(again), 1);
  }
  EXPECT_EQ(seen, (std::set{0, 1, 2}));
  EXPECT_GT(torn, 5);
}

TEST_F(Disks, AnOlderCopyLacksTheLastCommitAndAnEmptyOneLacksAll) {
  {
    ModelledDisk disk = mount();
    open(disk);
    for (std::uint8_t value = 1; value <= 5; ++value) write(disk, value);
  }
  ModelledDisk older = mount(show::DiskState::older);
  const int value = open(older);
  EXPECT_TRUE(value >= 1 && value <= 4);
  ModelledDisk empty = mount(show::DiskState::empty);
  EXPECT_EQ(open(empty), 0);
}

TEST_F(Disks, ASharedStorePassesToTheStandbyAndFencesThePausedLeader) {
  medium.shared = true;
  ModelledDisk first = mount();
  ModelledDisk second = mount();
  open(first);
  write(first, 1);
  const LocalTime paused = now;
  EXPECT_EQ(open(second), 1);
  EXPECT_GE(now - paused, ModelledDisk::kLease);
  EXPECT_TRUE(std::holds_alternative<DiskFenced>(write(first, 2)));
  EXPECT_EQ(replay_log(medium.log).contents.at("value").at(0), 1);
}

TEST_F(Disks, ADeafLeaderMakesWayOnlyForAStandby) {
  medium.shared = true;
  ModelledDisk first = mount();
  open(first);
  await(first);
  first.set_deaf(true);
  EXPECT_FALSE(await(first));

  ModelledDisk second = mount();
  second.poll(now);
  EXPECT_FALSE(second.poll(now += 30ms));
  EXPECT_TRUE(std::holds_alternative<DiskFenced>(await(first).value()));
  const LocalTime released = now;
  open(second);
  EXPECT_LT(now - released, 300ms);
}

}  // namespace
}  // namespace corvane::physics

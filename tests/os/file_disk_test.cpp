#include "os/file_disk.hpp"

#include <gmock/gmock.h>
#include <linux/capability.h>
#include <malloc.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/synced_folder.hpp"
#include "control/other_format.hpp"
#include "platform/disk_log.hpp"
#include "worlds/scratch.hpp"

namespace corvane::os {
namespace {

using namespace platform;

class RealDisk : public testing::Test {
 protected:
  static DiskEvent await(Disk& disk) {
    for (;; std::this_thread::sleep_for(100us)) {
      if (auto event = disk.poll({})) return *event;
    }
  }

  /// Opens it, writes each value in turn, and returns the one that it held at first.
  int session(std::vector<std::uint8_t> values, show::DiskState state = show::DiskState::kept, std::size_t size = 40) {
    FileDisk disk(path, state);
    const Contents contents = std::get<DiskOpened>(await(disk)).contents;
    for (const std::uint8_t value : values) {
      disk.commit({{"value", Blob(size, value)}}, {});
      last = await(disk);
    }
    return contents.empty() ? 0 : contents.at("value").at(0);
  }

  Blob read() const {
    std::ifstream file(path);
    return {std::istreambuf_iterator<char>(file), {}};
  }

  void write(const Blob& bytes) const {
    create_directories(path.parent_path());
    std::ofstream(path).write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  }

  evidence::Scratch folder;
  std::filesystem::path path = folder.path() / "disks" / "rack.disk";
  DiskEvent last;
};

std::size_t private_kib() {
  std::ifstream status("/proc/self/smaps_rollup");
  std::size_t kib = 0;
  for (std::string word; status >> word && !(word == "Anonymous:" && status >> kib);) {
  }
  return kib;
}

TEST_F(RealDisk, TakesMemoryForItsLoadOnlyWhileItCompacts) {
  // As a node has them.
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_MAX, 0);
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  const std::size_t before = private_kib();
  std::uintmax_t size = 0;
  {
    FileDisk disk(path);
    await(disk);
    for (int round = 0; round < 100; ++round) {
      Transaction rows;
      for (int row = 0; row < 100; ++row) rows[fmt::format("receipt/{}/{}", round % 40, row)] = Blob(100);
      disk.commit(std::move(rows), {});
      await(disk);
    }
    size = file_size(path);
  }
  EXPECT_LT(private_kib(), before + 3 * size / 1024) << "compacting takes over five times the file";
}

TEST_F(RealDisk, WakesItsNodeOnceItsAnswerIsThere) {
  std::atomic<bool> is_woken = false;
  FileDisk disk(path);
  disk.wake_with([&] {
    is_woken = true;
    is_woken.notify_one();
  });
  await(disk);
  disk.commit({{"value", Blob(40, 1)}}, {});
  is_woken.wait(false);
  EXPECT_TRUE(std::holds_alternative<DiskCommitted>(disk.poll({}).value()));
}

TEST_F(RealDisk, IsRefusedToASecondNodeAlsoAfterItHasBeenRewritten) {
  FileDisk first(path);
  await(first);
  for (std::uint8_t value = 0; value < 20; ++value) {
    first.commit({{"value", Blob(10'000, value)}}, {});
    await(first);
  }
  FileDisk second(path);
  const DiskEvent answer = await(second);
  ASSERT_TRUE(std::holds_alternative<DiskFailed>(answer));
  EXPECT_THAT(std::get<DiskFailed>(answer).why, testing::HasSubstr("another node has it open"));
}

TEST_F(RealDisk, IsReadWhileItIsReadOnlyAndWrittenOnceItIsNot) {
  using enum std::filesystem::perms;
  session({1});
  // Root may write any file. Only this thread, and the disk's that it starts, give that up.
  std::jthread([&] {
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
    __user_cap_data_struct nothing[2] = {};
    ASSERT_EQ(syscall(SYS_capset, &header, nothing), 0);
    permissions(path, owner_read);
    FileDisk disk(path);
    const DiskEvent opened = await(disk);
    ASSERT_TRUE(std::holds_alternative<DiskOpened>(opened));
    EXPECT_EQ(std::get<DiskOpened>(opened).contents.at("value").at(0), 1);
    disk.commit({{"value", Blob{2}}}, {});
    EXPECT_TRUE(std::holds_alternative<DiskFailed>(await(disk)));
    permissions(path, owner_read | owner_write);
    disk.commit({{"value", Blob{3}}}, {});
    EXPECT_TRUE(std::holds_alternative<DiskCommitted>(await(disk)));
  }).join();
  EXPECT_EQ(session({}), 3);
}

TEST_F(RealDisk, OpensByItselfOnceItCan) {
  create_directories(path);
  FileDisk disk(path);
  ASSERT_TRUE(std::holds_alternative<DiskFailed>(await(disk)));
  remove(path);
  write(log_record({{"value", Blob{1}}}));
  std::optional<DiskEvent> event;
  for (LocalTime now; !event; std::this_thread::sleep_for(100us)) {
    now = disk.next_poll(now);
    ASSERT_NE(now, LocalTime::never());
    event = disk.poll(now);
  }
  EXPECT_EQ(std::get<DiskOpened>(*event).contents.at("value"), Blob{1});
}

TEST_F(RealDisk, IsLookedAtEverLessOftenWhileACommitLasts) {
  FileDisk disk(path);
  await(disk);
  const LocalTime began = LocalTime{} + 1h;
  disk.commit({{"value", Blob{1}}}, began);
  EXPECT_EQ(disk.next_poll(began), began + 500us);
  EXPECT_EQ(disk.next_poll(began + 40ms), began + 50ms);
}

TEST_F(RealDisk, ComesBackKeptOlderOrEmpty) {
  session({1, 2});
  EXPECT_EQ(session({}), 2);
  EXPECT_EQ(session({}, show::DiskState::older), 1);
  EXPECT_EQ(session({}, show::DiskState::empty), 0);
}

TEST_F(RealDisk, APowerCutJustAfterAnyCommitLosesNothing) {
  test::SyncedFolder synced;
  FileDisk disk(path);
  await(disk);
  for (std::uint8_t version = 1; version <= 40; ++version) {  // enough for the file to be compacted and renamed
    const Blob value(10'000, version);
    synced.watch();
    disk.commit({{"value", value}}, {});
    ASSERT_TRUE(std::holds_alternative<DiskCommitted>(await(disk)));

    const evidence::Scratch after;
    synced.copy_to(after.path());
    FileDisk survivor(after.path() / path.filename());
    ASSERT_TRUE(std::get<DiskOpened>(await(survivor)).contents["value"] == value) << "lost version " << int{version};
  }
}

TEST_F(RealDisk, AWriteTornAtAnyByteLosesOnlyItself) {
  session({1});
  const std::uintmax_t sound = file_size(path);
  session({2});
  for (std::uintmax_t size = file_size(path) - 1; size >= sound; --size) {
    resize_file(path, size);
    ASSERT_EQ(session({2}), 1);
  }
  EXPECT_EQ(session({}), 2);
}

TEST_F(RealDisk, AFlippedBitLosesNothingWhereverItIs) {
  session({1, 2, 3}, show::DiskState::kept, 1);
  const Blob sound = read();
  for (std::size_t at = 0; at < sound.size(); ++at) {
    Blob damaged = sound;
    damaged[at] ^= 1 << at % 8;
    write(damaged);
    ASSERT_EQ(session({}), 3) << "byte " << at;
  }
}

TEST_F(RealDisk, DamageIsReportedAndRepairedSoThatTheNextFlipLosesNothingEither) {
  session({1, 2});
  for (const std::size_t from_the_end : {20u, 90u}) {
    Blob damaged = read();
    damaged[damaged.size() - from_the_end] ^= 1;
    write(damaged);
    FileDisk disk(path);
    EXPECT_EQ(std::get<DiskOpened>(await(disk)).damage, "1 damaged record(s) were restored from their second copy");
  }
  EXPECT_EQ(session({}), 2);
}

TEST_F(RealDisk, RecordsAfterALostSectorAreKeptAndSoIsTheDamagedFile) {
  session({1, 2, 3, 4, 5, 6, 7, 8});
  Blob damaged = read();
  std::fill_n(damaged.begin(), 512, 0);
  write(damaged);
  FileDisk disk(path);
  const auto opened = std::get<DiskOpened>(await(disk));
  EXPECT_EQ(opened.contents.at("value").at(0), 8);
  EXPECT_THAT(opened.damage, testing::HasSubstr("could not be read"));
  EXPECT_EQ(std::filesystem::file_size(path.string() + ".damaged"), damaged.size());
}

TEST_F(RealDisk, OneOfAnotherFormatIsNamedAndLeftAsItIs) {
  Blob log = log_record({{"value", Blob{7}}}, Copies::one);
  std::ranges::copy(test::in_format(1, {log.begin() + 4, log.end()}), log.begin() + 4);
  write(log);
  FileDisk disk(path, show::DiskState::kept);
  EXPECT_THAT(std::get<DiskFailed>(await(disk)).why, testing::StartsWith("rack.disk: it is in stored format 1"));
  EXPECT_EQ(read(), log);
}

TEST_F(RealDisk, StaysSmallHoweverOftenItIsWritten) {
  session(std::vector<std::uint8_t>(60, 7), show::DiskState::kept, 100'000);
  EXPECT_LT(file_size(path), 1'500'000);
  EXPECT_EQ(session({}), 7);
}

TEST_F(RealDisk, KeepsOnlyDozensOfOldVersionsOfASmallTable) {
  session(std::vector<std::uint8_t>(150, 7), show::DiskState::kept, 1000);
  EXPECT_LT(file_size(path), 70'000);
  EXPECT_EQ(session({}), 7);
}

TEST_F(RealDisk, WithNoRoomACommitFailsAndWhatWasSavedStays) {
  session({1});
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{file_size(path) + 10, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  session({2});
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_THAT(std::get<DiskFailed>(last).why, testing::StartsWith("rack.disk: cannot write it"));
  EXPECT_EQ(session({3}), 1);
  EXPECT_EQ(session({}), 3);
}

}  // namespace
}  // namespace corvane::os

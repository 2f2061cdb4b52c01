// A process that is killed while it converts a disk or a store loses nothing, and leaves the way back open.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "migration/convert.hpp"
#include "os/file_disk.hpp"
#include "store/await.hpp"
#include "store/sqlite.hpp"
#include "worlds/scratch.hpp"

namespace {

/// The process is killed in place of the write that takes this to zero.
std::atomic<int> writes_until_kill = 0;

template <class... Arguments>
long counted(long call, Arguments... arguments) {
  if (writes_until_kill > 0 && --writes_until_kill == 0) std::ignore = raise(SIGKILL);
  return syscall(call, arguments...);
}

}  // namespace

// These take the place of libc's, for SQLite too.
extern "C" {
ssize_t counted_pwrite(int file, const void* bytes, size_t size, off_t at) __asm__("pwrite");
ssize_t counted_pwrite64(int file, const void* bytes, size_t size, off_t at) __asm__("pwrite64");
int counted_rename(const char* from, const char* to) __asm__("rename");

ssize_t counted_pwrite(int file, const void* bytes, size_t size, off_t at) {
  return counted(SYS_pwrite64, file, bytes, size, at);
}
ssize_t counted_pwrite64(int file, const void* bytes, size_t size, off_t at) {
  return counted(SYS_pwrite64, file, bytes, size, at);
}
int counted_rename(const char* from, const char* to) {
  return static_cast<int>(counted(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to));
}
}

namespace corvane::store {
namespace {

namespace fs = std::filesystem;

const fs::path kSamples = fs::path(CORVANE_SOURCE_DIR) / "tests/samples/format-3";

bool is_store(const fs::path& file) { return file.filename().string().starts_with("control.db"); }
Contents contents_of(const fs::path& file) { return is_store(file) ? peek(file) : migration::read_disk(file); }

std::unique_ptr<platform::Disk> open(const fs::path& file) {
  if (is_store(file)) return open_sqlite(file);
  return std::make_unique<os::FileDisk>(file);
}

/// Opens `file` in another process, which commits `change` and ends with no tidying. False if it was killed first.
bool outlives(int writes, const fs::path& file, const Transaction& change = {}) {
  const pid_t child = fork();
  if (child == 0) {
    writes_until_kill = writes;
    const std::unique_ptr<platform::Disk> disk = open(file);
    await<platform::DiskOpened>(*disk);
    for (const Transaction& each : {change, Transaction{}}) {
      disk->commit(each, {});
      await<platform::DiskCommitted>(*disk);
    }
    _exit(0);
  }
  int status = 0;
  waitpid(child, &status, 0);
  return !WIFSIGNALED(status) || WTERMSIG(status) != SIGKILL;
}

TEST(Conversion, AKillAtAnyWriteLosesNothingAndLeavesNoPartialCopy) {
  for (const char* name : {"amp.disk", "control.db"}) {
    const Contents whole = contents_of(kSamples / name);
    ASSERT_FALSE(whole.empty());
    int writes = 0;
    for (bool has_finished = false; !has_finished;) {
      SCOPED_TRACE(fmt::format("{}, at write {}", name, ++writes));
      const evidence::Scratch folder;
      const fs::path file = folder.path() / name;
      const fs::path copy = file.string() + migration::kBackupSuffix;
      fs::copy_file(kSamples / name, file);
      has_finished = outlives(writes, file);
      EXPECT_TRUE(!fs::exists(copy) || contents_of(copy) == whole);
      EXPECT_TRUE(await<platform::DiskOpened>(*open(file)).contents == whole);
      EXPECT_TRUE(contents_of(copy) == whole);
    }
    EXPECT_GT(writes, 3);
  }
}

TEST(Conversion, ACopyThatIsPutBackAfterAnUncleanStopIsTheOldStore) {
  const evidence::Scratch folder;
  const fs::path file = folder.path() / "control.db";
  fs::copy_file(kSamples / "control.db", file);
  ASSERT_TRUE(outlives(0, file, {{"later", Blob{1}}}));
  fs::rename(file.string() + migration::kBackupSuffix, file);
  EXPECT_TRUE(peek(file) == peek(kSamples / "control.db"));
}

}  // namespace
}  // namespace corvane::store

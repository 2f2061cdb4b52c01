// A killed process loses nothing that it wrote, so only a model of a power cut can show that a disk is synced.
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <map>
#include <sstream>
#include <thread>

#include "evidence/scratch.hpp"
#include "worlds/rig/file_disk.hpp"

namespace corvane::rig {
namespace {

namespace fs = std::filesystem;

/// What a power cut would leave of one folder: its names as of its last sync, and each file as of that file's last
/// sync.
class SyncedFolder {
 public:
  SyncedFolder() { watching = this; }
  ~SyncedFolder() { watching = nullptr; }

  void note_sync(int descriptor) {
    const fs::path path = "/proc/self/fd/" + std::to_string(descriptor);
    if (fs::is_directory(path)) {
      names_.clear();
      for (const fs::path& file : fs::directory_iterator(path)) names_[file.filename()] = inode_of(file);
    } else {
      contents_[inode_of(path)] = (std::ostringstream() << std::ifstream(path).rdbuf()).str();
    }
  }

  void copy_to(const fs::path& folder) {
    for (const auto& [name, inode] : names_) std::ofstream(folder / name) << contents_[inode];
  }

  static inline SyncedFolder* watching = nullptr;

 private:
  static ino_t inode_of(const fs::path& path) {
    struct stat facts {};
    stat(path.c_str(), &facts);
    return facts.st_ino;
  }

  std::map<fs::path, ino_t> names_;
  std::map<ino_t, std::string> contents_;
};

platform::DiskEvent await(platform::Disk& disk) {
  for (;; std::this_thread::sleep_for(100us)) {
    if (auto event = disk.poll({})) return *event;
  }
}

TEST(APowerCut, JustAfterAnyCommitOfADevicesDiskLosesNothing) {
  const evidence::Scratch folder;
  SyncedFolder synced;
  FileDisk disk(folder.path() / "rack.disk");
  await(disk);
  for (std::uint8_t version = 1; version <= 40; ++version) {  // enough for the file to be compacted and renamed
    const Blob value(10'000, version);
    disk.commit({{"value", value}}, {});
    ASSERT_TRUE(std::holds_alternative<platform::DiskCommitted>(await(disk)));

    const evidence::Scratch after;
    synced.copy_to(after.path());
    SyncedFolder::watching = nullptr;
    FileDisk survivor(after.path() / "rack.disk");
    Contents found = std::get<platform::DiskOpened>(await(survivor)).contents;
    ASSERT_TRUE(found["value"] == value) << "version " << int{version} << " was confirmed, and then lost";
    SyncedFolder::watching = &synced;
  }
}

int sync_and_note(long call, int descriptor) {
  if (SyncedFolder::watching) SyncedFolder::watching->note_sync(descriptor);
  return static_cast<int>(syscall(call, descriptor));
}

}  // namespace
}  // namespace corvane::rig

// These replace the C library's functions throughout this test program.
extern "C" int fsync(int descriptor) { return corvane::rig::sync_and_note(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return corvane::rig::sync_and_note(SYS_fdatasync, descriptor); }

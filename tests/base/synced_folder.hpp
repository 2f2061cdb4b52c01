// A killed process loses nothing that it wrote, so only a model of a power cut can show that a disk is synced.
// This header replaces the C library's fsync() and fdatasync(), so only one file of a test program may include it.
#pragma once

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

namespace corvane::test {

/// What a power cut would leave of one folder: its names as of its last sync, and each file as of that file's last
/// sync.
class SyncedFolder {
 public:
  SyncedFolder() { watch(); }
  ~SyncedFolder() { watching = nullptr; }

  void note_sync(int descriptor) {
    const std::filesystem::path path = "/proc/self/fd/" + std::to_string(descriptor);
    if (std::filesystem::is_directory(path)) {
      names_.clear();
      for (const std::filesystem::path& file : std::filesystem::directory_iterator(path))
        names_[file.filename()] = inode_of(file);
    } else {
      contents_[inode_of(path)] = (std::ostringstream() << std::ifstream(path).rdbuf()).str();
    }
  }

  /// Also stops watching, since whoever opens the copy will sync it.
  void copy_to(const std::filesystem::path& folder) {
    watching = nullptr;
    for (const auto& [name, inode] : names_) std::ofstream(folder / name) << contents_[inode];
  }

  void watch() { watching = this; }

  static inline std::atomic<SyncedFolder*> watching = nullptr;

 private:
  static ino_t inode_of(const std::filesystem::path& path) {
    struct stat facts {};
    stat(path.c_str(), &facts);
    return facts.st_ino;
  }

  std::map<std::filesystem::path, ino_t> names_;
  std::map<ino_t, std::string> contents_;
};

inline int sync_and_note(long call, int descriptor) {
  if (SyncedFolder* folder = SyncedFolder::watching) folder->note_sync(descriptor);
  return static_cast<int>(syscall(call, descriptor));
}

}  // namespace corvane::test

extern "C" int fsync(int descriptor) { return corvane::test::sync_and_note(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return corvane::test::sync_and_note(SYS_fdatasync, descriptor); }

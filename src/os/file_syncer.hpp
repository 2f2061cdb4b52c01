// Syncs files on a thread of its own, so that a power cut costs little of them and their writer never waits for that.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "base/inheriting_mutex.hpp"
#include "base/result.hpp"

namespace corvane {

class FileSyncer {
 public:
  FileSyncer();

  /// These files or folders have changed. They are synced within half a second, or as the syncer is destroyed.
  void add(const std::vector<std::filesystem::path>& paths);

  std::optional<Error> take_error();

 private:
  void run(const std::stop_token& stop);

  InheritingMutex mutex_;  ///< never held at the disk
  std::set<std::filesystem::path> changed_;
  std::optional<Error> error_;
  std::jthread thread_;
};

}  // namespace corvane

// The thread that writes the show log. Lines wait here, in order, while their disk is stalled or full.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>

#include "api/rotating_file.hpp"
#include "os/file_syncer.hpp"

namespace corvane::api {

/// As it is destroyed, it writes all the waiting lines that the disk will take.
class ShowLogWriter {
 public:
  /// Beyond this the oldest are dropped, and an `entries-lost` line in their place gives the count.
  static constexpr std::size_t kMostWaiting = 8192;

  explicit ShowLogWriter(RotatingFile file);

  /// Never waits for the disk.
  void add(std::string line);

 private:
  void run(const std::stop_token& stop);
  bool write(const std::string& line, const std::stop_token& stop);

  RotatingFile file_;
  FileSyncer syncer_;
  std::mutex mutex_;  ///< of the next two
  std::deque<std::string> waiting_;
  std::size_t dropped_ = 0;
  std::condition_variable_any changed_;
  std::jthread thread_;
};

}  // namespace corvane::api

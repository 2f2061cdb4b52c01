// Sends one request to every controller at once, so that none which is dead can hold it up.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "http/client.hpp"

namespace corvane::cli {

/// The tries that are still under way end with it.
class FirstTries {
 public:
  FirstTries(std::vector<http::Client> controllers, const http::Request& request, Duration patience);

  /// Waits for a controller that leads, and gives its position. Failing that, of one that has answered at all.
  std::optional<std::size_t> best();

 private:
  void note(std::size_t position, const Result<http::Response>& answer);

  std::mutex mutex_;
  std::condition_variable news_;
  std::size_t open_;
  std::optional<std::size_t> leader_;
  std::optional<std::size_t> standby_;
  std::vector<std::jthread> threads_;
};

}  // namespace corvane::cli

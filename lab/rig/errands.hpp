// Work that other threads need done on the launcher's main thread, which alone may touch the plant.
#pragma once

#include <functional>
#include <future>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

namespace corvane::rig {

class Errands {
 public:
  /// Waits until the main thread has done it. Empty once the errands are closed.
  std::string await(std::function<std::string()> errand) {
    std::packaged_task task(std::move(errand));
    std::future<std::string> result = task.get_future();
    {
      const std::scoped_lock lock(mutex_);
      if (closed_) return {};
      waiting_.push_back(std::move(task));
    }
    return result.get();
  }

  void run_waiting() {
    std::unique_lock lock(mutex_);
    auto tasks = std::exchange(waiting_, {});
    lock.unlock();
    for (auto& task : tasks) task();
  }

  void close() {
    {
      const std::scoped_lock lock(mutex_);
      closed_ = true;
    }
    run_waiting();
  }

 private:
  std::mutex mutex_;
  std::vector<std::packaged_task<std::string()>> waiting_;
  bool closed_ = false;
};

}  // namespace corvane::rig

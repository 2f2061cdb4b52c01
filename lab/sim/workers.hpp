// A few threads that each do their share of a job, thousands of times a second.
#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace corvane::worlds::sim {

/// They spin between jobs, since a job lasts less time than a sleeping thread takes to wake.
class Workers {
 public:
  using Job = std::function<void(unsigned share)>;

  /// The caller is one of the `threads`.
  explicit Workers(unsigned threads);

  unsigned threads() const { return static_cast<unsigned>(shares_.size()); }

  /// Returns when `job` has been done once for each share: nearly always by the same thread as the last time.
  void run(const Job& job);

 private:
  struct alignas(64) Share {
    std::atomic<const Job*> unclaimed = nullptr;
  };

  void serve(Share& share, const std::stop_token& stop);
  void work(Share& share);

  std::vector<Share> shares_;
  alignas(64) std::atomic<std::size_t> undone_ = 0;
  alignas(64) std::vector<std::jthread> helpers_;
};

/// How many processors this process may run on.
unsigned usable_cores();

/// How many of the machine's have lately had nothing to do.
unsigned idle_cores();

}  // namespace corvane::worlds::sim

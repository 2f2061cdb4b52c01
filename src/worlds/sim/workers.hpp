// A few threads that share out a list of nodes, thousands of times a second.
#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "base/ids.hpp"

namespace corvane::worlds::sim {

/// They spin between lists, since a list lasts less time than a sleeping thread takes to wake.
class Workers {
 public:
  using Job = std::function<void(NodeId)>;

  /// The caller is one of the `threads`. `homes` names one of them for each node.
  Workers(unsigned threads, std::vector<unsigned> homes);

  unsigned threads() const { return static_cast<unsigned>(shares_.size()); }

  /// Returns when `job` has been done for each of `nodes`. Those with one home are done by one thread, in order.
  void share_out(std::span<const NodeId> nodes, const Job& job);

 private:
  struct alignas(64) Share {
    std::atomic<bool> unclaimed = false;
    alignas(64) std::vector<NodeId> nodes;
  };

  void serve(Share& share, const std::stop_token& stop);
  void work(Share& share);

  std::vector<unsigned> homes_;
  std::vector<Share> shares_;
  const Job* job_ = nullptr;
  alignas(64) std::atomic<std::size_t> undone_ = 0;
  alignas(64) std::vector<std::jthread> helpers_;
};

/// How many processors this process may run on.
unsigned usable_cores();

}  // namespace corvane::worlds::sim

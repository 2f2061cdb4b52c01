// Looks after the hosts' pinned threads, which on a rack the kernel would move. See journal/one-slow-core.md.
#pragma once

#include <thread>

#include "installed/native_plant.hpp"

namespace corvane::installed {

/// The hosts of a core that is taken or full run on the other cores for a while. A control thread that is starved all
/// the same takes a turn ahead of the lanes, before its clock's lock can lapse.
class HostThreads {
 public:
  /// Does nothing unless the plan pins the hosts. The plant outlives it.
  explicit HostThreads(const NativePlant& plant);

 private:
  struct Host {
    NodeId node = 0;
    int process = 0;  ///< of the life that the rest is about
    bool is_raised = false;
    bool is_away = false;
  };

  void try_core(const std::stop_token& stop, os::Core core);
  void run(const std::stop_token& stop);
  void place(Host& host, bool is_away) const;
  void watch_control(Host& host, TrueTime now) const;

  const NativePlant& plant_;
  std::vector<Host> hosts_;
  std::map<os::Core, std::atomic<TrueTime>> tried_;  ///< when each core last had time for a control thread
  std::vector<std::jthread> threads_;
};

}  // namespace corvane::installed

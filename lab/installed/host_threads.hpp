// Looks after the hosts' control threads, for which a rack has cores of its own. See journal/overload.md.
#pragma once

#include <thread>

#include "installed/native_plant.hpp"

namespace corvane::installed {

/// A control thread that its core's lanes have starved takes its turn among them, before its clock's lock can lapse.
class HostThreads {
 public:
  /// Does nothing unless the plan pins the hosts. The plant outlives it.
  explicit HostThreads(const NativePlant& plant);

 private:
  struct Host {
    NodeId node = 0;
    int process = 0;  ///< of the life that the rest is about
    bool is_raised = false;
  };

  void run(const std::stop_token& stop);
  void watch_control(Host& host, TrueTime now) const;

  const NativePlant& plant_;
  std::vector<Host> hosts_;
  std::jthread thread_;
};

}  // namespace corvane::installed

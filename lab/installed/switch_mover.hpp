// Moves a switch's process off a core that has been taken away. A host has a second lane for that, and a switch has
// none. While one network carries the show alone, all its packets would wait. See journal/installed-tail.md.
#pragma once

#include <thread>

#include "installed/native_plant.hpp"

namespace corvane::installed {

class SwitchMover {
 public:
  /// Does nothing unless the plan has a spare core. The plant outlives it.
  explicit SwitchMover(const NativePlant& plant);

 private:
  void run(const std::stop_token& stop);
  std::map<os::Core, TrueTime> last_work() const;
  void move(os::Core home, os::Core to) const;

  const NativePlant& plant_;
  std::multimap<os::Core, NodeId> switches_;
  std::jthread thread_;
};

}  // namespace corvane::installed

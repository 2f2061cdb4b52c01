// What `corvane status` and `corvane fault` need to know of a plant's processes, in the rig and with installed nodes.
#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

#include "control/keyring.hpp"
#include "rig/settings.hpp"
#include "scenario/scenario.hpp"

namespace corvane::rig {

class RunningPlant {
 public:
  struct Process {
    pid_t id = 0;  ///< zero when the node has none
    TrueTime powered_at;
    TrueTime ran;               ///< its latest turn
    control::Holder spare = 0;  ///< the box on the node's cables, if that is not the node's own
    bool real_time = false;
    std::vector<std::uint16_t> udp_ports{};
    std::uint64_t junk_datagrams = 0;
  };

  virtual ~RunningPlant() = default;

  /// Those that run on this machine. Nothing here may be asked of any other.
  virtual const std::vector<NodeId>& nodes() const = 0;
  virtual const std::map<NodeId, ControllerPost>& controllers() const = 0;
  virtual bool is_in_lockstep() const = 0;
  virtual Process process(NodeId node) const = 0;
};

}  // namespace corvane::rig

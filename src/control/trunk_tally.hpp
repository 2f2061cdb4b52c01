// What streams cost on the trunks between machines. `deploy` and the controller both count with it.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace corvane::control {

/// Media may fill this share of a link or of a machine's line. The rest is for timing, control and catching up.
inline constexpr double kMostLinkShare = 0.9;

/// How long a frame of media may wait for a switch's next turn, in a show whose shortest latency is this.
Duration tick_of_switch(Duration latency, bool has_trunks);

/// A plant's machines, and the two trees of trunks that join them.
struct MachineMap {
  struct Machine {
    std::string name;
    double bits_per_second = 0;  ///< each way, for both colours together
    PerLeg<std::optional<std::size_t>> parents{};
  };

  std::vector<Machine> machines;
  std::size_t mtu = 1500;
  Duration shortest_latency{};
  std::unordered_map<Uid, std::size_t> homes{};  ///< of the nodes
};

/// Of one copy of a stream, with the headers that it will have.
struct StreamWeight {
  double packets_per_second = 0;
  double bits_per_second = 0;  ///< on Ethernet

  /// A frame on a trunk has no preamble, check or gap.
  double bytes_on_a_trunk() const { return bits_per_second / 8 - 22 * packets_per_second; }
};

class TrunkTally {
 public:
  struct Load {
    double bits_out = 0;
    double bits_in = 0;
  };

  /// It begins with what idle trunks send.
  explicit TrunkTally(const MachineMap& map);

  /// The stream crosses the trunk above `lower`, or with a `sign` of -1 no longer does.
  void count(const StreamWeight& stream, Leg leg, std::size_t lower, bool goes_up, int sign);

  const Load& of(std::size_t machine) const { return loads_[machine]; }

 private:
  struct Trunk {
    std::size_t upper = 0;
    std::array<double, 2> packets_per_second{};  ///< down, and up
  };

  void charge(Leg leg, std::size_t lower, bool goes_up, double bits);

  double bits_for_a_byte_;
  double turns_per_second_;
  PerLeg<std::vector<Trunk>> trunks_;  ///< by the lower machine
  std::vector<Load> loads_;
};

}  // namespace corvane::control

// Witnesses which streams come in at each port of a device, so that an acknowledgement can be held to both legs.
#pragma once

#include <cstdint>
#include <vector>

#include "physics/cable.hpp"

namespace corvane::physics {

class Arrivals {
 public:
  explicit Arrivals(const Backplane& backplane);

  /// For each frame of media.
  void note(PortId port, Bytes frame);

  /// Writes down the streams that have ceased.
  void sweep();

 private:
  struct Flow {
    PortId port = 0;
    std::uint32_t ssrc = 0;
    TrueTime last;
    wire::Ipv4 group;
    wire::Ipv4 source;
  };

  void write(const Flow& flow, bool on) const;

  const Backplane& backplane_;
  std::vector<Flow> flows_;  ///< by port, SSRC and addresses
};

}  // namespace corvane::physics

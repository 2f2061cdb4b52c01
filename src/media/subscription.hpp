// A receiver's membership of one stream, which all its routes from that stream share.
#pragma once

#include <optional>
#include <vector>

#include "media/packetiser.hpp"
#include "media/playout.hpp"

namespace corvane::media {

struct Subscription {
  explicit Subscription(const Stream& joined) : packetiser(joined), stream(joined) {}

  Packetiser packetiser;
  std::vector<Playout> playouts;
  PerLeg<std::optional<LocalTime>> last_arrival;
  std::optional<PacketNumber> newest;  ///< content is not kept, so no route can begin or end at or before this
  bool prepared = false;
  Stream stream;
};

}  // namespace corvane::media

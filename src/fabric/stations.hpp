// A switch's unicast table: the port on which each Ethernet address was last heard.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "base/ids.hpp"
#include "wire/ethernet.hpp"

namespace corvane::fabric {

/// Entries never age, so that retries to a dead device are not flooded across the whole plant.
class Stations {
 public:
  Stations() { ports_.reserve(kExpected); }

  void learn(wire::Mac station, PortId port) {
    if (ports_.size() >= kMost) ports_.clear();  // only forged addresses get this far, and the real ones come back
    ports_[station.bits] = port;
  }

  std::optional<PortId> port_of(wire::Mac station) const {
    const auto found = ports_.find(station.bits);
    return found == ports_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  static constexpr std::size_t kExpected = 800;
  static constexpr std::size_t kMost = 100'000;

  boost::unordered_flat_map<std::uint64_t, PortId> ports_;
};

}  // namespace corvane::fabric

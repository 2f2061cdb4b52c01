// A switch's unicast table: the port on which each Ethernet address was last heard.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.hpp"
#include "wire/ethernet.hpp"

namespace corvane::fabric {

/// Entries never age, so that retries to a dead device are not flooded across the whole plant.
class Stations {
 public:
  explicit Stations(std::size_t ports) : counts_(ports) { ports_.reserve(kExpected); }

  void learn(wire::Mac station, PortId port) {
    if (ports_.size() >= kMost) *this = Stations(counts_.size());  // only forgeries get this far; the real come back
    const auto [entry, is_new] = ports_.try_emplace(station.bits, port);
    if (!is_new) --counts_[std::exchange(entry->second, port)];
    ++counts_[port];
  }

  bool any_on(PortId port) const { return counts_[port] > 0; }

  std::optional<PortId> port_of(wire::Mac station) const {
    const auto found = ports_.find(station.bits);
    return found == ports_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  static constexpr std::size_t kExpected = 800;
  static constexpr std::size_t kMost = 100'000;

  boost::unordered_flat_map<std::uint64_t, PortId> ports_;
  std::vector<std::uint32_t> counts_;  ///< of the stations on each port
};

}  // namespace corvane::fabric

#include "venue/plant_paths.hpp"

#include <fmt/format.h>

#include "control/outlet.hpp"
#include "show/addresses.hpp"
#include "wire/address_text.hpp"
#include "wire/ptp.hpp"
#include "wire/sap.hpp"

namespace corvane::venue {

std::string PlantPath::text() const {
  return fmt::format("{} port {} ({})", to.address.is_multicast() ? dotted(to.address) : "unicast", to.port, carries);
}

std::vector<PlantPath> plant_paths(wire::Ipv4 groups) {
  using enum PlantPath::Need;
  // The last address of the range, which no stream has.
  const wire::Endpoint spare_stream = show::flow_of(show::kGroups, 0, Leg::red, {groups, groups}).group;
  return {{"beacons", {control::kBeaconGroup, control::kUdpPort}},
          {"votes", wire::ptp::kVoteGroup},
          {"control", {{}, control::kUdpPort}},
          {"delay requests", {{}, wire::ptp::kEventPort}, without_ptp_switches},
          {"delay responses", {{}, wire::ptp::kGeneralPort}, without_ptp_switches},
          {"streams", spare_stream},
          {"SAP", wire::kSapGroup, for_announcements},
          {"SAP", wire::kGlobalSapGroup, for_announcements}};
}

}  // namespace corvane::venue

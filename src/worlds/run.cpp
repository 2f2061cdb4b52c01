#include "worlds/run.hpp"

#include <algorithm>

namespace corvane::worlds {

physics::ChassisSpec chassis_spec(const show::Show& show, const RunOptions& options, NodeId node,
                                  const physics::PowerUp& power_up) {
  physics::ChassisSpec spec{.node = node, .seed = options.seed, .power_up = power_up, .stamps = options.stamps};
  spec.listen = std::ranges::count(options.listen, node) > 0;
  for (const LinkId link : options.pcap) {
    for (const show::LinkEnd& end : {show.links[link].upper, show.links[link].lower}) {
      if (end.node == node) spec.pcap_ports.push_back(end.port);
    }
  }
  return spec;
}

}  // namespace corvane::worlds

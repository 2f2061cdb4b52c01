#include "worlds/timing_settings.hpp"

#include "show/addresses.hpp"

namespace corvane::worlds {
namespace {

timing::ClockRole clock_role(show::Role role) {
  if (role == show::Role::grandmaster) return timing::ClockRole::candidate;
  if (role == show::Role::network_switch) return timing::ClockRole::boundary;
  return role == show::Role::device ? timing::ClockRole::device : timing::ClockRole::listener;
}

}  // namespace

timing::Settings timing_settings(const show::Show& show, NodeId node) {
  const show::Node& self = show.nodes[node];
  timing::Settings settings{.identity = show::identity_of(node),
                            .role = clock_role(self.role),
                            .priority1 = self.priority1,
                            .priority2 = self.priority2,
                            .stamp_noise = show.stamp_noise,
                            .profile = show.timing};
  for (const LinkId id : self.ports) {
    const show::Link& link = show.links[id];
    settings.ports.push_back({.calibration = link.lower.node == node ? link.calibration : -link.calibration});
  }
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    if (!show.nodes[id].votes()) continue;
    if (id == node) settings.voter = settings.voters;
    ++settings.voters;
  }
  return settings;
}

}  // namespace corvane::worlds

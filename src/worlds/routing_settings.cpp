#include "worlds/routing_settings.hpp"

#include "show/addresses.hpp"
#include "show/traffic.hpp"
#include "show/tree.hpp"

namespace corvane::worlds {
namespace {

nodes::Peers peers_in(const show::Show& show, show::Role role) {
  nodes::Peers peers;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == role)
      peers[node] = {show::address_of(node, Leg::red), show::address_of(node, Leg::blue)};
  }
  return peers;
}

routing::KeyServer::Members members_of(const show::Show& show) {
  routing::KeyServer::Members members;
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const show::Node& node = show.nodes[id];
    if (node.role == show::Role::wall_socket || node.removed) continue;
    const bool controls = node.role == show::Role::controller;
    members[id] = {{controls ? routing::kControllers : routing::holder_of(node.name)},
                   node.role == show::Role::network_switch};
    if (!controls && !node.was.empty()) members[id].holders.push_back(routing::holder_of(node.was));
  }
  return members;
}

routing::Plant::Device device_of(const show::Show& show, NodeId node) {
  const show::Node& facts = show.nodes[node];
  routing::Plant::Device device{node, facts.name, facts.outputs, facts.delay_samples};
  for (const Leg leg : kLegs) {
    for (auto link = show::uplink_of(show, node, leg); link;
         link = show::uplink_of(show, show.links[*link].upper.node, leg)) {
      device.to_root[leg].push_back(*link);
    }
  }
  return device;
}

}  // namespace

routing::Plant routing_plant(const show::Show& show) {
  routing::Plant plant;
  std::vector<std::size_t> positions(show.nodes.size());
  for (const auto& [node, addresses] : peers_in(show, show::Role::device)) {
    positions[node] = plant.devices.size();
    plant.devices.push_back(device_of(show, node));
  }
  for (const show::Route& route : show.all_routes()) {
    plant.devices[positions[route.receiver]].feeds.push_back(routing::feed_of(route.media));
  }
  for (const show::Stream& stream : show.streams) {
    plant.streams.push_back(
        {{stream.name, stream.media}, positions[stream.sender], show::load_of(stream.media).bits_per_second});
  }
  for (const auto& [name, route] : show.foreign_routes) plant.learn({{name, route.media.stream}});
  for (const show::Link& link : show.links) {
    plant.links.push_back({link.name, show::kMostLinkShare * static_cast<double>(link.bits_per_second)});
  }
  return plant;
}

nodes::ControllerConfig controller_config(const show::Show& show, NodeId node) {
  nodes::ControllerConfig config{{node, routing_plant(show)}, peers_in(show, show::Role::controller)};
  config.peers.erase(node);
  for (const auto& [colleague, addresses] : config.peers) config.routing.colleagues.push_back(colleague);
  for (const show::Role role : {show::Role::device, show::Role::grandmaster, show::Role::network_switch}) {
    config.peers.merge(peers_in(show, role));
  }
  config.routing.members = members_of(show);
  config.routing.members.erase(node);
  return config;
}

nodes::HeraldConfig herald_config(const show::Show& show, NodeId node) {
  return {node, peers_in(show, show::Role::controller)};
}

std::optional<nodes::RouteKeeperConfig> route_keeper_config(const show::Show& show, NodeId node) {
  nodes::RouteKeeperConfig config{{.node = node, .outputs = show.nodes[node].outputs},
                                  peers_in(show, show::Role::controller)};
  if (config.controllers.empty()) return std::nullopt;
  for (const auto& [controller, addresses] : config.controllers) config.routing.controllers.push_back(controller);

  routing::Feeds feeds;
  for (const show::Route& route : show.all_routes()) {
    if (route.receiver == node) feeds.push_back(routing::feed_of(route.media));
  }
  config.routing.first_table = routing::first_table(show.nodes[node].name, feeds, [&](StreamId stream) {
    for (const auto& [name, route] : show.foreign_routes) {
      if (route.media.stream.id == stream) return routing::Source{name, route.media.stream};
    }
    return routing::Source{show.streams[stream].name, show.streams[stream].media};
  });
  return config;
}

}  // namespace corvane::worlds

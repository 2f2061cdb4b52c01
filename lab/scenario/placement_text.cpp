// A placement as a page for people, and as JSON.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "scenario/placement.hpp"

namespace corvane::show {
namespace {

/// The rest carry little but timing.
constexpr double kBitsWorthARow = 1e6;

/// Those whose loss a reader would ask about.
std::string contents(const Show& show, const Placement& placement, MachineId machine) {
  std::size_t devices = 0;
  PerLeg<std::size_t> switches;
  std::string named;
  for (NodeId id = 0; id < placement.size(); ++id) {
    const Node& node = show.nodes[id];
    if (placement[id] != machine) continue;
    if (node.role == Role::network_switch) {
      ++switches[node.network];
    } else if (node.role == Role::device) {
      ++devices;
    } else {
      named += ", " + node.name;
    }
  }
  std::string text = fmt::format("{} device{}", devices, devices == 1 ? "" : "s");
  for (const Leg leg : kLegs) {
    if (switches[leg] > 0)
      text += fmt::format(", {} {} switch{}", switches[leg], name(leg), switches[leg] == 1 ? "" : "es");
  }
  return text + named;
}

}  // namespace

std::string to_text(const Show& show, const Machines& machines, const Placement& placement) {
  const std::vector<MachineLoad> loads = machine_loads(show, machines, placement);
  std::string text = fmt::format("\nMachines (--json lists every node)\n  {:<16} {:>12} {:>9} {:>9}  holds\n",
                                 "machine", "busy cores", "Mb/s in", "Mb/s out");
  for (MachineId id = 0; id < loads.size(); ++id) {
    text += fmt::format("  {:<16} {:>12} {:>9.1f} {:>9.1f}  {}\n", machines.list[id].name,
                        fmt::format("{:.1f} of {:g}", loads[id].cores, machines.list[id].cores),
                        loads[id].bits_in / 1e6, loads[id].bits_out() / 1e6, contents(show, placement, id));
  }
  text += fmt::format("\nBetween machines, where over 1 Mb/s passes\n  {:<16} {:<16} {:>10} {:>10}\n", "from", "to",
                      "Mb/s there", "Mb/s back");
  for (MachineId from = 0; from < loads.size(); ++from) {
    for (MachineId to = from + 1; to < loads.size(); ++to) {
      if (loads[from].bits_to[to] + loads[to].bits_to[from] < kBitsWorthARow) continue;
      text += fmt::format("  {:<16} {:<16} {:>10.1f} {:>10.1f}\n", machines.list[from].name, machines.list[to].name,
                          loads[from].bits_to[to] / 1e6, loads[to].bits_to[from] / 1e6);
    }
  }
  return text;
}

std::string to_json(const Show& show, const Machines& machines, const Placement& placement) {
  const std::vector<MachineLoad> loads = machine_loads(show, machines, placement);
  auto list = nlohmann::ordered_json::array();
  for (MachineId id = 0; id < loads.size(); ++id) {
    auto& entry = list[id] = {{"name", machines.list[id].name},
                              {"cores", machines.list[id].cores},
                              {"busy_cores", loads[id].cores},
                              {"nodes", nlohmann::json::array()}};
    for (MachineId to = 0; to < loads.size(); ++to) {
      if (loads[id].bits_to[to] > 0) entry["bits_per_second_to"][machines.list[to].name] = loads[id].bits_to[to];
    }
  }
  for (NodeId node = 0; node < placement.size(); ++node)
    list[placement[node]]["nodes"].push_back(show.nodes[node].name);
  return list.dump();
}

}  // namespace corvane::show

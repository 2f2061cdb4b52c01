#include "deploy/written_trees.hpp"

#include <fmt/format.h>

#include "deploy/machine_switch.hpp"
#include "deploy/tree.hpp"

namespace corvane::deploy {

Result<std::vector<std::string>> read_machines_below(const std::filesystem::path& out, const std::string& machine,
                                                     Leg leg) {
  const std::filesystem::path file = out / machine / fmt::format("etc/corvane/switches/{}.toml", name(leg));
  if (!std::filesystem::exists(file)) return std::vector<std::string>{};
  return load_machine_switch(file).map([](const MachineSwitch& written) {
    std::vector<std::string> below;
    for (const MachineSwitch::Trunk& trunk : written.trunks) {
      if (trunk.host.empty()) below.push_back(trunk.lower.substr(0, trunk.lower.rfind('.')));
    }
    return below;
  });
}

show::Machines with_hubs_kept(show::Machines machines, const std::filesystem::path& out) {
  std::vector<show::Machine>& list = machines.list;
  const auto was_hub = [&](std::size_t machine, Leg leg) {
    const Result<std::vector<std::string>> below = read_machines_below(out, list[machine].name, leg);
    return below && !below->empty();
  };
  for (std::size_t first = 0; first + 1 < list.size() && !list[first + 1].is_remote; first += kFanOut) {
    list[first].has_hubs_swapped =
        was_hub(first, Leg::blue) || (was_hub(first + 1, Leg::red) && !was_hub(first, Leg::red));
  }
  return machines;
}

}  // namespace corvane::deploy

#include "commands/switch.hpp"

#include "cli/switch.hpp"
#include "installed/probed_switch.hpp"
#include "rig/node_process.hpp"

namespace corvane::cli {
namespace {

struct Launch {
  int channel = -1;
  std::vector<int> descriptors;
  std::optional<installed::SwitchProbes> probes;
};

}  // namespace

Action declare_laboratory_switch(CLI::App& options) {
  auto launch = std::make_shared<Launch>();
  options.add_option("--umbilical", launch->channel, "The descriptor that joins it to the rig's launcher")
      ->group("")
      ->configurable(false);
  options
      .add_option("--probe", launch->descriptors, "A descriptor that joins one switch to the launcher of a rehearsal")
      ->group("")
      ->configurable(false);
  SwitchHooks hooks;
  hooks.run_instead = [launch](const std::vector<std::string>& names) -> std::optional<Result<Exit>> {
    if (launch->channel < 0 || names.size() != 1) return std::nullopt;
    const Result<> lived = rig::run_node(Descriptor(launch->channel), {});
    if (!lived) return fail("{}: {}", names.front(), lived.error().message);
    return Exit::ok;
  };
  hooks.load_show = [launch](const std::filesystem::path& file) -> Result<show::Show> {
    if (launch->descriptors.empty()) return load_show_for_switches(file);
    return installed::SwitchProbes::attach(launch->descriptors).map([&](installed::SwitchProbes&& probes) {
      return launch->probes.emplace(std::move(probes)).hardware();
    });
  };
  hooks.run = [launch](std::vector<switching::SwitchPlan> plans, const switching::Options& given,
                       const std::function<bool()>& stop) {
    return launch->probes ? launch->probes->run(std::move(plans), given, stop)
                          : switching::run_switches(std::move(plans), given, stop);
  };
  return declare_switch_with(options, hooks);
}

}  // namespace corvane::cli

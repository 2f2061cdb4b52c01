#include "commands/switch.hpp"

#include "cli/switch.hpp"
#include "rig/node_process.hpp"

namespace corvane::cli {
namespace {

struct Launch {
  int umbilical = -1;
};

}  // namespace

Action declare_laboratory_switch(CLI::App& options) {
  auto launch = std::make_shared<Launch>();
  options.add_option("--umbilical", launch->umbilical, "The descriptor that joins it to the rig's launcher")
      ->group("")
      ->configurable(false);
  SwitchHooks hooks;
  hooks.run_instead = [launch](const std::vector<std::string>& names) -> std::optional<Result<Exit>> {
    if (launch->umbilical < 0 || names.size() != 1) return std::nullopt;
    const Result<> lived = rig::run_node(Descriptor(launch->umbilical), {});
    if (!lived) return fail("{}: {}", names.front(), lived.error().message);
    return Exit::ok;
  };
  return declare_switch_with(options, hooks);
}

}  // namespace corvane::cli

#include "cli/node.hpp"

#include <unistd.h>

#include <memory>

#include "cli/native.hpp"
#include "cli/office.hpp"
#include "worlds/rig/node_process.hpp"

namespace corvane::cli {

Action declare_node(CLI::App& options) {
  auto name = std::make_shared<std::string>();
  auto umbilical = std::make_shared<int>(-1);
  options.add_option("NAME", *name, "The node's name in its show")->required();
  options.add_option("--umbilical", *umbilical, "The descriptor that joins it to the rig's launcher")->group("");
  auto office = std::make_shared<OfficeArguments>();
  if (options.get_name() == "controller") office->declare(options, true);
  const worlds::OpenOffice open_office = std::bind_front(&OfficeArguments::open, office);
  // On real interfaces the switches and the wall sockets are real ones.
  const bool stand_in = options.get_name() == "switch" || options.get_name() == "wall";
  const NativeAction native = stand_in ? nullptr : declare_native(options, open_office);
  return [name, umbilical, native, office, open_office]() -> Result<Exit> {
    if (*umbilical < 0 && native) return native(*name);
    if (*umbilical < 0) {
      return fail("{} has no plant to join: `corvane up SHOW` and `corvane rehearse` start each node's process", *name);
    }
    office->launcher = getppid();
    const Result<> lived = rig::run_node(Descriptor(*umbilical), open_office);
    if (!lived) return fail("{}: {}", *name, lived.error().message);
    return Exit::ok;
  };
}

}  // namespace corvane::cli

#include "cli/node.hpp"

#include <unistd.h>

#include <csignal>
#include <memory>

#include "cli/config_file.hpp"
#include "cli/log_sink.hpp"
#include "cli/native.hpp"
#include "cli/office.hpp"
#include "worlds/rig/node_process.hpp"

namespace corvane::cli {

Action declare_node(CLI::App& options) {
  auto name = std::make_shared<std::string>();
  auto umbilical = std::make_shared<int>(-1);
  options.add_option("NAME", *name, "The node's name in its show");
  options.add_option("--umbilical", *umbilical, "The descriptor that joins it to the rig's launcher")
      ->group("")
      ->configurable(false);
  auto office = std::make_shared<OfficeArguments>();
  if (options.get_name() == "controller") office->declare(options, true);
  const worlds::OpenOffice open_office = std::bind_front(&OfficeArguments::open, office);
  // On real interfaces the switches and the wall sockets are real ones.
  const bool stand_in = options.get_name() == "switch" || options.get_name() == "wall";
  const NativeAction native = stand_in ? nullptr : declare_native(options, open_office);
  auto config = std::make_shared<std::filesystem::path>();
  if (native) {
    options.add_option("--config", *config, "A TOML file of these options, such as red = \"eth0\", and of its name")
        ->type_name("FILE")
        ->configurable(false);
  }
  return [name, umbilical, native, office, open_office, config, &options]() -> Result<Exit> {
    // Libraries write their own complaints to the standard error, whose reader may have gone.
    std::signal(SIGPIPE, SIG_IGN);
    LogSink::install();
    if (const Result<> read = config->empty() ? Result<>() : read_config_file(*config, options); !read) {
      return tl::unexpected(read.error());
    }
    if (name->empty()) return fail("say which node this is: `corvane {} NAME`", options.get_name());
    if (const char* state = std::getenv("STATE_DIRECTORY"); state && *umbilical < 0) office->keep_files_in(state);
    if (*umbilical < 0 && native) return native(*name, *office, *config);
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

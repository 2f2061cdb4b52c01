#include "cli/node.hpp"

#include <csignal>
#include <memory>

#include "cli/config_file.hpp"
#include "cli/controller_arguments.hpp"
#include "cli/log_sink.hpp"
#include "cli/native.hpp"

namespace corvane::cli {

bool is_test_signal_asked_for() {
  const char* value = std::getenv("CORVANE_TEST_SIGNAL");
  return value && std::string_view(value) == "1";
}

Action declare_node(CLI::App& options) { return declare_node_with(options, {}); }

Action declare_node_with(CLI::App& options, const NodeHooks& hooks) {
  auto name = std::make_shared<std::string>();
  options.add_option("NAME", *name, "The node's name in its show");
  auto controller = std::make_shared<ControllerArguments>();
  if (options.get_name() == "controller" || options.get_name() == "run") {
    controller->declare(options, true);
  } else if (hooks.run_native) {
    controller->declare_insecure(options);
  }
  const assembly::OpenServices open_services = std::bind_front(&ControllerArguments::open, controller);
  const NativeAction native =
      hooks.run_native ? declare_native(options, open_services, hooks.run_native, hooks.owns_process) : nullptr;
  auto config = std::make_shared<std::filesystem::path>();
  if (native) {
    options.add_option("--config", *config, "A TOML file of these options, such as red = \"eth0\", and of its name")
        ->type_name("FILE")
        ->configurable(false);
  }
  return [name, hooks, native, controller, config, &options]() -> Result<Exit> {
    // Libraries write their own complaints to the standard error, whose reader may have gone.
    if (hooks.owns_process) std::signal(SIGPIPE, SIG_IGN);
    LogSink::install(hooks.owns_process ? STDOUT_FILENO : STDERR_FILENO);
    if (const Result<> read = config->empty() ? Result<>() : read_config_file(*config, options); !read) {
      return tl::unexpected(read.error());
    }
    if (name->empty()) return fail("say which node this is: `corvane {} NAME`", options.get_name());
    if (const auto ran = hooks.run_modelled ? hooks.run_modelled(*name, *controller) : std::nullopt) return *ran;
    if (const char* state = std::getenv("STATE_DIRECTORY")) controller->keep_files_in(state);
    return native(*name, *controller, *config);
  };
}

}  // namespace corvane::cli

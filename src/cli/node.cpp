#include "cli/node.hpp"

#include <atomic>
#include <csignal>
#include <memory>

#include "cli/service_notifier.hpp"

namespace corvane::cli {
namespace {

std::atomic<int> interrupted = 0;  // the signal may come on any thread
std::atomic<bool> accepts_cables = false;

class GivenController final : public ControllerSetup {
 public:
  ControllerArguments arguments;

  void keep_files_in(const std::filesystem::path& folder) override { arguments.keep_files_in(folder); }
  std::filesystem::path state_file(const std::string& controller) const override {
    return arguments.state_file(controller);
  }
  Contents peek(const show::Show& show) const override { return peek_at(arguments, show); }
  Result<std::string> check(const show::Show& show, NodeId node) const override {
    return arguments.check(show, node).map(address_for_others);
  }
  Result<std::unique_ptr<assembly::ControllerServices>> open(const show::Show& show, NodeId node,
                                                             assembly::DiskFate fate) const override {
    return arguments.open(show, node, fate);
  }
};

Result<> run_until_stopped(const RunNative& run, const assembly::Boot& boot, native::Options options) {
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { interrupted = 1; });
  // A show with no controller has no other way to be given `accept-cable`.
  std::signal(SIGUSR1, [](int) { accepts_cables = true; });
  options.accepts_cables = &accepts_cables;
  ServiceNotifier notifier;
  return run(boot, options, [] {
    note_progress();
    return interrupted != 0;
  });
}

}  // namespace

bool is_test_signal_asked_for() {
  const char* value = std::getenv("CORVANE_TEST_SIGNAL");
  return value && std::string_view(value) == "1";
}

Action declare_node(CLI::App& options) { return declare_node_with(options, {}); }

Action declare_node_with(CLI::App& options, const NodeHooks& hooks) {
  const auto controller = std::make_shared<GivenController>();
  ControllerArguments& arguments = controller->arguments;
  if (options.get_name() == "controller" || options.get_name() == "run") {
    arguments.declare(options, true);
  } else if (hooks.run_native) {
    declare_insecure(options, arguments.insecure);
  }
  NodeCommand command{.controller = controller, .insecure = {controller, &arguments.insecure}};
  if (hooks.run_native) command.run = std::bind_front(run_until_stopped, hooks.run_native);
  if (hooks.run_modelled) {
    command.run_modelled = [run = hooks.run_modelled, controller](const std::string& name) {
      return run(name, controller->arguments);
    };
  }
  return [action = declare_node_command(options, std::move(command))] {
    // Libraries write their own complaints to the standard error, whose reader may have gone.
    std::signal(SIGPIPE, SIG_IGN);
    return action();
  };
}

}  // namespace corvane::cli

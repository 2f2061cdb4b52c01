#include "commands/node.hpp"

#include <unistd.h>

#include <memory>

#include "cli/node.hpp"
#include "installed/probed_node.hpp"
#include "physics/sources.hpp"
#include "rig/node_process.hpp"

namespace corvane::cli {
namespace {

/// If any WAV file cannot be read, all are left out of `changed`, and the node reads its own.
std::unique_ptr<const recording::KnownContent> load_test_signal(const show::Show& show,
                                                                std::optional<show::Show>& changed) {
  Result<physics::Sources> sources = physics::Sources::load(show);
  if (!sources) {
    for (show::Stream& stream : changed.emplace(show).streams) stream.wav.clear();
    sources = physics::Sources::load(*changed);
  }
  return std::make_unique<physics::Sources>(std::move(sources).value());
}

}  // namespace

Action declare_rig_node(CLI::App& options) {
  auto channel = std::make_shared<int>(-1);
  options.add_option("--umbilical", *channel, "The descriptor that joins it to the rig's launcher")
      ->group("")
      ->configurable(false);
  // On real interfaces the wall sockets are real ones.
  const bool is_stand_in = options.get_name() == "wall";
  const auto run_modelled = [=](const std::string& name,
                                ControllerArguments& controller) -> std::optional<Result<Exit>> {
    if (*channel < 0 && !is_stand_in) return std::nullopt;
    if (*channel < 0) {
      return fail("{} has no plant to join: `corvane up SHOW` and `corvane rehearse` start each node's process", name);
    }
    controller.launcher = getppid();
    const Result<> lived =
        rig::run_node(Descriptor(*channel), std::bind_front(&ControllerArguments::open, &controller));
    if (!lived) return fail("{}: {}", name, lived.error().message);
    return Exit::ok;
  };
  if (is_stand_in) return declare_node_with(options, {nullptr, run_modelled});

  auto probe = std::make_shared<int>(-1);
  options.add_option("--probe", *probe, "The descriptor that joins it to the launcher of a rehearsal")->group("");
  const auto run_native = [probe](const assembly::Boot& boot, native::Options given,
                                  const std::function<bool()>& stop) {
    if (*probe >= 0 || is_test_signal_asked_for()) given.load_known_content = load_test_signal;
    return *probe < 0 ? native::run_node(boot, given, stop)
                      : installed::run_probed_node(Descriptor(*probe), boot, given, stop);
  };
  return declare_node_with(options, {run_native, run_modelled});
}

}  // namespace corvane::cli

#include "cli/run.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <exception>
#include <filesystem>
#include <vector>

#include "base/log.hpp"
#include "cli/alarm.hpp"
#include "cli/armed.hpp"
#include "cli/box.hpp"
#include "cli/deploy.hpp"
#include "cli/help.hpp"
#include "cli/key.hpp"
#include "cli/label.hpp"
#include "cli/lead.hpp"
#include "cli/log.hpp"
#include "cli/meters.hpp"
#include "cli/network_test.hpp"
#include "cli/node.hpp"
#include "cli/order.hpp"
#include "cli/output.hpp"
#include "cli/patch_files.hpp"
#include "cli/plan.hpp"
#include "cli/route.hpp"
#include "cli/scene.hpp"
#include "cli/show.hpp"
#include "cli/status.hpp"
#include "cli/stream.hpp"
#include "cli/switch.hpp"
#include "cli/transport.hpp"
#include "cli/what_if.hpp"
#include "launch/command.hpp"

namespace corvane::cli {
namespace {

#if defined(__x86_64__) && defined(__SSE4_2__)
/// It runs before any other constructor of the program, and uses none of the instructions that it asks about.
[[gnu::constructor(101), gnu::target("arch=x86-64")]] void refuse_an_old_processor() {
  __builtin_cpu_init();
  if (__builtin_cpu_supports("ssse3") && __builtin_cpu_supports("sse4.2") && __builtin_cpu_supports("popcnt")) return;
  std::fputs(
      "corvane: this processor lacks x86-64-v2 (SSE4.2 and POPCNT). In a virtual machine, choose the processor type "
      "`host` or `x86-64-v2`\n",
      stderr);
  _exit(2);
}
#endif

/// Those with nothing to declare them are the laboratory's.
const std::vector<Command> kCommands = {
    {"rehearse", "Play a scenario on a show, and judge the evidence", nullptr},
    {"check", "Judge a rehearsal's or a real show's evidence against the promises", nullptr},
    {"plan", "Validate a show; print link loads, the latency budget and the machine needed", declare_plan},
    {"deploy", "Write the settings, keys and services that each machine of a show needs", declare_deploy},
    {"network-test", "Test a venue's red and blue networks, and say what to ask of its engineer", declare_network_test},
    {"up", "Run a plant until Ctrl-C", nullptr},
    {"status", "Show whether a running plant is safe, and its alarms, clocks and routes", declare_status},
    {"alarm", "List the alarms with what to do about each, and shelve them", declare_alarm},
    {"what-if", "Say what a fault would leave silent, unprotected or unlocked", declare_what_if},
    {"route", "Add, remove, swap, delay, list and export routes", declare_route},
    {"output", "Mute, trim, invert, lock, test and list outputs", declare_output},
    {"meters", "Show the levels at a device's inputs and outputs", declare_meters},
    {"stream", "List, add and remove streams, and print their SDP", declare_stream},
    {"scene", "Save, recall, list and delete scenes", declare_scene},
    {"label", "Label a channel or an output, or find labels", declare_label},
    {"armed", "List and withdraw the changes that wait for their time", declare_armed},
    {"playback", "Play, stop and seek the show's WAV files, on one sample at every sender", declare_playback},
    {"record", "Start and stop takes, on one sample at every recorder", declare_record},
    {"order", "Give a clock an order, such as to count the missing voters as off", declare_order},
    {"lead", "Have a controller with a store of its own take over", declare_lead},
    {"show", "Compare an edited show file with the running show, and apply it", declare_show},
    {"backup", "Write the show, the patch, outputs, labels and scenes to one file", declare_backup},
    {"restore", "Go back to a backup, while the show plays", declare_restore},
    {"log", "Show who changed what", declare_log},
    {"box", "List new boxes, adopt one, or replace a dead one with a spare", declare_box},
    {"key", "Make and change keys", declare_key},
    {"fault", "Break something in a running plant", nullptr},
    {"crew", "Make a scenario's requests of a deployed plant", nullptr},
    {"run", "Run one box of a small show: a device, and any controller that is on it", declare_node},
    {"device", "Run one device, on real interfaces", declare_node},
    {"switch", "Run switches of one network, for nodes on this machine and on real interfaces", declare_switch},
    {"grandmaster", "Run one grandmaster, on real interfaces", declare_node},
    {"controller", "Run one controller, on real interfaces", declare_node},
    {"wall", "Run one wall socket of a rig", nullptr},
};

/// std::thread throws when the machine has no thread to give, and its own words do not say so.
void explain_a_refused_thread() {
  try {
    if (const std::exception_ptr thrown = std::current_exception()) std::rethrow_exception(thrown);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::resource_unavailable_try_again) return;
    std::fputs("corvane: cannot start a thread: raise the limit on tasks (`ulimit -u`, TasksMax), or free memory\n",
               stderr);
  } catch (...) {
    return;
  }
}

/// fmt::print throws when its write fails. The stack is not unwound, since a plant's threads may be running.
void exit_plainly_if_output_fails() {
  static const std::terminate_handler usual = std::set_terminate([] {
    explain_a_refused_thread();
    if (std::ferror(stdout) == 0) usual();
    print_log("corvane: cannot write to standard output\n");
    flush_log();
    _exit(static_cast<int>(Exit::bad_input));
  });
}

int finish(Result<Exit> result) {
  if (result == Exit::ok && std::fflush(stdout) != 0) {
    print_log("corvane: cannot write to standard output\n");
    result = Exit::bad_input;
  }
  if (!result) print_log("corvane: {}\n", result.error().message);
  flush_log();
  return static_cast<int>(result.value_or(Exit::bad_input));
}

/// Becomes the laboratory's program, if that is installed beside this one and has more to offer: for the command, or in
/// its list of commands.
void hand_over_to_laboratory(char** argv) {
  const std::string_view name = argv[1] ? argv[1] : "";
  const auto command = std::ranges::find(kCommands, name, &Command::name);
  const bool is_ours = command != kCommands.end() && command->declare;
  if (is_ours && name != "plan" && (name != "device" || !is_test_signal_asked_for())) return;
  std::error_code unknown;
  execv(std::filesystem::read_symlink("/proc/self/exe", unknown).replace_filename("corvane-lab").c_str(), argv);
}

Action declare_absent(CLI::App& options) {
  options.allow_extras()->group("");  // hidden from --help
  return [name = options.get_name()]() -> Result<Exit> {
    return fail("`corvane {}` is part of the laboratory; install the package corvane-lab", name);
  };
}

/// Only the one that is `named`, if any is. To declare them all takes an eighth of a device's start.
std::vector<Command> commands_with(const LaboratoryCommands& laboratory, std::string_view named) {
  const auto chosen = std::ranges::find(kCommands, named, &Command::name);
  std::vector<Command> commands = chosen == kCommands.end() ? kCommands : std::vector{*chosen};
  for (Command& command : commands) {
    if (const auto supplied = laboratory.find(command.name); supplied != laboratory.end())
      command.declare = supplied->second;
    if (!command.declare) command.declare = declare_absent;
  }
  return commands;
}

}  // namespace

int run(int argc, char** argv, const LaboratoryCommands& laboratory) {
  if (laboratory.empty() && argc > 0) hand_over_to_laboratory(argv);
  exit_plainly_if_output_fails();
  CLI::App app{"Live audio and video over two networks, in step to the sample.", "corvane"};
  const Action chosen = declare_commands(app, commands_with(laboratory, argc > 1 ? argv[1] : ""));
  app.set_version_flag("--version", "corvane " CORVANE_VERSION);
  add_examples(app, !laboratory.empty());
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return static_cast<int>(explain(app, error));
  }
  return finish(chosen());
}

}  // namespace corvane::cli

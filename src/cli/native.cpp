#include "cli/native.hpp"

#include <spdlog/spdlog.h>

#include <csignal>
#include <memory>

#include "cli/json_lines.hpp"
#include "show/load.hpp"
#include "show/names.hpp"
#include "show/tree.hpp"
#include "show/words.hpp"
#include "worlds/key_file.hpp"
#include "worlds/native/native_node.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  std::string command;
  std::filesystem::path show;
  native::Options options;
  bool verbose = false;
  bool log_json = false;
};

volatile std::sig_atomic_t interrupted = 0;

Result<NodeId> find_node(const show::Show& show, const std::string& name, const Arguments& arguments) {
  const std::optional<NodeId> node = show::find_box(show, name);
  if (!node) {
    return fail("{} has no node \"{}\"; {}", arguments.show.string(), name,
                show::suggestion(name, show::names_of(show.nodes)));
  }
  const std::string_view role = show::word_for(show.nodes[*node].role, show::kRoleWords);
  if (role != arguments.command) return fail("\"{0}\" is a {1}; run it with `corvane {1} {0}`", name, role);
  return *node;
}

/// A box that is given the show's keys uses only its own.
Result<> load_keys(const std::string& name, bool is_controller, native::Options& options) {
  if (options.key_file.empty()) {
    spdlog::warn("it has no --key, so anyone on these networks can patch the show, or set its time");
  } else if (const Result<routing::Keyring> read = worlds::read_key_file(options.key_file); read) {
    options.keys = *read;
  } else {
    return fail("--key: {}", read.error().message);
  }
  if (is_controller && !options.keys.box.empty()) {
    return fail("--key: {} has the keys of {}; a controller needs the show's", options.key_file.string(),
                options.keys.box);
  }
  if (is_controller || !options.keys.box.empty()) return {};
  if (options.keys.is_secret()) {
    spdlog::warn("{} can command every device; give this box its own, from `corvane key box`",
                 options.key_file.string());
  }
  options.keys = options.keys.for_box(name);
  return {};
}

Result<Exit> run_native(const std::string& name, const Arguments& arguments) {
  const PerLeg<std::string>& interfaces = arguments.options.interfaces;
  if (interfaces.red.empty() || interfaces.blue.empty()) {
    return fail("say where {} is to run: --red INTERFACE --blue INTERFACE, or else `corvane up SHOW`", name);
  }
  const bool controls = arguments.command == "controller";
  if (controls && arguments.show.empty())
    return fail("a controller needs --show FILE, for a store that has no show yet");
  worlds::Boot boot{name, controls ? show::Role::controller : show::Role::device};
  if (arguments.command == "grandmaster") boot.role = show::Role::grandmaster;

  Result<show::Show> file;
  if (!arguments.show.empty()) {
    file = show::load_show(arguments.show, {.any_address = true});
    const Result<NodeId> node = file.and_then([&](const show::Show& it) { return find_node(it, name, arguments); });
    if (!node) return tl::unexpected(node.error());
    boot.file = &*file;
  }

  spdlog::set_pattern("%T.%e %^%l%$ " + name + ": %v");
  if (arguments.log_json) spdlog::set_formatter(std::make_unique<JsonLines>(name));
  spdlog::set_level(arguments.verbose ? spdlog::level::debug : spdlog::level::info);
  native::Options options = arguments.options;
  const Result<> keyed = load_keys(name, controls, options);
  if (!keyed) return tl::unexpected(keyed.error());
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { interrupted = 1; });
  return native::run_node(boot, options, [] { return interrupted != 0; }).map([] { return Exit::ok; });
}

}  // namespace

NativeAction declare_native(CLI::App& options, worlds::OpenOffice open_office) {
  auto arguments = std::make_shared<Arguments>();
  arguments->command = options.get_name();
  native::Options& world = arguments->options;
  world.open_office = std::move(open_office);
  auto* red = options.add_option("--red", world.interfaces.red, "The interface on the red network");
  auto* blue = options.add_option("--blue", world.interfaces.blue, "The interface on the blue network");
  options.add_option("--show", arguments->show, "The show file. What a controller has stored outranks it")
      ->needs(red, blue);
  options.add_option("--key", world.key_file, "Its key file, from `corvane key`")->type_name("FILE");
  if (arguments->command == "grandmaster") {
    options.add_option("--disk", world.disk, "A file for what the controllers send it");
    options.add_option(
        "--reference", world.reference,
        "The clock to steer show time to, if the show gives it `reference = true`: system, or a card's /dev/ptpN");
  }
  if (arguments->command == "device") {
    options.add_option("--listen", world.listen, "A folder for NAME.wav, with all that its outputs play");
    options.add_flag("--jack", world.jack, "Give it JACK ports, for its streams and its outputs");
    options.add_flag("--sockets", world.sockets,
                     "Take media from UDP sockets, behind the firewall, and not from packet rings");
    options.add_option("--disk", world.disk,
                       "A file for its settings and routes. Without one, no change is acknowledged");
  }
  options.add_option("--error-ppm", world.error_ppm, "Detune its oscillator, when nodes share a machine's crystal")
      ->check(CLI::Range(-100.0, 100.0));
  options.add_option("--error-seconds", world.error_seconds, "Set its calendar wrong, when nodes share a machine's")
      ->check(CLI::Range(-86'400.0, 86'400.0));
  options.add_flag("--log-json", arguments->log_json, "Log a JSON object on each line");
  options.add_flag("--verbose", arguments->verbose, "Log the clock's bound and all counters each second");
  return [arguments](const std::string& name) { return run_native(name, *arguments); };
}

}  // namespace corvane::cli

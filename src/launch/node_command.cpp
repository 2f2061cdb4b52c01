#include "launch/node_command.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <memory>

#include "assembly/routing_settings.hpp"
#include "base/log.hpp"
#include "control/show/show_leader.hpp"
#include "control/stored.hpp"
#include "launch/config_file.hpp"
#include "launch/json_lines.hpp"
#include "launch/log_sink.hpp"
#include "native/log_time.hpp"
#include "native/native_node.hpp"
#include "native/own_show.hpp"
#include "os/key_file.hpp"
#include "show/document.hpp"
#include "show/load.hpp"
#include "show/names.hpp"
#include "show/traffic.hpp"
#include "show/tree.hpp"
#include "show/voters.hpp"
#include "show/words.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  std::string command;
  bool is_whole_box = false;  ///< `corvane run`: a device, any controller that is on it, and files that need no naming
  std::filesystem::path state;
  std::filesystem::path show;
  native::Options options;
  std::optional<double> evidence_mib;
  std::filesystem::path config;
  std::string keys;  ///< the text of a key file, from the config file
  std::vector<std::string> machine_switches;
  bool verbose = false;
  bool log_json = false;
  NodeCommand hooks;
  bool is_rehearsal = false;
};

Result<NodeId> find_node(const show::Show& show, const std::string& name, const Arguments& arguments) {
  const std::optional<NodeId> node = show::find_box(show, name);
  if (!node) {
    return fail(
        "{} has no node \"{}\"; {}\nIf it has been renamed, give it what `corvane route export --unconfirmed` prints",
        arguments.show.string(), name, show::suggestion(name, show::names_of(show.nodes)));
  }
  const std::string_view role = show::word_for(show.nodes[*node].role, show::kRoleWords);
  if (role != arguments.command) return fail("\"{0}\" is a {1}; run it with `corvane {1} {0}`", name, role);
  return *node;
}

Result<> read_keys(const Arguments& arguments, native::Options& options) {
  if (!arguments.keys.empty()) {
    if (arguments.config.empty()) return fail("other users could read --keys; put it in a --config file of mode 600");
    const Result<control::Keyring> given = os::parse_keys(arguments.keys, arguments.config);
    if (!given) return fail("keys: {}", given.error().message);
    options.keys = *given;
    options.key_file = arguments.config;
  } else if (!options.key_file.empty()) {
    const Result<control::Keyring> read = os::read_key_file(options.key_file);
    if (!read) return fail("--key: {}", read.error().message);
    options.keys = *read;
  }
  return {};
}

Result<> check_that_keys_guard(const std::string& name, bool may_control, const native::Options& options) {
  if (!options.keys.is_secret()) {
    return fail(
        "it has no --key, so anyone on these networks could patch the show, or set its time. {}",
        may_control
            ? "Run `corvane key new show.key`, and add `--key show.key`"
            : fmt::format("Run `corvane key box show.key {0}` at the controller, and add `--key {0}.key`", name));
  }
  if (may_control || !options.keys.box.empty()) return {};
  return fail("{0} can command every device. Give this box only its own key, from `corvane key box {0} {1}`",
              options.key_file.string(), name);
}

/// A box that is given the show's keys uses only its own.
Result<> load_keys(const assembly::Boot& boot, const Arguments& arguments, bool insecure, native::Options& options) {
  if (Result<> read = read_keys(arguments, options); !read) return read;
  const bool is_controller = boot.role == show::Role::controller;
  // Without its file, a whole box cannot tell whether the controller is its to run.
  const bool may_control = is_controller || options.controller || (arguments.is_whole_box && !boot.file);
  if (const Result<> guarded = check_that_keys_guard(boot.name, may_control, options); !guarded) {
    if (!insecure) return fail("{}. To start as it is, add --insecure", guarded.error().message);
    spdlog::warn("{}", guarded.error().message);
  }
  if ((is_controller || options.controller) && !options.keys.box.empty()) {
    return fail("--key: {} has the keys of {}; a controller needs the show's", options.key_file.string(),
                options.keys.box);
  }
  if (!options.keys.box.empty() && options.keys.box != boot.name) {
    return fail("--key: {0} has the keys of {1}, not of {2}; run `corvane key box show.key {2}` at the controller",
                options.key_file.string(), options.keys.box, boot.name);
  }
  if (is_controller || !options.keys.box.empty()) return {};
  if (options.controller) options.controller->keys = options.keys;
  options.keys = options.keys.for_box(boot.name);
  return {};
}

/// Evidence goes beside the node's state, unless it is given a folder.
void place_evidence(const Arguments& arguments, const std::filesystem::path& store, native::Options& options) {
  native::EvidenceOptions& evidence = options.evidence;
  constexpr Duration kThreeNights = 80h;
  evidence.most_bytes = static_cast<std::uintmax_t>(arguments.evidence_mib.value_or(64) * (1 << 20));
  if (!arguments.evidence_mib) evidence.least_time = kThreeNights;
  const std::filesystem::path state = options.disk.value_or(store);
  if (evidence.folder.empty() && !state.empty()) evidence.folder = state.string() + ".evidence";
  if (evidence.folder.empty() && evidence.most_bytes > 0)
    spdlog::info("it keeps no evidence, having neither --disk nor --evidence");
  if (evidence.most_bytes == 0) evidence.folder.clear();
}

/// The show in a controller's store, if real gear has run it. It can stand in for the file.
std::optional<show::Show> show_in_store(const ControllerSetup& controller, const std::filesystem::path& file) {
  const Contents contents = controller.peek(show::identity_in(file));
  const auto record = contents.find(control::ShowLeader::kRegisterKey);
  if (record == contents.end()) return std::nullopt;
  const std::optional<control::proto::RegisterRecord> stored =
      control::from_stored<control::proto::RegisterRecord>(record->second);
  if (!stored) return std::nullopt;
  Result<show::Show> show = show::from_document(control::bytes_in(stored->running().version().document()));
  if (!show || !show->any_address || show->is_wall_clock_rehearsal || show->has_kernel_stamps) return std::nullopt;
  return std::move(*show);
}

/// In --state, a service's own folder, or else beside the show file.
Result<> place_state(const std::string& name, const Arguments& arguments, native::Options& options) {
  std::filesystem::path folder = arguments.state;
  if (const char* state = std::getenv("STATE_DIRECTORY"); state && folder.empty()) folder = state;
  if (folder.empty()) folder = std::filesystem::path(arguments.show).replace_extension("state") / name;
  std::error_code error;
  create_directories(folder, error);
  if (error) return fail("cannot make {}: {}; give --state DIR", folder.string(), error.message());
  if (!options.disk) options.disk = folder / "disk";
  arguments.hooks.controller->keep_files_in(folder);
  return {};
}

/// Finds the controller that the file puts on this device, if any.
Result<> add_controller(const assembly::Boot& boot, const ControllerSetup& setup, native::Options& options) {
  const show::Show& file = *boot.file;
  const std::string& device = file.nodes[show::find_box(file, boot.name).value()].name;
  const auto controller = std::ranges::find(file.nodes, device, &show::Node::runs_on);
  if (controller == file.nodes.end()) return {};
  options.controller = {controller->name, control::Keyring::none()};
  return setup.check(file, static_cast<NodeId>(controller - file.nodes.begin())).map([](const std::string& url) {
    spdlog::info("the console is at {}", url);
  });
}

/// A box whose show has a controller may be a new one in an old show, so only its controller counts the voters.
Result<> check_new_voters(const show::Show& file, bool controls, const Arguments& arguments) {
  const bool founds = controls || std::ranges::count(file.nodes, show::Role::controller, &show::Node::role) == 0;
  return founds && !arguments.is_rehearsal ? show::check_voters_of_real_show(file) : Result<>();
}

Result<Exit> run_native(const std::string& name, const Arguments& arguments) {
  const std::shared_ptr<ControllerSetup>& controller = arguments.hooks.controller;
  const PerLeg<std::string>& interfaces = arguments.options.interfaces;
  if (arguments.is_whole_box && (arguments.show.empty() || interfaces.blue.empty()))
    return fail("name the show file and both interfaces: `corvane run {} SHOW RED BLUE`", name);
  if (interfaces.red.empty() || interfaces.blue.empty()) {
    return fail("say where {} is to run: --red INTERFACE --blue INTERFACE, or else `corvane up SHOW`", name);
  }
  const bool controls = arguments.command == "controller";
  if (controls && arguments.show.empty())
    return fail("a controller needs --show FILE, for a store that has no show yet");
  assembly::Boot boot{name, controls ? show::Role::controller : show::Role::device};
  if (arguments.command == "grandmaster") boot.role = show::Role::grandmaster;
  boot.machine_switches = arguments.machine_switches;

  native::Options options = arguments.options;
  const Result<> placed = arguments.is_whole_box ? place_state(name, arguments, options) : Result<>();
  if (!placed) return tl::unexpected(placed.error());
  const char* state = std::getenv("STATE_DIRECTORY");
  if (state && !controls && !options.disk) options.disk = std::filesystem::path(state) / "disk";

  Result<show::Show> file;
  Result<> room;
  std::string mistake;
  bool is_unnamed = false;  // a file has only two of a node's names
  if (!arguments.show.empty()) {
    file = show::load_show(arguments.show, {.any_address = true, .wavs_may_be_missing = !controls});
    if (!file) mistake = file.error().message;
    if (controls && !(file && show::find_box(*file, name))) {
      std::optional<show::Show> stored = show_in_store(*controller, arguments.show);
      if (stored && (!file || stored->uid == file->uid)) file = std::move(*stored);
    }
    const auto on_disk = controls ? std::nullopt : native::starting_settings(boot, options.disk);
    const bool disk_will_do = on_disk && (!file || on_disk->show.uid == file->uid);
    const Result<NodeId> node = file.and_then([&](const show::Show& it) { return find_node(it, name, arguments); });
    if (!node && !disk_will_do) return tl::unexpected(node.error());
    // A plant that is in service must be able to start again.
    if (node) room = assembly::admit(*file);
    if (const Result<> sound = node && room ? check_new_voters(*file, controls, arguments) : room;
        !sound && !disk_will_do && !(controls && show_in_store(*controller, arguments.show)))
      return fail("{}: {}", arguments.show.string(), sound.error().message);
    if (node) boot.file = &*file;
    is_unnamed = file && !node;
    boot.folder = std::filesystem::absolute(arguments.show).parent_path();
  }

  start_log();
  if (boot.file) native::LogTime::set_time_zone(boot.file->timing.time_zone_minutes);
  auto lines = std::make_unique<spdlog::pattern_formatter>();
  lines->add_flag<native::LogTime>('T').set_pattern("%T.%e %l " + name + ": %v");
  spdlog::set_formatter(std::move(lines));
  if (arguments.log_json) spdlog::set_formatter(std::make_unique<JsonLines>(name));
  spdlog::set_level(arguments.verbose ? spdlog::level::debug : spdlog::level::info);
  if (!room) spdlog::warn("{}: {}", arguments.show.string(), room.error().message);
  if (!mistake.empty())
    spdlog::warn("it goes by its {}, as its file cannot be read: {}", controls ? "store" : "disk", mistake);
  if (is_unnamed) spdlog::warn("it goes by its disk, as {} has no such box", arguments.show.string());
  if (arguments.is_whole_box && !boot.file) spdlog::warn("without its file, it starts no controller");
  const Result<> keyed =
      (arguments.is_whole_box && boot.file ? add_controller(boot, *controller, options) : Result<>()).and_then([&] {
        return load_keys(boot, arguments, *arguments.hooks.insecure, options);
      });
  if (!keyed) return tl::unexpected(keyed.error());
  place_evidence(arguments, controller ? controller->state_file(name) : "", options);
  if (!controls && !options.controller) options.release_file = [&file] { file = show::Show{}; };
  return arguments.hooks.run(boot, options).map([] { return Exit::ok; });
}

void declare_sound(CLI::App& options, Arguments& arguments) {
  native::CardOptions& card = arguments.options.card;
  options.add_option("--card", card.device, "Play and capture on this ALSA card, such as hw:0");
  options.add_option("--period", card.period, "The frames in each of that card's periods; else 128")
      ->check(CLI::Range(16, 4096));
  options.add_flag("--jack", card.jack, "Give it ports on a JACK server that is running already");
  options.add_flag("--connect", card.connect, "Join those ports to the sound card's, in order");
  options.add_flag("--word-clock", card.word_clock,
                   "The card is clocked from show time, so pass its samples unchanged");
  options
      .add_option("--input-trim", card.input_trim,
                  "Samples of delay at its inputs that the sound system does not report")
      ->check(CLI::Range(-4800, 4800));
  options.add_option("--output-trim", card.output_trim, "The same at its outputs")->check(CLI::Range(-4800, 4800));
}

void declare_native(CLI::App& options, Arguments& arguments) {
  const bool is_whole_box = arguments.is_whole_box = options.get_name() == "run";
  arguments.command = is_whole_box ? "device" : options.get_name();
  native::Options& world = arguments.options;
  options.add_option(is_whole_box ? "SHOW,--show" : "--show", arguments.show,
                     "The show file. What a controller has stored outranks it");
  options.add_option(is_whole_box ? "RED,--red" : "--red", world.interfaces.red,
                     "The interface on the red network, or the path of a jack of its switch");
  options.add_option(is_whole_box ? "BLUE,--blue" : "--blue", world.interfaces.blue, "The same on the blue network");
  if (is_whole_box)
    options.add_option("--state", arguments.state, "A folder for all that it keeps; else SHOW.state/NAME")
        ->type_name("DIR");
  options.add_option("--key", world.key_file, "Its key file, from `corvane key`")->type_name("FILE");
  if (arguments.command != "controller") options.add_option("--keys", arguments.keys)->group("");
  if (arguments.command == "controller") {
    options
        .add_option("--machine-switches", arguments.machine_switches,
                    "The switches of `corvane deploy`, which it gives new keys too")
        ->type_name("NAME,...")
        ->delimiter(',')
        ->allow_extra_args(false);
  }
  if (arguments.command == "grandmaster") {
    options.add_option("--disk", world.disk, "A file for what the controllers send it");
    options.add_option(
        "--reference", world.reference,
        "The clock to steer show time to, if the show gives it `reference = true`: system, or a card's /dev/ptpN");
  }
  if (arguments.command == "device") {
    options.add_option("--listen", world.listen, "A folder for NAME.wav, with all that its outputs play");
    options.add_option("--record", world.record, "A folder for takes of its outputs, which `corvane record` starts");
    declare_sound(options, arguments);
    options.add_flag("--sockets", world.sockets,
                     "Send and take media through UDP sockets, behind the firewall, and not through packet sockets");
    options
        .add_option(
            "--lanes", world.lanes,
            "Threads that carry media. The default is 2 where there are two cores, on memory ports or under 30 ms")
        ->check(CLI::Range(1, 2));
    options.add_option("--disk", world.disk,
                       "A file for its settings and routes. Without one, no change is acknowledged");
  }
  options.add_option("--error-ppm", world.error_ppm, "Detune its oscillator, when nodes share a machine's crystal")
      ->check(CLI::Range(-100.0, 100.0));
  options.add_option("--error-seconds", world.error_seconds, "Set its calendar wrong, when nodes share a machine's")
      ->check(CLI::Range(-1e9, 1e9));
  options
      .add_option("--evidence", world.evidence.folder,
                  "A folder for its evidence; else FILE.evidence beside its --disk or --store")
      ->type_name("DIR");
  options
      .add_option("--evidence-mib", arguments.evidence_mib,
                  "The most space that its evidence takes; else 64, or what 80 hours need. With 0 it keeps none")
      ->check(CLI::Range(0.125, 1e6) | CLI::Range(0.0, 0.0));
  options.add_flag("--log-json", arguments.log_json, "Log a JSON object on each line");
  // This shows how a lock or a stream was lost; its cost was not measured. Off, because it fills the log. Turn it on
  // while tracing a fault at one node. The journal has no entry on it; the nearest is journal/native-world.md.
  options.add_flag("--verbose", arguments.verbose, "Log the clock's bound and all counters each second");
  options
      .add_option("--config", arguments.config, "A TOML file of these options, such as red = \"eth0\", and of its name")
      ->type_name("FILE")
      ->configurable(false);
}

}  // namespace

void declare_insecure(CLI::App& options, bool& insecure) {
  options.add_flag("--insecure", insecure, "Start though a key or another guard against strangers is missing")
      ->envname("CORVANE_INSECURE");
}

Action declare_node_command(CLI::App& options, NodeCommand command) {
  const auto arguments = std::make_shared<Arguments>();
  const auto name = std::make_shared<std::string>();
  options.add_option("NAME", *name, "The node's name in its show");
  if (command.controller)
    arguments->options.open_services = std::bind_front(&ControllerSetup::open, command.controller);
  if (command.run) declare_native(options, *arguments);
  arguments->hooks = std::move(command);
  return [arguments, name, &options]() -> Result<Exit> {
    const NodeCommand& hooks = arguments->hooks;
    LogSink::install(hooks.log);
    const Result<> read = arguments->config.empty() ? Result<>() : read_config_file(arguments->config, options);
    if (!read) return tl::unexpected(read.error());
    if (name->empty()) return fail("say which node this is: `corvane {} NAME`", options.get_name());
    if (const auto ran = hooks.run_modelled ? hooks.run_modelled(*name) : std::nullopt) return *ran;
    if (const char* state = std::getenv("STATE_DIRECTORY"); state && hooks.controller)
      hooks.controller->keep_files_in(state);
    const CLI::Option* probe = options.get_option_no_throw("--probe");
    arguments->is_rehearsal = probe && probe->count() > 0;
    return run_native(*name, *arguments);
  };
}

}  // namespace corvane::cli

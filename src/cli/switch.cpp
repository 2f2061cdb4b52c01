#include "cli/switch.hpp"

#include <pwd.h>
#include <unistd.h>

#include <atomic>
#include <charconv>
#include <csignal>

#include "cli/service_notifier.hpp"
#include "launch/config_file.hpp"
#include "launch/json_lines.hpp"
#include "launch/log_sink.hpp"
#include "native/log_time.hpp"
#include "os/key_file.hpp"
#include "show/box_names.hpp"
#include "show/load.hpp"
#include "show/names.hpp"
#include "show/tree.hpp"
#include "switching/machine_plan.hpp"

namespace corvane::cli {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  std::vector<std::string> names;
  std::string network;
  fs::path show;
  fs::path machine;
  fs::path sockets;
  fs::path keys;
  fs::path disks;
  std::vector<std::string> users;
  std::vector<std::string> interfaces;
  std::optional<int> tick_us;
  fs::path config;
  bool allows_own_group = false;
  bool insecure = false;
  bool log_json = false;
  bool verbose = false;
};

std::atomic<bool> interrupted = false;

Result<std::vector<NodeId>> find_switches(const show::Show& show, const Arguments& arguments) {
  std::vector<NodeId> switches;
  std::vector<std::string_view> known;
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const show::Node& node = show.nodes[id];
    if (node.role != show::Role::network_switch) continue;
    known.push_back(node.name);
    if (arguments.network == (node.network == Leg::red ? "red" : "blue")) switches.push_back(id);
  }
  for (const std::string& name : arguments.names) {
    const std::optional<NodeId> node = show::find_box(show, name);
    if (!node || show.nodes[*node].role != show::Role::network_switch)
      return fail("{} has no switch \"{}\"; {}", arguments.show.string(), name, show::suggestion(name, known));
    switches.push_back(*node);
  }
  return switches;
}

Result<switching::Cabling> read_cabling(const Arguments& arguments) {
  switching::Cabling cabling{arguments.sockets};
  if (arguments.allows_own_group) cabling.group = getegid();
  for (const std::string& name : arguments.users) {
    uid_t number = 0;
    const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), number);
    const passwd* entry = getpwnam(name.c_str());
    if (entry == nullptr && (error != std::errc{} || end != name.data() + name.size()))
      return fail("--user: this machine has no user \"{}\"", name);
    cabling.users.push_back(entry != nullptr ? entry->pw_uid : number);
  }
  for (const std::string& given : arguments.interfaces) {
    const std::size_t equals = given.find('=');
    if (equals == std::string::npos || equals + 1 == given.size())
      return fail("--interface {}: write LINK=INTERFACE, such as amp-1.red=eth1", given);
    if (!cabling.interfaces.emplace(given.substr(0, equals), given.substr(equals + 1)).second)
      return fail("--interface: {} is given twice", given.substr(0, equals));
  }
  return cabling;
}

Result<control::Keyring> load_keys(const std::string& name, const Arguments& arguments) {
  const auto unguarded = [&](const std::string& why) -> Result<> {
    if (!arguments.insecure) return fail("{}. To start as it is, add --insecure", why);
    spdlog::warn("{}", why);
    return {};
  };
  if (arguments.keys.empty()) {
    return unguarded(fmt::format("{0} has no --key, so anyone who plugs in could set its time. Run `corvane key box "
                                 "show.key {0}` at the controller, and add `--key {0}.key`",
                                 name))
        .map([&] { return control::Keyring::none().for_box(name); });
  }
  std::error_code unreadable;
  const fs::path file = is_directory(arguments.keys, unreadable) ? arguments.keys / (name + ".key") : arguments.keys;
  Result<control::Keyring> read = os::read_key_file(file);
  if (!read) return fail("--key: {}", read.error().message);
  if (read->box == name) return read;
  if (!read->box.empty()) {
    return fail("--key: {} has the keys of {}, not of {}; for several switches, name a folder with NAME.key for each",
                file.string(), read->box, name);
  }
  return unguarded(
             fmt::format("{0} can command every device. Give {1} only its own key, from `corvane key box {0} {1}`",
                         file.string(), name))
      .map([&] { return read->for_box(name); });
}

/// A switch that has been renamed keeps its key and its disk, so it goes by the name that its key has.
std::string name_on_its_key(const show::Node& node, const fs::path& keys) {
  std::error_code unreadable;
  for (const std::string& name : show::every_name_of(node)) {
    const Result<control::Keyring> read =
        os::read_key_file(is_directory(keys, unreadable) ? keys / (name + ".key") : keys);
    if (read && read->box == name) return name;
  }
  return node.name;
}

void set_up_log(const std::string& name, const Arguments& arguments) {
  auto lines = std::make_unique<spdlog::pattern_formatter>();
  lines->add_flag<native::LogTime>('T').set_pattern("%T.%e %l %v");
  spdlog::set_formatter(std::move(lines));
  if (arguments.log_json) spdlog::set_formatter(std::make_unique<JsonLines>(name));
  spdlog::set_level(arguments.verbose ? spdlog::level::debug : spdlog::level::info);
}

/// The show goes on without a switch's disk.
void check_disks(const fs::path& folder) {
  std::error_code error;
  create_directories(folder, error);
  if (!error && access(folder.c_str(), W_OK) != 0) error.assign(errno, std::generic_category());
  if (!error) return;
  spdlog::warn("--disks: cannot write in {}: {}. New settings and keys will be lost at a restart", folder.string(),
               error.message());
}

Result<Exit> run_until_stopped(std::vector<switching::SwitchPlan> plans, const Arguments& arguments,
                               const SwitchHooks& hooks) {
  switching::prepare_heap(plans);
  set_up_log(arguments.network.empty() ? plans.front().name : arguments.network, arguments);
  const char* state = std::getenv("STATE_DIRECTORY");
  const fs::path disks = arguments.disks.empty() && state != nullptr ? state : arguments.disks;
  if (!disks.empty()) check_disks(disks);
  for (switching::SwitchPlan& plan : plans) {
    const Result<control::Keyring> keys = plan.keys.is_secret() ? plan.keys : load_keys(plan.name, arguments);
    if (!keys) return tl::unexpected(keys.error());
    plan.keys = *keys;
    plan.disks = disks;
  }
  std::error_code error;
  create_directories(arguments.sockets, error);
  if (error) return fail("--sockets: cannot make {}: {}", arguments.sockets.string(), error.message());

  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { interrupted = true; });
  const ServiceNotifier notifier;
  const auto stop = [] {
    note_progress();
    return interrupted.load();
  };
  switching::Options options;
  if (arguments.tick_us) options.tick = *arguments.tick_us * 1us;
  const auto& run = hooks.run ? hooks.run : switching::run_switches;
  return run(std::move(plans), options, stop).map([] { return Exit::ok; });
}

Result<Exit> run_from_show(const Arguments& arguments, const SwitchHooks& hooks) {
  if (arguments.names.empty() == arguments.network.empty())
    return fail("say which switches these are: `corvane switch NAME...`, or `corvane switch --network red`");
  if (arguments.show.empty() || arguments.sockets.empty())
    return fail("a switch needs --show FILE, and --sockets DIR for its nodes to plug into");
  const Result<switching::Cabling> cabling = read_cabling(arguments);
  if (!cabling) return tl::unexpected(cabling.error());
  const Result<show::Show> show =
      hooks.load_show ? hooks.load_show(arguments.show) : load_show_for_switches(arguments.show);
  if (!show) return tl::unexpected(show.error());
  native::LogTime::set_time_zone(show->timing.time_zone_minutes);
  Result<std::vector<switching::SwitchPlan>> plans = find_switches(*show, arguments).and_then([&](const auto& nodes) {
    return switching::plan_switches(*show, nodes, *cabling);
  });
  if (!plans) return tl::unexpected(plans.error());
  for (switching::SwitchPlan& plan : *plans) {
    const show::Node& node = show->nodes[plan.node];
    const auto is_no_others = [&](const std::string& name) {
      return show::find_node(*show, name).value_or(plan.node) == plan.node;
    };
    if (const std::string name = name_on_its_key(node, arguments.keys); is_no_others(name)) plan.name = name;
  }
  return run_until_stopped(std::move(*plans), arguments, hooks);
}

Result<Exit> run_for_machine(const Arguments& arguments, const SwitchHooks& hooks) {
  if (!arguments.names.empty() || !arguments.network.empty() || !arguments.keys.empty() ||
      !arguments.interfaces.empty())
    return fail("the file of --machine has the switch's name, network, keys and ports; give none of those beside it");
  if (arguments.show.empty() || arguments.sockets.empty())
    return fail("a switch needs --show FILE, and --sockets DIR for its nodes to plug into");
  const Result<switching::Cabling> cabling = read_cabling(arguments);
  if (!cabling) return tl::unexpected(cabling.error());
  const Result<show::Show> show = show::load_show(arguments.show, {.any_address = true, .wavs_may_be_missing = true});
  if (!show) return tl::unexpected(show.error());
  native::LogTime::set_time_zone(show->timing.time_zone_minutes);
  Result<switching::SwitchPlan> plan = deploy::load_machine_switch(arguments.machine).and_then([&](const auto& own) {
    return switching::plan_machine_switch(*show, own, *cabling);
  });
  if (!plan) return tl::unexpected(plan.error());
  return run_until_stopped({std::move(*plan)}, arguments, hooks);
}

}  // namespace

Result<show::Show> load_show_for_switches(const fs::path& file) {
  Result<show::Show> show = show::load_show(file, {.wavs_may_be_missing = true});
  if (!show) return show;
  const auto undescribed = std::ranges::find(show->nodes, true, &show::Node::undescribed);
  if (undescribed == show->nodes.end()) return show;
  return fail("{} describes no switches; add a [[switch]], and name it in each node", file.string());
}

Action declare_switch(CLI::App& options) { return declare_switch_with(options, {}); }

Action declare_switch_with(CLI::App& options, const SwitchHooks& hooks) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("NAME", arguments->names, "Switches of one network, by their names in the show")->delimiter(',');
  options.add_option("--network", arguments->network, "All the switches of this network, in place of names")
      ->check(CLI::IsMember({"red", "blue"}));
  options
      .add_option(
          "--machine", arguments->machine,
          "In place of the show's switches, one machine's own, with its trunks. `corvane deploy` writes the file")
      ->type_name("FILE");
  options.add_option("--show", arguments->show, "The show file, which says what is on each port")->type_name("FILE");
  options
      .add_option("--sockets", arguments->sockets, "A folder for the sockets that nodes and lower switches plug into")
      ->type_name("DIR");
  options.add_option("--user", arguments->users, "A user who may plug in, besides this program's own and root")
      ->delimiter(',')
      ->allow_extra_args(false);
  options.add_flag("--own-group", arguments->allows_own_group,
                   "Programs that run with this one's group may plug in too");
  options.add_option("--interface", arguments->interfaces, "Put a link on a real interface, such as amp-1.red=eth1")
      ->type_name("LINK=INTERFACE")
      ->delimiter(',')
      ->allow_extra_args(false);
  options
      .add_option("--key", arguments->keys, "Its key file, from `corvane key box`, or a folder with NAME.key for each")
      ->type_name("PATH");
  options.add_flag("--insecure", arguments->insecure, "Start though a key is missing")->envname("CORVANE_INSECURE");
  options.add_option("--disks", arguments->disks, "A folder for each switch's settings, keys and round trips")
      ->type_name("DIR");
  options
      .add_option("--tick-us", arguments->tick_us,
                  "The time between turns while media flows; else a fortieth of the latency, from 100 to 500")
      ->check(CLI::Range(20, 2000));
  options.add_flag("--log-json", arguments->log_json, "Log a JSON object on each line");
  options.add_flag("--verbose", arguments->verbose, "Log the frames and turns of every 5 s");
  options.add_option("--config", arguments->config, "A TOML file of these options, such as network = \"red\"")
      ->type_name("FILE")
      ->configurable(false);
  return [arguments, hooks, &options]() -> Result<Exit> {
    std::signal(SIGPIPE, SIG_IGN);
    LogSink::install();
    if (const Result<> read = arguments->config.empty() ? Result<>() : read_config_file(arguments->config, options);
        !read)
      return tl::unexpected(read.error());
    if (const auto ran = hooks.run_instead ? hooks.run_instead(arguments->names) : std::nullopt) return *ran;
    return arguments->machine.empty() ? run_from_show(*arguments, hooks) : run_for_machine(*arguments, hooks);
  };
}

}  // namespace corvane::cli

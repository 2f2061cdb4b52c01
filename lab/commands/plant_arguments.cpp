#include "commands/plant_arguments.hpp"

#include "assembly/routing_settings.hpp"
#include "cli/show_options.hpp"
#include "deploy/services.hpp"
#include "os/key_file.hpp"
#include "show/names.hpp"
#include "show/traffic.hpp"
#include "show/tree.hpp"

namespace corvane::cli {
namespace {

void declare_rig(CLI::App& options, rig::Settings& settings) {
  const auto declare_tick = [&](const char* name, std::optional<Duration>& tick, const char* help) {
    options
        .add_option_function<int>(
            name, [&tick](int us) { tick = us * 1us; }, help)
        ->check(CLI::Range(50, 8000))
        ->group(kRigGroup);
  };
  options
      .add_option_function<std::string>(
          "--cables",
          [&](const std::string& kind) {
            settings.cables = kind == "memory" ? rig::CableKind::memory : rig::CableKind::sockets;
          },
          "UDP sockets, or rings in shared memory, which a big plant or a latency under 50 ms gets")
      ->check(CLI::IsMember({"sockets", "memory"}))
      ->group(kRigGroup);
  static const std::map<std::string, rig::Schedule> kSchedules{
      {"ticks", rig::Schedule::ticks}, {"relay", rig::Schedule::relay}, {"chain", rig::Schedule::chain}};
  options
      .add_option_function<std::string>(
          "--schedule", [&](const std::string& kind) { settings.schedule = kSchedules.at(kind); },
          "Nodes wake at every tick, in a timed relay (under 50 ms of latency), or as frames arrive (under 20)")
      ->check(CLI::IsMember(kSchedules))
      ->group(kRigGroup);
  static const std::map<std::string, rig::Cover> kCovers{
      {"none", rig::Cover::none}, {"roaming", rig::Cover::roaming}, {"usher", rig::Cover::balancer}};
  options
      .add_option_function<std::string>(
          "--cover", [&](const std::string& kind) { settings.cover = kCovers.at(kind); },
          "What moves nodes off a core that the host has slowed: the usher, or roaming with --machines")
      ->check(CLI::IsMember(kCovers))
      ->group(kRigGroup);
  options.add_option("--upgrade-to", settings.upgrade, "Another build, which each node runs once it is restarted")
      ->type_name("PROGRAM")
      ->check(CLI::ExistingFile)
      ->group(kRigGroup);
  options.add_flag("!--no-dockets", settings.frame_refs, "Over rings, copy the whole of every frame at every switch")
      ->group(kRigGroup);
  declare_tick("--switch-tick-us", settings.switch_tick,
               "Between a switch's turns, or the steps of a relay: 125 to 1000 unless given");
  declare_tick("--host-tick-us", settings.host_tick, "Between any other node's: 1000, or 2000 to 4000 likewise");
  options
      .add_option("--bundle-bytes", settings.bundle_bytes, "The longest datagram on a cable: 16000, or 60000 if big")
      ->check(CLI::Range(512, 65'507))
      ->group(kRigGroup);
}

Result<control::Keyring> keys_kept_in(const std::filesystem::path& disks) {
  if (disks.empty()) return deploy::new_show_keys();
  const std::filesystem::path file = disks / "show.keys";
  std::error_code shown_below;
  if (std::filesystem::exists(file, shown_below)) return os::read_key_file(file);
  std::filesystem::create_directories(disks, shown_below);
  control::Keyring keys = deploy::new_show_keys();
  return os::write_key_file(file, keys).map([&] { return keys; });
}

}  // namespace

void exclude_rig(CLI::App& options, CLI::Option& world) {
  world.excludes("--lockstep", "--machines", "--timestamps");
  for (CLI::Option* other : options.get_options([](const auto* each) { return each->get_group() == kRigGroup; })) {
    world.excludes(other);
  }
}

CLI::Option* PlantArguments::declare(CLI::App& options) {
  options.add_option("SHOW", show, "The show's file")->required();
  CLI::Option* folder =
      options.add_option("--out", out, "Where the evidence and the reports go; replaces an older run there")
          ->type_name("DIR");
  options.add_option("--seed", seed, "Decides every crystal's error and every random fault")->capture_default_str();
  declare_show_options(options, reading);
  options.add_option("--timestamps", timestamps, "Modelled PTP hardware, or the kernel's stamps of datagrams")
      ->check(CLI::IsMember({"phy", "kernel"}))
      ->capture_default_str();
  options.add_option("--listen", listen, "Keep what this device puts out, in DIR/listen")
      ->type_name("DEVICE")
      ->allow_extra_args(false)
      ->needs(folder);
  options.add_option("--pcap", pcap, "Keep this link's frames, in DIR/pcap")
      ->type_name("LINK")
      ->allow_extra_args(false)
      ->needs(folder);
  options.add_option("--disks", disks, "Keep the nodes' disks there, so that routes and scenes outlive the run")
      ->type_name("DIR");
  options.add_option("--key", key_file, "The show's key file. Each box is given only its own keys")->type_name("FILE");
  office.declare(options, false);
  machine_arguments.declare(options);
  declare_rig(options, rig);
  CLI::Option* lockstep =
      options.add_flag("--lockstep", rig.lockstep,
                       "Time waits for the slowest process: the same verdict on any machine, and no speed figures");
  for (const char* other : {"--machines", "--schedule", "--cover", "--switch-tick-us", "--host-tick-us"}) {
    lockstep->excludes(other);
  }
  CLI::Option* real = options.add_flag("--installed", installed, "The nodes that a crew installs, on `corvane switch`");
  exclude_rig(options, *real);
  return folder;
}

show::LoadOptions PlantArguments::load_options() const {
  show::LoadOptions how = reading;
  how.wall_clock_rehearsal = !sim && !rig.lockstep;
  return how;
}

Result<show::Show> PlantArguments::load_show() const {
  Result<show::Show> loaded = show::load_show(show, load_options());
  if (loaded && loaded->timing.servo == timing::ServoKind::pi)
    fmt::print(stderr, "corvane: warning: {}: {}\n", show, timing::kNoPiServo);
  const Result<> room = loaded ? assembly::admit(*loaded) : Result<>();
  if (room) return loaded;
  std::error_code unread;
  const bool has_run = !disks.empty() && !std::filesystem::is_empty(disks, unread) && !unread;
  if (!has_run) return fail("{}: {}", show, room.error().message);
  fmt::print(stderr, "corvane: warning: {}: {}\n", show, room.error().message);
  return loaded;
}

Result<control::Keyring> PlantArguments::load_keys() const {
  if (key_file.empty() && installed && !office.insecure) return keys_kept_in(disks);
  if (key_file.empty()) return control::Keyring::none();
  Result<control::Keyring> keys = os::read_key_file(key_file);
  if (!keys) return fail("--key: {}", keys.error().message);
  if (!keys->box.empty()) return fail("--key: {} has the keys of {}; give the show's", key_file, keys->box);
  return keys;
}

Result<rig::Settings> PlantArguments::rig_settings(show::Show& loaded, const std::string& scenario) const {
  if (rig.lockstep && timestamps == "kernel") {
    return fail("--lockstep cannot hold back the kernel's clock; leave out either it or --timestamps kernel");
  }
  const auto wall = std::ranges::find(loaded.nodes, show::Role::wall_socket, &show::Node::role);
  if (rig.lockstep && wall != loaded.nodes.end()) {
    return fail("--lockstep cannot hold back the outside gear at wall socket {}; leave it out", wall->name);
  }
  const std::string alike = fmt::format("{} {}", seed, timestamps);
  const Result<control::Keyring> keys = load_keys();
  if (!keys) return tl::unexpected(keys.error());
  if (!machine_arguments.machines.empty() && !keys->is_secret() && !office.insecure)
    return fail(
        "--machines: anyone who knows the show's name could join its cables; add --key FILE, or else --insecure");
  return machine_arguments.find(loaded, *keys, scenario, alike).map([&](std::optional<fleet::MachineSlot> found) {
    for (show::Link& link : loaded.links) {
      link.tunnelled =
          found && timestamps == "kernel" && found->placement[link.upper.node] != found->placement[link.lower.node];
    }
    rig::Settings settings = rig;
    settings.machine_slot = std::move(found);
    return settings;
  });
}

Result<worlds::RunOptions> PlantArguments::run_options(const show::Show& loaded) const {
  const Result<control::Keyring> keys = load_keys();
  if (!keys) return tl::unexpected(keys.error());
  worlds::RunOptions options{.out = out, .seed = seed, .keys = *keys};
  if (!key_file.empty()) options.key_file = std::filesystem::absolute(key_file);
  if (timestamps == "kernel") options.stamps = physics::Stamps::kernel;
  for (const std::string& name : listen) {
    const std::optional<NodeId> node = show::find_node(loaded, name);
    if (!node)
      return fail("--listen {}: no such device; {}", name, show::suggestion(name, show::names_of(loaded.nodes)));
    if (loaded.nodes[*node].outputs == 0) return fail("--listen {}: it has no outputs; name a device that has", name);
    options.listen.push_back(*node);
  }
  for (const std::string& name : pcap) {
    const std::optional<LinkId> link = show::find_link(loaded, name);
    if (!link) return fail("--pcap {}: no such link; {}", name, show::suggestion(name, show::names_of(loaded.links)));
    options.pcap.push_back(*link);
  }
  return options;
}

}  // namespace corvane::cli

#include "netns/native_plant.hpp"

#include <fcntl.h>

#include <fstream>
#include <thread>

#include "base/log.hpp"
#include "base/overloaded.hpp"
#include "native/software_clock.hpp"
#include "netns/ptp4l.hpp"
#include "os/file_disk.hpp"
#include "os/key_file.hpp"
#include "physics/draws.hpp"
#include "rig/demand.hpp"
#include "rig/process_plant.hpp"
#include "rig/record_ring.hpp"
#include "rig/snapshot.hpp"
#include "show/export.hpp"

namespace corvane::netns {
namespace {

using physics::Draw;
using show::Role;

/// Some seconds of all that a wide receiver plays. A ring takes memory only as far as it fills.
constexpr std::size_t kSampleBytes = 64 << 20;

constexpr Duration kLongestFinish = 60s;

/// The checker allows this long from the conductor's record of an order to its effect.
constexpr Duration kOrderLag = 50ms;

/// The conductor numbers its faults from 1.
constexpr evidence::FaultId kFrozenSwitch = 0;

bool is_host(Role role) { return role != Role::network_switch && role != Role::wall_socket; }

}  // namespace

// ---- Before the run

Result<std::unique_ptr<NativePlant>> NativePlant::prepare(const Parts& parts) {
  const show::Show& show = parts.show;
  auto shows = SharedMemory::holding(rig::snapshot_of(rig::SharedShows{show, parts.scenario.inventory}));
  if (!shows) return tl::unexpected(shows.error());
  std::unique_ptr<NativePlant> plant(new NativePlant(parts, std::move(*shows)));
  if (const Result<> written = plant->write_show_files(); !written) return tl::unexpected(written.error());

  const std::vector<rig::Demand> demands = rig::demands_of(show);
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    Result<ProbeChannel> channel =
        ProbeChannel::create(demands[id].evidence_bytes + demands[id].evidence_reserve + kSampleBytes);
    if (!channel) return tl::unexpected(channel.error());
    ProbeChannel::Header& header = channel->header();
    header.node = id;
    header.shows = plant->shows_.descriptor();
    header.network = parts.network.namespace_of(id).descriptor();
    header.wants_samples = std::ranges::count(parts.options.listen, id) > 0;
    Node& node = plant->nodes_.emplace_back(Node{std::move(*channel)});
    if (show.nodes[id].role != Role::network_switch || show.nodes[id].ptp == timing::SwitchKind::unaware) continue;
    Result<std::vector<std::string>> command = ptp4l_command(show, id, parts.options.disks);
    if (!command) return tl::unexpected(command.error());
    node.ptp4l = std::move(*command);
  }
  return plant;
}

std::filesystem::path NativePlant::show_file(std::size_t position) const {
  return parts_.options.disks / fmt::format("show-{}.toml", position);
}

std::filesystem::path NativePlant::file_of(NodeId node, std::string_view extension) const {
  return parts_.options.disks / fmt::format("{}.{}", parts_.show.nodes[node].name, extension);
}

Result<> NativePlant::write_show_files() const {
  std::error_code shown_below;
  std::filesystem::create_directories(parts_.options.disks, shown_below);
  std::filesystem::create_directories(parts_.options.out / "logs", shown_below);
  const std::vector<show::Inventory::File>& files = parts_.scenario.inventory.files;
  for (std::size_t position = 0; position < std::max<std::size_t>(1, files.size()); ++position) {
    std::ofstream file(show_file(position));
    file << show::to_toml(files.empty() ? parts_.show : files[position].show);
    if (!file.flush()) return fail("cannot write {}", show_file(position).string());
  }
  return {};
}

// ---- Power

void NativePlant::power_on(NodeId id, const physics::PowerUp& power_up) {
  Node& node = nodes_[id];
  node.child.reset();
  node.has_power = true;
  node.boot_number = power_up.life;
  record(id, evidence::Boot{});
  if (is_host(parts_.show.nodes[id].role)) report(id, start_host(id, power_up));
  if (!node.ptp4l.empty()) report(id, start_switch(id));
}

Result<> NativePlant::start_host(NodeId id, const physics::PowerUp& power_up) {
  const worlds::RunOptions& options = parts_.options;
  const assembly::Boot boot = worlds::boot_of(parts_.show, parts_.scenario.inventory, id, power_up);
  const assembly::DiskFate fate{power_up.disk, physics::draws(options.seed, Draw::disk, id, power_up.life)};
  const ProbeChannel& channel = nodes_[id].channel;
  channel.header().store = fate;
  channel.presses().read([](Bytes /*for the last boot*/) {});
  Result<> ready = boot.role == Role::controller ? Result<>{} : prepare_disk(id, fate);
  // A controller's key file stays as the crew has edited it.
  const bool needs_keys = boot.role != Role::controller || power_up.life == 0;
  if (ready && needs_keys) ready = write_keys(id, worlds::keys_given_to(boot, options.keys));
  if (!ready) return ready;

  const Result<Descriptor> log = open_log(id);
  if (!log) return tl::unexpected(log.error());
  const int inherited[] = {channel.descriptor(), shows_.descriptor(), channel.header().network};
  return rig::Child::start(arguments_for(id, boot, power_up), inherited, rig::Child::Layout::random, nullptr,
                           {.output = log->number()})
      .map([&](rig::Child&& child) { nodes_[id].child.emplace(std::move(child)); });
}

std::vector<std::string> NativePlant::arguments_for(NodeId id, const assembly::Boot& boot,
                                                    const physics::PowerUp& power_up) const {
  const double drawn_ppm =
      physics::draws(parts_.options.seed, Draw::crystal, id).uniform(-physics::kMaxErrorPpm, physics::kMaxErrorPpm);
  const ShowTime calendar = parts_.show.start + (parts_.clock.now() - TrueTime{}) + power_up.calendar_error;
  std::vector<std::string> words{rig::command_of(boot.role), boot.name, "--red", "red", "--blue", "blue"};
  const auto add = [&](std::string_view option, const auto& value) {
    words.push_back(fmt::format("{}={}", option, value));
  };
  add("--error-ppm", parts_.show.nodes[id].oscillator.error_ppm.value_or(drawn_ppm));
  add("--error-seconds", seconds(calendar - native::machine_calendar()));
  add("--probe", nodes_[id].channel.descriptor());
  words.push_back(parts_.options.keys.is_secret() ? "--key=" + file_of(id, "key").string() : "--insecure");
  const std::vector<show::Inventory::File>& files = parts_.scenario.inventory.files;
  const auto file = std::ranges::find(files, boot.file, [](const auto& each) { return &each.show; });
  if (boot.file) add("--show", show_file(static_cast<std::size_t>(file - files.begin())).string());
  if (boot.role == Role::controller) {
    std::ranges::copy(parts_.controllers.at(id).arguments, std::back_inserter(words));
  } else {
    add("--disk", file_of(id, "disk").string());
  }
  return words;
}

Result<> NativePlant::prepare_disk(NodeId node, const assembly::DiskFate& fate) const {
  if (fate.state == show::DiskState::kept) return {};
  if (fate.state == show::DiskState::foreign) {
    if (parts_.show.nodes[node].role == show::Role::controller)
      return fail("only the sim can give a controller another show's store; use --sim");
    std::ofstream file(file_of(node, "disk"), std::ios::binary);
    std::ranges::copy(parts_.foreign_disks.at(node), std::ostreambuf_iterator(file));
    if (!file.flush()) return fail("cannot write {}", file_of(node, "disk").string());
  }
  for (const char* extension : {"disk", "disk.links"}) {
    const os::FileDisk cut_short(file_of(node, extension), fate.state, fate.random);
  }
  std::error_code absent;
  std::filesystem::remove(file_of(node, "disk.keys"), absent);
  return {};
}

Result<> NativePlant::write_keys(NodeId node, const control::Keyring& keys) const {
  return keys.is_secret() ? os::write_key_file(file_of(node, "key"), keys) : Result<>{};
}

Result<> NativePlant::start_switch(NodeId id) {
  const Result<Descriptor> log = open_log(id);
  if (!log) return tl::unexpected(log.error());
  const std::vector<std::string>& command = nodes_[id].ptp4l;
  return rig::Child::start({command.begin() + 1, command.end()}, {}, rig::Child::Layout::random, command[0].c_str(),
                           {.output = log->number(), .network = parts_.network.namespace_of(id).descriptor()})
      .map([&](rig::Child&& child) { nodes_[id].child.emplace(std::move(child)); });
}

Result<Descriptor> NativePlant::open_log(NodeId node) const {
  const std::filesystem::path path = parts_.options.out / "logs" / (parts_.show.nodes[node].name + ".log");
  Descriptor log(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) return refused("write " + path.string());
  return log;
}

void NativePlant::power_off(NodeId id) {
  Node& node = nodes_[id];
  if (const auto how = node.child ? node.child->reap() : std::nullopt) {
    report(id, fail("its process ended by itself ({})", *how));  // A crash must not pass for this kill.
  }
  node.has_power = false;
  if (node.child) node.child->kill();
  parts_.faults.forget(id);
  for (PortId port = 0; port < parts_.show.nodes[id].ports.size(); ++port)
    parts_.network.set_carrier({id, port}, false);
}

// A bridge cannot be stopped, so a frozen switch keeps its carriers and loses all that it sends.
void NativePlant::set_frozen(NodeId id, bool frozen) {
  if (const std::optional<rig::Child>& child = nodes_[id].child) frozen ? child->freeze() : child->thaw();
  if (parts_.show.nodes[id].role != Role::network_switch) return;
  if (!frozen) return parts_.faults.end(id, kFrozenSwitch);
  for (PortId port = 0; port < parts_.show.nodes[id].ports.size(); ++port) {
    parts_.faults.begin(id, {kFrozenSwitch, port, parts_.clock.now(), show::Cut{}}, Random(0));
  }
}

void NativePlant::order(NodeId id, const physics::Order& order) {
  const worlds::RunOptions& options = parts_.options;
  std::visit(Overloaded{
                 [&](const physics::SetCarrier& carrier) {
                   parts_.network.set_carrier({id, carrier.port}, carrier.up);
                 },
                 [&](const physics::BeginLinkFault& fault) {
                   const Random random = physics::draws(options.seed, Draw::link_fault, id, nodes_[id].boot_number);
                   parts_.faults.begin(id, fault, random.fork(fault.id));
                 },
                 [&](const physics::EndFault& fault) { parts_.faults.end(id, fault.id); },
                 [&](const platform::Press& press) { nodes_[id].channel.presses().write(rig::bytes_of(press)); },
                 [&](const physics::EditKeys& edit) {
                   report(id, write_keys(id, physics::edited(options.keys, options.keys.newest().number, edit)));
                 },
                 [&](const auto&) { report(id, fail("it was given a fault that cannot be made on a native node")); },
             },
             order);
}

// ---- Watching

void NativePlant::settle(TrueTime since) {
  if (parts_.network.has_changes()) {
    if (const Result<> applied = parts_.network.apply(); !applied) failures_.push_back(applied.error().message);
    const TrueTime done = parts_.clock.now();
    if (done - since > kOrderLag) late_changes_.emplace_back(since - TrueTime{}, done - TrueTime{});
  }
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    Node& node = nodes_[id];
    const std::optional<std::string> how = node.child ? node.child->reap() : std::nullopt;
    if (how && node.has_power) report(id, fail("its process ended by itself ({}); see its file in logs/", *how));
  }
}

std::uint32_t NativePlant::processes() const {
  const auto hosts = std::ranges::count_if(parts_.show.nodes, is_host, &show::Node::role);
  const auto clocks = std::ranges::count_if(nodes_, [](const Node& node) { return !node.ptp4l.empty(); });
  return static_cast<std::uint32_t>(hosts + clocks);
}

void NativePlant::finish() {
  for (const Node& node : nodes_) node.channel.header().run_is_over = true;
  const TrueTime deadline = parts_.clock.now() + kLongestFinish;
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    Node& node = nodes_[id];
    if (!node.has_power) continue;
    std::optional<std::string> how = is_host(parts_.show.nodes[id].role) ? std::nullopt : std::optional("exit code 0");
    while (!how && process_of(id) != 0 && parts_.clock.now() < deadline) {
      std::this_thread::sleep_for(1ms);
      how = node.child->reap();
    }
    node.child.reset();
    if (how == "exit code 0") record(id, evidence::End{});
  }
}

void NativePlant::record(NodeId node, const evidence::Fact& fact) const {
  // The node has no process, so its lanes have ended.
  for (std::size_t thread = 1; thread < native::kMostThreads; ++thread)
    rig::RecordWriter(evidence_of(node, thread)).write(evidence::progress_mark(TrueTime::never()));
  rig::RecordWriter(evidence_of(node, 0)).write({native::machine_now(), fact});
}

void NativePlant::report(NodeId node, const Result<>& outcome) {
  if (outcome) return;
  failures_.push_back(fmt::format("{} at {:.3f} s: {}", parts_.show.nodes[node].name,
                                  seconds(parts_.clock.now() - TrueTime{}), outcome.error().message));
  print_log("\ncorvane: {}\n", failures_.back());
}

}  // namespace corvane::netns

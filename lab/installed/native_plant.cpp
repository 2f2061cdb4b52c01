#include "installed/native_plant.hpp"

#include <fcntl.h>

#include <fstream>
#include <thread>

#include "base/log.hpp"
#include "installed/show_text.hpp"
#include "native/software_clock.hpp"
#include "os/file_disk.hpp"
#include "os/key_file.hpp"
#include "physics/draws.hpp"
#include "rig/demand.hpp"
#include "rig/process_plant.hpp"
#include "rig/record_ring.hpp"
#include "rig/snapshot.hpp"
#include "rig/usage.hpp"
#include "show/export.hpp"
#include "sim/foreign_disks.hpp"

namespace corvane::installed {
namespace {

using physics::Draw;
using show::Role;

/// Some seconds of all that a wide receiver plays. A ring takes memory only as far as it fills.
constexpr std::size_t kSampleBytes = 64 << 20;

constexpr Duration kTimeToBegin = 50ms;
constexpr Duration kLongestFinish = 60s;

/// Each costs a system call, so a big plant takes a few calls of settle() to go round.
constexpr std::size_t kWatchedAtOnce = 16;

bool is_host(Role role) { return role != Role::network_switch && role != Role::wall_socket; }

}  // namespace

// ---- Before the run

Result<> NativePlant::prepare(std::optional<RunClock> clock) {
  const show::Show& show = parts_.show;
  const worlds::RunOptions& options = parts_.options;
  if (Result<> written = write_show_files(); !written) return written;
  // Making them takes a while, which the conductor cannot spare in mid-run.
  if (std::ranges::any_of(parts_.scenario.events, show::mounts_foreign_disk))
    foreign_disks_ = worlds::sim::disks_of_another_show(show, options.seed);

  const std::vector<rig::Demand> demands = rig::demands_of(show);
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    Result<ProbeChannel> channel =
        ProbeChannel::create(demands[id].evidence_bytes + demands[id].evidence_reserve + kSampleBytes);
    if (!channel) return tl::unexpected(channel.error());
    ProbeChannel::Header& header = channel->header();
    header.node = id;
    header.network = is_host(show.nodes[id].role) ? connection_of(id).network : -1;
    const CorePlan::Place& place = parts_.cores.places[id];
    const bool is_controller = show.nodes[id].role == Role::controller;
    header.background = CoreSet(is_controller ? parts_.cores.ordinary : parts_.cores.background);
    header.unpinned = CoreSet(parts_.cores.ordinary);
    header.cores = CoreSet(place.cores);
    header.standby = CoreSet(place.standby);
    header.priority = place.priority;
    header.standby_priority = place.standby_priority;
    header.wants_samples = std::ranges::count(options.listen, id) > 0;
    header.power_up.file = parts_.scenario.inventory.first_file_with(id, show);
    ids_.push_back(id);
    nodes_.push_back({std::move(*channel)});
    if (needs_process(id)) make_blank_files(id);
    if (Result<> keyed = give_keys(id); !keyed) return keyed;
  }

  clock_ = clock.value_or(RunClock{native::machine_now() + kTimeToBegin});
  SharedRun run{show, parts_.scenario.inventory, options.seed, clock_.epoch, is_modelled_, options.pcap};
  Result<SharedMemory> whole = SharedMemory::holding(rig::snapshot_of(run));
  if (!whole) return tl::unexpected(whole.error());
  // A box needs only the numbers of the nodes and the streams.
  run.hardware.routes.clear();
  run.hardware.links.clear();
  run.inventory = {};
  Result<SharedMemory> for_boxes = SharedMemory::holding(rig::snapshot_of(run));
  if (!for_boxes) return tl::unexpected(for_boxes.error());
  for (const NodeId id : ids_) {
    const bool is_box = show.nodes[id].role == Role::device || show.nodes[id].role == Role::grandmaster;
    channel(id).header().run = (is_box ? for_boxes : whole)->descriptor();
  }
  shared_.push_back(std::move(*whole));
  shared_.push_back(std::move(*for_boxes));
  return {};
}

std::filesystem::path NativePlant::show_file(std::size_t position) const {
  return parts_.options.disks / fmt::format("show-{}.toml", position);
}

std::filesystem::path NativePlant::file_of(NodeId node, std::string_view extension) const {
  return parts_.options.disks / fmt::format("{}.{}", parts_.show.nodes[node].name, extension);
}

std::filesystem::path NativePlant::log_of(NodeId node) const {
  const worlds::RunOptions& options = parts_.options;
  return (options.out.empty() ? options.disks : options.out) / "logs" / (parts_.show.nodes[node].name + ".log");
}

// Files in one folder are created one at a time, so hundreds of nodes that made theirs as they booted would wait for
// one another, which racks with disks of their own do not.
void NativePlant::make_blank_files(NodeId node) const {
  if (runner_of(node) == node) std::ofstream(log_of(node), std::ios::app).close();
  if (parts_.show.nodes[node].role == Role::controller) return;
  std::error_code reported_at_boot;
  if (is_host(parts_.show.nodes[node].role)) {
    std::filesystem::create_directory(file_of(node, "disk.evidence"), reported_at_boot);
    std::ofstream(file_of(node, "disk.box"), std::ios::app).close();
  }
  for (const char* extension : {"disk", "disk.links", "disk.keys"})
    const Descriptor blank(open(file_of(node, extension).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
}

Result<> NativePlant::write_show_files() const {
  std::error_code shown_below;
  std::filesystem::create_directories(parts_.options.disks, shown_below);
  std::filesystem::create_directories(log_of(0).parent_path(), shown_below);
  const std::vector<show::Inventory::File>& files = parts_.scenario.inventory.files;
  for (std::size_t position = 0; position < std::max<std::size_t>(1, files.size()); ++position) {
    std::ofstream file(show_file(position));
    // Later files are exported, since their ids depend on the files before them.
    const show::Show& show = files.empty() ? parts_.show : files[position].show;
    file << (position == 0 ? text_for_racks(show, parts_.source, show_file(0)) : show::to_toml(show));
    if (!file.flush()) return fail("cannot write {}", show_file(position).string());
  }
  return {};
}

// A controller's key file stays as the crew has edited it, and only a spare changes the name on a box.
Result<> NativePlant::give_keys(NodeId node) {
  const assembly::Boot boot = boot_of(node);
  const bool has_them = std::exchange(nodes_[node].keyed_as, boot.name) == boot.name;
  if (has_them || !needs_process(node) || !parts_.options.keys.is_secret()) return {};
  const std::filesystem::path path = file_of(node, "key");
  if (boot.role == Role::controller && keeps_changed_keys(node)) return {};
  std::error_code failed;
  std::filesystem::remove(path, failed);
  if (boot.role == Role::controller && !parts_.options.key_file.empty()) {
    // So that it follows `corvane key change`.
    std::filesystem::create_symlink(parts_.options.key_file, path, failed);
    return failed ? fail("cannot link {}: {}", path.string(), failed.message()) : Result<>{};
  }
  // No process reads the file just now, and to sync one for each node would take seconds.
  const std::string text = os::text_of(worlds::keys_given_to(boot, parts_.options.keys));
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (file && write(file.number(), text.data(), text.size()) == std::ssize(text)) return {};
  return refused("write " + path.string());
}

// The boxes on kept disks may have retired all keys but those that an earlier run's events made.
bool NativePlant::keeps_changed_keys(NodeId controller) {
  const control::Keyring& given = parts_.options.keys;
  const Result<control::Keyring> kept = os::read_key_file(file_of(controller, "key"));
  const bool is_later = kept && kept->plant_id == given.plant_id && kept->box.empty() &&
                        !std::filesystem::is_symlink(file_of(controller, "key")) &&
                        kept->newest().number > given.newest().number;
  nodes_[controller].first_generation = (is_later ? *kept : given).newest().number;
  return is_later;
}

// An event never changes the crew's own key file.
Result<> NativePlant::edit_keys(NodeId controller, const physics::EditKeys& edit) const {
  if (!parts_.options.keys.is_secret()) return {};
  const std::filesystem::path path = file_of(controller, "key");
  const std::filesystem::path draft = file_of(controller, "key.edited");
  return os::read_key_file(path)
      .and_then([&](const control::Keyring& keys) {
        return os::write_key_file(draft, physics::edited(keys, nodes_[controller].first_generation, edit));
      })
      .and_then(
          [&] { return rename(draft.c_str(), path.c_str()) == 0 ? Result<>{} : refused("write " + path.string()); });
}

// ---- Power

bool NativePlant::needs_process(NodeId node) const { return is_host(parts_.show.nodes[node].role); }

assembly::Boot NativePlant::boot_of(NodeId node) const {
  return worlds::boot_of(parts_.show, parts_.scenario.inventory, node, power_up_of(node));
}

void NativePlant::power_on(NodeId id, const physics::PowerUp& power_up) {
  Node& node = nodes_[id];
  node.child.reset();
  node.has_power = true;
  ProbeChannel::Header& header = node.channel.header();
  header.switch_worked = TrueTime{};
  header.control = 0;
  header.power_up = power_up;
  header.power_up.at = clock_.to_machine(power_up.at);
  header.store = {power_up.disk, physics::draws(parts_.options.seed, Draw::disk, id, power_up.life)};
  node.channel.orders().read([](Bytes /*for the last boot*/) {});

  node.channel.end_lanes();
  rig::RecordWriter(node.channel.evidence(0)).write({native::machine_now(), evidence::Boot{}});

  const Role role = parts_.show.nodes[id].role;
  if (role == Role::wall_socket) return;
  Result<> ready = give_keys(id);
  if (ready && needs_process(id)) ready = prepare_disk(id, header.store);
  report(id, ready.and_then([&] { return is_host(role) ? start_host(id) : start_switch(id); }));
}

Result<> NativePlant::start_host(NodeId id) {
  const assembly::Boot boot = boot_of(id);
  const ProbeChannel& channel = nodes_[id].channel;
  const PerLeg<std::string> interfaces = connection_of(id).interfaces;
  std::vector<std::string> words{rig::command_of(boot.role), boot.name};
  const auto add = [&](std::string_view option, const auto& value) {
    words.push_back(fmt::format("{}={}", option, value));
  };
  add("--red", interfaces.red);
  add("--blue", interfaces.blue);
  add("--probe", channel.descriptor());
  if (!is_modelled_) {
    Random crystal = physics::draws(parts_.options.seed, Draw::crystal, id);
    const double drawn_ppm = crystal.uniform(-physics::kMaxErrorPpm, physics::kMaxErrorPpm);
    add("--error-ppm", parts_.show.nodes[id].oscillator.error_ppm.value_or(drawn_ppm));
  }
  const ShowTime calendar = parts_.show.start + (clock_.now() - TrueTime{}) + power_up_of(id).calendar_error;
  add("--error-seconds", seconds(calendar - native::machine_calendar()));
  std::ranges::copy(file_options(id, file_of(id, "key")), std::back_inserter(words));
  if (boot.role == Role::controller) {
    std::ranges::copy(controllers().at(id).arguments, std::back_inserter(words));
  } else {
    add("--disk", file_of(id, "disk").string());
  }
  std::vector<int> inherited{channel.descriptor()};
  if (channel.header().network >= 0) inherited.push_back(channel.header().network);
  return start(id, words, inherited);
}

std::vector<std::string> NativePlant::file_options(NodeId node, const std::filesystem::path& keys) const {
  std::vector<std::string> words{parts_.options.keys.is_secret() ? "--key=" + keys.string() : "--insecure"};
  const std::vector<show::Inventory::File>& files = parts_.scenario.inventory.files;
  const show::Show* own = boot_of(node).file;
  const auto file = std::ranges::find(files, own, [](const auto& each) { return &each.show; });
  if (own) words.push_back("--show=" + show_file(static_cast<std::size_t>(file - files.begin())).string());
  return words;
}

Result<> NativePlant::prepare_disk(NodeId node, const assembly::DiskFate& fate) {
  const bool is_controller = parts_.show.nodes[node].role == Role::controller;
  if (fate.state == show::DiskState::foreign) {
    if (is_controller) return fail("only the sim can give a controller another show's store; use --sim");
    if (foreign_disks_.empty()) foreign_disks_ = worlds::sim::disks_of_another_show(parts_.show, parts_.options.seed);
    std::ofstream file(file_of(node, "disk"), std::ios::binary);
    std::ranges::copy(foreign_disks_.at(node), std::ostreambuf_iterator(file));
    if (!file.flush()) return fail("cannot write {}", file_of(node, "disk").string());
  }
  // A controller opens its own store as the channel says.
  if (fate.state == show::DiskState::kept || is_controller) return {};
  for (const char* extension : {"disk", "disk.links"}) {
    const os::FileDisk cut_short(file_of(node, extension), fate.state, fate.random);
  }
  std::error_code absent;
  std::filesystem::remove(file_of(node, "disk.keys"), absent);
  return {};
}

Result<> NativePlant::start(NodeId id, const std::vector<std::string>& words, std::vector<int> inherited,
                            const char* program, int network) {
  const std::filesystem::path path = log_of(id);
  const CorePlan::Place place = parts_.cores.place_to_boot(parts_.show, id);
  const Descriptor log(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log) return refused("write " + path.string());
  if (!program) inherited.push_back(channel(id).header().run);
  // A controller can be reached from beyond this machine, and so keeps its random addresses.
  const bool is_open = program != nullptr || parts_.show.nodes[id].role == Role::controller;
  const auto layout = is_open ? rig::Child::Layout::random : rig::Child::Layout::same;
  Result<rig::Child> child =
      rig::Child::start(words, inherited, layout, program,
                        {.output = log.number(),
                         .network = network,
                         .priority = std::min(parts_.cores.places[id].priority, kLowestRealTime)});
  if (!child) return tl::unexpected(child.error());
  os::keep_to(place.cores, child->id());
  channel(id).header().process = child->id();
  channel(id).header().real_time =
      os::set_priority(place.priority, child->id()) && place.priority != os::Priority::ordinary;
  nodes_[id].child.emplace(std::move(*child));
  if (power_up_of(id).life > 0) return {};
  ++first_processes_;
  if (power_up_of(id).file == 0) last_started_ = clock_.now();
  return {};
}

void NativePlant::power_off(NodeId id) {
  Node& node = nodes_[id];
  count_switch_time(id);
  node.channel.header().process = 0;
  if (const auto how = node.child ? node.child->reap() : std::nullopt) {
    report(id, fail("its process ended by itself ({})", *how));  // A crash must not pass for this kill.
  }
  node.has_power = false;
  if (node.child) node.child->kill();
}

void NativePlant::set_frozen(NodeId id, bool frozen) {
  if (const std::optional<rig::Child>& child = nodes_[id].child) frozen ? child->freeze() : child->thaw();
}

// ---- Orders

void NativePlant::order_host(NodeId id, const physics::Order& order) {
  if (const auto* edit = std::get_if<physics::EditKeys>(&order)) return report(id, edit_keys(id, *edit));
  if (is_modelled_ || std::holds_alternative<platform::Press>(order)) return send(id, id, order);
  report(id, fail("it was given a fault that needs modelled hardware"));
}

void NativePlant::send(NodeId to, NodeId node, physics::Order order) {
  std::visit(
      [&](auto& kind) {
        if constexpr (requires { kind.since; }) kind.since = clock_.to_machine(kind.since);
      },
      order);
  if (!channel(to).orders().write(rig::bytes_of(NodeOrder{node, order})))
    report(to, fail("it has not read its orders, and one was lost"));
}

// ---- Watching

void NativePlant::settle(TrueTime /*since*/) {
  for (std::size_t turn = 0; turn < std::min(kWatchedAtOnce, nodes_.size()); ++turn) {
    const NodeId id = ids_[watched_++ % ids_.size()];
    Node& node = nodes_[id];
    const std::optional<std::string> how = node.child ? node.child->reap() : std::nullopt;
    if (how) node.channel.header().process = 0;
    if (how && node.has_power) report(id, fail("its process ended by itself ({}); see its file in logs/", *how));
  }
}

rig::RunningPlant::Process NativePlant::process(NodeId node) const {
  const ProbeChannel::Header& header = channel(node).header();
  const bool is_spare = header.power_up.spare.front() != 0;
  return {.id = has_power(node) ? child_of(runner_of(node)) : 0,
          .powered_at = clock_.from_machine(header.power_up.at),
          .ran = clock_.from_machine(header.turned),
          .spare = is_spare ? control::holder_of(header.power_up.spare.data()) : 0,
          .real_time = channel(runner_of(node)).header().real_time};
}

void NativePlant::count_switch_time(NodeId node) {
  if (parts_.show.nodes[node].role == Role::network_switch && has_power(node) && child_of(node) != 0)
    switch_time_ += rig::cpu_time_of(child_of(node));
}

// The switches go last, so that no host loses a carrier or a packet before its own end.
void NativePlant::finish() {
  const TrueTime deadline = clock_.now() + kLongestFinish;
  for (const bool hosts : {true, false}) {
    std::vector<NodeId> ending;
    std::ranges::copy_if(ids_, std::back_inserter(ending),
                         [&](NodeId id) { return is_host(parts_.show.nodes[id].role) == hosts; });
    for (const NodeId id : ending) count_switch_time(id);
    for (const NodeId id : ending) channel(id).header().run_is_over = true;
    for (const NodeId id : ending) {
      Node& node = nodes_[id];
      bool has_ended = !needs_process(id);
      while (node.has_power && !has_ended && child_of(id) != 0 && clock_.now() < deadline) {
        has_ended = node.child->reap().has_value();
        if (!has_ended) std::this_thread::sleep_for(1ms);
      }
      const bool has_succeeded = !needs_process(id) || (has_ended && node.child->has_succeeded());
      node.child.reset();
      node.channel.end_lanes();
      if (node.has_power && has_succeeded) node.ended = clock_.now();
    }
  }
  for (const NodeId id : ids_) nodes_[id].ended = nodes_[runner_of(id)].ended;
}

void NativePlant::measure(evidence::Measurements& measured) const {
  measured.processes = first_processes_;
  measured.last_started = last_started_ - TrueTime{};
  if (switch_time_ > 0ns) measured.switch_cores = seconds(switch_time_) / seconds(measured.duration);
  std::ranges::copy(failures_, std::back_inserter(measured.failures));
}

void NativePlant::report(NodeId node, const Result<>& outcome) {
  if (outcome) return;
  failures_.push_back(fmt::format("{} at {:.3f} s: {}", parts_.show.nodes[node].name,
                                  seconds(clock_.now() - TrueTime{}), outcome.error().message));
  print_log("\ncorvane: {}\n", failures_.back());
}

}  // namespace corvane::installed

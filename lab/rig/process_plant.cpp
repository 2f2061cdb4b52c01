#include "rig/process_plant.hpp"

#include <fcntl.h>

#include <algorithm>
#include <fstream>

#include "base/log.hpp"
#include "rig/roaming.hpp"
#include "rig/snapshot.hpp"
#include "rig/split_cables.hpp"
#include "rig/stepper.hpp"
#include "sim/foreign_disks.hpp"

namespace corvane::rig {
namespace {

constexpr Duration kPoll = 5ms;
constexpr Duration kLongestStart = 120s;
constexpr Duration kLongestFinish = 60s;

/// For a node to empty the sockets that filled while it was dead or frozen.
constexpr Duration kCatchUp = 1s;

/// Each costs a few system calls, so a big plant takes a few calls of tend() to go round.
constexpr std::size_t kTendedAtOnce = 16;

/// Some seconds of a busy cable, or of all that a wide receiver plays.
constexpr std::size_t kRecordingBytes = 64 << 20;

/// Tens of thousands of streams that were added or renamed.
constexpr std::size_t kNameBytes = 1 << 20;

Result<NodeChannel> channel_for(const show::Show& show, const Briefing& briefing, const Demand& demand) {
  const physics::ChassisSpec spec = worlds::chassis_spec(show, briefing.options, briefing.node, {});
  return NodeChannel::create(briefing, demand.evidence_bytes + (spec.listen ? kRecordingBytes : 0),
                             demand.evidence_reserve, spec.pcap_ports.empty() ? 0 : kRecordingBytes,
                             show.nodes[briefing.node].role == show::Role::controller ? kNameBytes : 0);
}

/// Those that can be reached from beyond this machine keep their random addresses.
Child::Layout layout_of(show::Role role) {
  return role == show::Role::controller || role == show::Role::wall_socket ? Child::Layout::random
                                                                           : Child::Layout::same;
}

/// Nothing waits for a device that only listens, so the senders and switches of its core go first.
constexpr auto kListenersGiveWay = 400us;

void enrol_nodes(const show::Show& show, const CoreAssignment& seating, const WakeTable& table) {
  std::map<os::Core, std::vector<NodeId>> homes;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (const Seat& seat = seating.seats[node]; seat.priority != os::Priority::ordinary) {
      homes[seat.cores.front()].push_back(node);
    }
  }
  std::size_t spread = 0;
  for (auto& [core, nodes] : homes) {
    table.enrol(core, nodes);
    // One core's second lanes are spread over all the others.
    std::vector<os::Core> others = seating.stage();
    if (others.size() > 1) std::erase(others, core);
    for (const NodeId node : nodes) {
      Sleeper& sleeper = *table.find(node);
      sleeper.second_core = others[spread++ % others.size()];
      if (Settings::only_listens(show, node)) sleeper.gives_way_for = kListenersGiveWay;
    }
  }
}

}  // namespace

const char* command_of(show::Role role) {
  constexpr const char* kCommands[] = {"device", "switch", "grandmaster", "controller", "wall"};
  return kCommands[static_cast<int>(role)];
}

Result<std::unique_ptr<ProcessPlant>> ProcessPlant::launch(const show::Show& show, const show::Scenario& scenario,
                                                           const worlds::RunOptions& options, const Settings& settings,
                                                           const CoreAssignment& seating) {
  const std::vector<Demand> demands = demands_of(show);
  Result<SharedMemory> snapshot = SharedMemory::holding(snapshot_of(SharedShows{show, scenario.inventory}));
  if (!snapshot) return tl::unexpected(snapshot.error());
  Result<SharedMemory> run_state = SharedMemory::create(shared_run_bytes(show.nodes.size()));
  if (!run_state) return tl::unexpected(run_state.error());
  Result<PatchPanel> panel = PatchPanel::open(show, demands, settings);
  if (!panel) return tl::unexpected(panel.error());
  const Result<> stamping = options.stamps == physics::Stamps::kernel ? panel->stamp_arrivals() : Result<>{};
  if (!stamping) return tl::unexpected(stamping.error());

  std::unique_ptr<ProcessPlant> plant(
      new ProcessPlant(show, std::move(*snapshot), std::move(*run_state), std::move(*panel)));
  if (settings.lockstep) plant->lockstep_ = lockstep_in(plant->run_state_.bytes());
  if (settings.schedule == Schedule::chain) enrol_nodes(show, seating, plant->wake_table());
  plant->controllers_ = settings.controllers;
  plant->disks_ = options.disks;
  plant->seed_ = options.seed;
  // Making them takes a while, which the conductor cannot spare in mid-run.
  if (std::ranges::any_of(scenario.events, show::mounts_foreign_disk)) plant->make_foreign_disks();
  const std::vector<Timetable> timetables = timetables_of(show, settings);
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    if (!settings.runs_here(id)) continue;
    const Briefing briefing{
        .node = id,
        .show = plant->snapshot_.descriptor(),
        .run_state = plant->run_state_.descriptor(),
        .options = options,
        .wiring = plant->panel_.wiring_of(show, id),
        .rings = plant->panel_.rings_of(id),
        .freight = plant->panel_.freight_of(id),
        .seat = seating.seats[id],
        .backstage = seating.backstage,
        .roams = settings.cover == Cover::roaming && demands[id].packets_per_second >= Roaming::kFewestPackets,
        .timetable = timetables[id],
        .timing_slots = timing_slots_of(show, settings, id),
        .lockstep = settings.lockstep ? std::optional(lockstep_step(show)) : std::nullopt,
        .frames = demands[id].frames,
        .heap_bytes = heap_bytes_of(show, id),
        .witnessed = settings.machine_slot && !options.out.empty()};
    Result<NodeChannel> channel = channel_for(show, briefing, demands[id]);
    if (!channel) return tl::unexpected(channel.error());
    std::vector<int> inherited = briefing.wiring.sockets;
    for (const RingPair& port : briefing.rings) inherited.insert(inherited.end(), {port.out, port.in});
    if (briefing.freight) inherited.push_back(briefing.freight->depot);
    inherited.insert(inherited.end(), {briefing.show, briefing.run_state, channel->descriptor()});
    plant->here_.push_back(id);
    plant->nodes_.emplace(id, Node{std::move(*channel), std::move(inherited)});
    if (plant->here_.size() == 1 && !settings.upgrade.empty()) {
      if (const Result<> tried = plant->try_program(id, settings.upgrade); !tried) return tl::unexpected(tried.error());
    }
    if (const Result<> started = plant->start(id); !started) return tl::unexpected(started.error());
  }
  plant->upgrade_ = settings.upgrade;
  return plant->await_standby().map([&] { return std::move(plant); });
}

// Cables in memory close the descriptors that they are given.
std::unique_ptr<Cables> ProcessPlant::plug_in_gateway(const std::optional<HostClocks>& kernel_stamps) const {
  std::vector<RingPair> rings = panel_.rings_of(panel_.gateway());
  const Wiring wiring = panel_.wiring_of(show_, panel_.gateway());
  if (wiring.far_ends.empty()) return std::make_unique<MemoryCables>(rings);
  if (rings.empty()) return std::make_unique<SocketCables>(wiring, kernel_stamps);
  for (RingPair& port : rings) {
    for (int* descriptor : {&port.out, &port.in}) *descriptor = fcntl(*descriptor, F_DUPFD_CLOEXEC, 0);
  }
  if (kernel_stamps) return std::make_unique<SplitCables>(rings, wiring, *kernel_stamps);
  return std::make_unique<MemoryCables>(rings);
}

Result<> ProcessPlant::start(NodeId id) {
  Node& node = nodes_.at(id);
  node.child.reset();
  node.dismissed = false;
  node.waiting.clear();
  node.channel.cues().read([](Bytes /*for the last life*/) {});
  std::vector<std::string> arguments{command_of(show_.nodes[id].role), show_.nodes[id].name, "--umbilical",
                                     std::to_string(node.channel.descriptor())};
  if (controllers_.contains(id)) std::ranges::copy(controllers_[id].arguments, std::back_inserter(arguments));
  const char* program = upgrade_.empty() ? nullptr : upgrade_.c_str();
  return Child::start(arguments, node.inherited, layout_of(show_.nodes[id].role), program).map([&](Child&& child) {
    node.child.emplace(std::move(child));
  });
}

// A process that only stands by has opened no disk and sent nothing.
Result<> ProcessPlant::try_program(NodeId id, const std::string& program) {
  upgrade_ = program;
  const Result<> tried = start(id).and_then([&] { return await_standby(); });
  upgrade_.clear();
  nodes_.at(id).child.reset();
  nodes_.at(id).channel.vitals().standing_by = false;
  if (tried) return {};
  return fail("--upgrade-to {}: it cannot run in this build's rig ({}); try that upgrade on native nodes", program,
              tried.error().message);
}

Result<> ProcessPlant::await_standby() {
  const HostTime deadline = host_now() + kLongestStart;
  for (const NodeId id : here_) {
    while (!nodes_.at(id).channel.vitals().standing_by) {
      if (const auto how = nodes_.at(id).child->reap()) return fail("{} did not start: {}", show_.nodes[id].name, *how);
      if (host_now() > deadline) return fail("{} did not start in {} s", show_.nodes[id].name, seconds(kLongestStart));
      sleep_until(host_now() + kPoll);
    }
    nodes_.at(id).channel.touch();
  }
  epoch_ = host_now();
  return {};
}

void ProcessPlant::power_on(NodeId node, const physics::PowerUp& power_up) {
  const bool stands_by = nodes_.at(node).child && !nodes_.at(node).dismissed;
  nodes_.at(node).dark = false;
  if (!stands_by) {
    if (const Result<> started = start(node); !started) return report(node, started.error().message);
  }
  if (power_up.disk == show::DiskState::foreign) mount_foreign_disk(node);
  nodes_.at(node).powered_at = power_up.at;
  nodes_.at(node).listening_from = power_up.at + kCatchUp;
  if (lockstep_) lockstep_->expect_boot(node);
  cue(node, Start{epoch_, power_up});
}

void ProcessPlant::make_foreign_disks() {
  if (foreign_disks_.empty()) foreign_disks_ = worlds::sim::disks_of_another_show(show_, seed_);
}

void ProcessPlant::mount_foreign_disk(NodeId node) {
  if (show_.nodes[node].role == show::Role::controller)
    return report(node, "only the sim can give a controller another show's store; use --sim");
  make_foreign_disks();
  const std::filesystem::path path = disks_ / (show_.nodes[node].name + ".disk");
  std::error_code shown_below;
  std::filesystem::create_directories(disks_, shown_below);
  std::ofstream file(path, std::ios::binary);
  std::ranges::copy(foreign_disks_[node], std::ostreambuf_iterator(file));
  if (!file.flush()) report(node, "cannot write " + path.string());
}

void ProcessPlant::power_off(NodeId id) {
  Node& node = nodes_.at(id);
  if (std::exchange(node.dark, true)) return;
  reap(id);  // A crash must not pass for this kill.
  forget_threads(id);
  if (node.child) node.child->kill();
  node.dismissed = true;
  count_losses(id);
  node.listening_from.reset();
}

void ProcessPlant::set_frozen(NodeId id, bool frozen) {
  Node& node = nodes_.at(id);
  if (!node.child || node.dark) return;
  frozen ? node.child->freeze() : node.child->thaw();
  count_losses(id);
  node.listening_from = frozen ? std::nullopt : std::optional(clock().now() + kCatchUp);
}

void ProcessPlant::order(NodeId node, const physics::Order& order) {
  if (!nodes_.at(node).dark) cue(node, order);
}

pid_t ProcessPlant::process_of(NodeId id) const {
  const Node& node = nodes_.at(id);
  return node.child && !node.dark ? node.child->id() : 0;
}

RunningPlant::Process ProcessPlant::process(NodeId node) const {
  const Vitals& vitals = channel(node).vitals();
  return {.id = process_of(node),
          .powered_at = nodes_.at(node).powered_at,
          .ran = vitals.ran,
          .spare = vitals.spare,
          .real_time = vitals.real_time,
          .udp_ports = panel_.udp_ports_of(node),
          .junk_datagrams = vitals.junk};
}

void ProcessPlant::cue(NodeId node, const Cue& cue) {
  nodes_.at(node).waiting.push_back(cue);
  pass_cues(node);
}

void ProcessPlant::pass_cues(NodeId id) {
  Node& node = nodes_.at(id);
  if (lockstep_ && !node.waiting.empty()) lockstep_->request_turn(id, {});
  while (!node.waiting.empty() && node.channel.cues().write(bytes_of(node.waiting.front()))) node.waiting.pop_front();
}

void ProcessPlant::tend() {
  for (std::size_t i = 0; i < std::min(kTendedAtOnce, nodes_.size()); ++i) attend(here_[tended_++ % here_.size()]);
}

void ProcessPlant::attend(NodeId id) {
  reap(id);
  // A process takes 10 ms of a core to start, and a whole zone may get its power back at once.
  if (const Node& node = nodes_.at(id); node.dark && node.dismissed && !node.child) {
    if (const Result<> started = start(id); !started) report(id, started.error().message);
  }
  pass_cues(id);
  count_losses(id);
}

void ProcessPlant::kill_hung(NodeId id) {
  report(id, "its process hung, and was killed");
  nodes_.at(id).child.reset();
  nodes_.at(id).listening_from.reset();
}

void ProcessPlant::reap(NodeId id) {
  Node& node = nodes_.at(id);
  const std::optional<std::string> how = node.child ? node.child->reap() : std::nullopt;
  if (!how) return;
  forget_threads(id);
  node.child.reset();
  node.listening_from.reset();
  if (!node.dismissed) report(id, fmt::format("its process ended unbidden ({})", *how));
}

// The kernel will give their ids to strangers, which nobody must move.
void ProcessPlant::forget_threads(NodeId id) const {
  channel(id).vitals().process = 0;
  if (Sleeper* sleeper = wake_table().find(id)) sleeper->second_thread = 0;
}

void ProcessPlant::count_losses(NodeId id) {
  Node& node = nodes_.at(id);
  const std::uint64_t before = std::exchange(node.overflowed, panel_.overflowed(id));
  if (node.listening_from && clock().now() >= *node.listening_from) node.lost += node.overflowed - before;
}

std::uint64_t ProcessPlant::datagrams_lost() const {
  std::uint64_t datagrams = panel_.overflowed(panel_.gateway());
  for (const auto& [id, node] : nodes_) datagrams += node.lost + node.channel.vitals().unsent;
  return datagrams;
}

std::string ProcessPlant::most_overrun() const {
  const auto worst = std::ranges::max_element(nodes_, {}, [](const auto& each) { return each.second.lost; });
  const bool a_node = worst != nodes_.end() && worst->second.lost >= panel_.overflowed(panel_.gateway());
  if (a_node) return show_.nodes[worst->first].name;
  const std::optional<LinkId> link = panel_.fullest_crossing();
  return "another machine" + (link ? " by " + show_.links[*link].name : "");
}

void ProcessPlant::finish() {
  for (const NodeId id : here_) cue(id, Finish{});
  if (lockstep_) lockstep_->start_turns(here_);
  const HostTime deadline = host_now() + kLongestFinish;
  for (const NodeId id : here_) {
    Node& node = nodes_.at(id);
    node.dismissed = true;  // A crash from now on leaves its evidence without an end, which fails the run.
    for (reap(id); node.child && host_now() < deadline; reap(id)) {
      pass_cues(id);
      if (lockstep_ && !lockstep_->is_in_turn(id)) lockstep_->start_turns({&id, 1});
      sleep_until(host_now() + kPoll);
    }
    if (node.child) report(id, "its process would not end, and was killed");
    node.child.reset();
  }
}

void ProcessPlant::report(NodeId node, std::string_view what) {
  failures_.push_back(
      fmt::format("{} at {:.3f} s: {}", show_.nodes[node].name, seconds(clock().now() - TrueTime{}), what));
  print_log("\ncorvane: {}\n", failures_.back());
}

}  // namespace corvane::rig

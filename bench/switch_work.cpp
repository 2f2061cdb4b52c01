// The work of a rehearsal's switch processes under a show's whole load on red: on one thread and in virtual time, so
// that it is the same in every run. The digest changes if any frame reaches its receiver at another time.
// Usage: switch_work SHOW MILLISECONDS TICK_US PROCESSES
// To count: valgrind --tool=callgrind --collect-atstart=no --toggle-collect='*counted_turn*' switch_work ...
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "installed/core_plan.hpp"
#include "installed/probed_switch.hpp"
#include "installed/switch_groups.hpp"
#include "native/host_clock.hpp"
#include "rig/snapshot.hpp"
#include "show/load.hpp"
#include "switch_hosts.hpp"
#include "switching/switch_group.hpp"
#include "worlds/scratch.hpp"

namespace corvane {
namespace {

constexpr TrueTime kStart = TrueTime{} + 1h;
constexpr Duration kWarmUp = 200ms;
constexpr std::size_t kEvidenceBytes = 1 << 20;

/// All that one process holds.
class Process {
 public:
  Process(const show::Show& show, const installed::SwitchGroup& nodes, int run, const std::filesystem::path& sockets) {
    std::vector<int> descriptors;
    for (const NodeId node : nodes) {
      const installed::ProbeChannel channel = installed::ProbeChannel::create(kEvidenceBytes).value();
      channel.header().node = node;
      channel.header().run = descriptors.empty() ? dup(run) : -1;
      channel.header().power_up.at = kStart;
      for (PortId port = 0; port < show.nodes[node].ports.size(); ++port)
        channel.orders().write(rig::bytes_of(installed::NodeOrder{node, physics::SetCarrier{port, true}}));
      descriptors.push_back(dup(channel.descriptor()));
    }
    probes_ = installed::SwitchProbes::attach(descriptors).value();
    std::vector<switching::SwitchPlan> plans = switching::plan_switches(show, nodes, {sockets}).value();
    make_hardware_ = probes_.model(plans, nullptr).value();
    group_ = switching::SwitchGroup::open(std::move(plans), make_hardware_, poller_, kStart).value();
  }

  void turn(TrueTime now) {
    poller_.wait(0ns);
    group_->turn(now, now);
  }

  [[gnu::noinline]] Duration counted_turn(TrueTime now) {
    const TrueTime began = native::machine_now();
    turn(now);
    return native::machine_now() - began;
  }

 private:
  installed::SwitchProbes probes_;
  switching::MakeHardware make_hardware_;
  ports::Poller poller_;
  std::unique_ptr<switching::SwitchGroup> group_;
};

/// As a rehearsal divides red on a machine that has this many cores for it.
std::vector<installed::SwitchGroup> reds_groups(const show::Show& show, int processes) {
  std::vector<os::Core> cores(static_cast<std::size_t>(8 * processes));
  std::iota(cores.begin(), cores.end(), 0);
  const std::vector<installed::SwitchGroup> parts = installed::group_switches(show, {});
  std::vector<installed::SwitchGroup> groups =
      installed::merge_groups(parts, {}, installed::plan_cores(show, parts, cores, true));
  std::erase_if(groups, [&](const auto& group) { return show.nodes[group.front()].network != Leg::red; });
  return groups;
}

void play(const show::Show& show, Duration length, Duration tick, int process_count) {
  const evidence::Scratch sockets("/dev/shm");
  const SharedMemory run = SharedMemory::holding(rig::snapshot_of(installed::SharedRun{show, {}, 1, kStart})).value();
  std::deque<Process> processes;
  for (const installed::SwitchGroup& group : reds_groups(show, process_count))
    processes.emplace_back(show, group, run.descriptor(), sockets.path());
  std::deque<Host> hosts = hosts_of(show, sockets.path());
  Tally counted;
  Tally warming_up;
  Duration spent{};
  for (Duration at{}, hosts_due{}; at < kWarmUp + length; at += tick) {
    const bool counts = at >= kWarmUp;
    for (; hosts_due <= at; hosts_due += kTurn) {
      for (NodeId node = 0; node < hosts.size(); ++node) {
        if (!is_host(show.nodes[node])) continue;
        // The lanes that share a core wake one after another.
        hosts[node].send(kStart + hosts_due + node % 8 * 15us, counts ? counted : warming_up);
        if ((hosts_due / kTurn + node) % 8 == 0) hosts[node].read(kStart + hosts_due, counts ? counted : warming_up);
      }
    }
    for (Process& process : processes)
      counts ? void(spent += process.counted_turn(kStart + at)) : process.turn(kStart + at);
  }
  fmt::print("{} processes: {:.2f} cores. {} sent and {} delivered, of {} owed. Digest {:016x}\n", processes.size(),
             seconds(spent) / seconds(length), counted.sent, counted.delivered, counted.owed, counted.digest);
}

}  // namespace
}  // namespace corvane

int main(int count, char** words) {
  using namespace corvane;
  if (count != 5) return 2;
  os::raise_descriptor_limit();
  spdlog::set_level(spdlog::level::warn);
  play(show::load_show(words[1]).value(), std::stoi(words[2]) * 1ms, std::stoi(words[3]) * 1us, std::stoi(words[4]));
}

#include "scenario/machines_reader.hpp"

#include <algorithm>

#include "scenario/event_reader.hpp"

namespace corvane::show::file {
namespace {

constexpr std::size_t kMostMachines = 250;

constexpr Word<MachineFault::Kind> kFaultWords[] = {{"power-off", MachineFault::Kind::power_off},
                                                    {"pause", MachineFault::Kind::pause},
                                                    {"partition", MachineFault::Kind::partition},
                                                    {"delay", MachineFault::Kind::delay}};

Machine read_machine(Table& block, const std::string& name) {
  Machine machine{.name = name, .host = name};
  block.read("host", machine.host);
  block.read("port", machine.port, 1, 65'535);
  machine.cores = block.need("cores").number(0.1, 4096);
  if (const auto rate = block.find("bandwidth")) machine.bits_per_second = rate->bit_rate(1'000'000, 400'000'000'000);
  block.read("holds", machine.holds);
  block.read("clock_offset", machine.clock_offset, -24h, 24h);
  block.read("clock_error_ppm", machine.clock_error_ppm, -200, 200);
  block.read("loss", machine.loss, 0, 0.5);
  return machine;
}

void add(const Machine& machine, const Table& block, Machines& machines) {
  for (const Machine& other : machines.list) {
    if (other.name == machine.name) block.reject("there are two machines called \"{}\"; rename one", machine.name);
    if (other.host == machine.host && other.port == machine.port) {
      block.reject("{} and {} are both at {}:{}; give each its own `port`", other.name, machine.name, other.host,
                   other.port);
    }
  }
  if (machines.list.size() == kMostMachines) block.reject("{} machines is the most; use bigger ones", kMostMachines);
  machines.list.push_back(machine);
}

}  // namespace

Machines read_machines(Table& top) {
  Machines machines;
  top.read("mtu", machines.mtu, 576, 65'535);
  top.read("wait", machines.wait, 0s, 24h);
  for (Table& block : top.blocks("machine")) {
    const std::vector<std::string> names = block.need("name").names();
    for (std::size_t member = 0; member < names.size(); ++member) {
      block.speak_for(member);
      add(read_machine(block, names[member]), block, machines);
    }
    block.finish();
  }
  top.finish();
  if (machines.list.size() < 2) top.reject("red and blue need a machine each; list two or more as [[machine]]");
  return machines;
}

MachineFault read_machine_fault(Table& block, std::span<const std::string> names) {
  MachineFault fault{.kind = block.need("do").choice(kFaultWords)};
  const Value named = block.need("machine");
  if (names.empty()) named.reject("this run had one machine; name what was hit with `node` or `link`");
  for (const std::string& name : named.names()) {
    const auto found = std::ranges::find(names, name);
    if (found == names.end()) {
      named.reject("the run had no machine \"{}\"; {}", name,
                   suggestion(name, std::vector<std::string_view>(names.begin(), names.end())));
    }
    fault.machines.push_back(static_cast<MachineId>(found - names.begin()));
  }
  // A machine that comes back says so itself, in a folder of its own.
  if (fault.kind != MachineFault::Kind::power_off) block.read("for", fault.length, 1ns, kLongestRun);
  if (fault.kind == MachineFault::Kind::power_off) fault.disk = read_disk(block);
  if (fault.kind == MachineFault::Kind::delay) fault.delay = block.need("by").duration(0s, 1h);
  block.find("note");
  return fault;
}

}  // namespace corvane::show::file

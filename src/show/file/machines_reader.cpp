// Reads a machines file.
#include "show/file/parse.hpp"
#include "show/machines.hpp"
#include "show/names.hpp"
#include "show/show.hpp"

namespace corvane::show {
namespace {

using file::Table;

constexpr std::size_t kMostMachines = 250;

Machine read_machine(Table& block, const std::string& name) {
  Machine machine{.name = name, .host = name};
  block.read("host", machine.host);
  block.read("port", machine.port, 1, 65'535);
  block.read("red", machine.interfaces.red);
  block.read("blue", machine.interfaces.blue);
  block.read("card", machine.card);
  if (machine.interfaces.red.empty() != machine.interfaces.blue.empty())
    block.reject("give both `red` and `blue`, or neither");
  if (machine.interfaces.red.empty() || block.find("cores")) machine.cores = block.need("cores").number(0.1, 4096);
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

}  // namespace

Result<Machines> parse_machines(std::string_view text, const std::filesystem::path& file) {
  return parse_with(text, file, read_machines);
}

Result<Machines> load_machines(const std::filesystem::path& file) {
  return read_text(file).and_then([&](const std::string& text) { return parse_machines(text, file); });
}

Result<> check_holds(const Show& show, const Machines& machines) {
  for (const Machine& machine : machines.list) {
    for (const std::string& pattern : machine.holds) {
      if (std::ranges::any_of(show.nodes, [&](const Node& node) { return matches(pattern, node.name); })) continue;
      return fail("{} holds \"{}\", which is no node of {}; {}", machine.name, pattern, show.name,
                  suggestion(pattern, names_of(show.nodes)));
    }
  }
  return {};
}

}  // namespace corvane::show

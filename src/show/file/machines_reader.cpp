// Reads a machines file.
#include <sstream>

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
  block.read("remote", machine.is_remote);
  block.read("outside_host", machine.outside_host);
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
  if (machine.is_remote ? machines.list.size() < 2 : !machines.list.empty() && machines.list.back().is_remote)
    block.reject("remote machines come last, after two or more that are not; move {}", machine.name);
  machines.list.push_back(machine);
}

Machines read_machines(Table& top) {
  Machines machines;
  top.read("mtu", machines.mtu, 576, 65'535);
  top.find("options");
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

/// Their keys are the nodes' to judge.
Result<> read_options(const toml::node& all, const std::filesystem::path& file, Machines& machines) {
  const auto misshapen = [&](const toml::node& at) {
    return fail("{}:{}: write options as [options.\"amp-*\"], and below that a line such as lanes = 1", file.string(),
                at.source().begin.line);
  };
  if (!all.is_table()) return misshapen(all);
  for (const auto& [nodes, options] : *all.as_table()) {
    if (!options.is_table()) return misshapen(options);
    for (const auto& [key, value] : *options.as_table()) {
      if (!value.is_value()) return misshapen(value);
      std::ostringstream text;
      value.visit([&](const auto& each) { text << each; });
      machines.options.push_back({std::string(nodes.str()), std::string(key.str()), text.str()});
    }
  }
  return {};
}

}  // namespace

Result<Machines> parse_machines(std::string_view text, const std::filesystem::path& file) {
  const Result<toml::table> top = parse_toml(text, file);
  if (!top) return tl::unexpected(top.error());
  Result<Machines> machines = catching(*top, file, read_machines);
  if (!machines || !top->contains("options")) return machines;
  return read_options(*top->get("options"), file, *machines).map([&] { return *machines; });
}

Result<Machines> load_machines(const std::filesystem::path& file) {
  return read_text(file).and_then([&](const std::string& text) { return parse_machines(text, file); });
}

Result<> check_holds(const Show& show, const Machines& machines) {
  const auto is_known = [&](const std::string& pattern) {
    return std::ranges::any_of(show.nodes, [&](const Node& node) { return matches(pattern, node.name); });
  };
  for (const NodeOption& option : machines.options) {
    if (is_known(option.nodes)) continue;
    return fail("there are options for \"{}\", which is no node of {}; {}", option.nodes, show.name,
                suggestion(option.nodes, names_of(show.nodes)));
  }
  for (const Machine& machine : machines.list) {
    for (const std::string& pattern : machine.holds) {
      if (is_known(pattern)) continue;
      return fail("{} holds \"{}\", which is no node of {}; {}", machine.name, pattern, show.name,
                  suggestion(pattern, names_of(show.nodes)));
    }
  }
  return {};
}

}  // namespace corvane::show

#include "scenario/machines_reader.hpp"

#include <algorithm>

#include "scenario/event_reader.hpp"

namespace corvane::show::file {
namespace {

constexpr Word<MachineFault::Kind> kFaultWords[] = {{"power-off", MachineFault::Kind::power_off},
                                                    {"pause", MachineFault::Kind::pause},
                                                    {"partition", MachineFault::Kind::partition},
                                                    {"delay", MachineFault::Kind::delay}};

}  // namespace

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

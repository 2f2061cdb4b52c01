#include "commands/machine_arguments.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <fstream>
#include <sstream>

#include "base/log.hpp"
#include "scenario/load.hpp"
#include "show/export.hpp"
#include "show/names.hpp"

namespace corvane::cli {

CLI::Option* MachineArguments::declare(CLI::App& options) {
  constexpr const char* kGroup = "On several machines";
  CLI::Option* file = options.add_option("--machines", machines, "The machines that share the show; run this on each");
  CLI::Option* name = options.add_option("--machine", machine, "Which of them this one is");
  name->type_name("NAME")->group(kGroup)->needs(file);
  return file->type_name("FILE")->group(kGroup)->needs(name);
}

Result<std::optional<fleet::MachineSlot>> MachineArguments::find(const show::Show& show, const control::Keyring& keys,
                                                                 const std::string& scenario,
                                                                 const std::string& options) const {
  if (machines.empty()) return std::nullopt;
  const Result<show::Machines> all = show::load_machines(machines);
  if (!all) return tl::unexpected(all.error());
  const auto own = std::ranges::find(all->list, machine, &show::Machine::name);
  if (own == all->list.end()) {
    return fail("--machine {}: {} lists no such machine; {}", machine, machines,
                show::suggestion(machine, show::names_of(all->list)));
  }
  const Result<show::Placement> placement = place(show, *all);
  if (!placement) return fail("{}: {}", machines, placement.error().message);
  if (!keys.is_secret()) {
    print_log("corvane: warning: with no --key, anyone who knows the show's name can join its cables\n");
  }

  show::Show portable = show;
  for (show::Stream& stream : portable.streams) stream.wav = stream.wav.filename();
  std::ostringstream alike;
  alike << options << fmt::format(" {} {}\n", all->mtu, fmt::join(*placement, " "));
  alike << to_toml(portable) << std::ifstream(scenario).rdbuf();
  return fleet::MachineSlot{
      *all, *placement, static_cast<show::MachineId>(own - all->list.begin()),
      XXH3_64bits(alike.view().data(), alike.view().size()),
      keys.is_secret() ? fmt::format("{:02x}", fmt::join(control::derive_key(keys.oldest().secret, "machines"), ""))
                       : ""};
}

Exit hand_over(const fleet::MachineSlot& slot, const std::filesystem::path& out,
               const std::vector<std::string>& failures) {
  fmt::print("{} has ended its share. Bring all {} machines' folders together, and judge them: corvane check {} ...\n",
             slot.machine().name, slot.machines.list.size(), out.string());
  return failures.empty() ? Exit::ok : Exit::failed;
}

}  // namespace corvane::cli

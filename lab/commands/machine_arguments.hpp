// --machines and --machine: which share of a show this machine is to run.
#pragma once

#include <string>

#include "control/keyring.hpp"
#include "launch/command.hpp"
#include "rig/fleet/machine_slot.hpp"

namespace corvane::cli {

struct MachineArguments {
  std::string machines;
  std::string machine;

  /// Returns the option --machines.
  CLI::Option* declare(CLI::App& options);

  /// Nothing for a show on one machine. Every machine must have the same show, `scenario` file and `options`.
  Result<std::optional<fleet::MachineSlot>> find(const show::Show& show, const control::Keyring& keys,
                                                 const std::string& scenario, const std::string& options) const;
};

/// For a machine that has ended its share, and cannot judge the run by itself.
Exit hand_over(const fleet::MachineSlot& slot, const std::filesystem::path& out,
               const std::vector<std::string>& failures);

}  // namespace corvane::cli

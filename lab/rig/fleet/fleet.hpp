// A machine's membership of a run, from waiting for the others until its nodes have ended.
#pragma once

#include "rig/fleet/gateway.hpp"
#include "rig/process_plant.hpp"

namespace corvane::fleet {

/// Which cores its nodes may have. The rest are for the gateway, the host's network stack and the launcher.
rig::CoreAssignment seat_machine(const show::Show& show, const MachineSlot& slot, std::span<const os::Core> cores);

class Fleet {
 public:
  /// Waits until the run begins, or finds that it has, and gives `plant` its time. The references outlive the result.
  static Result<std::unique_ptr<Fleet>> join(const show::Show& show, const worlds::RunOptions& options,
                                             const rig::Settings& settings, const rig::CoreAssignment& seating,
                                             TunnelSocket socket, rig::ProcessPlant& plant);

  const MachineSlot& slot() const { return slot_; }
  Gateway& gateway() { return *gateway_; }

  /// Zero, unless the run had begun without this machine.
  TrueTime joined() const { return identity_.joined; }

  /// Writes the machine's log for the last time.
  Result<> close_log();

 private:
  Fleet(const MachineSlot& slot, std::filesystem::path out) : slot_(slot), out_(std::move(out)) {}

  Result<rig::HostTime> await_epoch(const worlds::RunOptions& options) const;
  std::string absentees(const Outlook& outlook) const;
  Result<> save_log() const;
  void keep_evidence(const std::stop_token& stop) const;

  const MachineSlot& slot_;
  std::filesystem::path out_;
  evidence::MachineLog identity_;
  std::optional<Gateway> gateway_;
  std::jthread keeper_;
};

}  // namespace corvane::fleet

// The conductor's hands in a native rehearsal: installed nodes, started by the command lines that a crew would type.
#pragma once

#include <deque>

#include "netns/fault_injector.hpp"
#include "netns/probe_channel.hpp"
#include "rig/child.hpp"
#include "rig/settings.hpp"
#include "worlds/conductor.hpp"

namespace corvane::netns {

/// Power off is SIGKILL and the loss of every carrier, and a freeze is SIGSTOP. For one thread, which must outlive the
/// plant. Destroying the plant kills every process.
class NativePlant final : public worlds::Plant {
 public:
  /// What the plant is made from. All of it outlives the plant.
  struct Parts {
    const show::Show& show;
    const show::Scenario& scenario;
    const worlds::RunOptions& options;
    const std::map<NodeId, rig::ControllerPost>& controllers;
    const std::vector<Blob>& foreign_disks;
    BridgedNetwork& network;
    FaultInjector& faults;
    RunClock clock;
  };

  /// Writes the show files, the key files and ptp4l's configurations. No node has power yet.
  static Result<std::unique_ptr<NativePlant>> prepare(const Parts& parts);

  void power_on(NodeId node, const physics::PowerUp& power_up) override;
  void power_off(NodeId node) override;
  void set_frozen(NodeId node, bool frozen) override;
  void order(NodeId node, const physics::Order& order) override;

  /// To be called after each step of the conductor, which began at `since`. Makes that step's changes to the network,
  /// and notices processes that have ended.
  void settle(TrueTime since);

  /// Ends every node in good order.
  void finish();

  /// For any thread.
  rig::Ring evidence_of(NodeId node, std::size_t thread) const { return nodes_[node].channel.evidence(thread); }

  /// One for each host, and for each switch that has a ptp4l.
  std::uint32_t processes() const;

  /// Zero when the node has none.
  pid_t process_of(NodeId node) const { return nodes_[node].child ? nodes_[node].child->id() : 0; }

  /// The steps whose changes to the network took longer than the checker allows an order: when each began and ended.
  const std::vector<std::pair<Duration, Duration>>& late_changes() const { return late_changes_; }

  /// A sentence for each process that ended by itself, and for each change that could not be made.
  const std::vector<std::string>& failures() const { return failures_; }

 private:
  struct Node {
    ProbeChannel channel;
    std::optional<rig::Child> child;
    bool has_power = false;
    std::uint32_t boot_number = 0;
    std::vector<std::string> ptp4l;  ///< the command of a switch that has a clock
  };

  NativePlant(const Parts& parts, SharedMemory shows) : parts_(parts), shows_(std::move(shows)) {}

  Result<> write_show_files() const;
  Result<> start_host(NodeId node, const physics::PowerUp& power_up);
  Result<> start_switch(NodeId node);
  Result<Descriptor> open_log(NodeId node) const;
  std::vector<std::string> arguments_for(NodeId node, const assembly::Boot& boot,
                                         const physics::PowerUp& power_up) const;
  Result<> prepare_disk(NodeId node, const assembly::DiskFate& fate) const;
  Result<> write_keys(NodeId node, const control::Keyring& keys) const;
  void record(NodeId node, const evidence::Fact& fact) const;
  void report(NodeId node, const Result<>& outcome);

  std::filesystem::path show_file(std::size_t position) const;
  std::filesystem::path file_of(NodeId node, std::string_view extension) const;

  Parts parts_;
  SharedMemory shows_;
  std::deque<Node> nodes_;
  std::vector<std::pair<Duration, Duration>> late_changes_;
  std::vector<std::string> failures_;
};

}  // namespace corvane::netns

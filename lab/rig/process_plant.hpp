// The conductor's hands in the rig: a process for each node, where power off is SIGKILL and a freeze is SIGSTOP.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "rig/child.hpp"
#include "rig/node_channel.hpp"
#include "rig/patch_panel.hpp"
#include "rig/running_plant.hpp"
#include "rig/shared_run_state.hpp"
#include "worlds/conductor.hpp"

namespace corvane::rig {

/// The subcommand that runs a node of this role.
const char* command_of(show::Role role);

/// For one thread, which must outlive it. Destroying it kills every process.
class ProcessPlant final : public worlds::Plant, public RunningPlant {
 public:
  /// Starts every process, and returns when all stand by. True time begins then.
  static Result<std::unique_ptr<ProcessPlant>> launch(const show::Show& show, const show::Scenario& scenario,
                                                      const worlds::RunOptions& options, const Settings& settings,
                                                      const CoreAssignment& seating);

  void power_on(NodeId node, const physics::PowerUp& power_up) override;
  void power_off(NodeId node) override;
  void set_frozen(NodeId node, bool frozen) override;
  void order(NodeId node, const physics::Order& order) override;

  /// To be called often: notices the processes that have ended, starts those of the next lives, and passes on cues that
  /// had found no room.
  void tend();

  /// The same for one node.
  void attend(NodeId node);

  /// For a node that will not finish its turn in lockstep. It fails the run.
  void kill_hung(NodeId node);

  /// Tells every node that the run is over, and waits for them to end.
  void finish();

  // Where several machines share the show.
  void count_from(HostTime epoch) { epoch_ = epoch; }
  Correction& correction() const { return run_state().correction; }
  std::unique_ptr<Cables> plug_in_gateway(const std::optional<HostClocks>& kernel_stamps) const;

  const std::vector<NodeId>& nodes() const override { return here_; }
  const std::map<NodeId, ControllerPost>& controllers() const override { return controllers_; }
  bool is_in_lockstep() const override { return lockstep_.has_value(); }
  Process process(NodeId node) const override;

  RigClock clock() const { return lockstep_ ? RigClock(*lockstep_) : RigClock(epoch_, &correction()); }
  const std::optional<Lockstep>& lockstep() const { return lockstep_; }
  SharedRunState& run_state() const { return *reinterpret_cast<SharedRunState*>(run_state_.bytes().data()); }
  WakeTable wake_table() const { return wake_table_in(run_state_.bytes(), show_.nodes.size()); }
  const NodeChannel& channel(NodeId node) const { return nodes_.at(node).channel; }

  /// Zero when it has none.
  pid_t process_of(NodeId node) const;

  /// The node has a process and power, and is not frozen.
  bool is_running(NodeId node) const { return nodes_.at(node).listening_from.has_value(); }

  /// By the host, on the way to a node that was running. What a dead or frozen one misses is the fault's doing.
  std::uint64_t datagrams_lost() const;
  std::string most_overrun() const;

  /// A sentence for each process that ended unbidden, or would not start or end.
  const std::vector<std::string>& failures() const { return failures_; }

 private:
  struct Node {
    NodeChannel channel;
    std::vector<int> inherited;
    std::optional<Child> child;
    bool dark = false;  ///< between two lives, when any process that is not dismissed stands by for the next
    bool dismissed = false;
    std::deque<Cue> waiting;
    TrueTime powered_at;
    std::optional<TrueTime> listening_from;  ///< nothing while it is dead or frozen
    std::uint64_t overflowed = 0;            ///< when last looked at
    std::uint64_t lost = 0;
  };

  ProcessPlant(const show::Show& show, SharedMemory snapshot, SharedMemory run_state, PatchPanel panel)
      : show_(show), snapshot_(std::move(snapshot)), run_state_(std::move(run_state)), panel_(std::move(panel)) {}

  Result<> start(NodeId node);
  /// Starts the only node so far from another build, and ends it again once it stands by.
  Result<> try_program(NodeId id, const std::string& program);
  Result<> await_standby();
  void make_foreign_disks();
  void mount_foreign_disk(NodeId node);
  void cue(NodeId node, const Cue& cue);
  void pass_cues(NodeId node);
  void reap(NodeId node);
  void forget_threads(NodeId node) const;
  void count_losses(NodeId node);
  void report(NodeId node, std::string_view what);

  const show::Show& show_;
  SharedMemory snapshot_;
  SharedMemory run_state_;
  std::optional<Lockstep> lockstep_;
  PatchPanel panel_;
  std::map<NodeId, ControllerPost> controllers_;
  std::string upgrade_;
  std::vector<NodeId> here_;
  std::map<NodeId, Node> nodes_;
  HostTime epoch_;
  std::size_t tended_ = 0;
  std::vector<std::string> failures_;
  std::filesystem::path disks_;
  std::uint64_t seed_ = 0;
  std::vector<Blob> foreign_disks_;
};

}  // namespace corvane::rig

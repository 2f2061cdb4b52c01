// The conductor's hands on installed nodes, which are started by the command lines that a crew would type.
#pragma once

#include <deque>

#include "installed/core_plan.hpp"
#include "installed/probe_channel.hpp"
#include "installed/run_clock.hpp"
#include "rig/child.hpp"
#include "rig/running_plant.hpp"
#include "worlds/conductor.hpp"

namespace corvane::installed {

/// Runs the hosts, and leaves the switches and cables to a subclass. Power off is SIGKILL, and a freeze is SIGSTOP.
/// For one thread, which must outlive the plant. Destroying the plant kills every process.
class NativePlant : public worlds::Plant, public rig::RunningPlant {
 public:
  /// What the plant is made from. All of it outlives the plant.
  struct Parts {
    const show::Show& show;
    const show::Scenario& scenario;
    const worlds::RunOptions& options;
    const rig::Settings& crew;  ///< has the controllers, and the crew's way to them
    const CorePlan& cores;
    std::filesystem::path source{};  ///< the file that `show` was read from. Without it the racks get an export
  };

  /// Writes the show files and the key files. No node has power yet. The run begins at once, unless `clock` says when.
  Result<> prepare(std::optional<RunClock> clock = std::nullopt);

  void power_on(NodeId node, const physics::PowerUp& power_up) override;
  void power_off(NodeId node) override;
  void set_frozen(NodeId node, bool frozen) override;

  /// Fails if an event that the scenario did not foresee cannot be made here.
  virtual Result<> check(const show::Event& event) const = 0;

  /// To be called after each step of the conductor, which began at `since`. Notices processes that have ended.
  virtual void settle(TrueTime since);

  /// On the collector's thread, before each round: puts in the channels what no process of the plant writes there.
  virtual void relay() {}

  /// Ends every process in good order.
  void finish();

  /// Adds what the plant knows of the run so far.
  virtual void measure(evidence::Measurements& measured) const;

  const Parts& parts() const { return parts_; }
  const RunClock& clock() const { return clock_; }

  /// For any thread.
  const ProbeChannel& channel(NodeId node) const { return nodes_[node].channel; }

  /// After finish(): when the node ended, if it had power and ended well.
  std::optional<TrueTime> end_of(NodeId node) const { return nodes_[node].ended; }

  /// The process that was started for this node, or zero. A switch may run in another's.
  pid_t child_of(NodeId node) const { return nodes_[node].child ? nodes_[node].child->id() : 0; }

  const std::vector<NodeId>& nodes() const override { return ids_; }
  const std::map<NodeId, rig::ControllerPost>& controllers() const override { return parts_.crew.controllers; }
  bool is_in_lockstep() const override { return false; }
  Process process(NodeId node) const override;

 protected:
  /// `is_modelled`: see SharedRun.
  NativePlant(const Parts& parts, bool is_modelled) : parts_(parts), is_modelled_(is_modelled) {}

  struct Connection {
    PerLeg<std::string> interfaces;
    int network = -1;  ///< the descriptor of the host's network namespace, if it has one
  };
  virtual Connection connection_of(NodeId host) const = 0;

  /// The switch has just been given power.
  virtual Result<> start_switch(NodeId node) = 0;

  /// The node whose process runs this one.
  virtual NodeId runner_of(NodeId node) const { return node; }

  /// False for a bridge or a wall socket, which has no key, and counts as having ended well.
  virtual bool needs_process(NodeId node) const;

  /// Starts a process of this program, or else of `program`, with its output in the node's file in logs/.
  Result<> start(NodeId node, const std::vector<std::string>& words, std::vector<int> inherited,
                 const char* program = nullptr, int network = -1);

  /// Does what the host's process, or its key file, is there for. Any other order is a failure of the run.
  void order_host(NodeId host, const physics::Order& order);

  /// Sends an order for `node` through the channel of `to`.
  void send(NodeId to, NodeId node, physics::Order order);

  /// The options that give the node its keys and the show file of its present boot.
  std::vector<std::string> file_options(NodeId node, const std::filesystem::path& keys) const;

  bool has_power(NodeId node) const { return nodes_[node].has_power; }
  const physics::PowerUp& power_up_of(NodeId node) const { return nodes_[node].channel.header().power_up; }
  std::filesystem::path file_of(NodeId node, std::string_view extension) const;
  void report(NodeId node, const Result<>& outcome);

 private:
  struct Node {
    ProbeChannel channel;
    std::optional<rig::Child> child;
    bool has_power = false;
    std::string keyed_as;                      ///< the box whose keys are in the node's key file
    control::Generation first_generation = 0;  ///< of a controller: the newest of its keys as the run began
    std::optional<TrueTime> ended;
  };

  assembly::Boot boot_of(NodeId node) const;
  Result<> write_show_files() const;
  void make_blank_files(NodeId node) const;
  Result<> start_host(NodeId node);
  Result<> prepare_disk(NodeId node, const assembly::DiskFate& fate);
  Result<> give_keys(NodeId node);
  bool keeps_changed_keys(NodeId controller);
  Result<> edit_keys(NodeId controller, const physics::EditKeys& edit) const;
  void count_switch_time(NodeId node);
  std::filesystem::path log_of(NodeId node) const;
  std::filesystem::path show_file(std::size_t position) const;

  Parts parts_;
  bool is_modelled_;
  RunClock clock_;
  std::vector<SharedMemory> shared_;
  std::vector<Blob> foreign_disks_;
  std::vector<NodeId> ids_;
  std::deque<Node> nodes_;
  std::size_t watched_ = 0;
  std::uint32_t first_processes_ = 0;
  TrueTime last_started_;
  Duration switch_time_{};
  std::vector<std::string> failures_;
};

}  // namespace corvane::installed

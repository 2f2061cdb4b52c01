// Every chassis of a show, and the sweep that moves them all through a short window of virtual time.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "physics/chassis.hpp"
#include "physics/modelled_disk.hpp"
#include "routing/desk.hpp"
#include "worlds/conductor.hpp"
#include "worlds/door.hpp"
#include "worlds/recorder.hpp"
#include "worlds/sim/workers.hpp"

namespace corvane::worlds::sim {

/// There is no queue of events. Each network is a tree, so all the frames of a window can be taken up it tier by tier
/// and then down again, each with its exact times. The one thing given up is that a frame which a node *makes* leaves
/// at the window's end; so windows are short, and end when the senders have audio. docs/worlds.md has the rest.
class VirtualPlant final : public Plant {
 public:
  using StatusListener = std::function<void(NodeId, const timing::ClockStatus&)>;

  /// The references outlive it. `on_status` may be called for different nodes at the same time.
  VirtualPlant(const show::Show& show, const physics::Sources& sources, const RunOptions& options, Recorder& recorder,
               StatusListener on_status);
  ~VirtualPlant() override;

  TrueTime now() const { return now_; }
  const std::vector<NodeId>& controllers() const { return controllers_; }

  /// Sweeps one window, which ends at `limit` or before.
  void step(TrueTime limit);
  void finish();

  /// Between windows: lets `visit` use a controller's desk, and gives it a turn. False if it is off or frozen.
  bool at_desk(NodeId controller, const std::function<void(routing::Desk&)>& visit);

  /// What a node's disk holds, through all its lives. Several controllers have one between them.
  physics::Medium& medium(NodeId node);

  void power_on(NodeId node, const physics::PowerUp& power_up) override;
  void power_off(NodeId node) override;
  void set_frozen(NodeId node, bool frozen) override;
  void order(NodeId node, const physics::Order& order) override;

 private:
  /// A node's place in the plant, through all its lives.
  struct Berth final : physics::Surroundings, evidence::Sink {
    Berth(VirtualPlant& owner, NodeId id);

    platform::Disk& disk() override { return *mounted; }
    void carry(PortId port, physics::Departure&& departure) override;
    TrueTime fresh_time(TrueTime turn_began) override { return turn_began; }
    void tap(PortId port, TrueTime arrives, Bytes frame) override { plant.recorder_.tap(node, port, arrives, frame); }
    void write(const evidence::Record& record) override;

    VirtualPlant& plant;
    NodeId node;
    evidence::Sink& witness;
    std::vector<show::LinkEnd> far_ends;
    PortId uplinks = 0;  ///< of a switch: one, or none at the root
    bool sends_audio = false;
    bool frozen = false;
    physics::FramePool frames;
    physics::Medium medium;
    std::optional<physics::ModelledDisk> mounted;
    std::optional<physics::Chassis> chassis;
    std::optional<Door> door;
  };

  /// When a node next needs the sweep. Apart from the berths, so that finding the busy ones is quick.
  struct alignas(64) Needs {
    TrueTime turn = TrueTime::never();
    TrueTime transmission = TrueTime::never();
    TrueTime capture = TrueTime::never();  ///< when a sender will have audio, which must not be kept waiting
    std::atomic<bool> mail = false;
  };

  TrueTime window_end() const;
  template <class Busy, class Job>
  void for_busy(const std::vector<NodeId>& nodes, Busy busy, Job job);
  void send_from_host(NodeId host);
  void forward_up(NodeId node);
  void forward_down(NodeId node);
  void catch_up(NodeId host);
  void note_needs(const Berth& berth);

  const show::Show& show_;
  const physics::Sources& sources_;
  const RunOptions& options_;
  Recorder& recorder_;
  StatusListener on_status_;
  Workers workers_;
  Duration packet_time_;
  std::vector<std::unique_ptr<Berth>> berths_;
  std::vector<Needs> needs_;
  std::vector<NodeId> hosts_;
  std::vector<NodeId> controllers_;
  std::vector<std::vector<NodeId>> tiers_;  ///< the switches of both networks, from the roots down
  std::vector<NodeId> busy_;
  TrueTime now_;
  TrueTime until_;  ///< the end of the window being swept
};

}  // namespace corvane::worlds::sim

// Every chassis of a show, and the sweep that moves them all through a short window of virtual time.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "control/controller_api.hpp"
#include "physics/chassis.hpp"
#include "physics/modelled_disk.hpp"
#include "sim/workers.hpp"
#include "worlds/conductor.hpp"
#include "worlds/recorder.hpp"
#include "worlds/recording_api.hpp"

namespace corvane::worlds::sim {

/// There is no queue of events. Each network is a tree, so all the frames of a window can be taken up it tier by tier
/// and then down again, each with its exact times. The one thing given up is that a frame which a node *makes* leaves
/// at the window's end; so windows are short, and end when the senders have audio. docs/lab/worlds.md has the rest.
class VirtualPlant final : public Plant {
 public:
  using StatusListener = std::function<void(NodeId, const timing::ClockStatus&)>;

  /// The references outlive it. `on_status` may be called for different nodes at the same time.
  VirtualPlant(const show::Show& show, const show::Inventory& inventory, const physics::Sources& sources,
               const RunOptions& options, Recorder& recorder, StatusListener on_status);
  ~VirtualPlant() override;

  TrueTime now() const { return now_; }
  const std::vector<NodeId>& controllers() const { return controllers_; }

  /// Sweeps one window, which ends at `limit` or before.
  void step(TrueTime limit);
  void finish();

  /// Between windows: lets `visit` use a controller's desk, and gives it a turn. False if it is off or frozen.
  bool at_desk(NodeId controller, const std::function<void(control::ControllerApi&)>& visit);

  /// The name of the box on a node's cables. Empty while none has power there.
  std::string box_on(NodeId node) const { return slots_[node]->chassis ? slots_[node]->box : ""; }

  /// What a node's disk holds, through all its lives. Several controllers have one between them.
  physics::Medium& medium(NodeId node);

  void power_on(NodeId node, const physics::PowerUp& power_up) override;
  void power_off(NodeId node) override;
  void set_frozen(NodeId node, bool frozen) override;
  void order(NodeId node, const physics::Order& order) override;

 private:
  /// Where a port's cable goes. It spares a frame the look at the far node, which another core keeps writing.
  struct Lead {
    fabric::Inbox* inbox = nullptr;     ///< while that node has power
    std::atomic<bool>* mail = nullptr;  ///< unless it is frozen
    show::LinkEnd far_end;
  };

  /// A node's place in the plant, through all its lives.
  struct NodeSlot final : physics::Surroundings, evidence::Sink {
    NodeSlot(VirtualPlant& owner, NodeId id);

    platform::Disk& disk() override { return *mounted; }
    platform::Disk* link_disk() override { return &*link_mounted; }
    control::KeyStore& keys() override { return *key_store; }
    void carry(PortId port, physics::Departure&& departure) override;
    TrueTime fresh_time(TrueTime turn_began) override { return turn_began; }
    void tap(PortId port, TrueTime arrives, Bytes frame) override { plant.recorder_.tap(node, port, arrives, frame); }
    void write(const evidence::Record& record) override;

    VirtualPlant& plant;
    NodeId node;
    evidence::Sink& witness;
    std::string box;
    std::vector<Lead> leads;
    PortId uplinks = 0;  ///< of a switch: one, or none at the root
    bool sends_audio = false;
    bool frozen = false;
    fabric::FramePool frames;
    physics::Medium medium;
    std::optional<physics::ModelledDisk> mounted;
    physics::Medium link_medium;
    std::optional<physics::ModelledDisk> link_mounted;
    std::optional<control::KeyStore> key_store;
    std::optional<physics::Chassis> chassis;
    std::optional<RecordingApi> recording_api;
  };

  /// When a node next needs the sweep. Apart from the slots, so that finding the busy ones is quick.
  struct alignas(64) Needs {
    TrueTime turn = TrueTime::never();
    TrueTime transmission = TrueTime::never();
    TrueTime capture = TrueTime::never();  ///< when a sender will have audio, which must not be kept waiting
    std::atomic<bool> mail = false;
  };

  /// One thread's nodes, and the earliest of their needs.
  struct alignas(64) Share {
    std::vector<NodeId> nodes;
    std::vector<NodeId> hosts;
    std::vector<std::vector<NodeId>> tiers;  ///< the switches of both networks, from the roots down
    alignas(64) TrueTime work;
    TrueTime capture;
  };

  void share_out();
  template <class Job>
  void for_each_share(Job job);
  template <class Job>
  void for_busy(const std::vector<NodeId>& nodes, Job job);
  void look_ahead(Share& share) const;
  TrueTime window_end() const;
  void send_from_host(NodeId host);
  void forward_up(NodeId node);
  void forward_down(NodeId node);
  void catch_up(NodeId host);
  void note_needs(const NodeSlot& slot);
  void note_orders(const NodeSlot& slot);
  void plug_in(NodeSlot& slot);

  const show::Show& show_;
  const show::Inventory& inventory_;
  const physics::Sources& sources_;
  const RunOptions& options_;
  Recorder& recorder_;
  StatusListener on_status_;
  Workers workers_;
  Duration packet_time_;
  std::vector<std::unique_ptr<NodeSlot>> slots_;
  std::vector<Needs> needs_;
  std::vector<Share> shares_;
  std::size_t depth_ = 0;  ///< in tiers
  std::vector<NodeId> controllers_;
  std::vector<Blob> foreign_disks_;  ///< made when the first is needed
  bool ordered_ = true;              ///< some node's needs have changed since the last window
  TrueTime now_;
  TrueTime until_;  ///< the end of the window being swept
};

}  // namespace corvane::worlds::sim

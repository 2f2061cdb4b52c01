// Every machine's conductor walks the whole scenario. This lets through only what is done on this machine.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "rig/fleet/machine_slot.hpp"
#include "worlds/conductor.hpp"

namespace corvane::fleet {

/// Until join() it only keeps count, so that a machine which comes late can run through what it has missed.
class Share final : public worlds::Plant, public evidence::Sink, public worlds::Intercom {
 public:
  /// Everything passed outlives it.
  Share(const show::Show& show, const MachineSlot& slot, worlds::Plant& plant, evidence::Sink& evidence,
        worlds::Intercom* intercom);

  /// Brings this machine's nodes, and the evidence, to where the scenario now stands.
  void join(TrueTime now);

  void power_on(NodeId node, const physics::PowerUp& power_up) override;
  void power_off(NodeId node) override;
  void set_frozen(NodeId node, bool frozen) override;
  void order(NodeId node, const physics::Order& order) override;

  void write(const evidence::Record& record) override;

  /// The crew works beside the first controller whose machine is there, so that it outlives any one.
  void seat_crew(const std::function<bool(MachineId)>& is_there);

  std::string call_sign() const override { return intercom_ ? intercom_->call_sign() : ""; }
  void send(control::Request request, std::optional<Duration> ahead, TrueTime now) override;
  TrueTime collect(TrueTime now, std::vector<worlds::Answer>& answers) override;

 private:
  struct Missed {
    physics::PowerUp power_up;
    std::vector<physics::Order> orders;
    bool frozen = false;
  };

  std::optional<evidence::Fact> own_part_of(const evidence::Fact& fact);
  void keep_for_joining(const evidence::Fact& fact);

  const show::Show& show_;
  const MachineSlot& slot_;
  worlds::Plant& plant_;
  evidence::Sink& evidence_;
  worlds::Intercom* intercom_;      ///< only on a controller's machine
  std::vector<MachineId> offices_;  ///< the controllers' machines
  bool has_the_crew_ = false;
  std::optional<TrueTime> joined_;
  std::map<NodeId, Missed> missed_;  ///< of those that have power
  std::set<evidence::FaultId> own_faults_;
  std::map<evidence::FaultId, evidence::Fact> standing_;
};

}  // namespace corvane::fleet

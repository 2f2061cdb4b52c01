// Keeps this machine's conductor in step with the others', so that all do the same things to the same targets.
#pragma once

#include "rig/fleet/agreed_events.hpp"
#include "rig/fleet/gateway.hpp"
#include "rig/fleet/share.hpp"

namespace corvane::fleet {

/// For the launcher's main thread. The references outlive it.
class Deputy final : public worlds::Company {
 public:
  Deputy(const show::Show& show, const show::Scenario& scenario, const MachineSlot& slot, Gateway& gateway,
         Share& share, worlds::Conductor& conductor);

  /// Runs through whatever happened before `now`, and takes up this machine's share from there.
  void join(const rig::RigClock& clock, TrueTime joined);

  /// Instead of Conductor::advance().
  TrueTime advance(TrueTime now);

  /// Has every machine do the fault that `words` describe. Returns when, and on how many links or nodes.
  std::pair<TrueTime, std::size_t> call(const std::vector<std::string>& words, const show::Event& event, TrueTime now,
                                        std::uint64_t seed);

  bool runs_here(NodeId node) const override { return slot_.holds(node); }
  std::optional<NodeId> grandmaster() const override;
  std::optional<NodeId> grandmaster_for(const show::Event& event) const override;

 private:
  void confer(TrueTime now);
  void propose(TrueTime event);
  TrueTime conduct(TrueTime now);
  Word own_word() const;

  const show::Show& show_;
  const MachineSlot& slot_;
  Gateway& gateway_;
  Share& share_;
  worlds::Conductor& conductor_;
  std::set<TrueTime> unruled_;  ///< the times of events that need a grandmaster named
  AgreedEvents minutes_;
  std::set<AgreedEvents::Call> done_;
  TrueTime next_comparison_;
};

}  // namespace corvane::fleet

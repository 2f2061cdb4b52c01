// Walks a scenario: powers the plant up, does what each event says, undoes it, and writes all that down as evidence.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "physics/orders.hpp"
#include "scenario/scenario.hpp"
#include "worlds/crew.hpp"
#include "worlds/intercom.hpp"
#include "worlds/run.hpp"
#include "worlds/show_records.hpp"

namespace corvane::worlds {

/// A world's hands. The conductor never asks for what is so already, and orders only nodes that have power.
class Plant {
 public:
  virtual ~Plant() = default;

  /// Orders follow at once for its carrier and for the faults that are still on it.
  virtual void power_on(NodeId node, const physics::PowerUp& power_up) = 0;

  /// A frozen node too. The evidence dates the kill at the conductor's `now`.
  virtual void power_off(NodeId node) = 0;
  virtual void set_frozen(NodeId node, bool frozen) = 0;
  virtual void order(NodeId node, const physics::Order& order) = 0;
};

/// The other machines of a run, where each has a conductor that walks the same scenario.
class Company {
 public:
  virtual ~Company() = default;

  virtual bool runs_here(NodeId node) const = 0;

  /// As far as this machine knows just now, and as all have agreed for one event.
  virtual std::optional<NodeId> grandmaster() const = 0;
  virtual std::optional<NodeId> grandmaster_for(const show::Event& event) const = 0;
};

/// The running nodes that name one grandmaster.
struct Following {
  NodeId grandmaster = 0;
  std::uint32_t nodes = 0;
  bool leads = false;  ///< it is one of them
};

/// In a partition several may lead. The present one is then the one that the most nodes follow.
std::optional<NodeId> most_followed(const std::vector<Following>& followings);

class Conductor {
 public:
  /// The references outlive it. `evidence` is the conductor's own witness. Without an intercom, the crew is idle.
  Conductor(const show::Show& show, const show::Scenario& scenario, std::uint64_t seed, Plant& plant,
            evidence::Sink& evidence, Intercom* intercom = nullptr);

  /// Does everything that is due by `now`, dating it `now`. Returns when the next thing is.
  TrueTime advance(TrueTime now);

  /// Fails if `event` names a show file that the run was not started with.
  Result<> check(const show::Event& event) const;

  /// Does `event` now, whatever its own time. Returns how many links or nodes it fell on, or requests it made.
  /// Call advance() afterwards.
  std::size_t inject(const show::Event& event, TrueTime now);

  /// To be told every ClockStatus record, since "the grandmaster" is whoever says that it leads.
  void observe(NodeId node, const timing::ClockStatus& status) { nodes_[node].status = status; }

  void keep_company(const Company& company) { company_ = &company; }

  /// One for each grandmaster, of the nodes that have been observed.
  std::vector<Following> followings() const;

  /// Thaws whoever is frozen, so that they can finish, and writes the End record.
  void finish(TrueTime now);

  Progress progress(TrueTime now) const;
  bool has_power(NodeId node) const { return nodes_[node].power; }
  bool is_frozen(NodeId node) const { return !nodes_[node].freezes.empty(); }

  /// Plugs in a box that has never had power.
  void install(NodeId node);
  /// As one of the crew's.
  void send(control::Request request);

 private:
  struct NodeState {
    bool power = false;
    bool touched = false;  ///< by a power event, which overrules the first power-up
    std::uint32_t lives = 0;
    std::string spare;  ///< the name of the box that has taken its place
    std::set<evidence::FaultId> freezes;
    timing::ClockStatus status;
    std::map<evidence::FaultId, physics::Order> faults;  ///< to be ordered again after a reboot
  };
  struct LinkState {
    std::uint32_t unplugs = 0;  ///< faults that hold its carrier down just now
    bool carrier = false;
  };
  using Job = std::function<void()>;

  std::size_t perform(const show::Event& event);
  void begin(LinkId link, const show::LinkFault& fault, std::optional<Duration> length);
  void begin(NodeId node, const show::NodeEvent& event, std::optional<Duration> length);
  std::size_t call_crew(const show::CrewEvent& event, const show::Situation& situation);
  std::size_t edit_keys(show::KeyEvent event);
  void hear_answers();

  void power_on(NodeId node, show::PowerOn how, const show::BootWith& boot = {});
  void choose_file(NodeId node, const show::BootWith& boot, physics::PowerUp& power_up);
  void power_off(NodeId node);
  void freeze(NodeId node, std::optional<Duration> length);
  void impose(NodeId node, evidence::FaultId id, const physics::Order& order);
  void impose_for(std::optional<Duration> length, NodeId node, evidence::FaultId id, const physics::Order& order);
  void lift(NodeId node, evidence::FaultId id);
  void flap_carrier(LinkId link, show::Flap flap, TrueTime down_at, TrueTime until);
  void unplug(LinkId link, TrueTime until);
  void update_carrier(LinkId link);
  evidence::FaultId record(NodeId node, const show::NodeFault& fault);
  std::optional<NodeId> grandmaster() const;
  TrueTime end_of(std::optional<Duration> length) const { return length ? now_ + *length : TrueTime::never(); }
  void schedule(TrueTime at, Job job);

  const show::Show& show_;
  const show::Inventory& inventory_;
  std::uint64_t seed_;
  Plant& plant_;
  evidence::Sink& evidence_;
  Intercom* intercom_;
  const Company* company_ = nullptr;
  Crew crew_;
  physics::EditKeys key_edits_;
  ShowRecords show_records_;
  std::set<NodeId> not_installed_;
  TrueTime answers_due_ = TrueTime::never();
  std::multimap<TrueTime, Job> agenda_;
  std::vector<NodeState> nodes_;
  std::vector<LinkState> links_;
  TrueTime now_;
  evidence::FaultId last_fault_ = 0;
  std::string last_note_;
};

}  // namespace corvane::worlds

// Everything that was done to the plant. It is small, so it is read whole before any node's evidence.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "checker/spans.hpp"
#include "evidence/records.hpp"
#include "show/show.hpp"

namespace corvane::checker {

struct LinkEpisode {
  show::LinkFault fault;
  Span span;
  bool outside = false;  ///< made from outside the product, so no record says which packets it harmed

  /// A carrier is lost both ways and for all traffic, whatever else the fault says.
  bool drops_carrier() const;
  bool touches(show::Direction direction, wire::Traffic traffic) const;

  /// Whether it does more to timing, either way, than to copy it. Copies cost a clock nothing.
  bool troubles_timing() const;

  /// The share of frames that it loses while it bites: all, for a cut or a flap.
  double loss() const;
  bool is_light_loss() const;

  /// When it bites: all its span, or a flap's times down.
  Spans bites() const;
};

struct HeatEpisode {
  NodeId node = 0;
  show::Heat heat;
  Span span;
};

struct BadStampsEpisode {
  NodeId node = 0;
  show::BadStamps bad;
  Span span;
};

struct Acceptance {
  TrueTime at;
  NodeId node = 0;
  show::AcceptCable order;
};

/// Whether it is faster than the show declares that heat can be.
bool outruns_drift(const show::Show& show, const show::Heat& heat);

struct NodeHistory {
  std::vector<Span> lives;  ///< with power, in order. One that was never killed lasts for ever
  Spans frozen;
  std::vector<TrueTime> lost_disks;           ///< when it came back with an old or an empty one
  std::map<TrueTime, show::DiskState> disks;  ///< and which
  Spans not_in_show;                   ///< when the show that it, or the controller, may be running does not have it
  Spans without_keys;                  ///< when it may hold only keys that have been retired, and so have no time
  std::vector<TrueTime> clock_orders;  ///< when an operator had its clock set again
  Spans unwitnessed;                   ///< the last moments of a life, whose records died with its machine

  /// Until when a life's records go.
  TrueTime witnessed_until(std::size_t life) const;
  std::optional<std::size_t> life_at(TrueTime at) const;
  Spans off() const;
  bool ever_runs() const;
};

class History {
 public:
  History(const show::Show& show, TrueTime end) : nodes_(show.nodes.size()), links_(show.links.size()), end_(end) {}

  /// Takes the conductor's records. False when one names a node, a link or a fault that there is not.
  bool add(const evidence::Record& record);

  /// One that a client gave through a controller.
  void add_order(TrueTime at, const evidence::Ordered& order);

  void add_outside(LinkId link, const show::LinkFault& fault, Span span);
  void add_outside(NodeId node, const show::NodeFault& fault, Span span);

  void note_disk(NodeId node, const show::PowerOn& how, TrueTime at) {
    if (how.disk == show::DiskState::kept) return;
    nodes_[node].lost_disks.push_back(at);
    nodes_[node].disks[at] = how.disk;
  }

  void note_without_keys(NodeId node, const Spans& times) { nodes_[node].without_keys += times; }

  void note_not_in_show(NodeId node, const Spans& times) { nodes_[node].not_in_show += times; }

  /// A store outside the plant was down.
  void add_store_outage(Span span, show::DiskState disk) {
    store_outages_ += span;
    if (disk != show::DiskState::kept) lost_stores_.push_back(start_of(span));
  }
  const Spans& store_outages() const { return store_outages_; }
  const std::vector<TrueTime>& lost_stores() const { return lost_stores_; }

  void note_unwitnessed(NodeId node, Span span, const show::Show& show);

  /// Ends the faults that outlast the run, or their machine.
  void close(TrueTime at);

  const NodeHistory& node(NodeId node) const { return nodes_[node]; }
  const std::vector<LinkEpisode>& link(LinkId link) const { return links_[link]; }
  TrueTime end() const { return end_; }

  /// When anything began or ended, power-ups included.
  const std::set<TrueTime>& events() const { return events_; }

  /// When an operator gave an order, and to which node.
  const std::multimap<TrueTime, NodeId>& orders() const { return orders_; }

  /// Those of the orders that declared the missing voters off.
  const std::multimap<TrueTime, NodeId>& declarations() const { return declarations_; }
  const std::vector<HeatEpisode>& heats() const { return heats_; }
  const std::vector<BadStampsEpisode>& bad_stamps() const { return bad_stamps_; }
  const std::vector<Acceptance>& acceptances() const { return acceptances_; }

 private:
  bool begin(TrueTime at, const evidence::NodeFaultBegan& began);
  void finish(const evidence::Record& began, TrueTime at);
  void note(Span span);

  std::vector<NodeHistory> nodes_;
  std::vector<std::vector<LinkEpisode>> links_;
  std::map<evidence::FaultId, evidence::Record> open_;
  std::set<TrueTime> events_;
  std::multimap<TrueTime, NodeId> orders_;
  std::multimap<TrueTime, NodeId> declarations_;
  std::vector<HeatEpisode> heats_;
  std::vector<BadStampsEpisode> bad_stamps_;
  std::vector<Acceptance> acceptances_;
  Spans store_outages_;
  std::vector<TrueTime> lost_stores_;
  TrueTime end_;
};

}  // namespace corvane::checker

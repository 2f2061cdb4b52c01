// Decides which packets are not owed: those that injected faults took from both networks, the sender or the receiver.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <tuple>
#include <vector>

#include "checker/check_context.hpp"
#include "checker/exemptions.hpp"
#include "media/cadence.hpp"
#include "show/tree.hpp"

namespace corvane::checker {

/// Some of one stream's packets at one receiver.
struct Delivery {
  NodeId receiver = 0;
  StreamId stream = 0;
  const media::Cadence& cadence;
  Span packets;
  Span time;                                ///< true, with room to spare on both sides of their stamps
  std::function<ShowTime(TrueTime)> clock;  ///< the receiver's sample clock

  /// Those stamped within `times`, or so shortly before that they had not fallen due `in_flight` later.
  Spans stamped_in(const Spans& times, Duration in_flight = {}) const;
};

class Excuses {
 public:
  explicit Excuses(const CheckContext& context) : context_(context) {}

  void hear(const ReportedStatus& testimony);
  void hear_routes(const ReportedStatus& testimony);
  void forget_before(TrueTime limit);

  /// When more has been learnt of its joins.
  void forget_paths_to(NodeId receiver);

  /// The packets of `delivery` that faults took, that its sender had no show time to send, or that its receiver was
  /// right to mute. All of a foreign stream's, because no witness saw any of them sent.
  Spans excused(const Delivery& delivery);

  /// Counts each of these gaps, which excused() or between_two_times() covers, under its exemption.
  void count_excused(const Delivery& delivery, Spans gaps);

  /// The packets of `delivery` that were sent while faults had its two ends on two times, or just after.
  Spans between_two_times(const Delivery& delivery) const;

  /// The packets of `delivery` all of whose samples are owed by another stream, which is the route's other source.
  Spans owed_by(StreamId other, const Delivery& delivery);

  /// Whether an end was renumbered just before `at`, with one path free of harm.
  bool only_renumbering_near(const Delivery& delivery, TrueTime at);

  /// In the receiver's count.
  Spans captured(const Delivery& delivery) const;

 private:
  template <class Kind>
  using Log = std::deque<std::pair<TrueTime, Kind>>;

  struct Path {
    std::vector<show::Hop> hops;
    Grounds outages;
    Spans blocked;  ///< where the records of dropped packets cannot be relied on
  };
  struct Paths {
    PerLeg<Path> legs;
    Grounds end_outages;  ///< which also take the packets that the receiver has in hand
  };

  /// `sender` names the cables of a box that has been in the sender's place.
  Grounds grounds(const Delivery& delivery, NodeId sender);
  Grounds taken_from(const Path& path, const Delivery& delivery, Duration crossing) const;
  const Paths& paths_of(const Delivery& delivery, NodeId sender);
  Spans packets_named(const evidence::Harmed& harmed, const Delivery& delivery) const;
  Spans pruned(const Path& path, const Delivery& delivery) const;
  Spans harmed_on(const Path& path, const Delivery& delivery) const;

  const CheckContext& context_;
  std::map<std::tuple<NodeId, PortId, StreamId>, Log<evidence::Harmed>> harmed_;
  std::map<StreamId, Log<evidence::Captured>> captured_;
  std::map<std::pair<NodeId, media::OutputId>, StreamId> playing_;
  std::map<StreamId, Log<NodeId>> leaves_;                       ///< on the kernel's bridges
  std::map<std::tuple<StreamId, NodeId, NodeId>, Paths> paths_;  ///< by receiver, then sender
};

}  // namespace corvane::checker

// Follows an operator's declarations that the missing voters are off: which voters still count, and whether it is true.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "checker/reach.hpp"
#include "checker/voter_seats.hpp"

namespace corvane::checker {

class Declarations {
 public:
  explicit Declarations(const CheckContext& context);

  /// Call at every change of `reach`, and at next_change().
  void update(const Reach& reach, TrueTime now);
  TrueTime next_change() const { return std::min(next_change_, seating_.next_change()); }

  /// By part: whether it holds most of the voters that count there.
  std::vector<bool> quorums(const Reach& reach, const Parts& parts) const;

  bool has_reached(NodeId node) const { return !informed_.empty() && informed_[node]; }

  /// By part: whether it also holds most of the show's deciding voters, or has the crew's word in place of them.
  std::vector<bool> sure_parts(const Reach& reach, const Parts& parts) const;

  /// True while a voter that may have been declared off has power, and some grandmaster cannot know that.
  bool is_false() const;

 private:
  struct Voter {
    NodeId node = 0;
    bool counts = true;     ///< it has had power since the declaration
    TrueTime heard_since;   ///< when another node first could hear it, since the declaration
    bool known = true;      ///< it could hear the order, or every grandmaster has since had time to hear that it is on
    bool hidden = false;    ///< it had power while it was not known and could not be heard
    bool settling = false;  ///< it is off, or joined to every grandmaster
    bool powered = false;
    TrueTime since;  ///< when `settling` or `powered` last changed
  };

  /// A spell in which a node's part lacked a grandmaster or a quorum. It lasts until both have been back for a while.
  struct Outage {
    TrueTime began = TrueTime::never();
    TrueTime ended = TrueTime::never();
  };

  void follow(Voter& voter, const Reach& reach, TrueTime now);
  void spread(const Reach& reach, TrueTime now);
  void lapse(const Reach& reach, TrueTime now);

  std::vector<bool> parts_with_a_forgetful_start(const Reach& reach, TrueTime now) const;

  const show::Show& show_;
  const History& history_;
  VoterSeats seating_;
  std::multimap<TrueTime, NodeId> pending_;
  std::vector<NodeId> grandmasters_;
  std::vector<Voter> voters_;
  std::vector<bool> informed_;  ///< by node: it has certainly heard the latest declaration. Empty before the first
  Parts parts_;                 ///< the sound ones, as they have been since `parts_since_`
  TrueTime parts_since_;
  TrueTime declared_at_;
  std::vector<Outage> outages_;  ///< by node
  TrueTime next_change_ = TrueTime::never();
};

}  // namespace corvane::checker

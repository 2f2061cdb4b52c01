// Follows which voters' boxes surely have their votes, as spares come and applies add voters.
#pragma once

#include <optional>
#include <vector>

#include "checker/check_context.hpp"
#include "checker/reach.hpp"

namespace corvane::checker {

class VoterSeats {
 public:
  explicit VoterSeats(const CheckContext& context);

  /// Call at every change of `reach`, and at next_change(). `declared` is by node, or empty: it has heard a
  /// declare-off.
  void update(const Reach& reach, const std::vector<bool>& declared, TrueTime now);
  TrueTime next_change() const { return next_change_; }

  /// The first show's voters, and those that any apply of the run adds.
  std::vector<NodeId> voters() const;

  /// True if the box on this voter's cables has the vote, or is placed so that it must get it within moments.
  bool casts_a_vote(NodeId voter) const;

  /// False until an apply that adds this voter has been accepted.
  bool may_have_a_seat(NodeId voter) const;

  /// False while some leader may not yet count this added voter.
  bool surely_has_a_seat(NodeId voter) const;

  /// False if an apply has added this voter, in this run or in an earlier one.
  bool is_of_the_first_list(NodeId voter) const { return seat_of(voter).is_of_the_first_list; }

 private:
  struct Seat {
    NodeId node = 0;
    bool is_of_the_first_list = true;
    TrueTime added_at{};  ///< when the first apply that gives it a vote was accepted
    bool is_admitted = true;
    evidence::NameKey box = 0;  ///< on the node's cables
    bool is_held = true;        ///< by that box
    bool is_replaced = false;   ///< the latest apply gives the place to another box
    std::optional<TrueTime> can_take_since{};
    Spans with_other_voters{};
  };

  const Seat& seat_of(NodeId voter) const;
  void follow_box(Seat& seat, TrueTime now) const;
  bool can_take(const Seat& seat, const Reach& reach, bool is_declared, TrueTime now) const;

  const CheckContext& context_;
  std::vector<Seat> seats_;
  TrueTime now_;
  TrueTime next_change_ = TrueTime::never();
};

}  // namespace corvane::checker

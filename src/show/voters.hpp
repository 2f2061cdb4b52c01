// Which nodes vote in the clocks' election, and which failures would leave devices without a quorum.
#pragma once

#include <string>
#include <vector>

#include "base/result.hpp"
#include "show/show.hpp"

namespace corvane::show {

/// Sets `voter` and `seat` on every node. The result does not depend on the order of the show's lists.
void choose_voters(Show& show, Voters rule);

/// Sets `keeper` on every node, once the voters are chosen. Those that have it already stay keepers where they can.
void choose_keepers(Show& show);

/// A lock needs most of the first so many seats, besides most of all. They are fewer than all in a show that an earlier
/// build gave more voters, and in one with too many voters to keep their holders, unless every switch is ours.
std::uint16_t deciding_seats(const Show& show);

/// Fails for a file with more voters than a new show may have on real gear.
Result<> check_voters_of_real_show(const Show& file);

/// Whether an edit of a node puts another box in a voter's place.
inline bool gives_vote_to_spare(const Node& before, const Node& after) {
  return after.voter && after.box != before.box && !(before.box.empty() && after.box == before.name);
}

/// Something that can go wrong, with all else working.
struct Failure {
  std::string name;
  std::vector<NodeId> nodes;  ///< lose their power
  std::vector<LinkId> links;  ///< are cut
};

/// What one clock can still exchange time with.
struct TimeReach {
  NodeId part = 0;         ///< the same for all clocks that reach each other
  bool is_cabled = false;  ///< of a host: it has power and a working cable
  bool has_grandmaster = false;
  std::size_t voters = 0;
  bool is_sure = false;  ///< those include most of the deciding_seats()
};

/// By node.
std::vector<TimeReach> time_reach(const Show& show, const Failure& failure);

struct LockLoss {
  std::size_t powered = 0;   ///< devices that still have power and a working cable
  std::size_t unlocked = 0;  ///< those of them that do not reach a grandmaster and most of the voters
};

LockLoss lock_loss(const Show& show, const Failure& failure);

struct AssessedFailure {
  std::string name;
  LockLoss loss;
};

/// Tries the loss of each voter, grandmaster, network, zone, switch pair and trunk pair, and the likely combinations.
/// Returns the failures that cost a device its lock, worst first.
std::vector<AssessedFailure> failures_that_cost_the_lock(const Show& show);

}  // namespace corvane::show

// Withholds the votes of a reset's new voters until the old ones can no longer make a quorum without them.
#pragma once

#include <set>
#include <string>

#include "control/show/box_directory.hpp"
#include "control/show/register.hpp"

namespace corvane::control {

/// Notes in the receipt of a reset who has voted until now, if `next` has other voters. So any leader knows them.
void note_old_voters(const CompiledShow& show, const CompiledShow& next, const BoxDirectory& boxes,
                     proto::ShowReceipt& reset);

/// A split may come at any moment of a reset. The old voters beyond it lock for as long as most of them lack the reset.
/// So the new voters have no vote until half of the old ones have saved it. They play by it meanwhile.
class VoterHandover {
 public:
  VoterHandover(const CompiledShow& show, const BoxDirectory& boxes, const Register& shared)
      : show_(show), boxes_(boxes), register_(shared) {}

  /// True if one has just ended, by what `box` has reported.
  bool hear(const Box& box);

  /// An old voter that the running version's voters wait for. Empty if they may vote.
  std::string waits_for() const;

 private:
  bool have_enough_left(const proto::ShowReceipt& reset) const;
  bool has_reset(const Box& box, const proto::ShowReceipt& reset) const;
  bool has_left(const proto::OldVoter& voter, const proto::ShowReceipt& reset) const;

  const CompiledShow& show_;
  const BoxDirectory& boxes_;
  const Register& register_;
  std::set<RequestKey> ended_;  ///< the resets whose voters may have their votes already
};

}  // namespace corvane::control

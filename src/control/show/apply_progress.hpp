// Follows a committed apply at each of its receivers, until every one has saved and proved its part.
#pragma once

#include <map>
#include <string>

#include "control/outlet.hpp"
#include "control/show/apply_plan.hpp"

namespace corvane::control {

class ApplyProgress {
 public:
  /// A part that has once been through stays so.
  Progress of(const proto::ShowReceipt& apply, const proto::ApplyPart& part, const ApplyFacts& facts, Outlet& outlet);

 private:
  void prove(const proto::ShowReceipt& apply, const proto::ApplyPart& part, const ApplyFacts& facts,
             Progress& progress);
  bool is_sender_off(const media::Stream& stream, Uid receiver, const ApplyFacts& facts);

  std::map<Uid, Progress> ended_;
  std::map<std::pair<Uid, Life>, std::uint64_t> first_switched_;  ///< the sequence of the first status that said so
  std::map<std::pair<Uid, StreamId>, LocalTime> missing_since_;   ///< of foreign streams at spares
};

}  // namespace corvane::control

// When a real show's packets were not owed, by a record of all that was done to its machines.
#pragma once

#include <span>

#include "checker/field/account.hpp"
#include "checker/field/check.hpp"
#include "scenario/machines.hpp"

namespace corvane::checker::field {

/// It goes by the machines' times of day, which must agree to a fraction of a second.
class Allowances {
 public:
  /// `began` is the time of day from which the record may count.
  static Result<Allowances> load(const FaultRecord& record, std::span<const Account> accounts, TrueTime began);

  /// The route's packets that a fault took from its sender or its receiver, or from between them.
  Spans excused(const Account& receiver, const RouteAccount& route) const;

 private:
  struct Node {
    Spans absent;  ///< off, starting or paused
    show::MachineId home = 0;
  };

  struct Partition {
    Span time;
    std::vector<show::MachineId> beyond;
  };

  /// When a fault kept that network from bringing anything from one machine to the other.
  Spans severed(show::MachineId from, show::MachineId to, Leg leg) const;

  std::map<const Account*, Node> nodes_;
  std::map<StreamId, const Account*> senders_;
  std::vector<Partition> partitions_;
  std::map<show::MachineId, Spans> stopped_;  ///< off or paused, and so forwarding nothing
  PerLeg<std::map<show::MachineId, show::MachineId>> hubs_;
};

}  // namespace corvane::checker::field

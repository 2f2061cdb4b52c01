// One receiver as the leader has it: the mirror of its table, its mailbox, and the session that joins them to it.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "control/leader/status_link.hpp"
#include "control/plant.hpp"
#include "control/table/table.hpp"

namespace corvane::control {

class Mirror {
 public:
  /// In the present version of the show. One that this version has never had is marked removed.
  const Plant::Device& device() const;

  /// As the receiver last reported it.
  const Table& table() const;
  /// Whether the store holds table().
  bool is_saved() const;

  /// What the table will be once its mailbox has run. It may lack the closed receipts.
  const Table& outlook() const;

  /// The streams that it takes from the network now, and all that it is going to.
  std::set<StreamKey> streams() const;

  /// Its statuses: status(), reachable(), heard_since() and device_time().
  const StatusLink& link() const;

  /// Whether the receiver is attached to this leader and has reported, as far as is known. It may be out of reach.
  bool is_live() const;
  /// Whether that has been so since this leader began, and since it last took a version from the nodes.
  bool has_been_live() const;
};

using Mirrors = std::map<Uid, Mirror>;

}  // namespace corvane::control

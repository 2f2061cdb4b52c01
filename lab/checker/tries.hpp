// The tries of each request, and which of them a receiver has taken.
#pragma once

#include <map>
#include <optional>

#include "checker/rack.hpp"
#include "checker/tenure.hpp"

namespace corvane::checker {

class Tries {
 public:
  /// `now` is the replay's, which moves on.
  Tries(CheckContext& context, const std::map<NodeId, Rack>& racks, const TrueTime& now);

  bool has(evidence::NameKey id) const { return tries_.contains(id); }
  /// There must be one.
  const Request* first(evidence::NameKey id) const { return tries_.lower_bound(id)->second; }

  /// The latest try of a request that a controller has accepted by now, unless that is refused at this device.
  /// A store that finds itself behind forgets its tries.
  /// A version reaches a table ahead of any try that is read by it, so a try under a later one is not the one taken.
  const Request* taken(const Tenure& tenure, evidence::NameKey id, std::optional<std::int64_t> date = {}) const;
  /// Whether an earlier try of a recall had been answered without this device. A late copy must not bring it in.
  bool was_over(const Request& request, NodeId device) const;

 private:
  bool has_lost_its_receipt(const Tenure& tenure, const Request& request) const;

  CheckContext& context_;
  const std::map<NodeId, Rack>& racks_;
  const TrueTime& now_;
  std::multimap<evidence::NameKey, const Request*> tries_;
};

}  // namespace corvane::checker

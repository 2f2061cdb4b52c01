// Which of a leg's datagrams are for its media lanes.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "platform/joins.hpp"

namespace corvane::native {

/// The streams that a leg has joined. It never changes, but for the marks that the lanes leave for control.
class StreamJoins {
 public:
  struct Join {
    wire::Endpoint group;
    wire::Ipv4 source;
  };

  StreamJoins() = default;

  /// Takes those of `all` that are streams.
  explicit StreamJoins(const platform::Joins& all);

  const std::vector<Join>& list() const { return joins_; }

  /// For a lane. See platform::Joins::cover().
  bool cover(const wire::Datagram& datagram, wire::Ipv4 own_address) const;

  /// For control: visits each join for which something has come since the last call.
  template <class Visit>
  void take_heard(const Visit& visit) const {
    for (std::size_t each = 0; each < joins_.size(); ++each) {
      if (heard_[each].exchange(false, std::memory_order_relaxed)) visit(joins_[each]);
    }
  }

 private:
  bool hear(wire::Endpoint group, wire::Ipv4 source) const;

  std::vector<Join> joins_;
  boost::unordered_flat_map<platform::Joins::Key, std::uint32_t, platform::Joins::Hash> numbers_;
  mutable std::vector<std::atomic<bool>> heard_;
};

}  // namespace corvane::native

// Which of a leg's datagrams are for its media lanes.
#pragma once

#include <atomic>
#include <vector>

#include "base/forecast.hpp"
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

  /// Takes those of `all` that are streams, and what is sent to the leg's own address on `unicast_ports`.
  explicit StreamJoins(const platform::Joins& all, std::vector<std::uint16_t> unicast_ports = {});

  const std::vector<Join>& list() const { return joins_; }
  bool is_empty() const { return joins_.empty() && unicast_ports_.empty(); }

  /// For a lane. See platform::Joins::cover().
  bool cover(const wire::Datagram& datagram, wire::Ipv4 own_address) const;

  void forecast(Forecast& forecast) const {
    forecast.will_use(*this);
    forecast.will_read(slots_.data(), slots_.size() * sizeof(Slot));
  }

  /// For control: visits each join for which something has come since the last call.
  template <class Visit>
  void take_heard(const Visit& visit) const {
    for (const Slot& slot : slots_) {
      if (slot.heard.exchange(false, std::memory_order_relaxed)) visit(Join{{slot.group, slot.port}, slot.source});
    }
  }

 private:
  /// A library's map would take the lane through three cold pages for each packet.
  struct Slot {
    wire::Ipv4 group;  ///< none in an empty slot
    wire::Ipv4 source;
    std::uint16_t port = 0;
    mutable std::atomic<bool> heard = false;
  };

  std::size_t first_slot(wire::Ipv4 group) const;
  std::size_t next_slot(std::size_t slot) const { return (slot + 1) & (slots_.size() - 1); }

  std::vector<Join> joins_;
  std::vector<Slot> slots_ = std::vector<Slot>(1);  ///< a power of two, and half empty or more
  std::vector<std::uint16_t> unicast_ports_;
};

}  // namespace corvane::native

// A model of somebody else's boundary clock with its default settings: IEEE 1588's state decision and timers, no path
// trace, no fixed port roles, and no knowledge of our TLVs. Its servo is ideal.
#pragma once

#include <functional>
#include <vector>

#include "base/random.hpp"
#include "wire/ptp.hpp"

namespace corvane::timing {

using TrueTime = Instant<struct TrueBase>;

class StockSwitch {
 public:
  using Send = std::function<void(std::size_t port, const wire::ptp::Message&)>;

  /// `own_time` is what its clock reads until it has a master.
  StockSwitch(wire::ptp::Dataset dataset, std::int8_t log_announce, ShowTime own_time, Random random, Send send);

  std::size_t add_port();
  void receive(std::size_t port, const wire::ptp::Message& message, TrueTime now);
  void run(TrueTime now);

  std::uint64_t grandmaster() const { return best_.leader.identity; }
  ShowTime time(TrueTime now) const;

 private:
  enum class State : std::uint8_t { listening, pre_master, master, slave };

  struct Offer {
    wire::ptp::Dataset leader;
    int steps = 0;
    wire::ptp::PortIdentity sender;

    auto operator<=>(const Offer&) const = default;
  };

  struct Port {
    State state = State::listening;
    Offer offer;
    int announces = -1;  ///< heard in a row. The first from a new master is not counted
    TrueTime times_out;
    TrueTime qualifies;
    TrueTime announce_due;
    TrueTime sync_due;
    std::uint16_t sequence = 0;
  };

  void decide(TrueTime now);
  void steer(ShowTime master, TrueTime now);
  void send(std::size_t port, wire::ptp::Message message);
  TrueTime timeout_from(TrueTime now);

  Offer own_;
  Offer best_;
  std::int8_t log_announce_;
  Duration interval_;
  Random random_;
  Send send_;
  std::vector<Port> ports_;

  TrueTime set_at_;
  ShowTime set_to_;
  double rate_ = 0;
  bool has_master_ = false;
};

}  // namespace corvane::timing

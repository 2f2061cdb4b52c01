// The follower's side of the delay request-response mechanism: it matches up the four stamps (IEEE 1588 11.3).
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "timing/link.hpp"

namespace corvane::timing {

/// The parts may come in any order, twice, or never. The first copy of each counts.
class Requester {
 public:
  explicit Requester(Duration grace);

  Duration grace() const { return grace_; }

  /// Each is true when it completes a Sync, so that a Delay_Req should follow.
  bool sync_arrived(std::uint16_t sequence, LocalTime arrived, Duration correction);
  bool sync_left(std::uint16_t sequence, PeerTime left);

  /// Starts an exchange with the latest Sync. False when that Sync is too old, or has had its Delay_Req.
  bool request(std::uint16_t sequence, LocalTime now);

  /// Each gives the exchange that it completes.
  std::optional<Exchange> request_left(std::uint16_t sequence, LocalTime left);
  std::optional<Exchange> request_arrived(std::uint16_t sequence, PeerTime arrived);

  /// Drops every unfinished exchange, as the master is another one now.
  void reset();

 private:
  struct Sync {
    std::optional<std::uint16_t> sequence;
    std::optional<LocalTime> arrived;
    std::optional<PeerTime> left;
    Duration correction{};
  };
  struct Request {
    std::uint16_t sequence = 0;
    std::optional<Sync> sync;  ///< empty once it is finished
    std::optional<LocalTime> left;
    std::optional<PeerTime> arrived;
  };

  Sync& sync_slot(std::uint16_t sequence);
  bool complete(const Sync& sync);
  static std::optional<Exchange> complete(Request& request);

  Duration grace_;
  std::vector<Sync> syncs_;
  std::vector<Request> requests_;
  std::optional<Sync> latest_;
  std::size_t next_slot_ = 0;
  bool request_due_ = false;
};

}  // namespace corvane::timing

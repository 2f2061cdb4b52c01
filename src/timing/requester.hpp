// The follower's side of the delay request-response mechanism: it matches up the four stamps (IEEE 1588 11.3).
#pragma once

#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "timing/link.hpp"
#include "timing/signature.hpp"

namespace corvane::timing {

struct SyncArrival {
  std::uint16_t sequence = 0;
  SyncNonce nonce = 0;
  LocalTime at;
  Duration correction{};
};

/// What a Follow_Up reports, or a one-step Sync.
struct SyncDeparture {
  std::uint16_t sequence = 0;
  std::optional<SyncNonce> nonce;  ///< if it names one, no Sync with another is its own
  PeerTime at;

  bool is_of(const SyncArrival& sync) const { return sync.sequence == sequence && (!nonce || nonce == sync.nonce); }
};

/// The parts may come in any order, twice, or never. The first copy of each counts.
class Requester {
 public:
  explicit Requester(Duration grace);

  Duration grace() const { return grace_; }

  /// Each is true when it completes a Sync, so that a Delay_Req should follow.
  bool sync_arrived(const SyncArrival& arrival);
  bool sync_left(const SyncDeparture& departure, LocalTime now);

  /// The last Sync that was completed.
  const std::optional<TimedSync>& latest_sync() const { return latest_; }

  /// Starts an exchange with the latest Sync. False when that Sync is too old, or has had its Delay_Req.
  bool request(std::uint16_t sequence, LocalTime now);

  /// Each gives the exchange that it completes.
  std::optional<Exchange> request_left(std::uint16_t sequence, LocalTime left);
  std::optional<Exchange> request_arrived(std::uint16_t sequence, PeerTime arrived);

  /// Drops every unfinished exchange, as the master is another one now.
  void reset();

 private:
  struct Sync {
    SyncDeparture departure;
    bool has_arrived = false;
  };
  struct Request {
    std::uint16_t sequence = 0;
    std::optional<TimedSync> sync;  ///< empty once it is finished
    std::optional<LocalTime> left;
    std::optional<PeerTime> arrived;
  };

  bool is_stale(const SyncArrival& arrival, LocalTime now) const {
    return now - arrival.at > kLinkTimeout + 2 * grace_;
  }
  bool complete(Sync& sync, const SyncArrival& arrival);
  static std::optional<Exchange> complete(Request& request);

  Duration grace_;
  boost::circular_buffer<SyncArrival> arrivals_;  ///< any of which may be forged
  boost::circular_buffer<Sync> syncs_;            ///< those whose departure is known
  std::vector<Request> requests_;
  std::optional<TimedSync> latest_;
  PeerTime latest_left_;  ///< without what its own correctionField adds
  bool request_due_ = false;
};

}  // namespace corvane::timing

// Reads what senders' packets claim of the latency, and passes the claims on to control.
#pragma once

#include <array>
#include <boost/lockfree/spsc_queue.hpp>

#include "base/forecast.hpp"
#include "base/published.hpp"
#include "base/relaxed.hpp"
#include "media/latency.hpp"
#include "media/player_actions.hpp"

namespace corvane::media {

/// No change is set further ahead. One that seems to be was made before show time went back.
inline constexpr Duration kFurthestLatencyChange = 1s;

/// Safe in real time.
class LatencyListener {
 public:
  explicit LatencyListener(PlayerActions& actions) : actions_(actions) {}

  struct Heard {
    LatencyClaim claim;
    LocalTime at;
  };

  // For the engine.

  /// Whether a packet with no extension says only what is known already.
  bool is_agreed(std::uint16_t sequence_offset) const { return sequence_offset == agreed_offset_.get(); }

  /// Returns the latency that the others of this receiver's group may have for a packet with this claim and `stamp`.
  /// It is negative if they may have any.
  Duration hear(const LatencyClaim& claim, ShowTime stamp, LocalTime now);

  /// Whether a change that this device missed may have given it another latency of its own by that stamp.
  bool is_in_doubt(ShowTime stamp);

  void forecast(Forecast& forecast) const { forecast.will_read(&agreed_offset_); }

  // For control.

  template <class Visit>
  void take_claims(const Visit& visit) {
    claims_.consume_all([&](const Heard& heard) {
      last_taken_ = heard.claim;
      visit(heard);
    });
  }

  /// After each change of `tracker`, or of the latency that is `in_force`. It `is_settled` once no route has another.
  void follow(const LatencyTracker& tracker, Duration in_force, bool has_controller, bool is_settled);

 private:
  /// What no sender's claim overrules.
  struct OfDevice {
    std::optional<LatencyClaim> claim;
    ShowTime in_doubt_from = ShowTime::never();
  };

  Published<OfDevice> of_device_;
  Relaxed<std::uint16_t> agreed_offset_;
  Relaxed<Duration> files_latency_;  ///< while another file overrules it
  PlayerActions& actions_;
  std::optional<LatencyClaim> last_taken_;  ///< by control
  std::array<Heard, 4> passed_on_{};        ///< lately
  boost::lockfree::spsc_queue<Heard, boost::lockfree::capacity<16>> claims_;
};

}  // namespace corvane::media

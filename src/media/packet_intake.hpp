// A packet's way to the merge: it is opened, checked against its stream and its sender, and placed in time.
#pragma once

#include <utility>

#include "media/latency_listener.hpp"
#include "media/media_clock.hpp"
#include "media/patch_fence.hpp"
#include "media/subscription_index.hpp"

namespace corvane::media {

enum class Verdict : std::uint8_t { taken, malformed, unwanted };

/// What control has settled about the packets of every stream.
struct IntakeRules {
  TagKeys tag_keys;
  std::uint32_t plant_id = 0;  ///< the SSRCs of the show's own streams differ from ssrc_of() by these bits
  bool has_controller = true;  ///< if not, every sender goes by its file
};

/// Safe in real time.
class PacketIntake {
 public:
  PacketIntake(const MediaClock& clock, const SubscriptionIndex& index, PatchFence& fence, PlayerActions& actions)
      : clock_(clock), index_(index), fence_(fence), actions_(actions), latency_(actions) {}

  void swap_rules(IntakeRules& rules) { std::swap(rules_, rules); }
  LatencyListener& latency_listener() { return latency_; }

  void foresee(std::span<const Bytes> payloads) { digests_.foresee(payloads); }
  Verdict on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived);

  void forecast(Forecast& forecast) const {
    forecast.will_read(this, &digests_);
    latency_.forecast(forecast);
  }

 private:
  Verdict take(Subscription& subscription, Leg leg, const wire::Datagram& datagram, LocalTime arrived);
  Verdict take_foreign(Subscription& subscription, Leg leg, const wire::Datagram& datagram, LocalTime arrived);
  std::optional<Verdict> take_again(Subscription& subscription, Leg leg, const wire::Datagram& datagram,
                                    LocalTime arrived);
  bool is_trusted(Subscription& subscription, const Copy& copy, PacketNumber sent, std::uint32_t digest,
                  LocalTime arrived);
  Duration hear_latency(Bytes extension, std::uint16_t sequence_offset, ShowTime stamp);
  bool may_share_founding(FoundingWatch& watch, const Renumbering& sender, std::uint16_t sequence,
                          Duration shift) const;
  Verdict refuse(Subscription& subscription, Bytes packet, LocalTime arrived) const;
  void offer(Subscription& subscription, const Copy& copy, LocalTime arrived);

  const MediaClock& clock_;
  const SubscriptionIndex& index_;
  PatchFence& fence_;
  PlayerActions& actions_;
  IntakeRules rules_;
  BodyDigests digests_;
  LatencyListener latency_;
};

}  // namespace corvane::media

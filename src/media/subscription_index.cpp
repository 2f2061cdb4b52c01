#include "media/subscription_index.hpp"

#include <algorithm>
#include <utility>

#include "base/prefetch.hpp"

namespace corvane::media {

SubscriptionIndex::SubscriptionIndex(std::vector<Subscription*> subscriptions)
    : subscriptions_(std::move(subscriptions)) {
  for (Subscription* subscription : subscriptions_) {
    longest_packet_ = std::max(longest_packet_, subscription->packetiser.largest_packet());
    for (const Leg leg : kLegs) {
      const Flow& flow = subscription->stream.flows[leg];
      memberships_.push_back({key_of(leg, flow.group), flow.source, subscription});
    }
  }
  std::ranges::sort(memberships_, {}, &Membership::key);
}

// Nearly every stream has a packet each millisecond, and by then the cache has lost it. A packet would wait for its
// subscription, and then for its slot and its route. Here each of those waits is shared by all the streams.
void SubscriptionIndex::prefetch() const {
  constexpr std::size_t kReadByAPacket = 192;
  corvane::prefetch(memberships_.data(), memberships_.size() * sizeof(Membership));
  for (const Subscription* subscription : subscriptions_)
    corvane::prefetch(subscription, sizeof(Subscription) - sizeof(Stream) - sizeof(Cadence) - sizeof(Merge::Run));
  for (Subscription* subscription : subscriptions_) {
    MergedStream& stream = subscription->merged;
    if (stream.playouts().empty()) continue;
    stream.merge().prefetch();
    corvane::prefetch(&stream.playouts().front(), kReadByAPacket);
  }
}

void SubscriptionIndex::forecast(Forecast& forecast, bool sweeps) const {
  if (subscriptions_.empty()) return;
  forecast_digest(forecast, longest_packet_);
  forecast.will_read(memberships_.data(), memberships_.size() * sizeof(Membership));
  forecast.will_read(subscriptions_.data(), subscriptions_.size() * sizeof(void*));
  for (const Subscription* subscription : subscriptions_) {
    if (forecast.is_full()) return;
    forecast.will_use(*subscription, sizeof(Subscription) - sizeof(Stream));
    if (subscription->lanes) forecast.will_read(&subscription->lanes->reach, &subscription->lanes->shift);
    if (subscription->sources) subscription->sources->forecast(forecast);
    subscription->firsts.forecast(forecast);
    subscription->copies.forecast(forecast, subscription->merged.newest() + 1);
    subscription->merged.forecast(forecast, sweeps);
  }
}

}  // namespace corvane::media

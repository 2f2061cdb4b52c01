// The streams that a Receiver has joined, and what it tells the player about them.
#include <algorithm>

#include "media/description.hpp"
#include "media/receiver.hpp"

namespace corvane::media {
namespace {

template <class Streams>
auto* find_stream(Streams& joined, const Stream& wanted) {
  const auto [first, end] = joined.equal_range(wanted.id);
  const auto found = std::find_if(first, end, [&](const auto& it) { return it.second.subscription->stream == wanted; });
  return found == end ? nullptr : &found->second;
}

std::optional<LocalTime> if_ever(const Relaxed<LocalTime>& heard) {
  const LocalTime time = heard.get();
  return time == LocalTime::never() ? std::nullopt : std::optional(time);
}

}  // namespace

Receiver::Joined& Receiver::subscribe(const Stream& stream) {
  if (Joined* found = find_stream(joined_, stream)) return *found;
  Joined& joined =
      joined_.emplace(stream.id, Joined{std::make_shared<Subscription>(stream, latency_), latency_})->second;
  is_index_stale_ = true;
  if (standby_ != nullptr)
    joined.subscription->lanes = std::make_unique<Subscription::Lanes>(stream, joined.subscription->packetiser);
  actions_.join(stream);
  return joined;
}

void Receiver::leave_unused() {
  std::vector<Joined> dropped;
  for (auto each = joined_.begin(); each != joined_.end();) {
    Joined& joined = each->second;
    if (joined.is_prepared || joined.routes > 0) {
      ++each;
      continue;
    }
    actions_.leave(joined.subscription->stream);
    dropped.push_back(std::move(joined));
    each = joined_.erase(each);
  }
  publish_index(std::move(dropped));
  publish();
}

/// The step keeps the `dropped` streams until the player has the new index.
void Receiver::publish_index(std::vector<Joined> dropped) {
  if (is_index_stale_) actions_.streams_joined();
  if (!std::exchange(is_index_stale_, false) && dropped.empty()) return;
  std::vector<Subscription*> subscriptions;
  subscriptions.reserve(joined_.size());
  for (const auto& [id, joined] : joined_) subscriptions.push_back(joined.subscription.get());
  player_.steps_.add([this, index = SubscriptionIndex(std::move(subscriptions)), kept = std::move(dropped)]() mutable {
    std::swap(player_.index_, index);
    player_.sweeper_.start_round_again();
  });
}

void Receiver::publish_rules() {
  publish_plan();
  player_.steps_.add([this, rules = rules_]() mutable { player_.intake_.swap_rules(rules); });
  publish();
}

void Receiver::set_tag_keys(const TagKeys& keys) {
  rules_.tag_keys = keys;
  publish_rules();
}

void Receiver::set_plant_id(std::uint32_t plant_id) {
  rules_.plant_id = plant_id;
  publish_rules();
}

void Receiver::set_has_controller(bool has_controller) {
  rules_.has_controller = has_controller;
  publish_rules();
}

void Receiver::on_announcement(const wire::Datagram& datagram) {
  for (const auto& [id, joined] : joined_) {
    Subscription* subscription = joined.subscription.get();
    const std::optional<std::uint32_t> offset = announced_offset(subscription->stream, datagram.payload);
    if (!offset) continue;
    player_.steps_.add([subscription, offset, announcer = datagram.source.address] {
      subscription->repacketiser->clock().hear_announced(*offset, subscription->sources->has_address(announcer));
    });
  }
  publish();
}

const Subscription* Receiver::subscription_to(const Stream& stream) const {
  const Joined* found = find_stream(joined_, stream);
  return found ? found->subscription.get() : nullptr;
}

std::optional<LocalTime> Receiver::last_arrival(const Stream& stream, Leg leg) const {
  const Subscription* subscription = subscription_to(stream);
  return subscription ? if_ever(subscription->heard.arrival[leg]) : std::nullopt;
}

std::optional<LocalTime> Receiver::steady_since(const Stream& stream, Leg leg) const {
  std::atomic_thread_fence(std::memory_order_acquire);
  const Subscription* subscription = subscription_to(stream);
  return subscription ? if_ever(subscription->heard.steady_since[leg]) : std::nullopt;
}

bool Receiver::has_same_last_packet(const Stream& stream) const {
  const Subscription* subscription = stream.dialect ? subscription_to(stream) : nullptr;
  return subscription && subscription->heard.has_same_last_packet.get();
}

std::optional<LocalTime> Receiver::last_refusal(const Stream& stream) const {
  const Subscription* subscription = subscription_to(stream);
  return subscription ? if_ever(subscription->heard.refusal) : std::nullopt;
}

std::vector<FeedClock> Receiver::wrong_clocks(LocalTime now) const {
  std::vector<FeedClock> found;
  for (auto each = joined_.lower_bound(kForeignBit); each != joined_.end(); ++each) {
    const Subscription::Heard& heard = each->second.subscription->heard;
    if (const auto at = if_ever(heard.wrong_clock); at && now - *at < DriftWatch::kWindow)
      found.push_back({each->first, heard.behind.get(), heard.drift.get(), heard.is_unplayable.get()});
  }
  return found;
}

}  // namespace corvane::media

// What a Receiver compiles for a second lane.
#include <algorithm>

#include "media/receiver.hpp"

namespace corvane::media {

namespace {

std::int64_t fire_offset(const PatchedRoute& route) {
  return Cadence(route.route.stream.format).playout_offset(route.latency) + route.route.delay_samples;
}

}  // namespace

void Receiver::note_tail(const Patched& removed) {
  const Route& route = removed.route->route;
  const Tail tail{removed.removed, fire_offset(*removed.route)};
  const SampleTime long_ago = now_ ? sample_at(*now_ - 2 * kLongestLatency) : SampleTime{};
  for (std::vector<Tail>& tails : std::span(tails_).subspan(route.output, route.channels)) {
    std::erase_if(tails, [&](const Tail& old) { return old.offset <= tail.offset || end_of(old) < long_ago; });
    tails.push_back(tail);
  }
}

void Receiver::share_with_standby(Patched& added) {
  PatchedRoute& route = *added.route;
  const std::int64_t offset = fire_offset(route);
  const SampleTime soonest = std::max(added.added->wanted, now_ ? sample_at(*now_ - latency_) : SampleTime{});
  for (std::uint16_t channel = 0; channel < route.route.channels; ++channel) {
    PlannedPart part{route.route, tails_[route.route.output + channel]};
    std::erase_if(part.tails, [&](const Tail& it) { return it.offset <= offset || end_of(it) <= soonest + offset; });
    if (!route.planned.empty() && route.planned.back().tails == part.tails) {
      ++route.planned.back().route.channels;
      continue;
    }
    part.route.first_channel += channel;
    part.route.output += channel;
    part.route.channels = 1;
    route.planned.push_back(std::move(part));
  }
  route.keep_claims(latency_);
}

void Receiver::publish_plan() {
  if (standby_ == nullptr) return;
  while (recent_patches_.size() > 1 && recent_patches_[1]->chosen()) recent_patches_.erase(recent_patches_.begin());
  StandbyPlan plan;
  plan.patches = recent_patches_;
  plan.tag_keys = rules_.tag_keys;
  plan.plant_id = rules_.plant_id;
  std::vector<Subscription*> subscriptions;
  for (const auto& [id, joined] : joined_) {
    subscriptions.push_back(joined.subscription.get());
    plan.streams[subscriptions.back()] = {joined.subscription, joined.groups};
  }
  const auto add = [&](const Patched& patched) {
    if (patched.joined == nullptr) return;
    StandbyPlan::Joined& stream = plan.streams[patched.joined->subscription.get()];
    (patched.route->is_grouped ? stream.grouped_routes : stream.other_routes).push_back(patched);
  };
  std::ranges::for_each(removed_, add);
  for (const auto& [output, patched] : routes_) add(patched);
  plan.index = SubscriptionIndex(std::move(subscriptions));
  standby_->publish(std::move(plan));
}

}  // namespace corvane::media

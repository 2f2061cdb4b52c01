// What a Receiver compiles for a second lane.
#include <algorithm>

#include "media/receiver.hpp"

namespace corvane::media {

void Receiver::share_with_standby(Patched& added) {
  const Route& route = added.route->route;
  const Cadence cadence(route.stream.format);
  const std::int64_t offset = cadence.playout_offset(latency_) + route.delay_samples;
  longest_offsets_.resize(outputs_);
  added.begins_whole = true;
  for (std::int64_t& longest : std::span(longest_offsets_).subspan(route.output, route.channels)) {
    added.begins_whole &= longest <= offset;
    longest = std::max(longest, offset);
  }
  added.route->keep_claims(latency_);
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

// How a Receiver makes a group of each stream's routes.
#include <algorithm>

#include "media/receiver.hpp"

namespace corvane::media {

/// A route that is alone with its stream gains nothing by a group, and would pay for a second claim.
void Receiver::choose_grouped(std::span<Patched* const> added) {
  if (!player_actions_.takes_groups()) return;
  const auto may_be_grouped = [](const PatchedRoute& route) {
    return route.pair == nullptr && std::holds_alternative<AudioFormat>(route.route.stream.format);
  };
  std::map<const Joined*, int> counts;
  for (const auto& [output, patched] : routes_) counts[patched.joined] += may_be_grouped(*patched.route) ? 1 : 0;
  for (Patched* patched : added) {
    Joined& joined = *patched->joined;
    patched->route->is_grouped = may_be_grouped(*patched->route) && counts[&joined] > 1;
    if (!patched->route->is_grouped || standby_ == nullptr) continue;
    if (!joined.group_claims)
      joined.group_claims = std::make_shared<Claims>(claims_to_keep(patched->route->route.stream, kLongestLatency));
    patched->route->group_claims = joined.group_claims;
  }
}

/// Adds the step that follows a patch's routes. It keeps the groups that the engine has until that patch begins.
void Receiver::regroup(const std::shared_ptr<PatchHeader>& patch) {
  struct Made {
    std::shared_ptr<RouteGroup> group;
    PatchedRoute* first = nullptr;
    std::shared_ptr<RouteGroup> dropped;
  };
  std::map<Subscription*, Made> made;
  for (Subscription* subscription : patch->changed) made[subscription];
  for (const auto& [output, patched] : routes_) {
    const auto found = patched.route->is_grouped ? made.find(patched.joined->subscription.get()) : made.end();
    if (found == made.end()) continue;
    const Route& route = patched.route->route;
    Made& own = found->second;
    if (!own.group) own.group = std::make_shared<RouteGroup>();
    own.group->members.push_back(
        {output, route.channels, route.first_channel, route.delay_samples, &patched.route->meter});
    if (own.first == nullptr || route.delay_samples < own.first->route.delay_samples) own.first = patched.route.get();
  }
  for (auto& [id, joined] : joined_) {
    const auto found = made.find(joined.subscription.get());
    if (found == made.end()) continue;
    auto& [group, first, dropped] = found->second;
    dropped = std::exchange(joined.groups.previous, std::exchange(joined.groups.current, group));
    joined.groups.patch = patch;
    if (group) {
      group->first = first->route;
      group->latency = first->latency;
      group->claims = joined.group_claims;
      for (RouteGroup::Member& member : group->members) member.later_by -= group->first.delay_samples;
    } else if (!dropped) {
      made.erase(found);
    }
  }
  if (made.empty()) return;
  player_.steps_.add([&patcher = player_.patcher_, made = std::move(made)] {
    for (const auto& [subscription, own] : made) {
      const PacketNumber from = subscription->packetiser.cadence().first_from(patcher.stamp());
      if (own.group) subscription->merged.groups().begin(*own.group, own.first->parts.front(), from);
    }
  });
}

}  // namespace corvane::media

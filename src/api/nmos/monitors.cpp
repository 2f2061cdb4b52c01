#include "api/nmos/monitors.hpp"

namespace corvane::api::nmos {
namespace {

using control::Standing;

constexpr Duration kReportingDelay = 3s;
constexpr const char* kHealthWords[] = {"Healthy", "PartiallyHealthy", "Unhealthy"};
constexpr const char* kLinkWords[] = {"AllUp", "SomeDown", "AllDown"};

std::uint64_t missed(const media::RouteStats& stats) {
  return stats.legs.red.lost + stats.legs.red.late + stats.legs.blue.lost + stats.legs.blue.late;
}

media::RouteStats stats_of(const control::ListedDevice& device, const media::Route& route) {
  if (device.health) {
    for (const media::RouteStats& stats : device.health->routes) {
      if (stats.output == route.output && stats.stream == route.selected().id) return stats;
    }
  }
  return {route.output, route.selected().id};
}

Json counters(const media::RouteStats& stats, std::uint64_t media::LegStats::*count) {
  Json legs = Json::array();
  for (const Leg leg : kLegs) legs.push_back({{"name", name(leg)}, {"value", stats.legs[leg].*count}});
  return legs;
}

}  // namespace

void Monitors::Status::observe(Level seen, Duration now) {
  if (seen < level && now < confirmed + kReportingDelay) return;
  transitions += seen > level;
  level = seen;
  confirmed = now;
}

void Monitors::observe(const std::vector<control::ListedDevice>& devices, Duration now) {
  for (const control::ListedDevice& listed : devices) observe(listed, devices_[listed.node], now);
}

void Monitors::observe(const control::ListedDevice& listed, Device& device, Duration now) {
  const bool heard = listed.health && (listed.reachable.red || listed.reachable.blue);
  device.link.observe(heard ? Level(!listed.health->carrier.red + !listed.health->carrier.blue) : Level::unhealthy,
                      now);

  const timing::ClockStatus clock = heard ? listed.health->clock : timing::ClockStatus{};
  const bool same_source = std::exchange(device.grandmaster, clock.grandmaster) == clock.grandmaster;
  const Level in_step =
      clock.state == timing::LockState::locked && same_source ? Level::healthy : Level::partially_healthy;
  device.sync.observe(clock.state == timing::LockState::unlocked ? Level::unhealthy : in_step, now);

  std::map<media::OutputId, Route> before = std::exchange(device.routes, {});
  for (const control::ListedRoute& each : listed.routes) {
    const auto known = before.find(each.route.output);
    Route& route = device.routes[each.route.output];
    if (known != before.end() && known->second.stats.stream == each.route.selected().id)
      route = std::move(known->second);
    observe(each, stats_of(listed, each.route), route, now);
  }
}

void Monitors::observe(const control::ListedRoute& listed, const media::RouteStats& stats, Route& route, Duration now) {
  const Standing standing = listed.standing;
  const bool absent = standing == Standing::silent || standing == Standing::unconfirmed ||
                      (standing == Standing::pending && stats.played == 0);
  const bool whole = standing == Standing::acknowledged && missed(stats) <= missed(route.stats);
  const Level arriving = whole ? Level::healthy : Level::partially_healthy;
  route.connection.observe(absent || stats.gaps > route.stats.gaps ? Level::unhealthy : arriving, now);
  const Level decoding = stats.damaged_frames > route.stats.damaged_frames ? Level::partially_healthy : Level::healthy;
  route.stream.observe(absent ? Level::unhealthy : decoding, now);
  route.stats = stats;
  route.standing = standing;
  route.reason = listed.reason;
}

Json Monitors::view(const Terminal& terminal) const {
  Json view = {{"overallStatus", "Inactive"}};
  Level worst = Level::healthy;
  const auto tell = [&](const std::string& key, const Status& status, const char* const* words) {
    view[key] = words[static_cast<int>(status.level)];
    view[key + "TransitionCounter"] = status.transitions;
    worst = std::max(worst, status.level);
  };
  const auto known = devices_.find(terminal.node);
  if (known == devices_.end()) return view;
  const Device& device = known->second;
  tell("linkStatus", device.link, kLinkWords);
  tell("externalSynchronizationStatus", device.sync, kHealthWords);
  if (terminal.kind == Kind::receiver) {
    view["connectionStatus"] = view["streamStatus"] = "Inactive";
    const auto found = device.routes.find(terminal.index);
    if (found == device.routes.end()) return view;
    const Route& route = found->second;
    tell("connectionStatus", route.connection, kHealthWords);
    tell("streamStatus", route.stream, kHealthWords);
    view.update({{"connectionStatusMessage", route.reason.empty() ? Json() : Json(route.reason)},
                 {"standing", name(route.standing)},
                 {"lostPacketCounters", counters(route.stats, &media::LegStats::lost)},
                 {"latePacketCounters", counters(route.stats, &media::LegStats::late)}});
  }
  view["overallStatus"] = kHealthWords[static_cast<int>(worst)];
  return view;
}

}  // namespace corvane::api::nmos

#include "show/budget.hpp"

#include <algorithm>

#include "control/plant.hpp"
#include "media/sample_time.hpp"
#include "show/backups.hpp"
#include "show/traffic.hpp"

namespace corvane::show {
namespace {

constexpr double kMostSecondsPerMetre = 5e-9;

Budget transit(const Show& show, const std::vector<Hop>& path, const std::vector<LinkLoad>& loads) {
  Budget budget{.hops = path.size()};
  for (const Hop hop : path) {
    const Link& link = show.links[hop.link];
    const auto bytes = static_cast<double>(loads[hop.link][hop.direction].audio_bytes);
    budget.cable += cable_time(link);
    budget.queueing += control::queueing_time(bytes, static_cast<double>(link.bits_per_second));
  }
  return budget;
}

}  // namespace

Duration cable_time(const Link& link) {
  return from_seconds(link.length_m * kMostSecondsPerMetre) + std::chrono::abs(link.asymmetry);
}

Duration packet_time(const Show& show) {
  std::int64_t samples = 0;
  for (const Stream& stream : show.streams) {
    const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format);
    if (audio) samples = std::max<std::int64_t>(samples, audio->samples_per_packet);
  }
  return samples == 0 ? 1ms : Duration{media::time_of({samples}).ns};
}

Budget latency_budget(const Show& show) {
  const std::vector<LinkLoad> loads = link_loads(show, show.routes);
  Budget worst;
  const std::vector<Route> routes = routes_and_backups(show);
  for (std::size_t index = 0; index < routes.size(); ++index) {
    const Route& route = routes[index];
    if (!std::holds_alternative<media::AudioFormat>(route.media.stream.format)) continue;
    for (const Leg leg : kLegs) {
      const NodeId sender = show.streams[route.media.stream.id].sender;
      const Budget budget = transit(show, path_between(show, sender, route.receiver, leg), loads);
      if (budget.needed() <= worst.needed()) continue;
      worst = budget;
      worst.route = index;
      worst.network = leg;
    }
  }
  worst.packet = packet_time(show);
  worst.skew = show.skew_window;
  return worst;
}

}  // namespace corvane::show

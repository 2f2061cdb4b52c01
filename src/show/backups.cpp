#include "show/backups.hpp"

namespace corvane::show {

std::vector<Route> backup_routes(const Show& show, bool foreign) {
  std::vector<Route> routes;
  const auto add = [&](const Route& route) {
    const media::Route& it = route.media;
    if (!it.backup || media::is_foreign(it.backup->stream.id) != foreign) return;
    routes.push_back({route.receiver,
                      {it.backup->stream, it.backup->first_channel, it.channels, it.output, it.delay_samples},
                      route.foreign_backup});
  };
  for (const Route& route : show.routes) add(route);
  for (const ForeignRoute& each : show.foreign_routes) add(each.route);
  return routes;
}

std::vector<Route> routes_and_backups(const Show& show) {
  std::vector<Route> routes = backup_routes(show);
  routes.insert(routes.begin(), show.routes.begin(), show.routes.end());
  return routes;
}

std::string backup_name(const Show& show, const Route& route) {
  const std::optional<media::Backup>& backup = route.media.backup;
  return backup && !media::is_foreign(backup->stream.id) ? show.name_of(backup->stream.id) : route.foreign_backup;
}

void describe_routed_streams(Show& show) {
  for_each_routed_stream(show, [&](media::Stream& stream) { stream = show.streams.at(stream.id).media; });
}

}  // namespace corvane::show

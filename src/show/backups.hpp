// The backup sources of a show's routes. They are received all the time, so whatever counts traffic counts them too.
#pragma once

#include <vector>

#include "show/show.hpp"

namespace corvane::show {

/// Each backup as a route of its own, from the show's own streams or from foreign ones.
std::vector<Route> backup_routes(const Show& show, bool foreign = false);

/// The show's routes, and then backup_routes().
std::vector<Route> routes_and_backups(const Show& show);

/// Empty if it has none.
std::string backup_name(const Show& show, const Route& route);

/// Calls `visit` with each of the show's own streams that a route names, as its first source or as its backup.
void for_each_routed_stream(auto& show, const auto& visit) {
  const auto visit_backup = [&](auto& route) {
    if (route.backup && !media::is_foreign(route.backup->stream.id)) visit(route.backup->stream);
  };
  for (auto& route : show.routes) {
    visit(route.media.stream);
    visit_backup(route.media);
  }
  for (auto& foreign : show.foreign_routes) visit_backup(foreign.route.media);
}

/// Describes those streams afresh, by their ids.
void describe_routed_streams(Show& show);

}  // namespace corvane::show

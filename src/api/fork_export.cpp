#include "api/fork_export.hpp"

#include "show/document.hpp"
#include "show/export.hpp"

namespace corvane::api {
namespace {

std::optional<control::Source> source_of(StreamId id, const control::Fork& fork, const show::Show& side) {
  if (fork.foreign.contains(id)) return fork.foreign.at(id);
  if (id >= side.streams.size() || side.streams[id].removed) return std::nullopt;
  return control::Source{side.streams[id].name, side.streams[id].media};
}

/// False if it is left out, or its backup is.
bool add_route(NodeId receiver, const control::Feed& feed, const control::Fork& fork, show::Show& side) {
  const std::optional<control::Source> first = source_of(feed.stream, fork, side);
  if (!first) return false;
  show::Route route{receiver, route_of(feed, first->stream)};
  const auto backup = feed.backup ? source_of(feed.backup->stream, fork, side) : std::nullopt;
  if (backup) {
    route.media.backup = {backup->stream, feed.backup.value().first_channel};
    route.foreign_backup = backup->name;
  }
  first->stream.dialect ? side.foreign_routes.push_back({first->name, route}) : side.routes.push_back(route);
  return backup || !feed.backup;
}

}  // namespace

Result<std::string> export_of(const control::Fork& fork) {
  return show::from_document(fork.show.document).map([&](show::Show side) {
    side.latency = side.written_latency.value_or(side.latency);
    const auto is_known = [&](const show::Route& it) { return fork.playing.contains(side.nodes[it.receiver].uid); };
    std::erase_if(side.routes, is_known);
    std::erase_if(side.foreign_routes, [&](const show::ForeignRoute& it) { return is_known(it.route); });
    std::string doubts;
    for (NodeId id = 0; id < side.nodes.size(); ++id) {
      const show::Node& node = side.nodes[id];
      if (node.removed || node.outputs == 0) continue;
      if (!fork.playing.contains(node.uid)) {
        doubts += fmt::format("# {} was not heard playing on this side: these are its file's routes.\n", node.name);
        continue;
      }
      for (const control::Feed& feed : fork.playing.at(node.uid)) {
        if (!add_route(id, feed, fork, side))
          doubts +=
              fmt::format("# {}:{} had a foreign stream that is not known here.\n", node.name, feed.outputs.first + 1);
      }
    }
    return doubts + to_toml_for_crew(side);
  });
}

}  // namespace corvane::api

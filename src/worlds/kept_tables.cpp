#include "worlds/kept_tables.hpp"

#include <fstream>
#include <iterator>

#include "evidence/stream_numbers.hpp"
#include "nodes/managed_host.hpp"
#include "platform/disk_log.hpp"
#include "routing/agent.hpp"
#include "worlds/show_records.hpp"

namespace corvane::worlds {
namespace {

std::optional<routing::Table> table_on(const std::filesystem::path& disk, Uid show, Uid node) {
  std::error_code unreadable;
  if (!std::filesystem::is_regular_file(disk, unreadable)) return std::nullopt;
  std::ifstream file(disk, std::ios::binary);
  const Blob log{std::istreambuf_iterator<char>(file), {}};
  return routing::Agent::stored_table(platform::replay_log(log).contents,
                                      nodes::ManagedHost::routes_prefix(show, node));
}

}  // namespace

void write_kept_tables(const show::Show& hardware, const std::filesystem::path& disks, evidence::Sink& evidence) {
  const evidence::StreamNumbers numbers(hardware);
  for (NodeId id = 0; id < hardware.nodes.size(); ++id) {
    const show::Node& node = hardware.nodes[id];
    if (node.role != show::Role::device) continue;
    const std::optional<routing::Table> table = table_on(disks / (node.name + ".disk"), hardware.uid, node.uid);
    if (!table) continue;
    const auto write = [&](const evidence::KeptTable& head, const routing::Feeds& feeds) {
      evidence.write({{}, head});
      for (const routing::Feed& feed : feeds) {
        const media::Route route = route_of(feed, table->source(feed.stream).stream);
        evidence.write({{},
                        evidence::KeptRoute{route.output, route.channels, numbers.of(route.stream), route.first_channel,
                                            route.delay_samples}});
      }
    };
    // A change for the earliest safe sample switched long ago. One for a given time may have.
    routing::Feeds switched = table->feeds;
    for (const routing::Cue& cue : table->cues) {
      if (!cue.scheduled) switched = table->feeds_at(cue.at);
    }
    write({id}, switched);
    for (const routing::Cue& cue : table->cues) {
      if (cue.scheduled) write({.receiver = id, .armed = true}, table->feeds_at(cue.at));
    }
    for (const routing::Share& share : table->shares) write({id, key_of(share.scene)}, share.feeds);
  }
}

}  // namespace corvane::worlds

#include "worlds/kept_tables.hpp"

#include <fstream>
#include <iterator>
#include <set>

#include "evidence/stream_numbers.hpp"
#include "nodes/managed_host.hpp"
#include "platform/disk_log.hpp"
#include "routing/agent.hpp"
#include "routing/ledger.hpp"
#include "routing/show_server.hpp"
#include "routing/stored.hpp"
#include "show/document.hpp"
#include "worlds/routing_settings.hpp"
#include "worlds/show_records.hpp"

namespace corvane::worlds {
namespace {

Contents contents_of(const std::filesystem::path& disk) {
  std::error_code unreadable;
  if (!std::filesystem::is_regular_file(disk, unreadable)) return {};
  std::ifstream file(disk, std::ios::binary);
  const Blob log{std::istreambuf_iterator<char>(file), {}};
  return platform::replay_log(log).contents;
}

std::optional<routing::StoredShow> show_in_store(const Contents& store, Uid show) {
  const auto found = store.find(routing::ShowServer::kStoreKey);
  if (found == store.end()) return std::nullopt;
  auto stored = routing::from_stored<routing::StoredShow>(found->second);
  return stored && stored->uid == show ? stored : std::nullopt;
}

/// Show time can go back, so a later table must also have a request that the other lacks.
bool is_later(const routing::Table& table, const routing::Table& other) {
  return table.version > other.version && !table.recent.empty() &&
         std::ranges::count(other.recent, table.recent.back()) == 0 &&
         (table.feeds != other.feeds ||
          !std::ranges::equal(table.cues, other.cues, {}, &routing::Cue::request, &routing::Cue::request) ||
          !std::ranges::equal(table.shares, other.shares, {}, &routing::Share::feeds, &routing::Share::feeds));
}

void write_table(NodeId id, const routing::Table& table, const std::vector<routing::RequestKey>& fired, bool from_store,
                 const evidence::StreamNumbers& numbers, evidence::Sink& evidence) {
  const auto write = [&](const evidence::KeptTable& head, const routing::Feeds& feeds) {
    evidence.write({{}, head});
    for (const routing::Feed& feed : feeds) {
      const media::Route route = route_of(feed, table.source(feed.stream).stream);
      evidence.write({{},
                      evidence::KeptRoute{route.output, route.channels, numbers.of(route.stream), route.first_channel,
                                          route.delay_samples}});
    }
  };
  // A change for the earliest safe sample switched long ago. The disk remembers those for a given time that did.
  routing::Feeds live = table.feeds;
  media::SampleTime switched;
  std::set<media::SampleTime> armed;
  for (const routing::Cue& cue : table.cues) {
    if (!cue.scheduled || std::ranges::count(fired, cue.request) > 0) {
      live = table.feeds_at(switched = cue.at);
    } else {
      armed.insert(cue.at);
    }
  }
  write({.receiver = id, .from_store = from_store}, live);
  for (const media::SampleTime at : armed)
    write({.receiver = id, .stamp = at.n}, table.feeds_at(std::max(at, switched)));
  for (const routing::Share& share : table.shares) write({id, key_of(share.scene)}, share.feeds);
}

}  // namespace

void write_kept_tables(const show::Show& hardware, const std::filesystem::path& disks, const Contents& store,
                       evidence::Sink& evidence) {
  const evidence::StreamNumbers numbers(hardware);
  const bool is_its_store = show_in_store(store, hardware.uid).has_value();
  for (NodeId id = 0; id < hardware.nodes.size(); ++id) {
    const show::Node& node = hardware.nodes[id];
    if (node.role != show::Role::device) continue;
    const Contents disk = contents_of(disks / (node.name + ".disk"));
    const std::string prefix = nodes::ManagedHost::routes_prefix(hardware.uid, node.uid);
    const std::vector<routing::RequestKey> fired = routing::Agent::stored_fired_cues(disk, prefix);
    const std::optional<routing::Table> own = routing::Agent::stored_table(disk, prefix);
    const std::optional<routing::Table> stored =
        is_its_store ? routing::Ledger::stored_table(store, node.uid) : std::nullopt;
    if (own) write_table(id, *own, fired, false, numbers, evidence);
    if (stored && (!own || is_later(*stored, *own))) write_table(id, *stored, fired, true, numbers, evidence);
  }
}

void allow_for_moved_nodes(show::Show& hardware, show::Scenario& scenario, const Contents& store) {
  const std::optional<routing::StoredShow> stored = show_in_store(store, hardware.uid);
  if (!stored || hardware.any_address) return;
  const Result<show::Show> kept = show::from_document(stored->document);
  if (!kept) return;
  bool has_moved = false;
  for (NodeId id = 0; id < hardware.nodes.size(); ++id) {
    const auto same = std::ranges::find(kept->nodes, hardware.nodes[id].uid, &show::Node::uid);
    has_moved |= same != kept->nodes.end() && same - kept->nodes.begin() != id;
  }
  if (!has_moved) return;
  const show::InventoryBuilder builder(hardware);
  scenario.inventory = builder.inventory();
  scenario.hardware = hardware = builder.hardware();
}

void write_kept_show(const show::Show& hardware, const show::Inventory& inventory, const std::filesystem::path& disks,
                     const Contents& store, evidence::Sink& evidence) {
  const std::optional<routing::StoredShow> stored = show_in_store(store, hardware.uid);
  Result<show::Show> kept = stored ? settled_for(hardware, stored->document) : hardware;
  if (!kept) return;
  const bool is_applied = stored && stored->version > routing::kFirstShowVersion;
  // The nodes' copies of a later show are encrypted, but their settings have its latency.
  routing::ShowVersion latest = stored ? stored->version : routing::kFirstShowVersion;
  for (const show::Node& node : hardware.nodes) {
    if (node.role != show::Role::device) continue;
    const Contents disk = contents_of(disks / (node.name + ".disk"));
    const auto settings =
        routing::ShowClient::stored_settings({.box = node.name}, disk, nodes::ManagedHost::kDiskPrefix);
    if (!settings || settings->show.uid != hardware.uid || settings->show.version <= latest) continue;
    latest = settings->show.version;
    kept->latency = settings->latency;
  }
  if (is_applied || kept->latency != hardware.latency) ShowRecords(hardware, inventory, evidence).write_kept(*kept);
}

}  // namespace corvane::worlds

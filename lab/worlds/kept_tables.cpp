#include "worlds/kept_tables.hpp"

#include <fstream>
#include <iterator>
#include <map>
#include <set>

#include "assembly/routing_settings.hpp"
#include "control/ledger.hpp"
#include "control/show_server.hpp"
#include "control/stored.hpp"
#include "control/table/route_client.hpp"
#include "control/table/step.hpp"
#include "evidence/stream_numbers.hpp"
#include "nodes/managed_host.hpp"
#include "platform/disk_log.hpp"
#include "show/document.hpp"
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

std::optional<control::StoredShow> show_in_store(const Contents& store, Uid show) {
  const auto found = store.find(control::ShowServer::kStoreKey);
  if (found == store.end()) return std::nullopt;
  auto stored = control::from_stored<control::StoredShow>(found->second);
  return stored && stored->uid == show ? stored : std::nullopt;
}

bool has_settings(const show::Node& node) {
  return node.role == show::Role::device || node.role == show::Role::grandmaster;
}

/// The versions of a show that earlier runs have left in the store and on the disks.
struct KeptShows {
  std::vector<control::ShowId> ids;                    ///< the latest first, and the store's before its equals
  std::map<std::uint64_t, control::StoredShow> whole;  ///< by digest, where a copy survives
  std::map<NodeId, control::NodeSettings> settings;

  /// The latest, unless most of the `nodes` run one that did not lead to it.
  std::optional<control::ShowId> winner(std::ptrdiff_t nodes) const {
    if (ids.empty()) return std::nullopt;
    std::map<std::uint64_t, std::ptrdiff_t> runs;
    for (const auto& [node, own] : settings) ++runs[own.show.digest];
    const auto usual = std::ranges::find_if(ids, [&](const auto& id) { return 2 * runs[id.digest] > nodes; });
    return *std::ranges::find_if(ids, [&](const control::ShowId& id) {
      return usual == ids.end() || !whole.contains(id.digest) || !whole.at(id.digest).lacks(*usual);
    });
  }
};

KeptShows find_kept_shows(const show::Show& hardware, const std::filesystem::path& disks, const Contents& store,
                          const control::KeyStore& keys) {
  KeptShows found;
  if (const std::optional<control::StoredShow> stored = show_in_store(store, hardware.uid))
    found.whole[found.ids.emplace_back(stored->id()).digest] = *stored;
  for (NodeId id = 0; id < hardware.nodes.size(); ++id) {
    const show::Node& node = hardware.nodes[id];
    if (!has_settings(node)) continue;
    const Contents disk = contents_of(disks / (node.name + ".disk"));
    const std::string prefix = nodes::ManagedHost::kDiskPrefix;
    const auto copy = control::decrypt_copy(control::ShowClient::stored_copy(disk, prefix), keys);
    if (copy && copy->uid == hardware.uid) found.whole.try_emplace(copy->id().digest, *copy);
    const auto settings = control::ShowClient::stored_settings({.box = node.name}, disk, prefix);
    if (!settings || settings->show.uid != hardware.uid || settings->show.version < control::kFirstShowVersion)
      continue;
    found.ids.push_back(settings->show);
    found.settings[id] = *settings;
  }
  std::ranges::stable_sort(found.ids, std::greater{}, &control::ShowId::version);
  return found;
}

void write_table(NodeId id, control::Table table, bool from_store, const evidence::StreamNumbers& numbers,
                 evidence::Sink& evidence) {
  const auto write = [&](const evidence::KeptTable& head, const control::Outputs& outputs) {
    evidence.write({{}, head});
    for (const media::Route& route : table.routes(outputs)) {
      evidence.write({{},
                      evidence::KeptRoute{route.output, route.channels, numbers.of(route.stream), route.first_channel,
                                          route.delay_samples}});
    }
  };
  // A change for the earliest safe sample switched long ago.
  control::fire_imminent_cues(table);
  write({.receiver = id, .from_store = from_store}, table.outputs());
  std::set<std::int64_t> armed;
  for (const auto& [cue, change] : control::armed_changes(table)) armed.insert(cue->at());
  for (const std::int64_t at : armed) write({.receiver = id, .stamp = at}, control::forecast(table, {at}).outputs);
  for (const control::proto::Share* share : table.shares())
    write({id, key_of(share->scene())}, control::outputs_of(table, *share));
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
    const std::optional<control::Table> own = control::RouteClient::stored_table(disk, prefix);
    const std::optional<control::Table> stored =
        is_its_store ? control::Ledger::stored_table(store, node.uid) : std::nullopt;
    if (own) write_table(id, *own, false, numbers, evidence);
    if (stored && (!own || control::compare(stored->stamp(), own->stamp()) > 0))
      write_table(id, *stored, true, numbers, evidence);
  }
}

void allow_for_moved_nodes(show::Show& hardware, show::Scenario& scenario, const std::filesystem::path& disks,
                           const Contents& store, const control::Keyring& keys) {
  if (hardware.any_address) return;
  const KeptShows found = find_kept_shows(hardware, disks, store, control::KeyStore(keys));
  const auto differs = [&](const auto& each) {
    const Result<show::Show> kept = show::from_document(each.second.document);
    if (!kept) return false;
    for (NodeId id = 0; id < hardware.nodes.size(); ++id) {
      const auto same = std::ranges::find(kept->nodes, hardware.nodes[id].uid, &show::Node::uid);
      if (same != kept->nodes.end() && same - kept->nodes.begin() != id) return true;
    }
    return kept->any_address;
  };
  if (std::ranges::none_of(found.whole, differs)) return;
  const show::InventoryBuilder builder(hardware);
  scenario.inventory = builder.inventory();
  scenario.hardware = hardware = builder.hardware();
}

void write_kept_show(const show::Show& hardware, const show::Inventory& inventory, const std::filesystem::path& disks,
                     const Contents& store, const control::Keyring& keys, evidence::Sink& evidence) {
  const KeptShows found = find_kept_shows(hardware, disks, store, control::KeyStore(keys));
  const show::Show& file = inventory.files.empty() ? hardware : inventory.files.front().show;
  const std::optional<control::ShowId> winner = found.winner(std::ranges::count_if(file.nodes, has_settings));
  if (!winner) return;
  const auto whole = found.whole.find(winner->digest);
  Result<show::Show> kept = whole == found.whole.end() ? file : assembly::settled_for(hardware, whole->second.document);
  if (!kept) return;
  for (const auto& [node, settings] : found.settings) {
    if (whole == found.whole.end() && settings.show == winner && hardware.nodes[node].role == show::Role::device)
      kept->latency = settings.latency;
  }
  ShowRecords records(hardware, inventory, evidence);
  const bool is_applied = whole != found.whole.end() && winner->version > control::kFirstShowVersion;
  if (is_applied || kept->latency != hardware.latency) records.write_kept(*kept);

  // A device goes by its own disk's latency until a controller has told it better, as it would by another file's.
  const Duration latency = kept->latency;
  for (const auto& [node, settings] : found.settings) {
    if (hardware.nodes[node].role != show::Role::device || settings.latency == latency) continue;
    kept->latency = settings.latency;
    evidence.write({{}, evidence::BootsWith{node, evidence::BootKind::file, records.write(*kept, {})}});
  }
}

}  // namespace corvane::worlds

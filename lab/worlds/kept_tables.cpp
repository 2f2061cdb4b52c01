#include "worlds/kept_tables.hpp"

#include <map>
#include <set>

#include "assembly/routing_settings.hpp"
#include "control/show/show_leader.hpp"
#include "control/stored.hpp"
#include "control/table/edit.hpp"
#include "control/table/route_client.hpp"
#include "control/table/step.hpp"
#include "evidence/stream_numbers.hpp"
#include "migration/convert.hpp"
#include "nodes/managed_host.hpp"
#include "show/document.hpp"
#include "show/identity.hpp"
#include "show/tree.hpp"
#include "worlds/show_records.hpp"

namespace corvane::worlds {
namespace {

using control::proto::ShowVersion;

template <class T>
std::optional<T> read(const Contents& contents, const std::string& key) {
  const auto found = contents.find(key);
  return found == contents.end() ? std::nullopt : control::from_stored<T>(found->second);
}

std::optional<ShowVersion> show_in_store(const Contents& store, Uid show) {
  const auto record = read<control::proto::RegisterRecord>(store, control::ShowLeader::kRegisterKey);
  if (!record || record->running().version().id().show() != show) return std::nullopt;
  return record->running().version();
}

struct KeptDisk {
  Contents contents;
  control::NodeSettings settings;
};

/// Those that have run this show, with the latest versions last.
std::vector<KeptDisk> disks_in(const std::filesystem::path& folder, Uid show) {
  std::map<std::pair<control::ShowVersion, std::filesystem::path>, KeptDisk> sorted;
  std::error_code absent;
  for (const auto& file : std::filesystem::directory_iterator(folder, absent)) {
    if (file.path().extension() != ".disk") continue;
    Contents contents = migration::read_disk(file);
    const auto record =
        read<control::SettingsRecord>(contents, std::string(nodes::ManagedHost::kDiskPrefix) + "settings");
    if (record && record->settings.show.uid == show)
      sorted[{record->settings.show.version, file}] = {std::move(contents), record->settings};
  }
  std::vector<KeptDisk> disks;
  for (auto& [order, disk] : sorted) disks.push_back(std::move(disk));
  return disks;
}

/// The versions of a show that earlier runs have left in the store and on the disks.
struct KeptShows {
  std::map<std::uint64_t, ShowVersion> whole;  ///< by digest, where a copy survives
  std::map<std::uint64_t, std::vector<control::NodeSettings>> runs;
  std::uint64_t in_store = 0;

  /// The latest descendant of the store's, or else of the one that most boxes run.
  std::uint64_t winner() const {
    const auto usual = std::ranges::max_element(runs, {}, [](const auto& it) { return it.second.size(); });
    std::uint64_t latest = in_store != 0 || usual == runs.end() ? in_store : usual->first;
    for (const auto& [digest, version] : whole) {
      if (control::includes(version, {.digest = latest})) latest = digest;
    }
    return latest;
  }
};

KeptShows find_kept_shows(const show::Show& hardware, const std::filesystem::path& disks, const Contents& store,
                          const control::Keyring& keys) {
  KeptShows found;
  if (const std::optional<ShowVersion> stored = show_in_store(store, hardware.uid))
    found.whole[found.in_store = stored->id().digest()] = *stored;
  for (const KeptDisk& disk : disks_in(disks, hardware.uid)) {
    const Blob encrypted = control::ShowClient::stored_copy(disk.contents, nodes::ManagedHost::kDiskPrefix);
    const auto copy = control::decrypt_copy(encrypted, keys, migration::converted_copy);
    if (copy && copy->version().id().show() == hardware.uid)
      found.whole.try_emplace(copy->version().id().digest(), copy->version());
    found.runs[disk.settings.show.digest].push_back(disk.settings);
  }
  return found;
}

void write_table(NodeId id, control::Table table, bool from_store, const evidence::StreamNumbers& numbers,
                 evidence::Sink& evidence) {
  const auto write = [&](const evidence::KeptTable& head, const control::Outputs& outputs) {
    evidence.write({{}, head});
    for (const media::Route& route : table.routes(outputs)) {
      if (route.backup)
        evidence.write({{}, evidence::OtherSource{numbers.of(route.backup->stream), route.backup->first_channel}});
      evidence.write({{},
                      evidence::KeptRoute{route.output, route.channels, numbers.of(route.stream), route.first_channel,
                                          route.delay_samples}});
    }
  };
  // A change for the earliest safe sample switched long ago.
  control::fire_imminent_cues(table);
  write({.receiver = id, .from_store = from_store}, table.outputs());
  for (media::OutputId index = 0; const control::OutputState& output : table.outputs()) {
    if (output.stream() == 0 && output.delay() != table.show().delay())
      evidence.write({{}, evidence::KeptDelay{index, static_cast<std::int32_t>(output.delay())}});
    for (std::size_t each = 0; each < control::kKeptSettings; ++each) {
      if (const std::int32_t value = output.settings().values[each]; value != 0)
        evidence.write({{}, evidence::KeptSetting{index, static_cast<control::Setting>(each), value}});
    }
    ++index;
  }
  std::set<std::int64_t> armed;
  for (const auto& [cue, change] : control::armed_changes(table)) armed.insert(cue->at());
  for (const std::int64_t at : armed) write({.receiver = id, .stamp = at}, control::forecast(table, {at}).outputs);
  for (const control::proto::Share* share : table.shares()) {
    evidence.write({{}, evidence::KeptTable{id, key_of(share->scene())}});
    for (const control::proto::Route& route : share->routes()) {
      const control::Source* source = table.source(route.stream());
      if (!source) continue;
      if (const control::Source* backup = table.source(route.backup())) {
        evidence.write(
            {{},
             evidence::OtherSource{numbers.of(backup->stream), static_cast<std::uint16_t>(route.backup_channel())}});
      }
      evidence.write(
          {{},
           evidence::KeptRoute{static_cast<media::OutputId>(route.output()), static_cast<std::uint16_t>(route.count()),
                               numbers.of(source->stream), static_cast<std::uint16_t>(route.channel()),
                               route.has_delay() ? static_cast<std::int32_t>(route.delay()) : -1}});
    }
  }
}

}  // namespace

void write_kept_tables(const show::Show& hardware, const std::filesystem::path& disks, const Contents& store,
                       evidence::Sink& evidence) {
  const evidence::StreamNumbers numbers(hardware);
  const bool is_its_store = show_in_store(store, hardware.uid).has_value();
  std::map<Uid, Contents> by_place;
  for (KeptDisk& disk : disks_in(disks, hardware.uid)) by_place[disk.settings.uid] = std::move(disk.contents);
  for (NodeId id = 0; id < hardware.nodes.size(); ++id) {
    const show::Node& node = hardware.nodes[id];
    if (node.role != show::Role::device) continue;
    const std::string prefix = nodes::ManagedHost::routes_prefix(hardware.uid, node.uid);
    const std::optional<control::Table> own = control::RouteClient::stored_table(by_place[node.uid], prefix);
    if (own) write_table(id, *own, false, numbers, evidence);
    control::Table mirror;
    if (!is_its_store || !mirror.load(store, fmt::format("receiver/{:08x}/table/", node.uid)).value_or(false)) continue;
    if (mirror.show().id() != 0 && (!own || control::compare(mirror.stamp(), own->stamp()) > 0))
      write_table(id, mirror, true, numbers, evidence);
  }
}

void take_kept_uids(show::Show& file, const std::filesystem::path& disks, const control::Keyring& keys) {
  if (disks.empty() || file.any_address) return;
  const KeptShows found = find_kept_shows(file, disks, {}, keys);
  if (!found.whole.contains(found.winner())) return;
  const Result<show::Show> kept = show::from_document(control::bytes_in(found.whole.at(found.winner()).document()));
  if (!kept) return;
  std::vector<show::Node> nodes = file.nodes;
  std::set<Uid> uids;
  for (show::Node& node : nodes) {
    const std::optional<NodeId> named = find_node(*kept, node.name);
    const show::Node* same = named ? &kept->nodes[*named] : nullptr;
    if (same && same->role == show::Role::device && node.role == same->role &&
        (node.was.empty() || node.was == same->was))
      node.uid = same->uid;
    if (!uids.insert(node.uid).second) return;
  }
  file.nodes = std::move(nodes);
  assign_identities(file);
}

void allow_for_moved_nodes(show::Show& hardware, show::Scenario& scenario, const std::filesystem::path& disks,
                           const Contents& store, const control::Keyring& keys) {
  if (hardware.any_address) return;
  const KeptShows found = find_kept_shows(hardware, disks, store, keys);
  const auto differs = [&](const auto& each) {
    const Result<show::Show> kept = show::from_document(control::bytes_in(each.second.document()));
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
  const KeptShows found = find_kept_shows(hardware, disks, store, keys);
  const show::Show& file = inventory.files.empty() ? hardware : inventory.files.front().show;
  // Of a version that has no copy left, only the latency is known.
  const auto contents_of = [&](std::uint64_t digest) {
    show::Show contents = file;
    if (found.whole.contains(digest))
      return assembly::settled_for(hardware, control::bytes_in(found.whole.at(digest).document())).value_or(file);
    for (const control::NodeSettings& settings : found.runs.at(digest)) {
      if (settings.latency > 0ns) contents.latency = settings.latency;
      const auto node = std::ranges::find(contents.nodes, settings.uid, &show::Node::uid);
      if (node != contents.nodes.end()) node->own_latency = settings.own_latency;
    }
    return contents;
  };
  std::map<std::uint64_t, control::StoredShow> versions;
  for (const auto& [digest, settings] : found.runs) versions[digest].digest = digest;
  for (const auto& [digest, it] : found.whole)
    versions[digest] = {
        .digest = digest, .request = it.request(), .ancestors = {it.ancestors().begin(), it.ancestors().end()}};
  ShowRecords records(hardware, inventory, evidence);
  for (const auto& [digest, version] : versions) {
    const show::Show contents = contents_of(digest);
    const bool wins = digest == found.winner();
    if (wins && !records.is_first(contents)) records.write_kept(contents);
    records.write_version(version, contents, wins ? evidence::kFirstShow : records.write(contents, {}), {});
  }
}

}  // namespace corvane::worlds

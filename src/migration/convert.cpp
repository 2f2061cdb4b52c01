#include "migration/convert.hpp"

#include <algorithm>
#include <fstream>

#include "control/leader/leader.pb.h"
#include "control/leader/request_log.hpp"
#include "control/show/version.hpp"
#include "control/stored.hpp"
#include "control/table/converted.hpp"
#include "control/table/edit.hpp"
#include "control/table/route_client.hpp"
#include "control/table/step.hpp"
#include "migration/tables.hpp"
#include "platform/disk_log.hpp"
#include "show/document.hpp"

namespace corvane::migration {
namespace {

namespace proto = control::proto;
using control::Outcome;
using control::to_stored;
using LogEntry = control::RequestLog::Entry;
using Log = std::map<control::RequestKey, LogEntry>;

bool is_old(const Blob& value) {
  return !value.empty() && value.front() == control::kConvertibleFormat && control::format_of(value);
}

/// Removes the record from `contents`. Empty if it is missing or damaged.
template <class T>
std::optional<T> take(Contents& contents, const std::string& key) {
  const auto record = contents.extract(key);
  if (!record || !control::unwrap_stored(record.mapped())) return std::nullopt;
  std::optional<T> value = control::from_stored<T>(record.mapped());
  if (!value) throw Unconvertible{fmt::format("the record {:?}", key)};
  return value;
}

std::vector<std::string> keys_under(const Contents& contents, const std::string& prefix) {
  std::vector<std::string> keys;
  for (auto each = contents.lower_bound(prefix); each != contents.end() && each->first.starts_with(prefix); ++each)
    keys.push_back(each->first);
  return keys;
}

std::vector<std::uint64_t> take_archive(Contents& contents, const std::string& prefix) {
  std::vector<std::uint64_t> receipts;
  for (const std::string& key : keys_under(contents, prefix)) {
    const format3::Page page = take<format3::Page>(contents, key).value_or(format3::Page{});
    receipts.insert(receipts.end(), page.requests().begin(), page.requests().end());
  }
  return receipts;
}

void put_table(control::Table table, const std::string& prefix, Contents& contents) {
  Transaction rows;
  table.begin_save(rows, prefix);
  corvane::apply(rows, contents);
}

void add_file_route(const media::Route& route, proto::ShowPart& show) {
  proto::Route& added = *show.add_routes() =
      control::make_route({route.output, route.channels}, control::stream_key(route.stream), route.first_channel);
  added.set_delay(route.delay_samples);
}

proto::RegisterValue value_of(const format3::StoredShow& old, const Log& log) {
  proto::RegisterValue value;
  proto::ShowVersion& version = *value.mutable_version();
  *version.mutable_id() =
      control::to_proto({old.uid(), old.version(), control::digest_of(control::bytes_in(old.document()))});
  version.set_document(old.document());
  for (const control::mapped::ShowId& ancestor : old.ancestors()) version.add_ancestors(ancestor.digest());
  for (const control::RequestKey request : old.recent()) {
    version.set_request(request);
    proto::ShowReceipt& receipt = *value.add_receipts();
    receipt.set_request(request);
    receipt.set_outcome(
        static_cast<std::uint32_t>(log.contains(request) ? log.at(request).reply.outcome : Outcome::acknowledged));
  }
  return value;
}

// ---- A box's disk

void convert_settings(Contents& disk) {
  const auto record = disk.find("node/settings");
  if (record == disk.end()) return;
  const auto old = control::from_stored<format3::SettingsRecord>(record->second);
  auto present = control::from_stored<control::SettingsRecord>(record->second);
  if (!old || !present) return;
  Sources sources;
  sources.add(old->settings().first_table().sources());
  for (const format3::Feed& feed : old->settings().first_table().feeds()) {
    const control::Source* source = sources.find(feed);
    if (!source) continue;
    const control::Span outputs{static_cast<media::OutputId>(feed.outputs().first()),
                                static_cast<std::uint16_t>(feed.outputs().count())};
    const control::Feed plain{outputs, feed.stream(), static_cast<std::uint16_t>(feed.first_channel()),
                              feed.delay_samples()};
    present->settings.file_routes.push_back({source->name, route_of(plain, source->stream)});
  }
  record->second = to_stored(*present);
}

/// A box cannot decrypt its copy of the show, so the leader that fetches it calls converted_copy().
void convert_copy(Contents& disk) {
  const auto old = take<format3::CopyRecord>(disk, "node/show");
  if (!old) return;
  const control::mapped::ShowId& show = old->id().show();
  proto::Copy copy;
  *copy.mutable_id()->mutable_version() = control::to_proto({show.uid(), show.version(), show.digest()});
  copy.mutable_id()->set_digest(old->id().digest());
  copy.mutable_id()->set_size(old->id().size());
  copy.set_bytes(old->bytes());
  disk["node/show"] = to_stored(copy);
}

void convert_own_table(Contents& disk, const std::string& prefix, const control::NodeSettings& settings) {
  const auto table = take<format3::Table>(disk, prefix + "table");
  if (!table) return;
  format3::Ledger ledger;
  *ledger.mutable_table() = *table;
  *ledger.mutable_outgoing() = take<format3::Table>(disk, prefix + "outgoing").value_or(format3::Table{});
  *ledger.mutable_fired() = take<format3::FiredCues>(disk, prefix + "fired").value_or(format3::FiredCues{}).requests();
  for (const char* needless : {"leader", "waits", "edits"}) disk.erase(prefix + needless);

  proto::ShowPart show;
  show.set_id(control::kConvertedWithoutFileRoutes);
  show.set_name(settings.name);
  if (prefix == fmt::format("{:08x}/{:08x}/", settings.show.uid, settings.uid)) {
    show.set_id(control::kConvertedWithFileRoutes);
    show.set_outputs(settings.outputs);
    for (const control::FileRoute& each : settings.file_routes) add_file_route(each.route, show);
  }
  put_table(converted_table(ledger, take_archive(disk, prefix + "archive/"), show),
            prefix + control::RouteClient::kTablePrefix, disk);
}

void convert_disk(Contents& disk) {
  convert_settings(disk);
  convert_copy(disk);
  control::SettingsRecord record;
  if (disk.contains("node/settings"))
    record = control::from_stored<control::SettingsRecord>(disk.at("node/settings")).value_or(record);
  for (const std::string& key : keys_under(disk, "")) {
    constexpr std::size_t kPrefix = std::string_view("show-uid/node-uid/").size();
    if (key.size() > kPrefix && key.substr(kPrefix) == "table" && !key.starts_with("memo/"))
      convert_own_table(disk, key.substr(0, kPrefix), record.settings);
  }
}

// ---- A store

constexpr char kProvisional[] = "show-is-provisional";

auto unfinished_apply() {
  return fail(
      "it was written by corvane 0.1.0 while an apply was pending, and has been left as it is. "
      "Run that build until the apply has ended, or move the store aside");
}

/// A pending request now lists its receivers by uid.
Result<Log> convert_log(Contents& store, const show::Show& show) {
  Log log;
  for (const std::string& key : keys_under(store, "log/")) {
    std::optional<LogEntry> entry = control::from_stored<LogEntry>(store.at(key));
    if (!entry) continue;
    for (const control::Progress& part : entry->reply.receivers) {
      if (entry->reply.outcome != Outcome::pending) break;
      if (part.receiver == control::Progress::kTheShow) return unfinished_apply();
      const auto node = std::find_if(show.nodes.rbegin(), show.nodes.rend(),
                                     [&](const show::Node& it) { return it.name == part.receiver; });
      entry->receivers.push_back(node == show.nodes.rend() ? 0 : node->uid);
    }
    store[key] = to_stored(*entry);
    log[control::key_of(entry->reply.id)] = *entry;
  }
  for (const std::string& key : keys_under(store, "refused/")) {
    const auto old = take<format3::RefusalEntry>(store, key);
    if (!old) continue;
    control::mapped::LogEntry entry;
    *entry.mutable_reply() = old->reply();
    entry.set_digest(old->digest());
    store[key] = to_stored(entry);
  }
  return log;
}

Result<> convert_ledger(Contents& store, const show::Show& show, NodeId node, const Sources& sources, const Log& log,
                        proto::ShowPart part) {
  const show::Node& device = show.nodes[node];
  auto ledger = take<format3::Ledger>(store, fmt::format("table/{:08x}", device.uid));
  const std::vector<std::uint64_t> archived = take_archive(store, fmt::format("archive/{:08x}/", device.uid));
  if (!ledger || (ledger->table().version() == 0 && ledger->queued().empty())) return {};
  const std::string prefix = fmt::format("receiver/{:08x}/", device.uid);

  part.set_id(store.contains(kProvisional) ? control::kConvertedWithoutFileRoutes : control::kConvertedWithFileRoutes);
  part.set_name(device.name);
  part.set_outputs(device.outputs);
  part.set_first_display(device.first_display);
  part.set_displays(device.displays);
  part.set_delay(device.delay_samples);
  if (device.removed && device.outputs == 0) ledger->mutable_table()->clear_feeds();
  control::Table table = converted_table(*ledger, archived, part);
  // Of one version, the store's copy is the better: it knows the device, and what each open request has set. But only
  // the disk is sure which cues have fired.
  if (ledger->table().version() > 0 && ledger->table().cues().empty()) table.edit_head().mutable_stamp()->set_minor(1);
  put_table(std::move(table), prefix + "table/", store);

  std::uint64_t number = 0;
  for (const format3::Operation& queued : ledger->queued()) {
    if (queued.ticket().show() > 0 && !queued.deed().steps().list().empty() && !device.removed)
      return unfinished_apply();
    const std::optional<proto::Op> op = converted_op(queued, sources);
    if (!op) continue;
    proto::MailEntry entry;
    *entry.mutable_op() = *op;
    if (log.contains(op->request())) control::set_receivers(*entry.mutable_op(), log.at(op->request()).receivers);
    store[fmt::format("{}mail/{:012}", prefix, ++number)] = to_stored(entry);
  }
  proto::SessionsRecord sessions;
  sessions.set_may_be_old(ledger->may_be_old());
  store[prefix + "sessions"] = to_stored(sessions);
  return {};
}

Result<> convert_store(Contents& store) {
  const std::optional<format3::StoredShow> stored = take<format3::StoredShow>(store, "show");
  if (!stored && !keys_under(store, "table/").empty()) throw Unconvertible{"routes whose show is missing"};
  const Result<show::Show> show = stored ? show::from_document(control::bytes_in(stored->document())) : show::Show{};
  const Result<Log> log = show.and_then([&](const show::Show& it) { return convert_log(store, it); });
  if (!log) return tl::unexpected(log.error());

  Sources sources;
  for (const show::Stream& stream : show->streams) sources.add({stream.name, stream.media});
  for (const auto& [name, route] : show->foreign_routes) sources.add({name, route.media.stream});
  std::vector<proto::ShowPart> parts(show->nodes.size());
  for (const show::Route& route : show->all_routes()) add_file_route(route.media, parts[route.receiver]);
  for (NodeId node = 0; node < parts.size(); ++node) {
    if (Result<> done = convert_ledger(store, *show, node, sources, *log, parts[node]); !done) return done;
  }

  // A provisional show is only the controller's file, and no client has been told an unsaid refusal.
  if (store.erase(kProvisional) == 0 && stored) {
    proto::RegisterRecord record;
    *record.mutable_running() = value_of(*stored, *log);
    store["show"] = to_stored(record);
  }
  for (const char* needless : {"epoch", "unsaid/", "table/", "archive/", "set-aside/"}) {
    for (const std::string& key : keys_under(store, needless)) store.erase(key);
  }
  return {};
}

}  // namespace

bool needs_converting(const Contents& contents) {
  return std::ranges::any_of(contents, [](const auto& record) { return is_old(record.second); });
}

Result<Contents> converted(Contents contents) {
  if (!needs_converting(contents)) return contents;
  // Most records have kept their fields, and need only the new number.
  for (auto& [key, value] : contents) {
    if (is_old(value)) value = control::wrap_stored(control::fields_of(value));
  }
  try {
    convert_disk(contents);
    return convert_store(contents).map([&] { return std::move(contents); });
  } catch (const Unconvertible& it) {
    return fail(
        "it was written by corvane 0.1.0, and {} cannot be converted, so it has been left as it is. "
        "Export the routes with that build, then move it aside",
        it.what);
  }
}

Contents read_disk(const std::filesystem::path& file) {
  std::error_code unreadable;
  if (!std::filesystem::is_regular_file(file, unreadable)) return {};
  std::ifstream in(file, std::ios::binary);
  const Blob log{std::istreambuf_iterator<char>(in), {}};
  return converted(platform::replay_log(log).contents).value_or(Contents{});
}

Blob converted_copy(Bytes decrypted) {
  const std::optional<format3::StoredShow> old = control::decode<format3::StoredShow>(decrypted);
  return old && !old->document().empty() ? control::encode(value_of(*old, {})) : Blob{};
}

}  // namespace corvane::migration

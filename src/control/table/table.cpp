#include "control/table/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <tuple>

#include "control/stored.hpp"
#include "control/table/backup_fit.hpp"
#include "control/table/edit.hpp"

namespace corvane::control {
namespace {

using Kind = Table::Kind;

constexpr std::size_t kPageSize = 32;
constexpr Table::Key kHead{Kind::KIND_NOT_SET, 0};

std::string disk_key(Table::Key key) { return fmt::format("{}/{:x}", static_cast<int>(key.first), key.second); }

std::optional<Table::Key> parse_disk_key(std::string_view text) {
  int kind = 0;
  std::uint64_t id = 0;
  const char* slash = std::from_chars(text.begin(), text.end(), kind).ptr;
  if (slash == text.end() || kind < 0 || kind > Kind::kReceipt) return std::nullopt;
  std::from_chars(slash + 1, text.end(), id, 16);
  const Table::Key key{static_cast<Kind>(kind), id};
  return disk_key(key) == text ? std::optional(key) : std::nullopt;
}

bool has_ended(const proto::Receipt& receipt) {
  return receipt.result() != proto::Receipt::PENDING && !receipt.revocable();
}

/// A receipt ages from its end, so that the leader sees the outcome of a request however long that was open.
std::uint64_t age_of(const proto::Receipt& receipt) { return std::max(receipt.version(), receipt.ended()); }

}  // namespace

std::strong_ordering compare(const proto::TableStamp& one, const proto::TableStamp& other) {
  return std::tuple(one.placed(), one.epoch(), one.seq(), one.minor()) <=>
         std::tuple(other.placed(), other.epoch(), other.seq(), other.minor());
}

bool may_have_forked(const proto::TableHead& one, const proto::TableHead& other) {
  const bool is_first = compare(one.stamp(), other.stamp()) < 0;
  const proto::TableHead& lower = is_first ? one : other;
  const proto::TableHead& higher = is_first ? other : one;
  if (higher.stamp().epoch() == 0) return true;
  if (lower.lineage().empty() || higher.lineage().empty()) return false;
  // A spare has the later placing even if the store that placed it lacked the other copy.
  if (lower.lineage(0) != higher.lineage(0) || lower.stamp().placed() != higher.stamp().placed()) return true;
  const bool reaches_back =
      higher.lineage_size() < kLongestLineage || higher.stamp().epoch() - lower.stamp().epoch() < kLongestLineage - 1;
  return reaches_back && std::ranges::count(higher.lineage(), lower.stamp().session()) == 0;
}

Table::Stored::Stored(proto::Row given) : row(std::move(given)), digest(digest_of(encode(row))) {
  const auto& outputs = (row.has_outputs() ? row.outputs() : row.outgoing()).outputs();
  page = Outputs(outputs.begin(), outputs.end());
  if (row.has_source()) source = std::make_unique<Source>(from_mapped<Source>(row.source()).value_or(Source{}));
}

const proto::Row* Table::find(Kind kind, std::uint64_t id) const {
  const auto found = rows_.find({kind, id});
  return found == rows_.end() ? nullptr : &found->second->row;
}

std::vector<const proto::Row*> Table::rows(Kind kind) const {
  std::vector<const proto::Row*> found;
  for (auto each = rows_.lower_bound({kind, 0}); each != rows_.end() && each->first.first == kind; ++each)
    found.push_back(&each->second->row);
  return found;
}

bool Table::has_rows(Kind kind) const {
  const auto first = rows_.lower_bound({kind, 0});
  return first != rows_.end() && first->first.first == kind;
}

const proto::ShowPart& Table::show() const {
  const proto::Row* row = find(Kind::kShow, 0);
  return row ? row->show() : proto::ShowPart::default_instance();
}

Outputs Table::pages(Kind kind) const {
  Outputs outputs(show().outputs());
  for (auto each = rows_.lower_bound({kind, 0}); each != rows_.end() && each->first.first == kind; ++each) {
    const Outputs& page = each->second->page;
    const std::size_t first = std::min(each->first.second * kPageSize, outputs.size());
    std::copy_n(page.data(), std::min(page.size(), outputs.size() - first), outputs.data() + first);
  }
  return outputs;
}

void Table::put_pages(Kind kind, const Outputs& outputs) {
  for (const proto::Row* row : rows(kind)) {
    if (row->id() * kPageSize >= outputs.size()) erase(kind, row->id());
  }
  for (std::size_t first = 0; first < outputs.size(); first += kPageSize) {
    const auto page = std::span(outputs).subspan(first, std::min(kPageSize, outputs.size() - first));
    if (std::ranges::all_of(page, [](const OutputState& it) { return it == kBlankOutput; })) {
      erase(kind, first / kPageSize);
      continue;
    }
    const auto old = rows_.find({kind, first / kPageSize});
    if (old != rows_.end() && std::ranges::equal(old->second->page, page)) continue;
    proto::Row row;
    row.set_id(first / kPageSize);
    proto::OutputPage& stored = *(kind == Kind::kOutputs ? row.mutable_outputs() : row.mutable_outgoing());
    stored.mutable_outputs()->Reserve(static_cast<int>(page.size()));
    for (const OutputState& output : page) output.write_to(*stored.add_outputs());
    put(std::move(row));
  }
}

Outputs Table::outputs_before(std::uint64_t rank) const {
  Outputs outputs = pages(Kind::kOutputs);
  for (const proto::Cue* cue : cues()) {
    if (cue->fired() > 0 && cue->fired() < rank) run_edits(cue->edits(), *this, outputs);
  }
  return outputs;
}

std::vector<media::Route> Table::routes(const Outputs& outputs) const {
  const std::vector<Span> spans = route_spans(outputs);
  std::vector<media::Route> routes;
  routes.reserve(spans.size());
  for (const Span span : spans) {
    const OutputState& first = outputs[span.first];
    const Source* its = source(first.stream());
    if (!its || first.channel() + span.count > channels_of(its->stream)) continue;
    routes.push_back({its->stream, static_cast<std::uint16_t>(first.channel()), span.count, span.first,
                      static_cast<std::int32_t>(first.delay())});
    const Source* backup = first.backup() == 0 ? nullptr : source(first.backup());
    if (!backup) continue;
    if (const auto channel = fit_backup(feed_of(routes.back()), *its, *backup, first.backup_channel()))
      routes.back().backup = {backup->stream, *channel, first.on_backup()};
  }
  return routes;
}

Feeds Table::feeds(const Outputs& outputs) const {
  Feeds feeds;
  for (const media::Route& route : routes(outputs)) feeds.push_back(feed_of(route));
  return feeds;
}

std::vector<const proto::Cue*> Table::cues() const {
  std::vector<const proto::Cue*> cues;
  for (const proto::Row* row : rows(Kind::kCue)) cues.push_back(&row->cue());
  std::ranges::sort(cues, {}, [](const proto::Cue* cue) {
    return std::tuple(cue->fired() == 0, cue->fired(), cue->at(), cue->version());
  });
  return cues;
}

const proto::Cue* Table::cue(RequestKey request) const {
  const proto::Row* row = find(Kind::kCue, request);
  return row ? &row->cue() : nullptr;
}

std::vector<const proto::Share*> Table::shares() const {
  std::vector<const proto::Share*> shares;
  for (const proto::Row* row : rows(Kind::kShare)) shares.push_back(&row->share());
  return shares;
}

const proto::Share* Table::share(std::string_view scene) const {
  const proto::Row* row = find(Kind::kShare, key_of(scene));
  return row ? &row->share() : nullptr;
}

const proto::Receipt* Table::receipt(RequestKey request, std::uint64_t digest) const {
  for (const RequestKey id : {request ^ digest, request}) {
    if (const proto::Row* row = find(Kind::kReceipt, id)) return &row->receipt();
    const proto::Row* old = find(Kind::kReceipt, id & kLegacyBits);
    if (old && old->receipt().has_legacy_parts()) return &old->receipt();
  }
  return nullptr;
}

bool Table::may_have_dropped_receipt(Version version) const {
  return receipts_by_age_[0].size() >= kMostReceipts && receipts_by_age_[0].begin()->first >= version;
}

const proto::ReceiverList& Table::receivers(const proto::Receipt& receipt) const {
  const proto::Row* row = find(Kind::kReceivers, receipt.receivers());
  return row ? row->receivers() : proto::ReceiverList::default_instance();
}

const Source* Table::source(StreamKey stream) const {
  const auto found = sources_.find(stream);
  return found == sources_.end() ? nullptr : found->second;
}

Streams Table::joined_streams() const {
  Streams streams;
  streams.reserve(joins_.size());
  for (const auto& [stream, count] : joins_) streams.insert(streams.end(), stream);
  return streams;
}

std::uint64_t Table::digest_of_sound() const {
  std::uint64_t sum = 0;
  for (auto each = rows_.begin(); each != rows_.end() && each->first.first <= Kind::kCue; ++each)
    sum += each->second->digest;
  return sum;
}

Table Table::draft() const {
  Table copy;
  copy.head_ = head_;
  copy.rows_.insert(rows_.begin(), rows_.lower_bound({Kind::kReceivers, 0}));
  copy.share_count_ = share_count_;
  copy.sources_ = sources_;
  copy.joins_ = joins_;
  copy.references_ = references_;
  for (const std::uint64_t id : open_) copy.set({Kind::kReceipt, id}, rows_.at({Kind::kReceipt, id}));
  return copy;
}

proto::TableHead& Table::edit_head() {
  unsaved_.insert(kHead);
  return head_;
}

void Table::count_references(const Stored& stored, int step) {
  const proto::Row& row = stored.row;
  const auto refer = [&](Kind kind, std::uint64_t id) {
    if (id == 0 || (references_[{kind, id}] += step) > 0) return;
    references_.erase({kind, id});
    maybe_unused_.insert({kind, id});
  };
  const auto refer_to_sources = [&](const auto& fed) {
    for (const StreamKey stream : {fed.stream(), fed.backup()}) {
      if (stream == kCut) continue;
      refer(Kind::kSource, stream);
      if (stream != 0 && !row.has_share() && (joins_[stream] += step) == 0) joins_.erase(stream);
    }
  };
  std::ranges::for_each(stored.page, refer_to_sources);
  for (const proto::Edit& edit : row.cue().edits()) refer_to_sources(edit.route());
  std::ranges::for_each(row.share().routes(), refer_to_sources);
  refer(Kind::kReceivers, row.receipt().receivers());
}

/// Counts a row in, or with a `step` of -1 out.
void Table::index(const Stored& stored, int step) {
  const proto::Row& row = stored.row;
  edit_head().set_checksum(step > 0 ? head_.checksum() + stored.digest : head_.checksum() - stored.digest);
  auto& by_age = receipts_by_age_[row.receipt().result() == proto::Receipt::NO_PART ? 1 : 0];
  if (row.has_share()) share_count_ += step;
  if (step < 0) {
    if (row.has_source()) sources_.erase(row.id());
    if (row.has_receipt()) open_.erase(row.id());
    if (row.has_receipt()) by_age.erase({age_of(row.receipt()), row.id()});
    return;
  }
  if (row.has_source()) sources_[row.id()] = stored.source.get();
  if (row.has_source() || row.has_receivers()) maybe_unused_.insert({row.kind_case(), row.id()});
  if (row.has_receipt() && !is_closed(row.receipt())) open_.insert(row.id());
  if (row.has_receipt() && has_ended(row.receipt())) by_age.insert({age_of(row.receipt()), row.id()});
}

/// Null erases the row. False if that changes nothing.
bool Table::set(Key key, std::shared_ptr<const Stored> stored) {
  const auto old = rows_.find(key);
  if (old == rows_.end() ? !stored : stored && stored->digest == old->second->digest) return false;
  // First, so that what both rows name is not dropped and added again.
  if (stored) count_references(*stored, 1);
  if (old != rows_.end()) {
    count_references(*old->second, -1);
    index(*old->second, -1);
    rows_.erase(old);
  }
  if (stored) {
    index(*stored, 1);
    rows_[key] = std::move(stored);
  }
  unsaved_.insert(key);
  return true;
}

void Table::put(proto::Row row) {
  if (!is_valid(row)) return;
  const Key key{row.kind_case(), row.id()};
  if (set(key, std::make_shared<Stored>(std::move(row)))) changed_.insert(key);
}

void Table::put(const proto::Receipt& receipt) {
  proto::Row row;
  row.set_id(receipt.request() ^ (receipt.result() == proto::Receipt::REFUSED ? receipt.digest() : 0));
  *row.mutable_receipt() = receipt;
  const proto::Row* old = find(Kind::kReceipt, row.id());
  if (old && !has_ended(old->receipt()) && has_ended(receipt) && head_.version() > receipt.version())
    row.mutable_receipt()->set_ended(head_.version());
  put(std::move(row));
}

void Table::put(const proto::Cue& cue) {
  proto::Row row;
  row.set_id(cue.request());
  *row.mutable_cue() = cue;
  put(std::move(row));
}

void Table::put(const Source& source) {
  proto::Row row;
  row.set_id(stream_key(source.stream));
  *row.mutable_source() = to_mapped<mapped::Source>(source);
  put(std::move(row));
}

void Table::erase(Kind kind, std::uint64_t id) {
  if (set({kind, id}, nullptr)) changed_.insert({kind, id});
}

void Table::collect_garbage() {
  for (const auto& by_age : receipts_by_age_) {
    while (by_age.size() > kMostReceipts) erase(Kind::kReceipt, by_age.begin()->second);
  }
  for (const Key& key : std::exchange(maybe_unused_, {})) {
    if (!references_.contains(key)) erase(key.first, key.second);
  }
}

proto::TableDelta Table::whole() const {
  proto::TableDelta delta;
  *delta.mutable_head() = head_;
  delta.set_whole(true);
  for (const auto& [key, stored] : rows_) *delta.add_rows() = stored->row;
  return delta;
}

void Table::add_to(proto::TableDelta& delta, Key key) const {
  if (const proto::Row* row = find(key.first, key.second)) {
    *delta.add_rows() = *row;
    return;
  }
  proto::RowKey& erased = *delta.add_erased();
  erased.set_kind(key.first);
  erased.set_id(key.second);
}

bool Table::merge(const proto::TableDelta& delta) {
  std::map<Key, std::shared_ptr<const Stored>> changes;
  if (delta.whole()) {
    for (const auto& [key, stored] : rows_) changes[key] = nullptr;
  }
  for (const proto::RowKey& key : delta.erased()) {
    if (key.kind() > Kind::kReceipt) return false;
    changes[{static_cast<Kind>(key.kind()), key.id()}] = nullptr;
  }
  for (const proto::Row& row : delta.rows()) {
    if (!is_valid(row)) return false;
    changes[{row.kind_case(), row.id()}] = std::make_shared<Stored>(row);
  }
  std::uint64_t checksum = head_.checksum();
  for (const auto& [key, stored] : changes) {
    if (const auto old = rows_.find(key); old != rows_.end()) checksum -= old->second->digest;
    if (stored) checksum += stored->digest;
  }
  if (checksum != delta.head().checksum()) return false;
  for (auto& [key, stored] : changes) set(key, std::move(stored));
  if (encode(head_) != encode(delta.head())) edit_head() = delta.head();
  maybe_unused_.clear();
  return true;
}

Result<bool> Table::load(const Contents& disk, const std::string& prefix) {
  Table loaded;
  proto::TableHead head;
  std::set<Key> damaged;
  for (auto each = disk.lower_bound(prefix); each != disk.end() && each->first.starts_with(prefix); ++each) {
    if (const Result<> format = check_format(each->second); !format) return tl::unexpected(format.error());
    const std::optional<Key> key = parse_disk_key(std::string_view(each->first).substr(prefix.size()));
    const std::optional<Bytes> bytes = unwrap_stored(each->second);
    if (!key) continue;  // a damaged key leaves a row missing, which the checksum shows
    if (!bytes) {
      damaged.insert(*key);
    } else if (key == kHead) {
      head = decode<proto::TableHead>(*bytes).value_or(head);
    } else if (auto row = decode<proto::Row>(*bytes); row && is_valid(*row)) {
      if (key != Key{row->kind_case(), row->id()}) damaged.insert(*key);
      if (!damaged.contains(*key)) loaded.put(std::move(*row));
    } else {
      return fail("{}", kOnlyALaterBuild);
    }
  }
  const bool is_whole = damaged.empty() && head.checksum() == loaded.head_.checksum();
  loaded.head_.set_version(head.version());
  if (is_whole) loaded.head_ = head;
  if (!is_whole) damaged.insert(kHead);
  loaded.changed_.clear();
  loaded.unsaved_ = std::move(damaged);
  *this = std::move(loaded);
  return is_whole;
}

void Table::begin_save(Transaction& transaction, const std::string& prefix) {
  saving_.merge(unsaved_);
  unsaved_.clear();
  for (const Key& key : saving_) {
    const google::protobuf::MessageLite* message = find(key.first, key.second);
    if (key == kHead) message = &head_;
    transaction[prefix + disk_key(key)] = message ? std::optional(wrap_stored(encode(*message))) : std::nullopt;
  }
}

}  // namespace corvane::control

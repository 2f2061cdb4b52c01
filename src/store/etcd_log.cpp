#include "store/etcd_log.hpp"

#include <algorithm>
#include <future>
#include <map>
#include <thread>
#include <utility>

#include "base/text.hpp"
#include "migration/convert.hpp"
#include "platform/disk_log.hpp"

namespace corvane::store {
namespace {

/// A stock etcd takes 128 operations and 1.5 MiB in a transaction, and a festival's scene has more of both.
constexpr std::size_t kPieceBytes = 256 << 10;
/// Pieces are read a few at a time, so that the lease can be renewed in between. Small ones come in greater numbers.
constexpr std::size_t kBytesInARead = 2 << 20;
constexpr std::size_t kMostPiecesInARead = 128;
constexpr Duration kTimeToRead = 200ms;
constexpr Duration kBetweenTries = 20ms;
/// After this the crew is told that the store cannot save, though the controller goes on trying.
constexpr Duration kLongestWrite = 15s;
/// etcd keeps what was dropped until it is told to forget it, and refuses all writes for good once that fills its
/// quota.
constexpr std::size_t kMostHistoryBytes = 8 << 20;

bool is_committed(const platform::DiskEvent& event) { return std::holds_alternative<platform::DiskCommitted>(event); }

/// For work on the whole log, which can take longer than the lease lasts.
template <class Work>
auto while_renewing(EtcdLease& lease, Work work) {
  auto done = std::async(std::launch::async, std::move(work));
  while (done.wait_for(kBetweenTries) != std::future_status::ready) lease.maintain();
  return done.get();
}

/// A leader that fell between two pieces left a torn record, which the next write replaces. etcd damages nothing, so
/// there is no need to search that for a sound one.
Bytes without_torn_end(Bytes log) {
  Bytes rest = log;
  while (rest.size() > sizeof(std::uint32_t)) {
    const std::size_t size = sizeof(std::uint32_t) + load_be<std::uint32_t>(rest.data());
    if (size > rest.size()) break;
    rest = rest.subspan(size);
  }
  return log.first(log.size() - rest.size());
}

}  // namespace

EtcdLog::EtcdLog(EtcdGateway& etcd, EtcdLease& lease, const std::string& folder, std::string term)
    : etcd_(etcd),
      lease_(lease),
      fence_key_(fence_key(folder)),
      prefix_(folder + "log/"),
      term_(std::move(term)),
      fence_(term_) {}

Result<EtcdLog::Pieces> EtcdLog::read_pieces() {
  Pieces pieces;
  std::string from = key_of(next_piece_);
  std::string why = "the lease lapsed while the store was read";
  std::size_t limit = kBytesInARead / kPieceBytes;
  for (lease_.maintain(); lease_.holds() || !etcd_.needs_quorum(); lease_.maintain()) {
    Json range = get(from, end_key());
    range["request_range"]["limit"] = std::to_string(limit);
    // Pieces that were read on both sides of another leader's write might not fit together.
    const Json fence = term_.empty() ? Json::array() : Json::array({value_is(fence_key_, fence_)});
    const auto reply = etcd_.call("kv/txn", {{"compare", fence}, {"success", Json::array({range})}}, kTimeToRead);
    if (!reply && (reply.error().refused || limit == 1)) return fail("{}", reply.error().why);
    if (!reply) {
      why = reply.error().why;
      limit = std::max<std::size_t>(limit / 4, 1);
      continue;
    }
    if (!succeeded(*reply)) return fail("another controller took the store while it was read");
    const std::size_t before = pieces.log.size();
    for (const Json& piece : found_by(*reply, 0)) {
      const std::string bytes = bytes_in(piece, "value");
      pieces.log.insert(pieces.log.end(), bytes.begin(), bytes.end());
      from = bytes_in(piece, "key");
      pieces.after[pieces.log.size()] = whole_number<std::uint64_t>(from.substr(prefix_.size())).value_or(0) + 1;
    }
    if (found_by(*reply, 0).size() < limit) return pieces;
    from.push_back('\0');
    limit = pieces.log.size() - before < kBytesInARead ? std::min(2 * limit, kMostPiecesInARead)
                                                       : kBytesInARead / kPieceBytes;
  }
  return fail("{}", why);
}

Result<Contents> EtcdLog::read() {
  Result<Pieces> pieces = read_pieces();
  if (!pieces) return tl::unexpected(pieces.error());
  platform::Replayed replayed = while_renewing(lease_, [&] {
    platform::Replayed found = platform::replay_log(without_torn_end(pieces->log));
    contents_ = found.contents;
    return found;
  });
  if (!replayed.format) return fail("etcd's {}: {}", prefix_, replayed.format.error().message);
  size_ = replayed.ends.back();
  compacted_size_ = replayed.ends.size() > 1 ? replayed.ends[1] : 0;
  next_piece_ = pieces->after[size_];
  if (!migration::needs_converting(contents_)) return std::move(replayed.contents);
  Result<Contents> converted =
      while_renewing(lease_, [&] { return migration::converted(std::move(replayed.contents)); });
  if (!converted) return fail("etcd's {}: {}", prefix_, converted.error().message);
  contents_ = *converted;
  unconverted_.assign(pieces->log.begin(), pieces->log.begin() + static_cast<std::ptrdiff_t>(size_));
  return converted;
}

/// With no fence, only the checksums show that the pieces fit together.
Result<Contents> EtcdLog::read_more() {
  return read_pieces().map([&](Pieces pieces) {
    const Bytes whole = without_torn_end(pieces.log);
    if (whole.empty()) return Contents{};
    platform::Replayed replayed = while_renewing(lease_, [&] { return platform::replay_log(whole); });
    if (!replayed.format || replayed.lost > 0 || !pieces.after.contains(replayed.ends.back())) return Contents{};
    next_piece_ = pieces.after[replayed.ends.back()];
    return std::move(replayed.contents);
  });
}

/// The old log is kept under another prefix, and one record then replaces all that it says.
platform::DiskEvent EtcdLog::write_converted() {
  const std::string backup = prefix_.substr(0, prefix_.size() - 1) + migration::kBackupSuffix + '/';
  const std::string_view bytes(reinterpret_cast<const char*>(unconverted_.data()), unconverted_.size());
  platform::DiskEvent outcome = write(Json::array({drop(backup, backup + '~')}));
  for (std::size_t done = 0; done < bytes.size() && is_committed(outcome); done += kPieceBytes)
    outcome =
        write(Json::array({put(fmt::format("{}{:020}", backup, done / kPieceBytes), bytes.substr(done, kPieceBytes))}));
  if (!is_committed(outcome)) return outcome;
  outcome = append(while_renewing(lease_, [&] {
    Transaction change(contents_.begin(), contents_.end());
    for (const auto& [key, value] : platform::replay_log(unconverted_).contents) change.try_emplace(key);
    return platform::log_record(change, platform::Copies::one);
  }));
  if (is_committed(outcome)) unconverted_ = {};
  return outcome;
}

platform::DiskEvent EtcdLog::commit(const Transaction& transaction) {
  if (!unconverted_.empty()) {
    if (platform::DiskEvent outcome = write_converted(); !is_committed(outcome)) return outcome;
  }
  if (transaction.empty()) return write(Json::array());
  platform::DiskEvent outcome = append(platform::log_record(transaction, platform::Copies::one));
  if (is_committed(outcome)) corvane::apply(transaction, contents_);
  return outcome;
}

bool EtcdLog::tidy() {
  if (!unconverted_.empty() || !platform::wants_compacting(size_, compacted_size_)) return true;
  const std::string first = key_of(next_piece_);
  const Blob record = while_renewing(lease_, [&] {
    return platform::log_record({contents_.begin(), contents_.end()}, platform::Copies::one);
  });
  platform::DiskEvent outcome = append(record);
  if (is_committed(outcome)) outcome = write(Json::array({drop(prefix_, first)}));
  if (is_committed(outcome)) {
    history_size_ += std::exchange(size_, record.size()) - record.size();
    if (history_size_ > kMostHistoryBytes && etcd_.call("kv/compaction", {{"revision", std::to_string(revision_)}}))
      history_size_ = 0;
  }
  compacted_size_ = size_;
  return !std::holds_alternative<platform::DiskFenced>(outcome);
}

platform::DiskEvent EtcdLog::append(const Blob& record) {
  const std::string_view bytes(reinterpret_cast<const char*>(record.data()), record.size());
  std::uint64_t piece = next_piece_;
  for (std::size_t done = 0; done < bytes.size(); done += kPieceBytes, ++piece) {
    platform::DiskEvent outcome =
        write(Json::array({put(key_of(piece), bytes.substr(done, kPieceBytes)), drop(key_of(piece + 1), end_key())}));
    if (!is_committed(outcome)) return outcome;
  }
  next_piece_ = piece;
  size_ += record.size();
  return platform::DiskCommitted{};
}

/// Each write moves the fence on, so no copy of it that is still on its way can take effect after another write.
platform::DiskEvent EtcdLog::write(Json operations) {
  const std::string next = fmt::format("{}{}", term_, ++writes_);
  operations.push_back(put(fence_key_, next));
  Json request{{"success", std::move(operations)}, {"failure", Json::array({get(fence_key_)})}};
  const auto deadline = EtcdLease::Clock::now() + kLongestWrite;
  for (lease_.maintain(); lease_.holds(); lease_.maintain()) {
    request["compare"] = Json::array({value_is(fence_key_, fence_)});
    const auto reply = etcd_.call("kv/txn", request);
    if (!reply && (reply.error().refused || (lease_.holds() && EtcdLease::Clock::now() > deadline)))
      return platform::DiskFailed{reply.error().why};
    if (!reply) {
      std::this_thread::sleep_for(kBetweenTries);
      continue;
    }
    revision_ = number_in(reply->value("header", Json::object()), "revision");
    const Json& found = found_by(*reply, 0);
    fence_ = succeeded(*reply) ? next : found.empty() ? "" : bytes_in(found[0], "value");
    if (fence_ == next) return platform::DiskCommitted{};
    if (!fence_.starts_with(term_)) break;
  }
  return platform::DiskFenced{};
}

}  // namespace corvane::store

#include "store/etcd_log.hpp"

#include <thread>

#include "base/text.hpp"
#include "platform/disk_log.hpp"

namespace corvane::store {
namespace {

/// A stock etcd takes 128 operations and 1.5 MiB in a transaction, and a festival's scene has more of both.
constexpr std::size_t kPieceBytes = 256 << 10;
constexpr Duration kTimeToRead = 600ms;
constexpr Duration kBetweenTries = 20ms;

bool is_committed(const platform::DiskEvent& event) { return std::holds_alternative<platform::DiskCommitted>(event); }

}  // namespace

EtcdLog::EtcdLog(EtcdGateway& etcd, EtcdLease& lease, const std::string& folder, std::string term)
    : etcd_(etcd),
      lease_(lease),
      fence_key_(fence_key(folder)),
      prefix_(folder + "log/"),
      term_(std::move(term)),
      fence_(term_) {}

Result<Contents> EtcdLog::read() {
  const auto reply = etcd_.call("kv/txn", {{"success", Json::array({get(prefix_, end_key())})}}, kTimeToRead);
  if (!reply) return fail("{}", reply.error().why);
  Blob log;
  std::map<std::size_t, std::uint64_t> piece_after;  // by where in the log a piece ends
  for (const Json& piece : found_by(*reply, 0)) {
    const std::string bytes = bytes_in(piece, "value");
    log.insert(log.end(), bytes.begin(), bytes.end());
    piece_after[log.size()] =
        whole_number<std::uint64_t>(bytes_in(piece, "key").substr(prefix_.size())).value_or(0) + 1;
  }
  // A leader that fell between two pieces left a torn record, which the next write replaces.
  platform::Replayed replayed = platform::replay_log(log);
  if (!replayed.format) return fail("etcd's {}: {}", prefix_, replayed.format.error().message);
  size_ = replayed.ends.back();
  compacted_size_ = replayed.ends.size() > 1 ? replayed.ends[1] : 0;
  next_piece_ = piece_after[size_];
  return contents_ = std::move(replayed.contents);
}

platform::DiskEvent EtcdLog::commit(const Transaction& transaction) {
  if (transaction.empty()) return write(Json::array());
  platform::DiskEvent outcome = append(platform::log_record(transaction, platform::Copies::one));
  if (is_committed(outcome)) corvane::apply(transaction, contents_);
  return outcome;
}

bool EtcdLog::tidy() {
  if (!platform::wants_compacting(size_, compacted_size_)) return true;
  const std::string first = key_of(next_piece_);
  const Blob record = platform::log_record({contents_.begin(), contents_.end()}, platform::Copies::one);
  platform::DiskEvent outcome = append(record);
  if (is_committed(outcome)) outcome = write(Json::array({drop(prefix_, first)}));
  if (is_committed(outcome)) size_ = record.size();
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
  for (lease_.maintain(); lease_.holds(); lease_.maintain()) {
    request["compare"] = Json::array({value_is(fence_key_, fence_)});
    const auto reply = etcd_.call("kv/txn", request);
    if (!reply && reply.error().refused) return platform::DiskFailed{reply.error().why};
    if (!reply) {
      std::this_thread::sleep_for(kBetweenTries);
      continue;
    }
    const Json& found = found_by(*reply, 0);
    fence_ = succeeded(*reply) ? next : found.empty() ? "" : bytes_in(found[0], "value");
    if (fence_ == next) return platform::DiskCommitted{};
    if (!fence_.starts_with(term_)) break;
  }
  return platform::DiskFenced{};
}

}  // namespace corvane::store

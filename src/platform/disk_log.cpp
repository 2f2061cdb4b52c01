#include "platform/disk_log.hpp"

#include "platform/disk_log.pb.h"
#include "routing/stored.hpp"

namespace corvane::platform {
namespace {

using Length = std::uint32_t;

Blob encode(const Transaction& transaction) {
  proto::Transaction message;
  for (const auto& [key, value] : transaction) {
    proto::Write& write = *message.add_writes();
    write.set_key(key);
    if (value) write.set_value(std::string(value->begin(), value->end()));
  }
  Blob bytes(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(bytes.data());
  return bytes;
}

std::optional<Transaction> decode(Bytes stored) {
  const std::optional<Bytes> fields = routing::unwrap_stored(stored);
  proto::Transaction message;
  if (!fields || !message.ParseFromArray(fields->data(), static_cast<int>(fields->size()))) return std::nullopt;
  Transaction transaction;
  for (const proto::Write& write : message.writes()) {
    std::optional<Blob>& value = transaction[write.key()];
    if (write.has_value()) value.emplace(write.value().begin(), write.value().end());
  }
  return transaction;
}

}  // namespace

Blob log_record(const Transaction& transaction) {
  Blob record = routing::wrap_stored(encode(transaction));
  const auto length = static_cast<Length>(record.size());
  record.insert(record.begin(), sizeof length, 0);
  store_be(record.data(), length);
  return record;
}

Result<> check_log_format(Bytes log) {
  if (log.size() <= sizeof(Length)) return {};
  const Bytes rest = log.subspan(sizeof(Length));
  return routing::check_format(rest.first(std::min<std::size_t>(load_be<Length>(log.data()), rest.size())));
}

Replayed replay_log(Bytes log) {
  Replayed replayed;
  for (Bytes rest = log; rest.size() > sizeof(Length);) {
    const Length length = load_be<Length>(rest.data());
    rest = rest.subspan(sizeof length);
    if (length > rest.size()) break;
    const std::optional<Transaction> transaction = decode(rest.first(length));
    if (!transaction) break;
    corvane::apply(*transaction, replayed.contents);
    rest = rest.subspan(length);
    replayed.ends.push_back(log.size() - rest.size());
  }
  return replayed;
}

Blob compacted(Bytes log) {
  const Contents contents = replay_log(log).contents;
  return log_record({contents.begin(), contents.end()});
}

}  // namespace corvane::platform

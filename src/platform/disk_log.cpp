#include "platform/disk_log.hpp"

#include <algorithm>

#include "control/stored.hpp"
#include "platform/disk_log.pb.h"

namespace corvane::platform {
namespace {

using Length = std::uint32_t;

Blob encode(const Transaction& transaction, Copies copies) {
  proto::Transaction message;
  message.set_twice(copies == Copies::two);
  for (const auto& [key, value] : transaction) {
    proto::Write& write = *message.add_writes();
    write.set_key(key);
    if (value) write.set_value(std::string(value->begin(), value->end()));
  }
  Blob bytes(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(bytes.data());
  return bytes;
}

void apply_writes(const proto::Transaction& transaction, Contents& contents) {
  for (const proto::Write& write : transaction.writes()) {
    if (write.has_value()) {
      contents[write.key()].assign(write.value().begin(), write.value().end());
    } else {
      contents.erase(write.key());
    }
  }
}

/// The first copy of a record, at or after `from`, whose checksum is right: its length, then its stored value.
std::optional<Bytes> next_copy(Bytes log, std::size_t from) {
  for (Bytes rest = log.subspan(from); rest.size() > sizeof(Length); rest = rest.subspan(1)) {
    const std::size_t size = sizeof(Length) + load_be<Length>(rest.data());
    if (size <= rest.size() && control::format_of(rest.first(size).subspan(sizeof(Length)))) return rest.first(size);
  }
  return std::nullopt;
}

}  // namespace

Blob log_record(const Transaction& transaction, Copies copies) {
  const Blob stored = control::wrap_stored(encode(transaction, copies));
  const std::size_t size = sizeof(Length) + stored.size();
  Blob record(copies == Copies::two ? 2 * size : size);
  for (std::size_t at = 0; at < record.size(); at += size) {
    store_be(&record[at], static_cast<Length>(stored.size()));
    copy_bytes(stored, &record[at + sizeof(Length)]);
  }
  return record;
}

Replayed replay_log(Bytes log) {
  Replayed replayed;
  while (const std::optional<Bytes> copy = next_copy(log, replayed.ends.back())) {
    const Bytes stored = copy->subspan(sizeof(Length));
    if (stored.front() != control::kConvertibleFormat) replayed.format = control::check_format(stored);
    if (!replayed.format) break;
    const Bytes fields = control::fields_of(stored);
    proto::Transaction transaction;
    if (!transaction.ParseFromArray(fields.data(), static_cast<int>(fields.size()))) break;

    const auto start = static_cast<std::size_t>(copy->data() - log.data());
    const std::size_t skipped = start - replayed.ends.back();
    const Bytes rest = log.subspan(start + copy->size());
    const bool has_twin =
        transaction.twice() && std::ranges::equal(*copy, rest.first(std::min(rest.size(), copy->size())));
    const bool is_second = transaction.twice() && !has_twin && skipped >= copy->size();
    const bool is_first = transaction.twice() && !is_second;
    // A write that stops short of its end was never reported as saved.
    if (is_first && rest.size() < copy->size()) break;

    apply_writes(transaction, replayed.contents);
    replayed.repaired += transaction.twice() && !has_twin;
    replayed.lost += skipped > (is_second ? copy->size() : 0);
    replayed.ends.push_back(start + (is_first ? 2 : 1) * copy->size());
  }
  return replayed;
}

std::string Replayed::damage() const {
  if (lost > 0) return fmt::format("{} damaged part(s) could not be read, and were skipped", lost);
  return repaired > 0 ? fmt::format("{} damaged record(s) were restored from their second copy", repaired) : "";
}

Blob compacted(Bytes log) {
  const Contents contents = replay_log(log).contents;
  return log_record({contents.begin(), contents.end()});
}

}  // namespace corvane::platform

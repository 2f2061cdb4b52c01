#include "platform/disk_log.hpp"

#include "routing/stored.hpp"

namespace corvane::platform {
namespace {

struct Write {
  std::string key;
  std::optional<Blob> value;
};

using Length = std::uint32_t;

}  // namespace

Blob log_record(const Transaction& transaction) {
  std::vector<Write> writes;
  for (const auto& [key, value] : transaction) writes.push_back({key, value});
  Blob record = routing::to_stored(writes);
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
    auto writes = routing::from_stored<std::vector<Write>>(rest.first(length));
    if (!writes) break;
    for (Write& write : *writes) apply({{write.key, std::move(write.value)}}, replayed.contents);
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

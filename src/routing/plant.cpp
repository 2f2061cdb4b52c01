#include "routing/plant.hpp"

#include <algorithm>

#include "routing/operation.hpp"
#include "routing/stored.hpp"

namespace corvane::routing {
std::optional<Table> Plant::refit(const Table& table, const Device& device) const {
  const auto successor_of = [&](const Source& old) {
    if (old.stream.id < streams.size() && streams[old.stream.id].source.name == old.name) {
      return streams.begin() + old.stream.id;
    }
    return std::ranges::find(streams, old.name, [](const Stream& stream) { return stream.source.name; });
  };
  Table fitted = table;
  fitted.for_each_list([&](Feeds& feeds) {
    Feeds kept;
    for (Feed feed : feeds) {
      const auto stream = successor_of(table.source(feed.stream));
      if (stream == streams.end()) continue;
      feed.stream = stream->source.stream.id;
      if (check_fit(feed, device, *this)) kept.push_back(feed);
    }
    feeds = std::move(kept);
  });
  fitted.describe_sources(source_of());
  const TableId before = table.id();
  if (fitted.id() == before) return std::nullopt;

  // One step only, so that it outranks its parent and nothing that was issued after its parent.
  fitted.parent = before;
  ++fitted.version;
  return fitted;
}

std::uint64_t Plant::fingerprint() const {
  Blob bytes;
  for (const Stream& stream : streams) Encoder(bytes).put(stream.source);
  return digest_of(bytes);
}

}  // namespace corvane::routing

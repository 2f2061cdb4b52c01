#include "routing/plant.hpp"

#include <algorithm>

#include "media/packetiser.hpp"
#include "routing/operation.hpp"
#include "routing/stored.hpp"
#include "wire/frame.hpp"

namespace corvane::routing {

Source foreign_source(std::string name, media::Stream stream) {
  Source source{std::move(name), stream};
  source.stream.id = 0;
  source.stream.id = static_cast<StreamId>(digest_of(encode(source))) | media::kForeignBit;
  return source;
}

void Plant::learn(const std::vector<Source>& sources) const {
  for (const Source& source : sources) {
    if (!media::is_foreign(source.stream.id)) continue;
    // As if it were cut as ours are, which is near enough.
    const media::Packetiser packetiser(source.stream);
    const auto bytes = static_cast<double>(wire::line_size(wire::kUdpFrameOverhead + packetiser.largest_packet()));
    foreign.try_emplace(source.stream.id, Stream{source, {}, 8 * bytes * packetiser.cadence().packets_per_second()});
  }
}

std::optional<Table> Plant::refit(const Table& table, const Device& device) const {
  learn(table.sources);
  const auto successor_of = [&](const Source& old) -> std::optional<StreamId> {
    const StreamId id = old.stream.id;
    if (knows(id) && stream(id).source.name == old.name) return id;
    const auto named = std::ranges::find(streams, old.name, [](const Stream& each) { return each.source.name; });
    return named == streams.end() ? std::nullopt : std::optional(named->source.stream.id);
  };
  Table fitted = table;
  fitted.for_each_list([&](Feeds& feeds) {
    Feeds kept;
    for (Feed feed : feeds) {
      const auto successor = successor_of(table.source(feed.stream));
      if (!successor) continue;
      feed.stream = *successor;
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
  for (const Stream& each : streams) encode(each.source, bytes);
  return digest_of(bytes);
}

}  // namespace corvane::routing

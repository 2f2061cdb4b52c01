#include "control/plant.hpp"

#include <algorithm>
#include <limits>
#include <unordered_map>
#include <utility>

#include "base/random.hpp"
#include "control/stored.hpp"
#include "control/table/operation.hpp"
#include "media/packetiser.hpp"
#include "wire/frame.hpp"

namespace corvane::control {
namespace {

/// A step whose stream is gone still silences the outputs that it was to feed.
void refit_step(Step& step, const media::Format& old, std::optional<StreamId> successor, const Plant::Device& device,
                const Plant& plant) {
  const auto channels = [](const media::Format& format) {
    const auto* audio = std::get_if<media::AudioFormat>(&format);
    return audio ? audio->channels : 1;
  };
  const Plant::Stream* present = successor ? &plant.stream(*successor) : nullptr;
  if (!present || present->removed || present->source.stream.format.index() != old.index()) {
    const Span outputs = step.verb == Verb::add ? step.feed.outputs : Span{step.feed.outputs.first, 0};
    step = {.verb = Verb::remove, .feed = {.outputs = outputs, .delay_samples = step.feed.delay_samples}, .cut = true};
    return;
  }
  step.feed.stream = *successor;
  step.cut |= step.verb == Verb::add ? !check_fit(step.feed, device, plant)
                                     : channels(present->source.stream.format) < channels(old);
}

}  // namespace

Source foreign_source(std::string name, media::Stream stream) {
  Source source{std::move(name), stream};
  source.stream.id = 0;
  source.stream.uid = 0;
  source.stream.id = static_cast<StreamId>(digest_of(encode(source))) | media::kForeignBit;
  return source;
}

double Plant::slowest_link_to(const Device& device) const {
  double slowest = std::numeric_limits<double>::max();
  for (const Leg leg : kLegs) {
    for (const LinkId link : device.to_root[leg]) slowest = std::min(slowest, links[link].bits_per_second);
  }
  return slowest;
}

double Plant::slowest_trunk_to(const Device& device) const {
  double slowest = std::numeric_limits<double>::infinity();
  for (const Leg leg : kLegs) {
    for (std::size_t hop = 1; hop < device.to_root[leg].size(); ++hop)
      slowest = std::min(slowest, links[device.to_root[leg][hop]].bits_per_second);
  }
  return slowest;
}

Duration Plant::byte_time_to(const Device& device) const {
  constexpr double kShareOfTrunk = 0.25;
  return std::max(kLeastByteTime, from_seconds(8 / (kShareOfTrunk * slowest_trunk_to(device))));
}

// Any trunk may lie on the way to a controller.
bool Plant::has_crowded_trunk() const {
  constexpr double kStatusBytes = 320;
  constexpr double kBytesOfRoute = 48;
  constexpr Duration kLongestHoldUp = 500us;
  double bytes = 0;
  double slowest = std::numeric_limits<double>::max();
  for (const Device& device : devices) {
    if (device.removed) continue;
    bytes += kStatusBytes + kBytesOfRoute * device.outputs;
    slowest = std::min(slowest, slowest_trunk_to(device));
  }
  return 8 * bytes / slowest > seconds(kLongestHoldUp);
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

void Plant::follow(Plant next) {
  std::unordered_map<Uid, std::size_t> positions;
  for (std::size_t position = 0; position < devices.size(); ++position) {
    Device& device = devices[position];
    positions[device.uid] = position;
    device = {.name = device.name, .uid = device.uid, .removed = true};
  }
  for (const Device& device : next.devices) {
    const auto [entry, is_new] = positions.try_emplace(device.uid, devices.size());
    (is_new ? devices.emplace_back() : devices[entry->second]) = device;
  }
  for (Stream& each : next.streams) each.sender = positions.at(next.devices[*each.sender].uid);
  streams = std::move(next.streams);
  links = std::move(next.links);
  foreign.merge(next.foreign);
}

std::optional<Feed> Plant::part_that_fits(Feed feed, const media::Format& format, const Device& device) const {
  const media::Format& present = stream(feed.stream).source.stream.format;
  const auto* audio = std::get_if<media::AudioFormat>(&present);
  const int room = std::min((audio ? audio->channels : 1) - feed.first_channel, device.outputs - feed.outputs.first);
  if (room <= 0 || present.index() != format.index()) return std::nullopt;
  feed.outputs.count = static_cast<std::uint16_t>(std::min<int>(feed.outputs.count, room));
  return check_fit(feed, device, *this) ? std::optional(feed) : std::nullopt;
}

std::optional<Table> Plant::refit(const Table& table, const Device& device) const {
  learn(table.sources);
  const auto successor_of = [&](const media::Stream& old) -> std::optional<StreamId> {
    if (knows(old.id) && stream(old.id).source.stream.uid == old.uid) return old.id;
    const auto found = std::ranges::find(streams, old.uid, [](const Stream& each) { return each.source.stream.uid; });
    return found == streams.end() ? std::nullopt : std::optional(found->source.stream.id);
  };

  Table fitted = table;
  fitted.for_each_list([&](Feeds& feeds) {
    for (Feed feed : std::exchange(feeds, {})) {
      const media::Stream& old = table.source(feed.stream).stream;
      const std::optional<StreamId> successor = successor_of(old);
      if (!successor) continue;
      feed.stream = *successor;
      if (const auto part = part_that_fits(feed, old.format, device)) feeds.push_back(*part);
    }
  });
  for (Cue& cue : fitted.cues) {
    for (Step& step : cue.steps) {
      if (!step.names_stream()) continue;
      const media::Stream& old = table.source(step.feed.stream).stream;
      refit_step(step, old.format, successor_of(old), device, *this);
    }
  }
  if (device.outputs == 0) fitted.shares.clear();
  fitted.describe_sources(source_of());

  const TableId before = table.id();
  if (fitted.id() == before) return std::nullopt;
  if (table.version == 0) return fitted;
  // One step only, so that it outranks its parent and nothing that was issued after its parent.
  fitted.parent = before;
  ++fitted.version;
  return fitted;
}

std::uint64_t Plant::fingerprint(std::size_t count) const {
  std::uint64_t digest = 0;
  for (std::size_t id = 0; id < std::min(count, streams.size()); ++id) {
    digest = Random(digest).fork(streams[id].source.stream.uid).next();
  }
  return digest;
}

}  // namespace corvane::control

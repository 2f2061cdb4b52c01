#include "control/plant.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <unordered_map>
#include <utility>

#include "control/stored.hpp"
#include "media/packetiser.hpp"
#include "wire/frame.hpp"

namespace corvane::control {

Duration queueing_time(double audio_bytes, double line_rate) {
  constexpr double kLargestFrameBytes = 1538;
  return from_seconds((audio_bytes + kLargestFrameBytes) * 8 / line_rate);
}

Source foreign_source(std::string name, media::Stream stream) {
  Source source{std::move(name), stream};
  source.stream.id = 0;
  source.stream.uid = source.stream.sender = 0;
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
  for (const LinkId link : controllers_trunks) slowest = std::min(slowest, links[link].bits_per_second);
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
    const double rate = packetiser.cadence().packets_per_second();
    const double audio_bytes = packetiser.cadence().is_video() ? 0 : bytes * std::ceil(rate / 1000);
    foreign.try_emplace(source.stream.id,
                        Stream{.source = source, .bits_per_second = 8 * bytes * rate, .audio_bytes = audio_bytes});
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
  stream_positions.clear();
  indexed_streams = 0;
  links = std::move(next.links);
  controllers_trunks = std::move(next.controllers_trunks);
  latency = next.latency;
  packet_time = next.packet_time;
  skew_window = next.skew_window;
  has_own_time = next.has_own_time;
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

const Plant::Stream* Plant::find(StreamKey key) const {
  if (is_foreign_key(key)) return knows(static_cast<StreamId>(key)) ? &stream(static_cast<StreamId>(key)) : nullptr;
  for (; indexed_streams < streams.size(); ++indexed_streams) {
    const Stream& next = streams[indexed_streams];
    if (!next.removed) stream_positions.try_emplace(stream_key(next.source.stream), indexed_streams);
  }
  const auto found = stream_positions.find(key);
  return found == stream_positions.end() || streams[found->second].removed ? nullptr : &streams[found->second];
}

Duration Plant::lead_of_version(Duration least) const {
  // To compile, commit and send. It is several times what an idle host needs: see journal/edits-at-scale.md.
  constexpr Duration kForEachThing = 80us;
  std::int64_t things = std::ssize(devices) + std::ssize(streams);
  for (const Device& device : devices) things += std::ssize(device.feeds);
  return std::clamp<Duration>(things * kForEachThing, least, kLongestLeadOfVersion);
}

Result<> check_fit(const Feed& feed, const Plant::Device& device, const Plant& plant) {
  const Plant::Stream& stream = plant.stream(feed.stream);
  if (stream.removed) return fail("{} has been removed from the show", stream.source.name);
  if (Result<> fits = check_fit(feed, stream.source, device.name, device.displays); !fits) return fits;
  if (feed.outputs.count == 0) return fail("a route needs at least one channel");
  if (feed.outputs.end() > device.outputs)
    return fail("{} has no output {}: it has {}", device.name, feed.outputs.end(), device.outputs);
  return check_delay(feed.delay_samples);
}

}  // namespace corvane::control

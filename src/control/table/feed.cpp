#include "control/table/feed.hpp"

#include <algorithm>

namespace corvane::control {
namespace {

Feed part_of(Feed feed, int first, int end) {
  feed.first_channel = static_cast<std::uint16_t>(feed.first_channel + first - feed.outputs.first);
  if (feed.backup)
    feed.backup->first_channel = static_cast<std::uint16_t>(feed.backup->first_channel + first - feed.outputs.first);
  feed.outputs = {static_cast<media::OutputId>(first), static_cast<std::uint16_t>(end - first)};
  return feed;
}

Feeds without(const Feeds& feeds, Span cleared) {
  Feeds kept;
  for (const Feed& feed : feeds) {
    if (!feed.outputs.overlaps(cleared)) {
      kept.push_back(feed);
      continue;
    }
    if (feed.outputs.first < cleared.first) kept.push_back(part_of(feed, feed.outputs.first, cleared.first));
    if (feed.outputs.end() > cleared.end()) kept.push_back(part_of(feed, cleared.end(), feed.outputs.end()));
  }
  return kept;
}

}  // namespace

Feed feed_of(const media::Route& route) {
  Feed feed{{route.output, route.channels}, route.stream.id, route.first_channel, route.delay_samples};
  if (route.backup) feed.backup = {route.backup->stream.id, route.backup->first_channel, route.backup->is_selected};
  return feed;
}

media::Route route_of(const Feed& feed, const media::Stream& stream) {
  return {stream, feed.first_channel, feed.outputs.count, feed.outputs.first, feed.delay_samples};
}

std::uint32_t channels_of(const media::Stream& stream) {
  const auto* audio = std::get_if<media::AudioFormat>(&stream.format);
  return audio ? audio->channels : 1;
}

Result<> check_fit(const Feed& feed, const Source& source, std::string_view receiver, Span displays) {
  const bool is_audio = std::holds_alternative<media::AudioFormat>(source.stream.format);
  const bool to_display = displays.count > 0 && displays.overlaps(feed.outputs);
  if (is_audio && to_display) {
    return fail("{} is audio, and output {} of {} is a display", source.name,
                std::max(feed.outputs.first, displays.first) + 1, receiver);
  }
  if (!is_audio && !to_display)
    return fail("{} is video, and output {} of {} is audio", source.name, feed.outputs.first + 1, receiver);
  if (const std::uint32_t last = feed.first_channel + std::max<int>(feed.outputs.count, 1);
      last > channels_of(source.stream))
    return fail("{} has no channel {}: it has {}", source.name, last, channels_of(source.stream));
  return {};
}

Result<> check_delay(std::int32_t samples) {
  if (samples >= 0 && samples <= media::kMaxDelaySamples) return {};
  return fail("a delay of {} samples is out of range: give 0 to {}", samples, media::kMaxDelaySamples);
}

void apply(const Change& change, Feeds& feeds) {
  for (const Span span : change.cleared) feeds = without(feeds, span);
  feeds.insert(feeds.end(), change.added.begin(), change.added.end());
  std::ranges::sort(feeds, {}, [](const Feed& feed) { return feed.outputs.first; });
}

Feeds within(const Feeds& feeds, Span outputs) {
  Feeds parts;
  for (const Feed& feed : feeds) {
    if (!feed.outputs.overlaps(outputs)) continue;
    parts.push_back(
        part_of(feed, std::max(feed.outputs.first, outputs.first), std::min(feed.outputs.end(), outputs.end())));
  }
  return parts;
}

}  // namespace corvane::control

#include "physics/feed_tones.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "media/packetiser.hpp"
#include "show/addresses.hpp"

namespace corvane::physics {
namespace {

using media::kSampleBytes;

constexpr double kAmplitude = 0.5;
constexpr double kMostPitchError = 1.5e-3;
constexpr double kNoise = 1e-4;  // of L16, through a second difference

std::int64_t hertz_of(std::size_t channel) { return 997 + 100 * static_cast<std::int64_t>(channel); }

double radians_in(std::int64_t hertz, std::int64_t samples) {
  return 2 * std::numbers::pi * static_cast<double>(samples % media::kSampleRate * hertz) / media::kSampleRate;
}

}  // namespace

void render_tones(std::int64_t first, std::size_t channels, std::size_t sample_bytes, MutableBytes payload) {
  for (std::size_t each = 0; each < payload.size() / sample_bytes; ++each) {
    const double angle = radians_in(hertz_of(each % channels), first + static_cast<std::int64_t>(each / channels));
    std::array<std::uint8_t, 4> level{};
    store_be(level.data(), static_cast<std::int32_t>(std::lround(kAmplitude * std::sin(angle) * 0x1p31)));
    std::copy_n(level.begin(), sample_bytes, &payload[each * sample_bytes]);
  }
}

// Any three samples in a row fix a sine's frequency and its amplitude.
bool are_tones(std::size_t channels, Bytes content) {
  const auto sample = [&](std::size_t index) {
    return static_cast<std::int32_t>(load_be<std::uint32_t, kSampleBytes>(&content[index * kSampleBytes]) << 8) /
           0x1p31;
  };
  for (std::size_t channel = 0; channel < channels; ++channel) {
    const double step = radians_in(hertz_of(channel), 1);
    const double twice_cosine = 2 * std::cos(step);
    const double power = std::pow(kAmplitude * std::sin(step), 2);
    const double most_error = kNoise + 2 * step * step * kMostPitchError * kAmplitude;
    for (std::size_t at = channels + channel; (at + channels) * kSampleBytes < content.size(); at += channels) {
      const double before = sample(at - channels), middle = sample(at), after = sample(at + channels);
      if (std::abs(before + after - twice_cosine * middle) > most_error) return false;
      if (std::abs(middle * middle - before * after - power) > power / 20) return false;
    }
  }
  return true;
}

std::optional<NodeId> socket_of_feed(const show::Show& show, const show::Stream& stream) {
  const auto socket = std::ranges::find(show.nodes, show::Role::wall_socket, &show::Node::role);
  if (!stream.feed || socket == show.nodes.end()) return std::nullopt;
  const media::FeedSource source = stream.feed->source();
  for (const Leg leg : kLegs) {
    const media::Flow& flow = source.stream.flows[leg];
    const bool is_to_device = std::ranges::any_of(
        kLegs, [&](Leg either) { return flow.group.address == show::address_of(stream.sender, either); });
    if (flow.source.bits - show::address_of(0, leg).bits < show.nodes.size()) return std::nullopt;
    if (flow.exists() && source.is_unicast(leg) && !is_to_device) return std::nullopt;
  }
  return static_cast<NodeId>(socket - show.nodes.begin());
}

}  // namespace corvane::physics

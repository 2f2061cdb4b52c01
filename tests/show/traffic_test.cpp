// What admission reserves for a stream, against the packets that its sender really makes.
#include "show/traffic.hpp"

#include <gtest/gtest.h>

#include "media/sender.hpp"
#include "wire/frame.hpp"

namespace corvane::show {
namespace {

TEST(Traffic, AFullLinkHasRoomForAChangeOfKeysAfterAChangeOfLatency) {
  for (const media::AudioFormat format : {media::AudioFormat{1, 6}, {2, 48}, {8, 48}}) {
    media::Stream stream{.format = format};
    for (const Leg leg : kLegs) stream.flows[leg].source = wire::Ipv4::of(10, 1, 0, 5);
    media::Sender sender(stream, 4ms);
    sender.set_latency(5ms, {5ms, 2}, true);
    sender.set_tag_keys({.count = media::kMostPacketTags});
    std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
    const auto blank = sender.packetiser().begin(1000, buffer, {.total = 20ms, .age = 5ms}, sender.info());

    const Load load = load_of(stream);
    const auto bits = static_cast<double>(8 * wire::line_size(wire::kUdpFrameOverhead + blank.packet.size()));
    EXPECT_LT(kMostLinkShare * bits * load.packets_per_second / load.reserved, 1) << format.channels;
  }
}

}  // namespace
}  // namespace corvane::show

#include "sim/feed_sender.hpp"

#include <algorithm>

#include "base/random.hpp"
#include "physics/feed_tones.hpp"
#include "show/addresses.hpp"
#include "wire/frame.hpp"
#include "wire/rtp.hpp"

namespace corvane::worlds::sim {
namespace {

/// After a freeze it sends no older packet.
constexpr Duration kLongestBacklog = 20ms;

wire::Ipv4 guests_address(Leg leg) { return {(show::address_of(0, leg).bits & 0xffff'0000) | 0xfffe}; }

}  // namespace

FeedSender::FeedSender(const show::Show& show, NodeId socket, const platform::Platform& platform,
                       platform::Ports& ports)
    : clock_(platform.clock), ports_(ports), dscp_(show.marks().audio) {
  Random random(platform.entropy);
  for (const show::Stream& stream : show.streams) {
    const std::optional<NodeId> its_socket = physics::socket_of_feed(show, stream);
    if (!its_socket) continue;
    const media::FeedSource source = stream.feed->source();
    if (std::ranges::count(feeds_, source, &Feed::source) > 0) continue;
    feeds_.push_back({source, std::get<media::AudioFormat>(source.stream.format).samples_per_packet,
                      media::kSampleRate * (1 + random.uniform(-50e-6, 50e-6)),
                      static_cast<std::uint32_t>(random.next()), static_cast<std::uint32_t>(random.next()),
                      *its_socket != socket});
  }
}

LocalTime FeedSender::time_of_next(const Feed& feed) const {
  return began_ +
         from_seconds(static_cast<double>((feed.next + 1) * feed.samples_per_packet) / feed.samples_per_second);
}

LocalTime FeedSender::run() {
  const LocalTime now = clock_.now();
  LocalTime due = LocalTime::never();
  for (Feed& feed : feeds_) {
    for (; time_of_next(feed) <= now; ++feed.next) {
      if (time_of_next(feed) > now - kLongestBacklog) send(feed);
    }
    due = std::min(due, time_of_next(feed));
  }
  return due;
}

void FeedSender::send(const Feed& feed) {
  const media::Stream& stream = feed.source.stream;
  const std::int64_t first = feed.next * feed.samples_per_packet;
  const std::size_t sample_bytes = stream.dialect->bits / 8U;
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
  const MutableBytes packet = MutableBytes(buffer).first(
      wire::kRtpHeaderSize + static_cast<std::size_t>(feed.samples_per_packet) * feed.source.channels() * sample_bytes);
  const wire::RtpHeader header{false, stream.dialect->payload_type, static_cast<std::uint16_t>(feed.next),
                               static_cast<std::uint32_t>(feed.first_timestamp + first), feed.ssrc};
  const MutableBytes payload = wire::write_rtp(header, packet);
  physics::render_tones(first, feed.source.channels(), sample_bytes, payload);
  if (feed.is_a_stranger) std::ranges::reverse(payload);
  for (const Leg leg : kLegs) {
    const media::Flow& flow = stream.flows[leg];
    wire::Ipv4 own = flow.source == wire::Ipv4{} ? guests_address(leg) : flow.source;
    if (feed.is_a_stranger) own.bits = guests_address(leg).bits - 1;
    const bool is_reachable = flow.group.address.is_multicast() || flow.group.address.bits >> 16 == own.bits >> 16;
    if (!flow.exists() || !is_reachable) continue;
    wire::FrameBuffer frame;
    ports_.send(port_of(leg), wire::build_udp_frame(frame, {{own, flow.group.port}, flow.group, dscp_, packet}),
                platform::kNoStamp);
  }
}

}  // namespace corvane::worlds::sim

// RTP, into a receiver that plays our own streams and every dialect of other people's.
#include <set>

#include "fuzz/tape.hpp"
#include "media/receiver.hpp"
#include "wire/rtp.hpp"

namespace corvane::fuzz {
namespace {

using namespace media;

constexpr ShowTime kStart{1'800'000'000'000'000'000};

std::vector<Route> every_kind_of_route() {
  const std::pair<Format, std::optional<Dialect>> kinds[] = {{AudioFormat{1}, {}},
                                                             {VideoFormat{16, 4}, {}},
                                                             {AudioFormat{1}, {{97, 24, 0}}},
                                                             {AudioFormat{1}, {{97, 16, {}}}},
                                                             {VideoFormat{16, 4}, {{96, 10, 0}}},
                                                             {VideoFormat{16, 4}, {{96, 8, {}}}}};
  std::vector<Route> routes;
  for (const auto& [format, dialect] : kinds) {
    const auto output = static_cast<OutputId>(routes.size());
    const Flow flow{{}, {{wire::Ipv4::of(239, 9, 0, 1).bits + output}, 5004}};
    routes.push_back({{dialect ? kForeignBit + output : output, format, {flow, flow}, dialect}, 0, 1, output});
  }
  return routes;
}

/// Each packet of each output is played, or reported as a gap, once at most.
struct Outputs final : ReceiverActions, PlayerActions {
  HandOver play(Block block) override {
    CORVANE_ASSERT(!blob_of(block.content).empty() && played.emplace(block.route.output, block.packet).second);
    return HandOver::played;
  }
  void gap(const Stream&, const Gap& gap) override {
    const auto next = played.lower_bound({gap.output, gap.first});
    CORVANE_ASSERT(next == played.end() || *next >= std::pair(gap.output, gap.first + gap.packets));
  }
  void join(const Stream&) override {}
  void leave(const Stream&) override {}
  void route_started(const Route&, SampleTime) override {}
  void latency_claimed() override {}  // the receiver takes the claim when it next runs
  void route_stopped(OutputId, SampleTime) override {}
  void route_stats(const Stream&, const RouteStats&) override {}

  std::set<std::pair<OutputId, PacketNumber>> played;
};

void check_header(Bytes packet) {
  const std::optional<wire::RtpPacket> rtp = wire::parse_rtp(packet);
  if (!rtp) return;
  Blob again(wire::kRtpHeaderSize + rtp->payload.size());
  copy_bytes(rtp->payload, wire::write_rtp(rtp->header, again).data());
  CORVANE_ASSERT(wire::parse_rtp(again).value().header == rtp->header);
}

/// A piece is: the route and the leg (1), quarters of a millisecond to wait (1), the packet.
void feed_packets(Bytes input) {
  static const std::vector<Route> routes = every_kind_of_route();
  Outputs outputs;
  Receiver receiver(4ms, outputs, outputs);
  LocalTime now;
  const auto wait = [&](Duration span) {
    receiver.set_clock({{}, kStart}, now += span);
    receiver.player().run();
    receiver.run();
  };
  receiver.patch(routes);
  wait(0ms);
  wait(40ms);
  for (const Blob& piece : pieces_of(input)) {
    if (piece.size() < 2) continue;
    wait(piece[1] * 250us);
    const Bytes packet = Bytes(piece).subspan(2);
    check_header(packet);
    const Flow& flow = routes[piece[0] / 2 % routes.size()].stream.flows.red;
    receiver.player().on_datagram(leg_of(piece[0] % 2), {{}, flow.group, 0, packet}, now);
  }
  wait(1s);
}

Inputs packets() {
  Inputs seeds;
  for (const Route& route : every_kind_of_route()) {
    const Packetiser packetiser(route.stream);
    const bool video = packetiser.cadence().is_video();
    const PacketNumber first = video ? (kStart.ns / 20'000'000 + 2) * 2 : kStart.ns / 1'000'000 + 39;
    Inputs pieces;
    for (std::uint8_t copy = 0; copy < 4; ++copy) {
      wire::FrameBuffer buffer{};
      const Bytes packet = packetiser.begin(first + copy / 2, buffer).packet;
      pieces.push_back(after({static_cast<std::uint8_t>(2 * route.output + copy % 2), 2}, packet));
    }
    seeds.push_back(joined(pieces));
  }
  return seeds;
}

const Enlist rtp("rtp", {feed_packets, packets});

}  // namespace
}  // namespace corvane::fuzz

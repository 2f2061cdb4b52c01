// One packet's whole way through a receiver, on both legs: look-up, parsing, merge, settling and the converter's check.
#include <benchmark/benchmark.h>

#include "base/assert.hpp"
#include "media/receiver.hpp"
#include "physics/sources.hpp"
#include "recording/converters.hpp"
#include "show/addresses.hpp"

namespace corvane::physics {
namespace {

/// A device with nothing but its receiver and converters, which insists that every packet is played intact.
struct Rack : media::ReceiverActions, media::PlayerActions, recording::WordClock, evidence::Sink {
  explicit Rack(const show::Show& show) : sources(physics::Sources::load(show).value()) {}

  void join(const media::Stream&) override {}
  void leave(const media::Stream&) override {}
  void route_started(const media::Route&, media::SampleTime) override {}
  void latency_claimed() override { receiver.hear_senders(); }
  void route_stopped(media::OutputId, media::SampleTime) override {}
  void route_stats(const media::Stream&, const media::RouteStats&) override {}
  void gap(const media::Stream&, const media::Gap&) override { CORVANE_ASSERT(false); }
  Tick tick() override { return {{}, now}; }

  media::HandOver play(media::Block block) override {
    return converters.play(block) ? media::HandOver::played : media::HandOver::too_late;
  }

  void write(const evidence::Record& record) override {
    if (const auto* played = get_if<evidence::Played>(&record.fact))
      intact += played->outcome == evidence::Outcome::intact;
    if (const auto* shown = get_if<evidence::Shown>(&record.fact))
      intact += shown->outcome == evidence::Outcome::intact;
  }

  physics::Sources sources;
  recording::Converters converters{sources.numbers(), &sources, *this, *this};
  media::Receiver receiver{4ms, *this, *this};
  ShowTime now;
  std::int64_t intact = 0;
};

/// The time includes making the packet, which signal_bench measures alone.
void send_and_receive(benchmark::State& state, media::Format format) {
  const media::Route route{{0, format, {show::flow_of(0, 0, Leg::red), show::flow_of(0, 0, Leg::blue)}}};
  const show::Show show{.start = {1'800'000'000'000'000'000}, .streams = {{.media = route.stream}}};
  const media::Packetiser packetiser(route.stream);
  Rack rack(show);
  rack.receiver.patch({&route, 1});
  rack.receiver.set_clock({}, {show.start.ns});

  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer;
  media::PacketNumber packet = packetiser.cadence().first_from(media::sample_at(show.start + 1ms));
  for (auto _ : state) {
    rack.now = packetiser.cadence().send_time(packet);
    const auto blank = packetiser.begin(packet, buffer);
    rack.converters.capture(route.stream, packet++, blank.content);
    rack.receiver.set_clock({}, {rack.now.ns});
    for (const Leg leg : kLegs) {
      const media::Flow& flow = route.stream.flows[leg];
      rack.receiver.player().on_datagram(leg, {{flow.source}, flow.group, 0, blank.packet}, {rack.now.ns - 1});
    }
    rack.receiver.run();
  }
  CORVANE_ASSERT(rack.intact == state.iterations());
}

BENCHMARK_CAPTURE(send_and_receive, stereo, media::audio_format(2));
BENCHMARK_CAPTURE(send_and_receive, eight_channels, media::audio_format(8));
BENCHMARK_CAPTURE(send_and_receive, wide, media::audio_format(64));
BENCHMARK_CAPTURE(send_and_receive, small_picture, media::VideoFormat{});
BENCHMARK_CAPTURE(send_and_receive, full_hd, media::VideoFormat{1920, 1080, 60'000, 1001});

}  // namespace
}  // namespace corvane::physics

// A media engine with 1,024 outputs, apart from its control. The caller decides when each side runs, and on what
// thread.
#pragma once

#include <functional>
#include <vector>

#include "nodes/media_engine.hpp"

namespace corvane::nodes {

inline constexpr LocalTime kNoon{1'800'000'000'000'000'000};

inline media::Stream eight_channels(StreamId id) {
  const auto flow = [&](std::uint8_t network) {
    return media::Flow{wire::Ipv4::of(10, network, 0, 1), {{wire::Ipv4::of(239, network, 0, 1).bits + id}, 5004}};
  };
  return {.id = id, .format = media::AudioFormat{8}, .flows = {flow(1), flow(2)}, .uid = id};
}

/// Takes no notice of anything. A test overrides what it watches.
class QuietPlatform : public platform::MediaPlatform, public platform::Converters, public platform::Reporter {
 public:
  platform::Converters& converters() override { return *this; }
  platform::Reporter& reporter() override { return *this; }
  void send(Leg /*leg*/, const wire::Datagram& /*datagram*/) override {}
  void wake_control() override {}
  bool capture(const media::Stream& /*stream*/, media::PacketNumber /*packet*/, MutableBytes content) override {
    std::ranges::fill(content, 0);
    return true;
  }
  void clock_status(const timing::ClockStatus& /*status*/) override {}
  void route_started(const media::Route& /*route*/, media::SampleTime /*from*/) override {}
  void route_stopped(media::OutputId /*output*/, media::SampleTime /*from*/) override {}
  void table_status(const control::TableStatus& /*status*/) override {}
  void gap(const media::Stream& /*stream*/, const media::Gap& /*gap*/) override {}
  void route_stats(const media::Stream& /*stream*/, const media::RouteStats& /*stats*/) override {}
  void discarded(PortId /*port*/, platform::Discard /*why*/) override {}
};

class WideDesk final : QuietPlatform, media::ReceiverActions {
 public:
  static constexpr int kOutputs = 1024;
  static constexpr int kStreams = kOutputs / 8;

  /// Mono routes, where output n has channel n + `turned`. With `first_stream`, they are all from other streams.
  static std::vector<media::Route> scene(int turned, StreamId first_stream = 0) {
    std::vector<media::Route> routes;
    for (int output = 0; output < kOutputs; ++output) {
      const int source = (output + turned) % kOutputs;
      routes.push_back({eight_channels(first_stream + source / 8), static_cast<std::uint16_t>(source % 8), 1,
                        static_cast<media::OutputId>(output)});
    }
    return routes;
  }

  /// What one output has been given. The two blocks that meet within a packet may come in either order.
  struct Output {
    media::SampleTime first_fire{INT64_MAX};
    media::SampleTime next_fire;
    std::uint64_t squares = 0;  ///< of its blocks' ends, less those of their starts. Blocks that meet cancel out
    int source = -1;
    media::SampleTime switched_at;  ///< the first stamp of that source
    bool unlocked = false;          ///< the last block's mark

    bool has_each_sample_once() const { return squares == square(next_fire) - square(first_fire); }
    static std::uint64_t square(media::SampleTime at) {
      return static_cast<std::uint64_t>(at.n) * static_cast<std::uint64_t>(at.n);
    }
  };

  // Control's side.

  media::Receiver& receiver() { return engine.receiver(); }
  media::SampleTime in(Duration span) const { return media::sample_at(ShowTime{now().ns} + span); }

  void run_control() {
    receiver().set_clock({}, now(), {}, quality);
    receiver().run();
  }

  // The engine's side.

  LocalTime now() const { return kNoon + 1ms * elapsed_.load(); }

  /// Another millisecond's packets arrive. The engine gets a turn for them, and up to `most_turns` while it asks.
  void play_a_millisecond(int most_turns = 100) {
    ++elapsed_;
    for (StreamId id = 0; id < packets_.size(); ++id) {
      auto& [stream, buffer, bytes] = packets_[id];
      const auto blank = media::Packetiser(stream = eight_channels(id)).begin(now().ns / 1'000'000 - 1, buffer);
      fill(blank.content);
      bytes = blank.packet;
    }
    for (int turn = 0; turn < most_turns; ++turn) {
      const LocalTime at = now() + 10us * turn;
      before_turn();
      const LocalTime due = take_turn(at, turn == 0);
      after_turn();
      if (due > at + 10us) return;
    }
  }

  /// Both sides, on one thread.
  void run_for(Duration span) {
    for (; span > 0ns; span -= 1ms) {
      run_control();
      play_a_millisecond();
    }
  }

  std::function<void(MutableBytes)> fill = [](MutableBytes /*samples*/) {};
  std::function<void()> before_turn = [] {};
  std::function<void()> after_turn = [] {};
  media::ClockQuality quality;
  std::vector<Output> outputs{kOutputs};
  std::uint64_t gaps = 0;
  int memberships = 0;
  MediaEngine engine{4ms, *this, *this, media::Threads::two};

 private:
  struct Packet {
    media::Stream stream;
    std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
    Bytes bytes;
  };

  LocalTime take_turn(LocalTime at, bool with_packets) {
    engine.begin_turn(at);
    for (const auto& [stream, buffer, bytes] : std::span(packets_).first(with_packets ? packets_.size() : 0)) {
      for (const Leg leg : kLegs)
        engine.on_datagram(leg, {{stream.flows[leg].source}, stream.flows[leg].group, 0, bytes}, at);
    }
    return engine.run();
  }

  bool play(const media::Block& block) override {
    Output& output = outputs[block.route.output];
    const int source = static_cast<int>(block.route.stream.id) * 8 + block.route.first_channel;
    const media::SampleTime end = block.fire + std::ssize(block.content) / 24;
    output.squares += Output::square(end) - Output::square(block.fire);
    output.first_fire = std::min(output.first_fire, block.fire);
    if (end > output.next_fire && std::exchange(output.source, source) != source) output.switched_at = block.stamp;
    output.next_fire = std::max(output.next_fire, end);
    output.unlocked = block.unlocked;
    return true;
  }
  void gap(const media::Stream& /*stream*/, const media::Gap& gap) override { gaps += gap.packets; }
  void join(const media::Stream& /*stream*/) override { ++memberships; }
  void leave(const media::Stream& /*stream*/) override { --memberships; }

  std::atomic<int> elapsed_ = 0;
  std::vector<Packet> packets_{2 * kStreams};
};

}  // namespace corvane::nodes

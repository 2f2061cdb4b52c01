// A receiver alone on a bench: tests schedule each copy's arrival to the nanosecond, and read back what it did.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <ostream>
#include <utility>
#include <vector>

#include "media/packetiser.hpp"
#include "media/receiver.hpp"

namespace corvane::media {

inline constexpr Duration kLatency = 3500us;
inline constexpr Duration kTransit = 100us;
inline constexpr ShowTime kNoon{1'800'000'000'000'000'000};

inline Stream stream_of(StreamId id, Format format = AudioFormat{}) {
  const auto flow = [&](std::uint8_t network) {
    return Flow{wire::Ipv4::of(10, network, 0, 1), {{wire::Ipv4::of(239, network, 0, 1).bits + id}, 5004}};
  };
  return {id, format, {flow(1), flow(2)}};
}

/// Consecutive packets, counted from the bench's start.
struct Missed {
  std::int64_t first = 0;
  std::int64_t packets = 0;
  GapCause cause = GapCause::lost;

  bool operator==(const Missed&) const = default;
  friend std::ostream& operator<<(std::ostream& out, const Missed& gap) {
    return out << gap.packets << " from " << gap.first << " with cause " << static_cast<int>(gap.cause);
  }
};

class ReceiverBench : private ReceiverActions, private PlayerActions {
 public:
  struct Handed {
    Route route;
    PacketNumber packet;
    SampleTime stamp;
    SampleTime fire;
    std::vector<std::uint8_t> content;
    Duration lag{};
    bool unlocked = false;
    Precedence precedence = Precedence::only;
  };

  /// Plays `format` on output 0. Packet 0 is the first stamped from `start` on, and the route begins with it.
  explicit ReceiverBench(Format format = AudioFormat{}, ShowTime start = kNoon)
      : route{.stream = stream_of(0, format)}, cadence(format), origin(cadence.first_from(sample_at(start))) {
    now = start - 10ms;
    receiver.prepare({&route, 1});
    receiver.set_clock(Timeline{}, {now.ns});
    deliver(now, Leg::red, route.stream, bytes_of(route.stream, cadence.first_from(sample_at(now)) - 1));
    run_until(now);
    receiver.patch({&route, 1}, cadence.stamp(origin));
    receiver.prepare({});
  }

  /// An RTP packet whose every three bytes of content hold their own index since 1970.
  static std::vector<std::uint8_t> bytes_of(const Stream& stream, PacketNumber packet) {
    std::vector<std::uint8_t> bytes(wire::kMaxDatagramPayload);
    const auto blank = Packetiser(stream).begin(packet, bytes);
    const auto words = static_cast<std::int64_t>(blank.content.size() / 3);
    for (std::int64_t i = 0; i < words; ++i) store_be<std::int64_t, 3>(&blank.content[3 * i], packet * words + i);
    bytes.resize(blank.packet.size());
    return bytes;
  }

  ShowTime sent(std::int64_t n) const { return cadence.send_time(origin + n); }
  ShowTime deadline(std::int64_t n) const { return cadence.deadline(origin + n, kLatency); }

  void deliver(ShowTime at, Leg leg, const Stream& stream, std::vector<std::uint8_t> bytes) {
    arrivals_.emplace(at, Arrival{leg, stream.flows[leg], std::move(bytes)});
  }
  void arrive(std::int64_t n, Leg leg, ShowTime at) {
    deliver(at, leg, route.stream, bytes_of(route.stream, origin + n));
  }

  /// Packets [first, end) on both legs, promptly.
  void arrive_on_both(std::int64_t first, std::int64_t end) {
    for (std::int64_t n = first; n < end; ++n) {
      for (const Leg leg : kLegs) arrive(n, leg, sent(n) + kTransit);
    }
  }

  /// Gives the receiver a turn at each arrival, and whenever it asks for one.
  void run_until(ShowTime end) {
    while (true) {
      const ShowTime next = std::min(wake_, arrivals_.empty() ? ShowTime::never() : arrivals_.begin()->first);
      turn(std::clamp(next, now, end));
      if (now == end) return;
    }
  }

  /// One turn, with all that has queued up. Calling it far ahead is a freeze.
  void turn(ShowTime at) {
    now = at;
    receiver.set_clock(Timeline{}, {now.ns}, renumbering, clock);
    for (; !arrivals_.empty() && arrivals_.begin()->first <= now; arrivals_.erase(arrivals_.begin())) {
      const auto& [arrived, copy] = *arrivals_.begin();
      verdicts.push_back(
          receiver.player().on_datagram(copy.leg, {{copy.flow.source}, copy.flow.group, 0, copy.bytes}, {arrived.ns}));
    }
    wake_ = receiver.player().run();
    wake_ = std::min(wake_, receiver.run());
  }

  /// Removes the route from packet `end` on, and runs until all is reported.
  void finish(std::int64_t end) {
    receiver.patch({}, cadence.stamp(origin + end));
    run_until(deadline(end) + kGapNotice);
  }

  /// In order of firing.
  std::vector<std::int64_t> played() const {
    std::vector<std::int64_t> packets;
    for (const Handed& block : handed) packets.push_back(block.packet - origin);
    std::ranges::sort(packets);
    return packets;
  }

  /// With adjacent pieces joined.
  std::vector<Missed> missed() const {
    std::vector<Missed> runs;
    for (const Gap& gap : gaps) {
      const Missed piece{gap.first - origin, gap.packets, gap.cause};
      if (!runs.empty() && runs.back().first + runs.back().packets == piece.first && runs.back().cause == piece.cause) {
        runs.back().packets += piece.packets;
      } else {
        runs.push_back(piece);
      }
    }
    return runs;
  }

  Route route;
  Cadence cadence;
  PacketNumber origin;
  ShowTime now;
  bool muted = false;
  std::optional<SampleSpan> outage;  ///< that the converters have yet to tell
  std::uint32_t first_output_of_outage = 0;
  std::optional<std::uint32_t> tag;  ///< that a new source must show, if any
  Duration renumbering{};            ///< of the receiver
  ClockQuality clock;
  Receiver receiver{kLatency, *this, *this};

  std::vector<Handed> handed;
  std::vector<Gap> gaps;
  std::vector<Gap> noticed;  ///< since a route last stopped, which makes earlier notices lapse
  Duration longest_notice{};
  int differing_copies = 0;
  std::vector<RouteStats> stats;
  std::vector<Receiver::Verdict> verdicts;
  std::map<StreamId, int> memberships;
  std::map<OutputId, SampleTime> started;
  std::map<OutputId, SampleTime> stopped;

 private:
  struct Arrival {
    Leg leg;
    Flow flow;
    std::vector<std::uint8_t> bytes;
  };

  void join(const Stream& stream) override { ++memberships[stream.id]; }
  void leave(const Stream& stream) override { --memberships[stream.id]; }
  void route_started(const Route& begun, SampleTime from) override { started[begun.output] = from; }
  bool admits(const Stream&, Leg, wire::Ipv4, std::optional<std::uint32_t> shown) override {
    return !tag || shown == tag;
  }
  void latency_claimed() override { receiver.hear_senders(); }
  void route_stopped(OutputId output, SampleTime from) override {
    stopped[output] = from;
    noticed.clear();
  }
  void gap_noticed(const Stream&, const Gap& gap) override { noticed.push_back(gap); }
  void copies_differ(const Stream&) override { ++differing_copies; }
  void route_stats(const Stream&, const RouteStats& report) override { stats.push_back(report); }

  void gap(const Stream&, const Gap& gap) override {
    gaps.push_back(gap);
    longest_notice = std::max(longest_notice, now - deadline(gap.first - origin));
  }

  std::optional<Outage> take_outage(SampleTime) override {
    const std::optional<SampleSpan> span = std::exchange(outage, std::nullopt);
    return span ? std::optional(Outage{*span, first_output_of_outage}) : std::nullopt;
  }

  HandOver play(Block block) override {
    if (muted) return HandOver::muted;
    if (now >= time_of(block.fire)) return HandOver::too_late;
    const auto take = [this](const Block& own) { note_handed(own); };
    block.group != nullptr ? block.group->for_each_block(block, take) : take(block);
    return HandOver::played;
  }
  bool takes_groups() const override { return true; }
  void note_handed(const Block& block) {
    handed.push_back({block.route,
                      block.packet,
                      block.stamp,
                      block.fire,
                      {block.content.begin(), block.content.end()},
                      block.displacement.lag,
                      block.unlocked,
                      block.precedence});
  }

  std::multimap<ShowTime, Arrival> arrivals_;
  ShowTime wake_;
};

/// The numbers [first, end).
inline std::vector<std::int64_t> range(std::int64_t first, std::int64_t end) {
  std::vector<std::int64_t> numbers;
  for (std::int64_t n = first; n < end; ++n) numbers.push_back(n);
  return numbers;
}

}  // namespace corvane::media

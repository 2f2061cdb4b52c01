// Two ends of a trunk on their own oscillators, and a seeded path between them that delays, loses and repeats.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "base/random.hpp"
#include "trunk/trunk.hpp"

namespace corvane::trunk {

using Buffer = std::vector<std::uint8_t>;

/// Since the test began.
using TestTime = Instant<struct TestBase>;

struct Oscillator {
  Duration origin = 1h;
  double ppm = 0;
  double warming = 0;  ///< ppm in each second

  LocalTime at(TestTime time) const {
    const double elapsed = seconds(time - TestTime{});
    return LocalTime{time.ns} + origin + from_seconds(elapsed * (ppm + warming * elapsed / 2) / 1e6);
  }
};

/// The narrowest link of a path, which drops what its queue has no room for. Several cables can share one.
struct Bottleneck {
  /// What IP, UDP and Ethernet add to a datagram.
  static constexpr std::size_t kOverhead = 28 + 38;

  /// How long the datagram waits. Nothing if it is dropped.
  std::optional<Duration> take(std::size_t size, TestTime now, bool is_urgent) {
    const Duration wait = std::max<Duration>(free_at - now, 0ns);
    const bool goes_first = is_urgent && has_priorities;
    if (wait > queue && !goes_first) return ++dropped, std::nullopt;
    const Duration length = from_seconds(static_cast<double>(8 * (size + kOverhead)) / bits_per_second);
    free_at = now + wait + length;
    bits += 8 * (size + kOverhead);
    return goes_first ? 0ns : wait + length;
  }

  double bits_per_second = 0;
  Duration queue{};
  bool has_priorities = false;  ///< probes and wants then pass the queue
  TestTime free_at;
  std::uint64_t bits = 0;  ///< that it has taken
  std::uint64_t dropped = 0;
};

struct Conditions {
  std::function<Duration(Random&, TestTime)> delay = [](Random&, TestTime) { return 500us; };
  double loss = 0;
  double duplication = 0;
  Bottleneck* bottleneck = nullptr;
  std::size_t width = kMostMtu;  ///< it drops longer datagrams, and their fragments
};

/// Datagrams overtake each other whenever their delays allow.
class Cable {
 public:
  static constexpr wire::Endpoint kListener{wire::Ipv4::of(192, 0, 2, 1), 7400};
  static constexpr wire::Endpoint kCaller{wire::Ipv4::of(198, 51, 100, 1), 40000};

  struct Datagram {
    wire::Endpoint from;
    wire::Endpoint to;
    Buffer bytes;
  };

  struct End final : Transport {
    End(Cable& its_cable, wire::Endpoint its_address) : cable(its_cable), address(its_address) {}

    void start() {
      trunk.emplace(settings, *this, [this](Bytes frame, LocalTime at) { deliver(frame, at); });
    }
    LocalTime now() const { return oscillator.at(cable.now); }
    bool send(Bytes frame) { return trunk && trunk->send(frame, now()); }

    void send_now(wire::Endpoint to, Bytes datagram) override {
      post({address, to, {datagram.begin(), datagram.end()}}, true);
    }
    MutableBytes queue(wire::Endpoint to, std::size_t size) override {
      return queued.emplace_back(Datagram{address, to, Buffer(size)}).bytes;
    }
    void flush() {
      if (trunk) trunk->flush(now());
      for (Datagram& datagram : std::exchange(queued, {})) post(std::move(datagram), false);
    }
    void post(Datagram datagram, bool is_urgent) {
      EXPECT_LE(datagram.bytes.size() + 28, settings.mtu);
      bytes_sent += datagram.bytes.size();
      if (records) recorded.push_back(datagram);
      Random& random = is_urgent && is_trials_size(datagram.bytes.size() + 28) ? cable.trials_random : cable.random;
      if (random.chance(outward.loss) || datagram.bytes.size() + 28 > outward.width) return;
      const std::optional<Duration> wait =
          outward.bottleneck != nullptr ? outward.bottleneck->take(datagram.bytes.size(), cable.now, is_urgent) : 0ns;
      if (!wait) return;
      for (int copies = random.chance(outward.duplication) ? 2 : 1; copies > 0; --copies)
        cable.in_flight.emplace(cable.now + *wait + outward.delay(random, cable.now), datagram);
    }
    bool is_trials_size(std::size_t size) const {
      return size == settings.mtu || std::ranges::count(PathWidth::kUsualSizes, size) > 0;
    }

    Cable& cable;
    wire::Endpoint address;
    Settings settings{.keys = {{1}}, .bits_per_second = 100'000'000};
    Oscillator oscillator;
    Conditions outward;
    Trunk::Deliver deliver = [](Bytes, LocalTime) {};
    std::optional<Trunk> trunk;
    std::vector<Datagram> queued;
    std::size_t bytes_sent = 0;
    bool records = false;
    std::vector<Datagram> recorded;
  };

  explicit Cable(std::uint64_t seed = 1) : random(seed) {
    caller.settings.listener = spare.settings.listener = kListener;
    caller.oscillator.origin = 100h;
  }

  void set(const Conditions& both_ways) { listener.outward = caller.outward = both_ways; }

  /// Starts both ends, and waits for their carriers.
  void connect() {
    listener.start();
    caller.start();
    ASSERT_TRUE(gets_carrier_within(5s));
  }

  bool gets_carrier_within(Duration span) {
    const TestTime until = now + span;
    do {
      pass(1ms);
    } while (now < until && !has_carrier());
    return has_carrier();
  }

  bool has_carrier() const { return listener.trunk->has_carrier() && caller.trunk->has_carrier(); }

  /// Each end takes a turn in each millisecond.
  void pass(Duration span) {
    for (const TestTime until = now + span; now < until;) {
      listener.flush();
      caller.flush();
      spare.flush();
      arrive_until(now + 1ms);
    }
  }

  void arrive_until(TestTime until) {
    while (!in_flight.empty() && in_flight.begin()->first <= until) {
      const auto next = in_flight.extract(in_flight.begin());
      now = std::max(now, next.key());
      hand_over(next.mapped());
    }
    now = until;
  }

  void hand_over(const Datagram& datagram) {
    End& end = datagram.to == listener.address ? listener : datagram.to == spare.address ? spare : caller;
    if (datagram.to == end.address && end.trunk) end.trunk->receive(datagram.bytes, datagram.from, end.now());
  }

  Random random;
  Random trials_random =
      Random(random).fork(1);  ///< so that trials of the path's width change no other datagram's fate
  TestTime now;
  std::multimap<TestTime, Datagram> in_flight;
  End listener{*this, kListener};
  End caller{*this, kCaller};
  End spare{*this, {wire::Ipv4::of(198, 51, 100, 2), 40000}};  ///< another machine with the caller's keys
};

}  // namespace corvane::trunk

// Real clocks on several machines, joined by trunks over paths that jitter, and judged by true time.
#include <gtest/gtest.h>

#include <deque>

#include "base/seeds.hpp"
#include "timing/ptp_clock.hpp"
#include "trunk/cable.hpp"
#include "wire/classify.hpp"

namespace corvane::trunk {
namespace {

using timing::ClockRole;

constexpr ShowTime kCalendar{1'800'000'000'000'000'000};
constexpr Duration kTurn = 250us;

/// As measured between rented machines: 0.5 ms over the quickest at the median, 4 ms at p99, and stalls of 22 ms.
Conditions rented(Duration least = 150us) {
  const auto delay = [least](Random& random, TestTime now) {
    const Duration stall = std::max<Duration>(22ms - (now - TestTime{}) % 1700ms, 0ns);
    return least + stall + from_seconds(0.5e-3 * std::exp(0.89 * random.normal()));
  };
  return {delay, 0.02};
}

/// No probe is likelier to be quick than slow.
Conditions even() {
  return {[](Random& random, TestTime) { return 150us + Duration{random.below(5'000'000)}; }, 0.02};
}

struct Machine {
  Oscillator oscillator;
  bool is_on = true;
  bool is_paused = false;
};

struct Clock final : timing::Transmitter {
  using Wire = std::function<void(Bytes)>;

  Clock(const Machine& its_machine, const timing::Settings& settings, const TestTime& its_time)
      : machine(its_machine),
        time(its_time),
        wires(settings.ports.size()),
        clock(settings, now(), kCalendar, settings.identity, *this) {}

  LocalTime now() const { return machine.oscillator.at(time); }

  void transmit(PortId port, const wire::Datagram& datagram, timing::Ticket ticket) override {
    wire::Datagram addressed = datagram;
    addressed.source.address = {static_cast<std::uint32_t>(clock.settings().identity)};
    wire::FrameBuffer buffer;
    wires[port](wire::build_udp_frame(buffer, addressed));
    if (ticket != 0) departures.emplace_back(port, ticket, now());
  }

  void take_turn() {
    if (departures.empty() && inbox.empty() && now() < due) return;
    for (const auto& [port, ticket, at] : std::exchange(departures, {})) clock.on_departure(port, ticket, at);
    for (const auto& [port, frame, at] : std::exchange(inbox, {})) clock.on_message(port, wire::datagram_in(frame), at);
    const timing::PtpClock::Turn turn = clock.run(now());
    if (turn.judged || clock.has_heard_course() || now() >= samples.arrives_at()) clock.steer_samples(samples, now());
    due = std::min(turn.next, clock.has_time() ? samples.arrives_at() : LocalTime::never());
  }

  const Machine& machine;
  const TestTime& time;
  std::vector<Wire> wires;
  std::vector<std::tuple<PortId, timing::Ticket, LocalTime>> departures;
  std::vector<std::tuple<PortId, Buffer, LocalTime>> inbox;
  LocalTime due;
  timing::PtpClock clock;
  timing::SampleClock samples;
};

/// Each machine has one node and a switch of each colour. The first is red's hub, and the second blue's. Those two
/// nodes are grandmasters, and the third is the witness.
class Plant {
 public:
  Plant(std::size_t machines, const Conditions& conditions, std::uint64_t seed, double warming = 0) : random_(seed) {
    for (std::size_t n = 0; n < machines; ++n) {
      const Machine& machine = machines_.emplace_back(
          Machine{{1h + Duration{random_.below(1ULL << 45)}, random_.uniform(-50, 50), n == 0 ? -warming : warming}});
      nodes_.emplace_back(machine, node_settings(n, machines), now_);
    }
    for (const PortId colour : {0, 1}) {
      for (std::size_t n = 0; n < machines; ++n) {
        timing::Settings settings = shared_settings(100 * (1 + colour) + n, machines);
        settings.role = ClockRole::boundary;
        settings.ports.resize(n == colour ? 1 + machines : 2);
        switches_.emplace_back(machines_[n], settings, now_);
        plug(nodes_[n], colour, switches_.back(), 0);
        plug(switches_.back(), 0, nodes_[n], colour);
      }
      const auto switch_of = [&](std::size_t n) -> Clock& { return switches_[colour * machines + n]; };
      for (std::size_t n = 0; n < machines; ++n) {
        if (n == colour) continue;
        Cable& cable = cables_.emplace_back(random_.next());
        cable.set(conditions);
        attach(cable.listener, switch_of(colour), static_cast<PortId>(1 + n));
        attach(cable.caller, switch_of(n), 1);
        ways_.push_back({colour, n, cable.listener});
        ways_.push_back({n, colour, cable.caller});
      }
    }
  }

  void pass(Duration span) {
    for (const TestTime until = now_ + span; now_ < until;) {
      now_ += kTurn;
      for (Cable& cable : cables_) cable.arrive_until(now_);
      for (auto* clocks : {&switches_, &nodes_}) {
        for (Clock& clock : *clocks) {
          if (clock.machine.is_on && !clock.machine.is_paused) clock.take_turn();
        }
      }
      for (Attached& each : ends_) {
        if (!each.clock.machine.is_on) each.end.trunk.reset();
        if (each.clock.machine.is_paused) continue;
        each.end.flush();
        const bool carrier = each.end.trunk && each.end.trunk->has_carrier();
        if (carrier != std::exchange(each.carrier, carrier))
          each.clock.clock.on_carrier(each.port, carrier), each.clock.due = {};
      }
    }
  }

  /// Holds every bound against the leader's clock, and gives the furthest apart that any two nodes' outputs were.
  Duration watch(Duration span, std::size_t leader) {
    Duration furthest{};
    for (const TestTime until = now_ + span; now_ < until; pass(50ms)) {
      for (std::size_t n = 0; n < nodes_.size(); ++n) {
        if (!machines_[n].is_on || n == leader) continue;
        const timing::ClockStatus& status = nodes_[n].clock.status();
        EXPECT_NE(status.state, timing::LockState::locked);
        const auto clocks_apart = apart(nodes_[n].clock.timeline(), n, nodes_[leader].clock.timeline(), leader);
        EXPECT_LE(clocks_apart.value_or(0ns), status.bound) << n << " at " << now_.ns / 1'000'000;
        furthest_clock = std::max(furthest_clock, clocks_apart.value_or(0ns));
        widest_bound = std::max(widest_bound, status.bound);
        for (std::size_t other = 0; other < nodes_.size(); ++other) {
          const auto outputs = apart(nodes_[n].samples.show_time(), n, nodes_[other].samples.show_time(), other);
          if (machines_[other].is_on) furthest = std::max(furthest, outputs.value_or(1h));
        }
      }
    }
    return furthest;
  }

  bool all_follow(std::size_t leader) const {
    return std::ranges::all_of(nodes_, [&](const Clock& node) {
      return !node.machine.is_on || node.clock.status().grandmaster == nodes_[leader].clock.settings().identity;
    });
  }

  void switch_off(std::size_t machine) { machines_[machine].is_on = false; }

  void set(const Conditions& to_hubs, const Conditions& from_hubs) {
    for (Cable& cable : cables_) {
      cable.caller.outward = to_hubs;
      cable.listener.outward = from_hubs;
    }
  }

  void set(std::size_t from, std::size_t to, const Conditions& conditions) {
    for (const Way& way : ways_) {
      if (way.from == from && way.to == to) way.sender.outward = conditions;
    }
  }

  /// As a host pauses a virtual machine: what is sent to it waits, and is stamped when it runs again.
  void pause(std::size_t machine, Duration span) {
    std::vector<std::pair<Cable::End*, Conditions>> before;
    for (const Way& way : ways_) {
      if (way.to != machine) continue;
      Conditions& path = way.sender.outward;
      before.emplace_back(&way.sender, path);
      path.delay = [usual = path.delay, end = now_ + span](Random& random, TestTime now) {
        return std::max(usual(random, now), end - now + (now - TestTime{}) / 100'000);
      };
    }
    machines_[machine].is_paused = true;
    pass(span);
    machines_[machine].is_paused = false;
    for (const auto& [sender, usual] : before) sender->outward = usual;
  }

  void order_takeover(std::size_t node) {
    nodes_[node].clock.order_takeover(nodes_[node].now());
    nodes_[node].due = {};
  }

  /// Each change of one skips or repeats sound.
  std::vector<std::int64_t> renumberings() const {
    std::vector<std::int64_t> all;
    for (const Clock& node : nodes_) all.push_back(node.samples.renumbering().count());
    return all;
  }

  const timing::ClockStatus& status(std::size_t node) const { return nodes_[node].clock.status(); }
  bool leads(std::size_t node) const { return status(node).grandmaster == nodes_[node].clock.settings().identity; }
  TestTime now() const { return now_; }

  Duration widest_bound{};
  Duration furthest_clock{};

 private:
  struct Way {
    std::size_t from;
    std::size_t to;
    Cable::End& sender;
  };

  struct Attached {
    Cable::End& end;
    Clock& clock;
    PortId port;
    bool carrier = false;
  };

  static timing::Settings shared_settings(timing::ClockIdentity identity, std::size_t machines) {
    return {.identity = identity,
            .voters = 3,
            .voter_list = 1,
            .grandmasters = 2,
            .has_devices = true,
            .pledgers = {.count = static_cast<std::uint16_t>(machines - 2), .list = 1}};
  }

  static timing::Settings node_settings(std::size_t n, std::size_t machines) {
    timing::Settings settings = shared_settings(1000 + n, machines);
    settings.ports.resize(2);
    if (n < 3) settings.voter = n;
    if (n < 2) settings.role = ClockRole::candidate, settings.grandmaster = n, settings.priority1 = 1 + n;
    if (n >= 2) settings.pledgers.own = n - 2;
    return settings;
  }

  static void plug(Clock& from, PortId out, Clock& to, PortId in) {
    from.wires[out] = [&to, in](Bytes frame) {
      to.inbox.emplace_back(in, Buffer(frame.begin(), frame.end()), to.now());
    };
    from.clock.on_carrier(out, true);
  }

  void attach(Cable::End& end, Clock& clock, PortId port) {
    end.oscillator = clock.machine.oscillator;
    end.settings.bits_per_second = 1'000'000;
    end.deliver = [&clock, port](Bytes frame, LocalTime at) {
      clock.inbox.emplace_back(port, Buffer(frame.begin(), frame.end()), at);
    };
    end.start();
    clock.wires[port] = [&end](Bytes frame) { end.send(frame); };
    clock.clock.set_stamp_quality(port, kStampQuality);
    ends_.push_back({end, clock, port});
  }

  std::optional<Duration> apart(const std::optional<Timeline>& one, std::size_t its_node,
                                const std::optional<Timeline>& other, std::size_t others_node) const {
    if (!one || !other) return std::nullopt;
    return abs(one->show_time(nodes_[its_node].now()) - other->show_time(nodes_[others_node].now()));
  }

  Random random_;
  TestTime now_;
  std::deque<Machine> machines_;
  std::deque<Clock> nodes_;
  std::deque<Clock> switches_;
  std::deque<Cable> cables_;
  std::vector<Attached> ends_;
  std::vector<Way> ways_;
};

TEST(ClocksOnTrunks, KeepOutputsWithin100UsFrom10SOnAndThroughATakeoverWithin2S) {
  for (const int seed : test::seeds(4)) {
    SCOPED_TRACE(seed);
    Plant plant(seed % 4 == 0 ? 8 : 3, seed % 2 == 0 ? rented() : even(), seed);
    plant.watch(10s, 0);
    plant.widest_bound = {};
    EXPECT_LT(plant.watch(10s, 0), 100us);
    EXPECT_LT(plant.widest_bound, 2ms);
    ASSERT_TRUE(plant.all_follow(0));
    plant.switch_off(0);
    plant.pass(2s);
    EXPECT_TRUE(plant.all_follow(1));
    EXPECT_LT(plant.watch(5s, 1), 100us);
  }
}

TEST(ClocksOnTrunks, KeepTrueBoundsWhileOscillatorsWarm) {
  for (const int seed : test::seeds(4)) {
    SCOPED_TRACE(seed);
    Plant plant(3, rented(), seed, 0.25);
    plant.watch(10s, 0);
    EXPECT_LT(plant.watch(50s, 0), 100us);
  }
}

TEST(ClocksOnTrunks, KeepTrueBoundsWhenAllOfThePathsDelayIsOneWayAndThenTheOther) {
  for (const int seed : test::seeds(4)) {
    SCOPED_TRACE(seed);
    Plant plant(3, rented(), seed);
    for (const bool upwards : {true, false, true}) {
      plant.set(rented(upwards ? 2ms : 0ms), rented(upwards ? 0ms : 2ms));
      plant.furthest_clock = {};
      plant.watch(15s, 0);
      EXPECT_GT(plant.furthest_clock, 500us);
    }
    EXPECT_TRUE(plant.all_follow(0));
  }
}

TEST(ClocksOnTrunks, FollowOverARoundTripOf80MsThatThenGrows) {
  for (const int seed : test::seeds(4)) {
    SCOPED_TRACE(seed);
    Plant plant(3, rented(40ms), seed);
    plant.watch(10s, 0);
    EXPECT_LT(plant.watch(10s, 0), 100us);
    plant.set(rented(60ms), rented(60ms));
    EXPECT_LT(plant.watch(90s, 0), 1ms);
    EXPECT_TRUE(plant.all_follow(0));
  }
}

/// A queue that grows by `growth` over 12 s.
Conditions creeping(Duration least, Duration growth, TestTime from) {
  return {[=](Random& random, TestTime now) {
    const double share = std::min(seconds(now - from) / 12, 1.0);
    return least + from_seconds(share * seconds(growth)) + Duration{random.below(200'000)};
  }};
}

TEST(ClocksOnTrunks, TakeOverWhenOrderedOrNeededAndSkipNoSoundWhicheverPathHasCrept) {
  constexpr std::pair<std::size_t, std::size_t> kWays[] = {{0, 1}, {1, 0}, {0, 2}, {2, 0}, {1, 2}, {2, 1}};
  for (const int seed : test::seeds(12)) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const Duration least = std::array<Duration, 3>{150us, 1ms, 20ms}[random.below(3)];
    const Duration growth = std::array<Duration, 3>{1800us, 4ms, 9ms}[random.below(3)];
    const auto [from, to] = kWays[seed % 6];
    const bool is_ordered = seed / 6 % 2 == 0;
    Plant plant(3, creeping(least, 0ns, {}), seed);
    plant.pass(10s);
    ASSERT_TRUE(plant.all_follow(0));
    const std::vector<std::int64_t> before = plant.renumberings();
    plant.set(from, to, creeping(least, growth, plant.now()));
    plant.pass(12s + 1s * random.below(15));
    is_ordered ? plant.order_takeover(1) : plant.switch_off(0);
    plant.pass(2s);
    EXPECT_TRUE(plant.all_follow(1));
    plant.watch(5s, 1);
    plant.set(from, to, creeping(least, 0ns, {}));
    plant.watch(5s, 1);
    if (is_ordered) {
      plant.order_takeover(0);
      plant.pass(2s);
      EXPECT_TRUE(plant.all_follow(0));
      plant.watch(5s, 0);
    }
    EXPECT_EQ(plant.renumberings(), before);
  }
}

TEST(ClocksOnTrunks, SkipNoSoundAfterAnOutageWhereRedIsSlowerOneWayAndBlueTheOther) {
  for (const int seed : test::seeds(8)) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Plant plant(4, creeping(150us, 0ns, {}), seed);
    const std::size_t site = 2 + seed % 2;
    const auto set_its_paths = [&](const Conditions& slow, const Conditions& quick) {
      plant.set(site, 0, slow);
      plant.set(0, site, quick);
      plant.set(site, 1, quick);
      plant.set(1, site, slow);
    };
    set_its_paths(creeping(10ms, 0ns, {}), creeping(2ms, 0ns, {}));
    plant.pass(10s);
    const std::vector<std::int64_t> before = plant.renumberings();
    for (int outage = 0; outage < 6; ++outage) {
      set_its_paths({.loss = 1}, {.loss = 1});
      plant.pass(1ms * (500 + random.below(2500)));
      set_its_paths(creeping(10ms, 0ns, {}), creeping(2ms, 0ns, {}));
      plant.pass(3s);
      ASSERT_EQ(plant.renumberings(), before);
    }
  }
}

TEST(ClocksOnTrunks, AreSetWithin10SOverARoundTripOf80Ms) {
  Plant plant(3, rented(40ms), 1);
  plant.pass(10s);
  for (const std::size_t node : {1, 2}) EXPECT_LT(plant.status(node).bound, 50ms);
}

TEST(ClocksOnTrunks, HaveOneLeaderAndNarrowBoundsWithin2SOfAMachinesPausesOrPartition) {
  for (const int seed : test::seeds(12)) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Plant plant(4, rented(), seed);
    plant.pass(10s);
    const std::vector<std::int64_t> before = plant.renumberings();
    const std::size_t machine = seed % 3;
    const auto set_its_paths = [&](const Conditions& conditions) {
      for (std::size_t other = 0; other < 4; ++other) {
        plant.set(machine, other, conditions);
        plant.set(other, machine, conditions);
      }
    };
    for (std::uint64_t times = 1 + random.below(4); times > 0; --times) {
      plant.pass(1ms * random.below(1000));
      const Duration span = 1ms * (300 + random.below(times == 1 ? 6000 : 1200));
      if (seed % 2 == 0) plant.pause(machine, span);
      if (seed % 2 == 0) continue;
      set_its_paths({.loss = 1});
      plant.pass(span);
      set_its_paths(rented());
    }
    plant.pass(2s);
    ASSERT_NE(plant.leads(0), plant.leads(1));
    const std::size_t leader = plant.leads(0) ? 0 : 1;
    EXPECT_TRUE(plant.all_follow(leader));
    plant.pass(3s);
    EXPECT_LT(plant.watch(5s, leader), 500us);
    EXPECT_LT(plant.widest_bound, 5ms);
    EXPECT_EQ(plant.renumberings(), before);
  }
}

}  // namespace
}  // namespace corvane::trunk

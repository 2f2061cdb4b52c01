// A grandmaster and two devices whose cards fail and recover, on virtual time. They are judged by true time.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "base/seeds.hpp"
#include "native/modelled_cards.hpp"
#include "timing/ptp_clock.hpp"

namespace corvane::native {
namespace {

using timing::LockState;
using Payload = std::vector<std::uint8_t>;

constexpr int kHosts = 3;
constexpr Duration kStep = 2ms;

struct Sent {
  Leg leg;
  Payload payload;
  bool is_event;
  TrueTime at;
};

/// Joins a clock to its two stampers, as a native node does.
class Host final : private timing::Transmitter {
 public:
  Host(int index, TrueTime& now, Random random)
      : machine(now, random.fork(1)),
        now_(now),
        ppm_(random.uniform(-20, 20)),
        heat_phase_(random.uniform(0, 6)),
        clock_(settings(index), local(now), ShowTime{} + 500'000h, random.next(), *this) {
    clock_.set_keys({timing::Key{1}});
  }

  void start() {
    for (const Leg leg : kLegs) stampers[leg].emplace(std::string(name(leg)), machine.driver(leg), now_, machine);
  }

  void hear(const Sent& sent) {
    if (!had_carrier_[sent.leg]) return;
    Stamped stamped = machine.arrival(sent.leg, sent.at + 300ns);
    stamped.datagram.payload = sent.payload;
    LegStamper& stamper = *stampers[sent.leg];
    stamper.compare_clocks(sent.is_event);
    const std::optional<TrueTime> at = sent.is_event ? stamper.time_arrival(stamped, now_) : now_;
    if (at) clock_.on_message(port_of(sent.leg), stamped.datagram, local(*at));
  }

  void turn() {
    for (const auto& [leg, ticket, stamped] : std::exchange(departures_, {})) {
      stampers[leg]->compare_clocks(true);
      if (const auto at = stampers[leg]->time_departure(stamped, now_))
        clock_.on_departure(port_of(leg), ticket, local(*at));
    }
    if (now_ >= review_due_) review();
    clock_.run(local(now_));
  }

  /// Heat is there to expose a false bound. By itself it costs a lock for a moment now and then.
  void end_heat() { heat_ends_ = now_; }

  const timing::ClockStatus& status() const { return clock_.status(); }
  ShowTime time() const { return clock_.timeline()->show_time(local(now_)); }

  ModelledCards machine;
  PerLeg<std::optional<LegStamper>> stampers;
  PerLeg<bool> carrier{true, true};
  std::vector<Sent> outbox;

 private:
  static timing::ClockIdentity identity(int index) { return (index == 0 ? 0x0202ull : 0x0203ull) << 48 | index; }

  static timing::Settings settings(int index) {
    timing::PortSettings port{.switches_between = 1};
    for (int other = 0; other < kHosts; ++other) {
      if (other != index) port.cabling.push_back({identity(other), 600ns});
    }
    return {.identity = identity(index),
            .role = index == 0 ? timing::ClockRole::candidate : timing::ClockRole::device,
            .ports = {port, port},
            .voter = index == 0 ? std::optional<std::uint16_t>(0) : std::nullopt,
            .voters = 1,
            .has_devices = true};
  }

  /// Heat moves the oscillator's rate by up to 50 ppb a second.
  LocalTime local(TrueTime at) const {
    const double time = seconds(Duration{at.ns});
    const double heated = seconds(Duration{std::min(at, heat_ends_).ns});
    const double phase = heated / 5 + heat_phase_;
    return {at.ns + std::llround(ppm_ * 1e3 * time + 1250 * std::sin(phase) + 250 * std::cos(phase) * (time - heated))};
  }

  void review() {
    review_due_ = now_ + 50ms;
    for (const Leg leg : kLegs) {
      const bool changed = std::exchange(had_carrier_[leg], carrier[leg]) != carrier[leg];
      if (changed && carrier[leg]) stampers[leg]->note_link_up();
      stampers[leg]->review(now_);
      clock_.set_stamp_quality(port_of(leg), stampers[leg]->quality());
      if (changed) clock_.on_carrier(port_of(leg), carrier[leg]);
    }
  }

  void transmit(PortId port, const wire::Datagram& datagram, timing::Ticket ticket) override {
    const Leg leg = leg_of(port);
    if (!carrier[leg]) return;
    outbox.push_back({leg, {datagram.payload.begin(), datagram.payload.end()}, ticket != 0, now_ + 20us});
    if (ticket == 0) return;
    const Stamper asked = stampers[leg]->prepare_departure(datagram.payload, now_);
    if (const auto stamped = machine.departure(leg, asked, outbox.back().at))
      departures_.emplace_back(leg, ticket, *stamped);
  }

  TrueTime& now_;
  double ppm_;
  double heat_phase_;
  TrueTime heat_ends_ = TrueTime::never();
  timing::PtpClock clock_;
  PerLeg<bool> had_carrier_{};
  TrueTime review_due_;
  std::vector<std::tuple<Leg, timing::Ticket, Stamped>> departures_;
};

/// Each network is one segment, behind a perfect transparent clock.
class Plant {
 public:
  explicit Plant(std::uint64_t seed) {
    spdlog::set_level(spdlog::level::err);
    for (int index = 0; index < kHosts; ++index) hosts.emplace_back(index, now, Random(seed).fork(index));
  }
  ~Plant() { spdlog::set_level(spdlog::level::info); }

  void start() {
    for (Host& host : hosts) host.start();
  }

  void run_for(Duration span) {
    for (const TrueTime until = now + span; now < until && !testing::Test::HasFailure();) step();
  }

  bool is_locked() const {
    return std::ranges::all_of(hosts, [](const Host& host) { return host.status().state == LockState::locked; });
  }

  TrueTime now = TrueTime{} + 1s;
  std::deque<Host> hosts;

 private:
  void step() {
    now += kStep;
    for (Host& from : hosts) {
      for (const Sent& sent : std::exchange(from.outbox, {})) {
        for (Host& to : hosts) {
          if (&to != &from) to.hear(sent);
        }
      }
    }
    for (Host& host : hosts) host.turn();
    judge();
  }

  /// Two clocks are never further apart than their two bounds, and a lock needs a narrow one.
  void judge() const {
    for (int one = 0; one < kHosts; ++one) {
      if (hosts[one].status().state == LockState::locked) {
        ASSERT_LE(hosts[one].status().bound, 500ns) << "host " << one << " at " << seconds(now - TrueTime{});
      }
      for (int other = 0; other < one; ++other) {
        const Duration first = hosts[one].status().bound;
        const Duration second = hosts[other].status().bound;
        if (std::max(first, second) == Duration::max()) continue;
        ASSERT_LE(abs(hosts[one].time() - hosts[other].time()), first + second)
            << "hosts " << one << " and " << other << " at " << seconds(now - TrueTime{});
      }
    }
  }
};

enum class Fault { clock_goes, interface_restarts, turns_off, deaf, mute, slow, steps, count };

void begin(Fault fault, Host& host, Leg leg, Random& random) {
  constexpr std::array<Duration, 5> kReadTimes{600ns, 3us, 20us, 220us, 1ms};
  ModelledCard& card = host.machine.cards[leg];
  if (fault == Fault::interface_restarts) host.carrier[leg] = false;
  if (fault == Fault::interface_restarts || fault == Fault::clock_goes) card.number.reset();
  if (fault == Fault::turns_off) card.is_on = false;
  if (fault == Fault::deaf) card.stamps_arrivals = false;
  if (fault == Fault::mute) card.stamps_departures = false;
  if (fault == Fault::steps) card.origin += from_seconds(random.uniform(-0.5, 0.5));
  if (fault != Fault::slow) return;
  card.read_time = kReadTimes[random.below(kReadTimes.size())];
  card.latch = random.uniform();
  card.scatter = random.chance(0.5) ? 0.1 : 0;
}

void end(Fault fault, Host& host, Leg leg) {
  ModelledCard& card = host.machine.cards[leg];
  if (fault == Fault::interface_restarts) host.carrier[leg] = true;
  if (fault == Fault::interface_restarts || fault == Fault::clock_goes) host.machine.register_clock(leg);
  if (fault == Fault::deaf) card.stamps_arrivals = true;
  if (fault == Fault::mute) card.stamps_departures = true;
  if (fault == Fault::slow) card.read_time = {};
}

/// Returns just after the last event.
void play_random_faults(Plant& plant, Random random) {
  std::multimap<Duration, std::function<void()>> events;
  const bool red_stays_faulty = random.chance(0.25);
  for (std::uint64_t left = 1 + random.below(12); left > 0; --left) {
    const auto fault = static_cast<Fault>(random.below(static_cast<int>(Fault::count)));
    Host& host = plant.hosts[random.below(kHosts)];
    const Duration at = random.chance(0.1) ? 0s : from_seconds(random.uniform(0, 20));
    const std::uint64_t legs = 1 + random.below(3);
    for (const Leg leg : kLegs) {
      if ((legs >> port_of(leg) & 1) == 0) continue;
      events.emplace(at, [&, fault, leg] { begin(fault, host, leg, random); });
      if (leg == Leg::red && red_stays_faulty) continue;
      events.emplace(at + from_seconds(random.uniform(0.01, 8)), [&, fault, leg] { end(fault, host, leg); });
    }
  }
  for (; !events.empty() && events.begin()->first == 0s; events.erase(events.begin())) events.begin()->second();
  plant.start();
  const TrueTime began = plant.now;
  for (const auto& [at, event] : events) {
    plant.run_for(began + at - plant.now);
    event();
  }
}

class RandomCardFaults : public testing::TestWithParam<int> {};

TEST_P(RandomCardFaults, GiveNoFalseBoundAndEveryNodeLocksWithinTenSecondsOfTheLastThoughTheHeatGoesOn) {
  Plant plant(GetParam());
  play_random_faults(plant, Random(~GetParam()));
  // A lock in the first seconds may be one that has yet to be lost.
  plant.run_for(8s);
  bool has_locked = false;
  for (int look = 0; look < 20; ++look) {
    plant.run_for(100ms);
    has_locked |= plant.is_locked();
  }
  EXPECT_TRUE(has_locked);
  plant.run_for(2s);
}

TEST_P(RandomCardFaults, AreFollowedByASteadyLockIfTheHeatEndsWithThem) {
  Plant plant(GetParam());
  play_random_faults(plant, Random(~GetParam()));
  for (Host& host : plant.hosts) host.end_heat();
  plant.run_for(10s);
  for (int look = 0; look < 20; ++look) {
    ASSERT_TRUE(plant.is_locked()) << look;
    plant.run_for(100ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCardFaults, testing::ValuesIn(test::seeds(100)),
                         testing::PrintToStringParamName());

TEST(ACardThatFails, GivesWayToTheKernelWhichGivesTimeButNoLockAndIsUsedAgainWhenItRecovers) {
  const std::pair<Fault, StampState> kCases[] = {{Fault::clock_goes, StampState::clock_lost},
                                                 {Fault::deaf, StampState::no_stamps},
                                                 {Fault::mute, StampState::no_stamps},
                                                 {Fault::slow, StampState::too_slow}};
  for (const auto& [fault, state] : kCases) {
    for (const int index : {0, 1}) {
      SCOPED_TRACE(fmt::format("fault {} at host {}", static_cast<int>(fault), index));
      Plant plant(1);
      Random random(1);
      Host& host = plant.hosts[index];
      plant.start();
      plant.run_for(6s);
      for (const Leg leg : kLegs) {
        begin(fault, host, leg, random);
        if (fault == Fault::slow) host.machine.cards[leg].read_time = 220us;
      }
      plant.run_for(30s);
      EXPECT_EQ(host.stampers.red->state(), state);
      EXPECT_EQ(host.stampers.red->quality().card_has_failed, fault != Fault::slow);
      const timing::ClockStatus& follower = plant.hosts[1].status();
      EXPECT_NE(follower.state, LockState::locked);
      EXPECT_EQ(follower.grandmaster, plant.hosts[0].status().grandmaster);
      EXPECT_LT(follower.bound, 100us);

      for (const Leg leg : kLegs) end(fault, host, leg);
      plant.run_for(10s);
      EXPECT_EQ(host.stampers.red->state(), StampState::card);
      EXPECT_TRUE(plant.is_locked());
    }
  }
}

TEST(ACardThatStampsNoArrivals, GivesWayThoughItsNodeBeganToServeBeforeTheGrandmasterCame) {
  Plant plant(1);
  for (const Leg leg : kLegs) plant.hosts[1].machine.cards[leg].stamps_arrivals = false;
  plant.hosts[0].carrier = plant.hosts[2].carrier = {false, false};
  plant.start();
  plant.run_for(4s);
  plant.hosts[0].carrier = {true, true};
  plant.run_for(10s);
  EXPECT_EQ(plant.hosts[1].stampers.red->state(), StampState::no_stamps);
  EXPECT_EQ(plant.hosts[1].status().grandmaster, plant.hosts[0].status().grandmaster);
}

TEST(ACardsClock, WhoseReadingsScatterWithinTheirWindowIsNotTakenToHaveStepped) {
  TrueTime now = TrueTime{} + 1s;
  ModelledCards machine(now, Random(1));
  machine.cards.red.read_time = 40us;
  machine.cards.red.scatter = 0.5;
  LegStamper stamper("red", machine.driver(Leg::red), now, machine);
  now += 100ms;
  for (int look = 0; look < 200; ++look) {
    const TrueTime arrived = now;
    const Stamped stamped = machine.arrival(Leg::red, arrived);
    now += 200us;
    stamper.compare_clocks(true);
    EXPECT_LE(abs(stamper.time_arrival(stamped, now).value() - arrived), stamper.quality().bias + 1us);
  }
}

}  // namespace
}  // namespace corvane::native

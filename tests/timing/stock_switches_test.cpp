// Our hosts on red and on blue, each of which is two tiers of other people's boundary clocks.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>

#include "timing/ptp_clock.hpp"
#include "timing/stock_switch.hpp"

namespace corvane::timing {
namespace {

namespace ptp = wire::ptp;

constexpr ShowTime kCalendar{1'800'000'000'000'000'000};
constexpr Duration kTick = 5ms;

enum HostName : std::uint8_t { kMain, kBackup, kNearAmp, kFarAmp, kHosts };
enum Tier : std::uint8_t { kCore, kNearEdge, kFarEdge, kTiers };

constexpr ClockIdentity identity_of(int host) { return 0x0202'00ff'fe00'0001 + host; }

/// Cables have no delay. Every clock has its own rate, and its own idea of the time of day.
class Plant {
 public:
  explicit Plant(std::uint64_t seed, std::int8_t log_announce = -2, ShowTime switches_time = kCalendar)
      : random_(seed), log_announce_(log_announce) {
    for (int index = 0; index < 2 * kTiers; ++index) {
      // Lower than ours, as real vendors' identities are.
      const Dataset dataset{
          .priority1 = 128, .priority2 = 128, .identity = 0x001c'73ff'fe00'0000 + random_.next() % 0xffff};
      switches_.emplace_back(
          dataset, log_announce, switches_time + index * 1s, random_.fork(index),
          [this, index](std::size_t port, const ptp::Message& message) { send(index, port, message); });
    }
    for (const int core : {0, int{kTiers}}) {
      for (const int edge : {kNearEdge, kFarEdge}) join(new_port(core), new_port(core + edge));
      const std::array<int, kHosts> places{kCore, kCore, kNearEdge, kFarEdge};
      for (int host = 0; host < kHosts; ++host) join(host_port(host, core != 0), new_port(core + places[host]));
    }
    for (int host = 0; host < kHosts; ++host) power_on(host);
    run_for(20s + 20 * from_seconds(std::exp2(log_announce)) + kTick * static_cast<int>(random_.next() % 400));
  }

  void power_on(int host, Duration calendar_error = {}) {
    const Settings settings{.identity = identity_of(host),
                            .role = host <= kBackup ? ClockRole::candidate : ClockRole::device,
                            .ports = {{}, {}},
                            .voter = host == kFarAmp ? std::nullopt : std::optional<std::uint16_t>(host),
                            .voters = 3,
                            .profile = {.election = ElectionKind::stock, .log_announce_interval = log_announce_}};
    hosts_[host] = std::make_unique<Host>(*this, host, settings, kCalendar + calendar_error);
    for (const PortId port : {0, 1}) hosts_[host]->clock.on_carrier(port, true);
  }
  void power_off(int host) { hosts_[host].reset(); }

  bool has_power(int host) const { return hosts_[host] != nullptr; }
  bool is_set(int host) const { return hosts_[host]->clock.timeline().has_value(); }
  void pause(int host, Duration span) { hosts_[host]->resumes = now_ + span; }

  void declare_off(int host) { hosts_[host]->clock.declare_missing_voters_off(local(host)); }

  void plug(int host, PortId port, bool in) {
    hosts_[host]->plugged[port] = in;
    hosts_[host]->clock.on_carrier(port, in);
  }

  void run_for(Duration span) {
    for (const TrueTime end = now_ + span; now_ < end;) tick();
  }

  /// Until every switch and every host that has power names `host` as grandmaster, or else a minute.
  Duration run_until_led_by(int host) {
    const TrueTime start = now_;
    while (!is_led_by(host) && now_ - start < 1min) tick();
    return now_ - start;
  }

  bool is_led_by(int host) const {
    const auto agrees = [&](const auto& it) { return !it || it->clock.status().grandmaster == identity_of(host); };
    return std::ranges::all_of(hosts_, agrees) &&
           std::ranges::all_of(switches_, [&](const StockSwitch& it) { return it.grandmaster() == identity_of(host); });
  }

  const ClockStatus& status(int host) const { return hosts_[host]->clock.status(); }
  ShowTime time(int host) const { return hosts_[host]->clock.timeline()->show_time(local(host)); }

  /// From now on, keeps the furthest that either amplifier gets from the course that show time has now.
  void watch_course() {
    const ShowTime before = time(kNearAmp);
    run_for(4s);
    course_ = {{now_.ns}, time(kNearAmp), seconds(time(kNearAmp) - before - 4s) / 4};
  }

  Duration furthest_off_course{};
  std::vector<std::pair<int, ptp::Message>> announces;  ///< that hosts sent, and which host

 private:
  /// A node, with the hosts after the switches, and its port.
  using End = std::pair<int, std::size_t>;

  struct Host : Transmitter {
    Host(Plant& owner, int index, const Settings& settings, ShowTime calendar)
        : plant(owner), name(index), clock(settings, plant.local(name), calendar, plant.random_.next(), *this) {}

    void transmit(PortId port, const wire::Datagram& datagram, Ticket ticket) override {
      if (datagram.destination.port == ptp::kVoteGroup.port) return plant.flood(name, port, datagram.payload);
      const ptp::Message message = ptp::parse(datagram.payload).value();
      if (message.type == ptp::Type::announce) plant.announces.emplace_back(name, message);
      if (ticket != 0) tickets.emplace_back(port, ticket);
      if (plugged[port]) plant.send(host_port(name, port).first, port, message);
    }

    Plant& plant;
    int name;
    PtpClock clock;
    TrueTime resumes;
    std::array<bool, 2> plugged{true, true};
    std::vector<std::pair<PortId, Ticket>> tickets;
  };

  static End host_port(int host, std::size_t port) { return {2 * kTiers + host, port}; }
  End new_port(int index) { return {index, switches_[index].add_port()}; }
  void join(End one, End other) { cables_.insert({{one, other}, {other, one}}); }
  void send(int node, std::size_t port, const ptp::Message& message) {
    in_flight_.emplace_back(cables_.at({node, port}), message);
  }
  /// The switches forward what is not PTP.
  void flood(int from, PortId port, Bytes payload) {
    for (const auto& host : hosts_) {
      if (host && host->name != from && now_ >= host->resumes && host->plugged[port] && hosts_[from]->plugged[port])
        host->clock.on_message(port, {.payload = payload}, local(host->name));
    }
  }
  LocalTime local(int host) const { return {now_.ns + now_.ns / 1'000'000 * (7 * host - 10)}; }

  void tick() {
    now_ += kTick;
    for (StockSwitch& each : switches_) each.run(now_);
    do {
      for (; !in_flight_.empty(); in_flight_.pop_front()) deliver(in_flight_.front().first, in_flight_.front().second);
      for (const auto& host : hosts_) {
        if (!host || now_ < host->resumes) continue;
        host->clock.run(local(host->name));
        for (const auto& [port, ticket] : std::exchange(host->tickets, {}))
          host->clock.on_departure(port, ticket, local(host->name));
      }
    } while (!in_flight_.empty());
    if (!course_) return;
    for (const int amp : {kNearAmp, kFarAmp})
      furthest_off_course = std::max(furthest_off_course, abs(time(amp) - course_->show_time({now_.ns})));
  }

  void deliver(End to, const ptp::Message& message) {
    if (to.first < 2 * kTiers) return switches_[to.first].receive(to.second, message, now_);
    const auto& host = hosts_[to.first - 2 * kTiers];
    if (!host || now_ < host->resumes || !host->plugged[to.second]) return;
    std::array<std::uint8_t, 128> room{};
    ByteWriter out(room);
    ptp::begin(out, message);
    host->clock.on_message(static_cast<PortId>(to.second), {.payload = ptp::finish(out)}, local(host->name));
  }

  Random random_;
  std::int8_t log_announce_;
  TrueTime now_;
  std::vector<StockSwitch> switches_;
  std::array<std::unique_ptr<Host>, kHosts> hosts_;
  std::map<End, End> cables_;
  std::deque<std::pair<End, ptp::Message>> in_flight_;
  std::optional<Timeline> course_;
};

void expect_all_locked(const Plant& plant, std::initializer_list<int> hosts) {
  for (const int host : hosts) EXPECT_EQ(plant.status(host).state, LockState::locked) << "host " << host;
}

TEST(BehindStockSwitches, OurGrandmasterLeadsAtItsDefaultPrioritiesAndEveryHostLocks) {
  const Plant plant(1);
  EXPECT_TRUE(plant.is_led_by(kMain));
  expect_all_locked(plant, {kMain, kBackup, kNearAmp, kFarAmp});
}

TEST(BehindStockSwitches, ShowTimeIsNotTakenFromSwitchesThatWereNeverSet) {
  const Plant plant(1, -2, ShowTime{});
  expect_all_locked(plant, {kMain, kBackup, kNearAmp, kFarAmp});
  EXPECT_LT(abs(plant.time(kFarAmp) - kCalendar), 1min);
}

TEST(BehindStockSwitches, ALoneGrandmasterThatRestartsTakesShowTimeBackFromTheSwitches) {
  Plant plant(1);
  plant.watch_course();
  for (const int host : {kMain, kBackup}) plant.power_off(host);
  plant.run_for(5s);
  plant.power_on(kMain, 1h);
  EXPECT_LT(plant.run_until_led_by(kMain), 6s);
  plant.run_for(2s);
  EXPECT_LT(plant.furthest_off_course, 1us);
}

TEST(BehindStockSwitches, TheBackupLeadsWithinTwoSecondsAndShowTimeKeepsItsCourse) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Plant plant(seed);
    plant.watch_course();
    plant.power_off(kMain);
    EXPECT_LT(plant.run_until_led_by(kBackup), 2s);
    plant.run_for(2s);
    EXPECT_TRUE(plant.is_led_by(kBackup));
    expect_all_locked(plant, {kBackup, kNearAmp, kFarAmp});
    EXPECT_LT(plant.furthest_off_course, 200ns);
  }
}

TEST(BehindStockSwitches, NoHostEverAnnouncesAnotherClockAndNoDeviceAnnouncesAtAll) {
  Plant plant(2);
  plant.plug(kMain, 1, false);
  plant.run_for(5s);
  for (const int host : {kMain, kBackup}) {
    plant.power_off(host);
    plant.run_for(5s);
  }
  ASSERT_FALSE(plant.announces.empty());
  for (const auto& [host, announce] : plant.announces) {
    ASSERT_LE(host, kBackup);
    ASSERT_EQ(announce.grandmaster.identity, identity_of(host));
    ASSERT_EQ(announce.steps_removed, 0);
  }
}

TEST(BehindStockSwitches, TheBackupBringsShowTimeToANetworkThatTheLeaderHasLost) {
  Plant plant(3);
  plant.watch_course();
  plant.plug(kMain, 1, false);
  plant.plug(kFarAmp, 0, false);
  plant.run_for(10s);
  EXPECT_EQ(plant.status(kNearAmp).grandmaster, identity_of(kMain));
  EXPECT_EQ(plant.status(kFarAmp).grandmaster, identity_of(kBackup));
  EXPECT_LT(plant.furthest_off_course, 200ns);
}

TEST(BehindStockSwitches, OnlyOneOfTwoIslandsSaysLocked) {
  Plant plant(3);
  for (const int host : {kMain, kNearAmp}) plant.plug(host, 1, false);
  for (const int host : {kBackup, kFarAmp}) plant.plug(host, 0, false);
  plant.run_for(20s);
  EXPECT_FALSE(plant.status(kNearAmp).state == LockState::locked && plant.status(kFarAmp).state == LockState::locked);
  expect_all_locked(plant, {kMain, kNearAmp});
  EXPECT_EQ(plant.status(kFarAmp).reason, Reason::no_majority);
}

TEST(BehindStockSwitches, APartWithoutMostVotersLocksOnceTheyAreDeclaredOff) {
  Plant plant(3);
  for (const int host : {kMain, kNearAmp}) plant.power_off(host);
  plant.run_for(10s);
  EXPECT_EQ(plant.status(kFarAmp).state, LockState::holdover);
  plant.declare_off(kFarAmp);
  plant.run_for(10s);
  expect_all_locked(plant, {kBackup, kFarAmp});
}

TEST(BehindStockSwitches, ALeaderThatRestartsWithAWrongCalendarTakesOverWithoutMovingShowTime) {
  for (const std::int8_t log_announce : {-2, 1}) {
    for (const Duration off : {0s, 1s, 20s}) {
      SCOPED_TRACE(testing::Message() << "2^" << int{log_announce} << " s, off for " << seconds(off));
      Plant plant(4, log_announce);
      plant.watch_course();
      plant.power_off(kMain);
      plant.run_for(off);
      plant.power_on(kMain, 1h);
      plant.run_for(30s);
      EXPECT_TRUE(plant.is_led_by(kMain));
      EXPECT_LT(plant.furthest_off_course, 1us);
    }
  }
}

TEST(BehindStockSwitches, ALeaderThatWasUnpluggedFromBothAdoptsTheRunningTimeBeforeItAnnounces) {
  Plant plant(5);
  for (const PortId port : {0, 1}) plant.plug(kMain, port, false);
  plant.run_for(5s);
  plant.announces.clear();
  for (const PortId port : {0, 1}) plant.plug(kMain, port, true);
  while (plant.status(kMain).grandmaster != identity_of(kBackup)) {
    ASSERT_EQ(std::ranges::count(plant.announces, kMain, [](const auto& it) { return it.first; }), 0);
    plant.run_for(kTick);
  }
  EXPECT_LT(plant.run_until_led_by(kMain), 5s);
}

TEST(BehindStockSwitches, NoHostSaysLockedUnderASwitchThatLeadsForWantOfAGrandmaster) {
  Plant plant(6);
  for (const int host : {kMain, kBackup}) plant.power_off(host);
  plant.run_for(2s);
  for (const int amp : {kNearAmp, kFarAmp}) {
    EXPECT_EQ(plant.status(amp).state, LockState::holdover);
    EXPECT_EQ(plant.status(amp).reason, Reason::no_grandmaster);
  }
}

TEST(BehindStockSwitches, ADeviceThatLosesASwitchsOwnTimeDoesNotSetItsClockByThat) {
  Plant plant(8);
  for (const int host : {kMain, kBackup}) plant.power_off(host);
  plant.power_on(kFarAmp);
  plant.run_for(5s);
  for (const PortId port : {0, 1}) plant.plug(kFarAmp, port, false);
  plant.run_for(5s);
  EXPECT_FALSE(plant.is_set(kFarAmp));
}

TEST(BehindStockSwitches, ShowTimeKeepsItsCourseWhateverBefallsTheGrandmasters) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    Plant plant(seed);
    plant.watch_course();
    Random dice(seed);
    for (int fault = 0; fault < 12; ++fault) {
      const int host = static_cast<int>(dice.next() % 2);
      const std::uint64_t kind = dice.next() % 6;
      if (kind == 0) {
        plant.power_off(host);
      } else if (kind == 1 || !plant.has_power(host)) {
        plant.power_on(host, 1min * static_cast<int>(dice.next() % 100) - 50min);
      } else if (kind == 2) {
        plant.pause(host, kTick * static_cast<int>(dice.next() % 600));
      } else {
        plant.plug(host, static_cast<PortId>(dice.next() % 2), kind == 3);
      }
      plant.run_for(kTick * static_cast<int>(dice.next() % 800));
    }
    for (const int host : {kMain, kBackup}) {
      if (!plant.has_power(host)) plant.power_on(host);
      for (const PortId port : {0, 1}) plant.plug(host, port, true);
    }
    plant.run_for(10s);
    EXPECT_TRUE(plant.is_led_by(kMain));
    expect_all_locked(plant, {kNearAmp, kFarAmp});
    EXPECT_LT(plant.furthest_off_course, 5us);
  }
}

TEST(BehindStockSwitches, AnnouncesComeAtTheProfilesRate) {
  for (const auto& [log_announce, each_port] : {std::pair(-2, 80), {0, 20}, {1, 10}}) {
    Plant plant(7, static_cast<std::int8_t>(log_announce));
    plant.announces.clear();
    plant.run_for(20s);
    EXPECT_NEAR(static_cast<double>(plant.announces.size()), 2 * each_port, 2 + each_port / 10.0);
    EXPECT_EQ(plant.announces.back().second.log_interval, log_announce);
  }
}

}  // namespace
}  // namespace corvane::timing

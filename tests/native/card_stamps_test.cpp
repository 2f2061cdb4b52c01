// A card's stamps, from an emulated card behind the system calls to the state of the clock that uses them.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/ptp_clock.h>

#include <set>

#include "base/random.hpp"
#include "native/reference_clock.hpp"
#include "timing/ptp_clock.hpp"

namespace corvane::native {
namespace {

namespace ptp = wire::ptp;
using timing::LockState;

enum class Driver { precise, extended, plain };

/// The machine's crystal is true time. The card's has its own rate, and is latched at the very end of a slow read.
class EmulatedCard final : public ClockCalls {
 public:
  EmulatedCard(TrueTime& now, Driver driver, double ppm) : now_(now), driver_(driver), ppm_(ppm) {}

  timespec stamp(TrueTime at) const { return to_timespec(reading(at)); }

  timespec system_stamp() const { return to_timespec(system_reading()); }

  int open_to_read(const char*) override {
    errno = EACCES;
    return permitted ? ::open("/dev/null", O_RDONLY | O_CLOEXEC) : -1;
  }
  int clock_gettime(clockid_t clock, timespec* time) override {
    if (clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_REALTIME_COARSE) {
      const std::int64_t ticked = slewed(TrueTime{now_.ns / 4'000'000 * 4'000'000});
      *time = to_timespec(ticked + (clock == CLOCK_REALTIME_COARSE ? kUtc + system_steps.count() : 0));
      return 0;
    }
    now_ += clock < 0 ? kSystemCall + kBusRead : 10ns;
    *time = to_timespec(clock < 0 ? reading(now_) : clock == CLOCK_REALTIME ? system_reading() : now_.ns);
    now_ += 10ns;
    return 0;
  }
  int ioctl(int, unsigned long request, void* answer) override {
    now_ += kSystemCall;
    if (request == PTP_SYS_OFFSET_PRECISE && driver_ == Driver::precise) {
      *static_cast<ptp_sys_offset_precise*>(answer) = {.device = to_ptp(reading(now_)), .sys_monoraw = to_ptp(now_.ns)};
      return 0;
    }
    if (request != PTP_SYS_OFFSET_EXTENDED || driver_ == Driver::plain) return -1;
    auto& tries = *static_cast<ptp_sys_offset_extended*>(answer);
    for (auto& [before, card, after] : std::span(tries.ts).first(tries.n_samples)) {
      before = to_ptp(kUtc + now_.ns);
      now_ += kBusRead;
      card = to_ptp(reading(now_));
      after = to_ptp(kUtc + now_.ns);
    }
    return 0;
  }
  int read_ntp_state(ntptimeval*) override { return disciplined ? TIME_OK : TIME_ERROR; }

  static constexpr std::int64_t kUtc = 1'800'000'000'000'000'000;
  bool permitted = true;
  bool disciplined = true;
  Duration system_steps{};
  double system_slew = 0;

 private:
  static constexpr Duration kSystemCall = 2us;
  static constexpr Duration kBusRead = 300ns;

  std::int64_t reading(TrueTime at) const { return kUtc + at.ns + share_of(Duration{at.ns}, ppm_ / 1e6).count(); }
  std::int64_t slewed(TrueTime at) const { return at.ns + share_of(Duration{at.ns}, system_slew).count(); }
  std::int64_t system_reading() const { return kUtc + slewed(now_) + system_steps.count(); }
  static timespec to_timespec(std::int64_t ns) { return {ns / 1'000'000'000, ns % 1'000'000'000}; }
  static ptp_clock_time to_ptp(std::int64_t ns) {
    return {ns / 1'000'000'000, static_cast<std::uint32_t>(ns % 1'000'000'000)};
  }

  TrueTime& now_;
  Driver driver_;
  double ppm_;
};

/// Of a stamp that waited for 10 ms in its socket.
Duration error_of_old_stamp(Driver driver, Duration& bias) {
  TrueTime now = TrueTime{} + 1s;
  EmulatedCard card(now, driver, 100);
  StampClock clock = StampClock::of_card("/dev/ptp0", card).value();
  const TrueTime arrived = now + 115ms;
  now = arrived + 10ms;
  clock.compare();
  bias = clock.quality().bias;
  return abs(clock.translate(card.stamp(arrived)).value() - arrived);
}

TEST(ACardsStamp, IsCorrectedForTheCardsRateOverItsAge) {
  Duration bias{};
  EXPECT_LE(error_of_old_stamp(Driver::precise, bias), 2ns);
}

TEST(ACardsStamp, IsReadInTheDriverWhereItCanBeAndItsBiasIsDeclared) {
  Duration bias{};
  EXPECT_LE(error_of_old_stamp(Driver::extended, bias), 170ns);
  for (const Driver driver : {Driver::extended, Driver::plain}) {
    const Duration error = error_of_old_stamp(driver, bias);
    EXPECT_LE(error, bias + 2ns);
  }
}

TEST(AKernelStamp, IsUsedRightAfterAStepForwardUnlessItDatesFromBeforeIt) {
  TrueTime now = TrueTime{} + 1s;
  EmulatedCard machine(now, Driver::plain, 0);
  StampClock clock(machine);
  clock.compare();
  for (int step = 0; step < 10; ++step) {
    now += 50ms;
    const timespec before = machine.system_stamp();
    machine.system_steps += 500us;
    const TrueTime arrived = now += 10us;
    const timespec after = machine.system_stamp();
    now += 30us;
    clock.compare();
    EXPECT_FALSE(clock.translate(before));
    EXPECT_LE(abs(clock.translate(after).value() - arrived), 20ns);
  }
}

TEST(AKernelStamp, FromBeforeAStepBackIsNeverUsed) {
  TrueTime now = TrueTime{} + 1s;
  EmulatedCard machine(now, Driver::plain, 0);
  StampClock clock(machine);
  clock.compare();
  const timespec before = machine.system_stamp();
  machine.system_steps -= 500us;
  for (int look = 0; look < 10; ++look) {
    now += 1ms;
    clock.compare();
    EXPECT_FALSE(clock.translate(before));
  }
}

/// Stamps that wait 2 ms in their socket, one every 10 ms for 2 s, with a `step` every 100 ms. Returns the share used.
double share_of_stamps_used(double slew, Duration step) {
  TrueTime now = TrueTime{} + 1s;
  EmulatedCard machine(now, Driver::plain, 0);
  machine.system_slew = slew;
  StampClock clock(machine);
  int used = 0;
  for (int look = -10; look < 200; ++look) {
    const TrueTime arrived = now += 8ms;
    const timespec stamp = machine.system_stamp();
    now += 2ms;
    if (look % 10 == 0) machine.system_steps += step;
    clock.compare();
    const std::optional<TrueTime> translated = clock.translate(stamp);
    if (look < 0 || !translated) continue;
    ++used;
    EXPECT_LE(abs(*translated - arrived), 50ns);
  }
  return used / 200.0;
}

TEST(AKernelStamp, IsUsedHoweverFastADaemonSlewsTheSystemsClock) {
  for (const double slew : {0.002, -0.002, 0.083, -0.083}) EXPECT_EQ(share_of_stamps_used(slew, 0ns), 1) << slew;
}

TEST(AKernelStamp, IsUsedBetweenFrequentSteps) {
  for (const Duration step : {500us, -500us}) EXPECT_GE(share_of_stamps_used(0.002, step), 0.9);
}

TEST(ACardsClock, ThatMayNotBeReadSaysHowToBeLetIn) {
  TrueTime now;
  EmulatedCard card(now, Driver::precise, 0);
  card.permitted = false;
  EXPECT_THAT(StampClock::of_card("/dev/ptp0", card).error().message, testing::HasSubstr("60-corvane-ptp.rules"));
}

TEST(AReferenceClock, GivesTaiAndIsLostWhileNothingDisciplinesTheSystem) {
  TrueTime now = TrueTime{} + 1s;
  EmulatedCard card(now, Driver::extended, 0);
  const ReferenceClock::Reading of_card = ReferenceClock::open("/dev/ptp1", card)->read().value();
  EXPECT_LE(abs(Duration{of_card.time.ns - EmulatedCard::kUtc - of_card.at.ns}), of_card.error);

  ReferenceClock system = ReferenceClock::open("system", card).value();
  const ReferenceClock::Reading reading = system.read().value();
  EXPECT_LE(abs(Duration{reading.time.ns - EmulatedCard::kUtc - reading.at.ns} - 37s), reading.error);
  card.disciplined = false;
  EXPECT_FALSE(system.read());
}

/// A device whose legs each have a card, or else the kernel's stamps, and a stock master whose time is true time.
class Host : private timing::Transmitter {
 public:
  explicit Host(PerLeg<std::optional<Driver>> drivers) {
    for (const Leg leg : kLegs) {
      if (drivers[leg]) {
        cards_[leg].emplace(now_, *drivers[leg], leg == Leg::red ? 80 : -60);
        stampers_[leg] = StampClock::of_card("/dev/ptp0", *cards_[leg]).value();
      }
      clock_.set_stamp_quality(port_of(leg),
                               drivers[leg] ? stampers_[leg]->quality() : timing::StampQuality{10us, {}, true});
      clock_.on_carrier(port_of(leg), true);
    }
  }

  /// Runs for 40 s, and returns the states of the last 30. Every bound is held against the truth.
  std::set<LockState> states(int log_sync_interval) {
    std::set<LockState> seen;
    for (std::uint16_t tick = 0; tick < 1600; ++tick) {
      now_ = TrueTime{} + 2s + tick * 25ms;
      if (tick % (5 << (log_sync_interval + 3)) == 0) {
        for (const Leg leg : kLegs) exchange(leg, tick, static_cast<std::int8_t>(log_sync_interval));
      }
      clock_.run({now_.ns});
      if (tick < 400) continue;
      seen.insert(clock_.status().state);
      EXPECT_LE(abs(clock_.timeline()->show_time({now_.ns}) - true_time(now_)), clock_.status().bound);
    }
    return seen;
  }

  std::int8_t log_request_interval = -3;  ///< that the master allows
  int requests = 0;

 private:
  static constexpr Duration kCable = 500ns;
  static ShowTime true_time(TrueTime at) { return {EmulatedCard::kUtc + at.ns}; }

  /// The kernel stamps an arrival only when the card's held-back interrupt comes.
  LocalTime stamp(Leg leg, TrueTime at, bool arrival) {
    const Duration noise = from_seconds(random_.uniform(-20e-9, 20e-9));
    now_ = std::max(now_, at) + from_seconds(random_.uniform(200e-6, 5e-3));
    if (!stampers_[leg]) return {(at + noise + (arrival ? 180us : 0us)).ns};
    stampers_[leg]->compare();
    return {stampers_[leg]->translate(cards_[leg]->stamp(at + noise)).value().ns};
  }

  void hear(Leg leg, ptp::Message message, LocalTime at) {
    std::array<std::uint8_t, 128> room{};
    ByteWriter out(room);
    message.source = {kMaster, static_cast<std::uint16_t>(port_of(leg) + 1)};
    ptp::begin(out, message);
    clock_.on_message(port_of(leg), {.payload = ptp::finish(out)}, at);
  }

  void exchange(Leg leg, std::uint16_t sequence, std::int8_t log_interval) {
    const TrueTime sent = now_;
    hear(leg, {.type = ptp::Type::announce, .log_interval = 0, .grandmaster = {.priority1 = 1, .identity = kMaster}},
         {now_.ns});
    hear(leg,
         {.type = ptp::Type::sync, .sequence = sequence, .log_interval = log_interval, .timestamp = true_time(sent)},
         stamp(leg, sent + kCable, true));
    request_.reset();
    clock_.run({now_.ns});
    if (!request_) return;
    ++requests;
    const TrueTime asked = now_;
    clock_.on_departure(port_of(leg), timing::ticket_of(ptp::Type::delay_req, request_->sequence),
                        stamp(leg, asked, false));
    hear(leg,
         {.type = ptp::Type::delay_resp,
          .sequence = request_->sequence,
          .log_interval = log_request_interval,
          .timestamp = true_time(asked + kCable),
          .target = request_->source},
         {now_.ns});
  }

  void transmit(PortId, const wire::Datagram& datagram, timing::Ticket) override {
    if (const auto message = ptp::parse(datagram.payload); message->type == ptp::Type::delay_req) request_ = message;
  }

  static constexpr timing::ClockIdentity kMaster = 0xaabbcc'fffe'000001;
  TrueTime now_ = TrueTime{} + 1s;
  Random random_{1};
  PerLeg<std::optional<EmulatedCard>> cards_;
  PerLeg<std::optional<StampClock>> stampers_;
  std::optional<ptp::Message> request_;
  timing::PtpClock clock_{{.identity = 42, .ports = {{}, {}}, .profile = {.election = timing::ElectionKind::stock}},
                          LocalTime{now_.ns},
                          true_time(now_),
                          1,
                          *this};
};

TEST(UnlikeCards, LeaveTheClockLockedByTheBetter) {
  for (const std::optional<Driver> blue : {std::optional(Driver::extended), {Driver::plain}, {}}) {
    EXPECT_EQ(Host({Driver::precise, blue}).states(-3), std::set{LockState::locked});
  }
}

TEST(CardsThatHideAMicrosecond, GiveHoldoverAndNoLock) {
  EXPECT_EQ(Host({Driver::plain, Driver::plain}).states(-3), std::set{LockState::holdover});
}

TEST(TheKernelsStamps, AreUnderABoundThatAllowsForAllThatTheyMayHide) {
  EXPECT_EQ(Host({}).states(-3), std::set{LockState::unlocked});
}

TEST(AMasterThatAllowsOneDelayReqASecond, GetsNoMoreFromALockedClock) {
  Host host({Driver::precise, Driver::precise});
  host.log_request_interval = 0;
  EXPECT_EQ(host.states(-3), std::set{LockState::locked});
  EXPECT_LE(host.requests, 2 * 45);
}

TEST(ASyncOnceASecond, GivesASteadyHoldover) {
  EXPECT_EQ(Host({Driver::precise, Driver::precise}).states(0), std::set{LockState::holdover});
}

}  // namespace
}  // namespace corvane::native

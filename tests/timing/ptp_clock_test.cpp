// One of our clocks facing a clock that is not ours: a stock master, a stock follower, and junk.
#include "timing/ptp_clock.hpp"

#include <gtest/gtest.h>

namespace corvane::timing {
namespace {

namespace ptp = wire::ptp;
using Payload = std::vector<std::uint8_t>;

constexpr ptp::PortIdentity kStranger{0xaabbcc'fffe'000001, 1};
constexpr Duration kCable = 5us;

class Bench : private Transmitter {
 public:
  Bench(ClockRole role, ElectionKind election)
      : clock({.identity = 42, .role = role, .ports = {{}, {}}, .profile = {.election = election}}, now, kCalendar, 1,
              *this) {
    clock.on_carrier(0, true);
  }

  /// The stranger's time: a second ahead of our calendar, and 20 ppm fast.
  ShowTime their_time(LocalTime time) const {
    return kCalendar + 1s + their_step + Duration{time.ns + time.ns / 50'000};
  }

  void hear(ptp::Message message) {
    std::array<std::uint8_t, 128> room{};
    ByteWriter out(room);
    message.source = kStranger;
    message.domain = their_domain;
    ptp::begin(out, message);
    EXPECT_TRUE(clock.on_message(0, {.payload = ptp::finish(out)}, now));
  }

  /// Gives a turn, stamps what leaves, and returns it.
  std::vector<Payload> turn() {
    clock.run(now);
    for (const Ticket ticket : std::exchange(tickets_, {})) clock.on_departure(0, ticket, now);
    return std::exchange(sent_, {});
  }

  /// One interval of a stock master whose Sync spends 30 µs in a transparent clock.
  std::vector<Payload> serve(std::uint16_t sequence, bool two_step) {
    now += kInterval;
    const ShowTime left = their_time(now - kCable - 30us - sync_delay);
    const std::int64_t residence = std::int64_t{30'000} << 16;
    if (sequence % 8 == 0)
      hear({.type = ptp::Type::announce,
            .log_interval = 0,
            .grandmaster = {.priority1 = 1, .identity = kStranger.clock}});
    if (two_step)
      hear({.type = ptp::Type::follow_up, .correction = residence, .sequence = sequence, .timestamp = left});
    if (two_step) hear({.type = ptp::Type::sync, .flags = ptp::kTwoStep, .sequence = sequence});
    if (!two_step) hear({.type = ptp::Type::sync, .correction = residence, .sequence = sequence, .timestamp = left});
    for (const Payload& payload : turn()) {
      const ptp::Message request = ptp::parse(payload).value();
      if (request.type != ptp::Type::delay_req) continue;
      requests.push_back(payload);
      if (!answers) continue;
      hear({.type = ptp::Type::delay_resp,
            .sequence = request.sequence,
            .log_interval = log_request_interval,
            .timestamp = their_time(now + kCable),
            .target = request.source});
    }
    return turn();
  }

  void serve_for(Duration span) {
    for (const LocalTime until = now + span; now < until;) serve(sequence_++, true);
  }

  Duration error() const { return abs(clock.timeline()->show_time(now) - their_time(now)); }

  static constexpr ShowTime kCalendar{1'800'000'000'000'000'000};
  LocalTime now;
  Duration their_step{};
  Duration sync_delay{};
  std::uint8_t their_domain = 0;
  std::int8_t log_request_interval = -3;
  bool answers = true;
  std::vector<Payload> requests;
  PtpClock clock;

 private:
  void transmit(PortId port, const wire::Datagram& datagram, Ticket ticket) override {
    sent_.emplace_back(datagram.payload.begin(), datagram.payload.end());
    if (ticket != 0 && port == 0) tickets_.push_back(ticket);
  }

  std::uint16_t sequence_ = 0;
  std::vector<Payload> sent_;
  std::vector<Ticket> tickets_;
};

TEST(AStockMaster, IsFollowedInAStockElectionWhetherItIsOneStepOrTwoStep) {
  for (const bool two_step : {false, true}) {
    Bench bench(ClockRole::device, ElectionKind::stock);
    for (std::uint16_t sequence = 0; sequence < 40; ++sequence) bench.serve(sequence, two_step);
    EXPECT_EQ(bench.clock.status().state, LockState::locked);
    EXPECT_EQ(bench.clock.status().grandmaster, kStranger.clock);
    EXPECT_LT(abs(bench.clock.timeline()->show_time(bench.now) - bench.their_time(bench.now)), 20ns);
  }
}

TEST(AStockMaster, IsAGuestThatCannotTakeOverAShow) {
  Bench bench(ClockRole::device, ElectionKind::show);
  for (std::uint16_t sequence = 0; sequence < 40; ++sequence) bench.serve(sequence, true);
  EXPECT_FALSE(bench.clock.timeline());
}

TEST(AStockMaster, IsGivenUpWhenItTurnsFollowerAndSendsOnlyDelayRequests) {
  Bench bench(ClockRole::device, ElectionKind::stock);
  for (std::uint16_t sequence = 0; sequence < 40; ++sequence) bench.serve(sequence, true);
  std::vector<Payload> said;
  for (std::uint16_t sequence = 0; sequence < 60; ++sequence) {
    bench.now += kInterval;
    bench.turn();
    bench.hear({.type = ptp::Type::delay_req, .sequence = sequence});
    said = bench.turn();
  }
  EXPECT_EQ(ptp::parse(said.at(0))->type, ptp::Type::delay_resp);
}

// Found by the swarm. A switch held such a pulse back, and down a chain that added up to the leader's timeout.
TEST(AStockMaster, GetsPlainDelayReqsFromAClockWithKeys) {
  Bench bench(ClockRole::device, ElectionKind::stock);
  bench.clock.set_keys({Key{1}, Key{2}});
  bench.serve_for(5s);
  EXPECT_EQ(bench.clock.status().state, LockState::locked);
  for (const Payload& request : bench.requests) ASSERT_EQ(request.size(), 44);
}

TEST(AStockMaster, GetsDelayReqsAtTheRateThatItAllowsAndGivesALock) {
  for (const std::int8_t log_interval : {-3, -2, 0, 2, 4}) {
    Bench bench(ClockRole::device, ElectionKind::stock);
    bench.log_request_interval = log_interval;
    bench.serve_for(64s);
    bench.requests.clear();
    for (int pulse = 0; pulse < 512; ++pulse) {
      bench.serve_for(kInterval);
      ASSERT_EQ(bench.clock.status().state, LockState::locked) << int{log_interval};
      ASSERT_LE(bench.error(), bench.clock.status().bound);
    }
    EXPECT_EQ(bench.requests.size(), 512 >> (log_interval + 3));
  }
}

TEST(AStockMaster, WhoseSyncsAreDelayedBetweenRareDelayReqsDoesNotMoveTheClock) {
  for (int phase = 0; phase < 16; ++phase) {
    Bench bench(ClockRole::device, ElectionKind::stock);
    bench.log_request_interval = 1;
    bench.serve_for(30s + phase * kInterval);
    bench.sync_delay = 3us;
    for (int pulse = 0; pulse < 40; ++pulse) {
      bench.serve_for(kInterval);
      ASSERT_LE(bench.error(), bench.clock.status().bound);
    }
  }
}

TEST(AStockMaster, WhoseTimeMovesBetweenRareDelayReqsGivesNoLockAfterTwoSyncs) {
  for (const Duration step : {3us, -3us}) {
    Bench bench(ClockRole::device, ElectionKind::stock);
    bench.log_request_interval = 3;
    bench.serve_for(60s);
    ASSERT_EQ(bench.clock.status().state, LockState::locked);
    bench.their_step = step;
    bench.serve_for(2 * kInterval);
    EXPECT_LE(bench.error(), bench.clock.status().bound);
  }
}

TEST(AStockMaster, ThatStepsFarBetweenRareDelayReqsGivesNoFalseBound) {
  for (const Duration step : {50us, 1000us, -1000us, 1'000'000us}) {
    for (int phase = 0; phase < 8; ++phase) {
      Bench bench(ClockRole::device, ElectionKind::stock);
      bench.log_request_interval = 0;
      bench.serve_for(20s + phase * kInterval);
      bench.their_step = step;
      for (int pulse = 0; pulse < 24; ++pulse) {
        bench.serve_for(kInterval);
        ASSERT_LE(bench.error(), bench.clock.status().bound) << step.count() << " " << phase << " " << pulse;
      }
    }
  }
}

TEST(AStockMaster, ThatStepsALittleGivesNoFalseBoundFromItsNextSyncOn) {
  for (const std::int8_t log_interval : {-3, -2, 0, 2, 3}) {
    for (const Duration step : {1us, -1us, 3us, -3us, 15us, -15us, 25us, -25us, 44us, -44us}) {
      for (int phase = 0; phase < 8; ++phase) {
        Bench bench(ClockRole::device, ElectionKind::stock);
        bench.log_request_interval = log_interval;
        bench.serve_for(64s + phase * 9 * kInterval);
        bench.their_step = step;
        for (int pulse = 0; pulse < 240; ++pulse) {
          bench.serve_for(kInterval);
          const Duration bound = bench.clock.status().bound;
          if (bench.error() <= bound) continue;
          ADD_FAILURE() << "interval " << int{log_interval} << ", step " << step.count() << ", phase " << phase
                        << ", pulse " << pulse << ": " << bench.error().count() << " ns, bound " << bound.count();
          break;
        }
      }
    }
  }
}

// A queued Sync has just used up the early Delay_Req.
TEST(AStockMaster, ThatStepsWhileNoDelayReqIsAllowedGivesNoFalseBoundFromItsNextSyncOn) {
  for (const Duration queue : {12us, 200us}) {
    for (const Duration step : {3us, -3us, 25us, -1000us, 1000us}) {
      Bench bench(ClockRole::device, ElectionKind::stock);
      bench.log_request_interval = 0;
      bench.serve_for(20s);
      for (int pulse = 0; pulse < 40; ++pulse) {
        bench.sync_delay = pulse == 1 || pulse == 4 ? queue : 0us;
        if (pulse == 13) bench.their_step = step;
        bench.serve_for(kInterval);
        ASSERT_LE(bench.error(), bench.clock.status().bound) << queue.count() << " " << step.count() << " " << pulse;
      }
    }
  }
}

// A Sync that cannot be checked looks just like a step. One in 256 can be.
TEST(AStockMaster, WhoseSyncsQueueALittleLosesItsLockOnlyForThoseThatCannotBeChecked) {
  for (const int pulses_apart : {5, 67, 301}) {
    Bench bench(ClockRole::device, ElectionKind::stock);
    bench.log_request_interval = 0;
    bench.serve_for(20s);
    bench.requests.clear();
    for (int pulse = 0; pulse < 8 * 320; ++pulse) {
      bench.sync_delay = pulse % pulses_apart == 0 ? 12us : 0us;
      bench.serve_for(kInterval);
      if (pulses_apart < 256 && bench.sync_delay > 0us) continue;
      ASSERT_EQ(bench.clock.status().state, LockState::locked) << pulses_apart << " " << pulse;
    }
    EXPECT_LE(bench.requests.size(), 330);
  }
}

TEST(AStockMaster, WhoseSyncsOftenQueueGetsHardlyMoreDelayReqsThanItAllows) {
  Bench bench(ClockRole::device, ElectionKind::stock);
  bench.log_request_interval = 0;
  bench.serve_for(20s);
  bench.requests.clear();
  for (int pulse = 0; pulse < 8 * 320; ++pulse) {
    bench.sync_delay = pulse % 5 == 0 ? 200us : 0us;
    bench.serve_for(kInterval);
    ASSERT_LE(bench.error(), bench.clock.status().bound);
  }
  EXPECT_LE(bench.requests.size(), 330);
}

TEST(AStockMaster, ThatIsLostLeavesNoNarrowerBoundThanItGave) {
  Bench bench(ClockRole::device, ElectionKind::stock);
  bench.clock.set_stamp_quality(0, {.noise = 10us, .bias = 300us});
  bench.serve_for(10s);
  ASSERT_GT(bench.clock.status().bound, 300us);
  for (int pulse = 0; pulse < 160; ++pulse) {
    bench.now += kInterval;
    bench.turn();
    bench.hear({.type = ptp::Type::delay_req});  // a follower keeps it from being cut off
    ASSERT_GT(bench.clock.status().bound, 300us) << pulse;
  }
}

TEST(StampsThatBecomeBetter, LeaveNoErrorOfTheOldOnesOutsideTheBound) {
  Bench bench(ClockRole::device, ElectionKind::stock);
  bench.clock.set_stamp_quality(0, {.noise = 50ns, .bias = 2us});
  bench.their_step = 2us;  // as it seems through those stamps
  bench.serve_for(10s);
  bench.their_step = {};
  bench.clock.set_stamp_quality(0, {.noise = 50ns});
  bench.turn();
  for (int pulse = 0; pulse < 40; ++pulse) {
    ASSERT_LE(bench.error(), bench.clock.status().bound) << pulse;
    bench.serve_for(kInterval);
  }
  EXPECT_EQ(bench.clock.status().state, LockState::locked);
}

TEST(APortThatGivesNoTime, NamesTheCause) {
  const auto fault_after = [](ElectionKind election, std::uint8_t domain, bool answers) {
    Bench bench(ClockRole::device, election);
    bench.their_domain = domain;
    bench.answers = answers;
    bench.serve_for(3s);
    EXPECT_EQ(bench.clock.fault(0), PortFault{});
    bench.serve_for(3s);
    EXPECT_EQ(bench.clock.fault(1), PortFault{}) << "it has no carrier";
    return bench.clock.fault(0);
  };
  EXPECT_EQ(fault_after(ElectionKind::stock, 0, true), PortFault{});
  EXPECT_EQ(fault_after(ElectionKind::stock, 5, true), (PortFault{PortFaultKind::other_domain, 5}));
  EXPECT_EQ(fault_after(ElectionKind::stock, 0, false), PortFault{PortFaultKind::no_delay_resp});
  EXPECT_EQ(fault_after(ElectionKind::show, 0, true), PortFault{PortFaultKind::no_profile});
}

TEST(APortThatGivesNoTime, NamesAClockWithNoGrandmasterWhileTheOtherPortHasOne) {
  Bench bench(ClockRole::device, ElectionKind::stock);
  bench.clock.on_carrier(1, true);
  for (std::uint16_t second = 0; second < 8; ++second) {
    const ptp::PortIdentity idle_switch{kStranger.clock + 1, 1};
    std::array<std::uint8_t, 128> room{};
    ByteWriter out(room);
    ptp::begin(out, {.type = ptp::Type::announce,
                     .source = idle_switch,
                     .sequence = second,
                     .log_interval = 0,
                     .grandmaster = {.priority1 = 128, .clock_class = 248, .identity = idle_switch.clock}});
    bench.clock.on_message(1, {.payload = ptp::finish(out)}, bench.now);
    bench.serve_for(1s);
  }
  EXPECT_EQ(bench.clock.fault(0), PortFault{});
  EXPECT_EQ(bench.clock.fault(1), PortFault{PortFaultKind::no_grandmaster});
}

TEST(APulse, IsPassedOnEvenJustAfterASwitchsOwn) {
  Bench bench(ClockRole::boundary, ElectionKind::stock);
  bench.clock.on_carrier(1, true);
  for (std::uint16_t sequence = 0; sequence < 16; ++sequence) bench.serve(sequence, true);
  const auto is_sync = [](const Payload& payload) { return ptp::parse(payload)->type == ptp::Type::sync; };
  bench.now += 150ms;
  ASSERT_TRUE(std::ranges::any_of(bench.turn(), is_sync));
  bench.now += 30ms - kInterval;
  EXPECT_TRUE(std::ranges::any_of(bench.serve(16, true), is_sync));
}

TEST(AStockFollower, IsAnsweredInShowTimeWithItsCorrectionReturned) {
  Bench bench(ClockRole::candidate, ElectionKind::show);
  for (; bench.now < LocalTime{} + 1s; bench.now += kInterval) bench.turn();
  bench.hear({.type = ptp::Type::delay_req, .correction = 77, .sequence = 9});
  const Payload payload = bench.turn().at(0);
  const ptp::Message response = ptp::parse(payload).value();
  EXPECT_EQ(response.type, ptp::Type::delay_resp);
  EXPECT_EQ(response.target, kStranger);
  EXPECT_EQ(response.sequence, 9);
  EXPECT_EQ(response.correction, 77);
  EXPECT_EQ(response.timestamp, bench.clock.timeline()->show_time(bench.now));
}

TEST(AStockMaster, IsFollowedAtOnceWhenItStepsItsTime) {
  Bench bench(ClockRole::device, ElectionKind::stock);
  for (std::uint16_t sequence = 0; sequence < 43; ++sequence) {
    if (sequence == 40) bench.their_step = 37s;
    bench.serve(sequence, true);
  }
  SampleClock samples;
  bench.clock.steer_samples(samples, bench.now);
  EXPECT_LT(abs(samples.show_time()->show_time(bench.now) - bench.their_time(bench.now)), 100ns);
}

TEST(ManagementRequests, AreAnsweredAHundredAtOnceAndThenTwentyASecond) {
  Bench bench(ClockRole::device, ElectionKind::show);
  const auto answers_to_a_flood = [&] {
    std::array<std::uint8_t, 64> room{};
    ByteWriter out(room);
    ptp::begin(out, {.type = ptp::Type::management, .source = kStranger, .target = ptp::kEveryPort});
    ptp::write_null_management(out);
    for (int sent = 0; sent < 1000; ++sent) bench.clock.on_message(0, {.payload = ptp::finish(out)}, bench.now);
    return std::ranges::count(bench.turn(), ptp::Type::management,
                              [](const Payload& it) { return ptp::parse(it)->type; });
  };
  EXPECT_EQ(answers_to_a_flood(), 100);
  bench.now += 1s;
  EXPECT_EQ(answers_to_a_flood(), 20);
}

TEST(AMessage, CutShortAnywhereIsMalformed) {
  const Payload announce = Bench(ClockRole::candidate, ElectionKind::show).turn().at(0);
  Bench bench(ClockRole::device, ElectionKind::show);
  EXPECT_TRUE(bench.clock.on_message(0, {.payload = announce}, bench.now));
  for (std::size_t size = 0; size < announce.size(); ++size) {
    EXPECT_FALSE(bench.clock.on_message(0, {.payload = Bytes(announce).first(size)}, bench.now)) << size;
  }
}

TEST(AMessage, HoldsEveryVoterBesideTheLongestPath) {
  struct Wire : Transmitter {
    void transmit(PortId, const wire::Datagram& datagram, Ticket) override { size = datagram.payload.size(); }
    std::size_t size = 0;
  } wire;
  const Settings settings;
  const AnnounceData claim;
  PathTrace path;
  while (!path.full()) path.append(1);
  Ballot ballot{.voters = VoterSet(kMostVoters)};
  ballot.voters.insert(0);
  ballot.voters.insert(kMostVoters - 1);
  MessageWriter(settings, 1, {claim, path, ballot, {.on = VoterSet(0)}}, wire).delay_req(0, 0, {}, Echo{}, {});
  EXPECT_LE(wire.size, wire::kMaxDatagramPayload);
}

}  // namespace
}  // namespace corvane::timing

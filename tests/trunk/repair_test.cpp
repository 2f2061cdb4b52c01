// Red's and blue's trunks to one site, as the product runs them, on one line that has a rate and a queue.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/ids.hpp"
#include "trunk/flow.hpp"

namespace corvane::trunk {
namespace {

enum class Glitch { cut, cut_both_ways, cut_of_red, heavy_loss, stall };

struct Trial {
  std::uint64_t seed = 1;
  Duration latency = 300ms;
  Duration one_way = 1ms;
  Duration jitter{};
  int frames_each_ms = 4;
  double room = 1.5;  ///< the line's rate, as a multiple of what both trunks send when nothing is lost
  Duration queue = 50ms;
  bool has_priorities = false;
  double loss = 0;
  double duplication = 0;
  Glitch glitch = Glitch::cut;
  Duration length = 150ms;
};

std::string describe(const Trial& it) {
  return fmt::format(
      "seed {}: latency {} ms, one way {} ms, jitter {} ms, {} frames a ms, room {}, queue {} ms, priorities {}, loss "
      "{}, "
      "duplication {}, glitch {} of {} ms",
      it.seed, milliseconds(it.latency), milliseconds(it.one_way), milliseconds(it.jitter), it.frames_each_ms, it.room,
      milliseconds(it.queue), it.has_priorities, it.loss, it.duplication, static_cast<int>(it.glitch),
      milliseconds(it.length));
}

class Site {
 public:
  explicit Site(const Trial& trial) : trial_(trial), red_(2 * trial.seed), blue_(2 * trial.seed + 1) {
    for (Cable* cable : {&red_, &blue_}) {
      for (Cable::End* end : {&cable->listener, &cable->caller}) {
        end->settings.latency = trial.latency;
        end->settings.bits_per_second = Settings{}.bits_per_second;
      }
      cable->set({rough(trial.one_way, trial.jitter).delay});
      cable->connect();
    }
    while (red_.now != blue_.now) (red_.now < blue_.now ? red_ : blue_).pass(1ms);
    red_.listener.outward.bottleneck = blue_.listener.outward.bottleneck = &line_;
    carry(500ms);
    line_ = {trial.room * static_cast<double>(line_.bits) / 0.5, trial.queue, trial.has_priorities};
    mend();
    carry(500ms);
  }

  void carry(Duration span) {
    for (const TestTime until = now() + span; now() < until;) {
      // Neither network is always first to the line.
      const bool is_red_first = red_.random.chance(0.5);
      for (Flow* flow : {&flows_.at(is_red_first ? 0 : 1), &flows_.at(is_red_first ? 1 : 0)}) {
        for (int count = 0; count < trial_.frames_each_ms; ++count) flow->send(kFrameBytes);
        flow->cable.pass(1ms);
      }
    }
  }

  void suffer_the_glitch() {
    const TestTime ends = now() + trial_.length;
    for (Cable* cable : {&red_, &blue_}) {
      Conditions& down = cable->listener.outward;
      if (trial_.glitch == Glitch::cut || trial_.glitch == Glitch::cut_both_ways) down.loss = 1;
      if (trial_.glitch == Glitch::cut_both_ways) cable->caller.outward.loss = 1;
      if (trial_.glitch == Glitch::cut_of_red && cable == &red_) down.loss = 1;
      if (trial_.glitch == Glitch::heavy_loss) down.loss = 0.5;
    }
    if (trial_.glitch == Glitch::stall) line_.free_at = ends;
    carry(trial_.length);
    mend();
  }

  /// When each frame was sent that neither network has brought in time, in order. The newest are not yet judged.
  std::vector<TestTime> gaps() const {
    std::vector<TestTime> both;
    std::ranges::set_intersection(missed(Leg::red), missed(Leg::blue), std::back_inserter(both));
    return both;
  }

  std::vector<TestTime> missed(Leg leg) const {
    const Flow& flow = flows_.at(leg == Leg::red ? 0 : 1);
    std::vector<TestTime> times = flow.late;
    for (const auto& [number, frame] : flow.owed) {
      if (now() - frame.first > trial_.latency) times.push_back(frame.first);
    }
    std::ranges::sort(times);
    return times;
  }

  TestTime now() const { return red_.now; }
  const Bottleneck& line() const { return line_; }
  std::size_t bytes_sent() const { return red_.listener.bytes_sent + blue_.listener.bytes_sent; }

 private:
  static constexpr std::size_t kFrameBytes = 320;

  void mend() {
    for (Cable::End* end : {&red_.listener, &red_.caller, &blue_.listener, &blue_.caller}) {
      end->outward.loss = trial_.loss;
      end->outward.duplication = trial_.duplication;
    }
  }

  Trial trial_;
  Bottleneck line_{.bits_per_second = 1e10, .queue = 1s};  ///< wide until the load has been measured
  Cable red_;
  Cable blue_;
  std::array<Flow, 2> flows_{Flow(red_, red_.listener, red_.caller), Flow(blue_, blue_.listener, blue_.caller)};
};

template <class Value>
Value one_of(Random& random, std::initializer_list<Value> values) {
  return *(values.begin() + random.below(values.size()));
}

/// Steady loss is drawn only where there is time for several repeats, and the line has room for them.
Trial draw(std::uint64_t seed) {
  Random random(seed);
  Trial trial{.seed = seed, .latency = one_of<Duration>(random, {30ms, 100ms, 300ms, 300ms, 1s})};
  trial.one_way = std::min(one_of<Duration>(random, {500us, 2ms, 10ms, 40ms}), trial.latency * 2 / 15);
  trial.jitter = one_of<Duration>(random, {0ms, 0ms, 1ms, 3ms});
  trial.frames_each_ms = one_of(random, {1, 4, 4, 16});
  trial.room = one_of(random, {1.05, 1.11, 1.25, 1.5, 2.5, 10.0});
  trial.queue = one_of<Duration>(random, {3ms, 10ms, 50ms, 50ms, 500ms});
  trial.has_priorities = random.chance(0.25);
  if (trial.latency >= 100ms && trial.latency >= 20 * trial.one_way)
    trial.loss = one_of(random, {0.0, 0.005, 0.02, 0.05});
  trial.room /= 1 - trial.loss;
  trial.duplication = one_of(random, {0.0, 0.02});
  trial.glitch =
      one_of(random, {Glitch::cut, Glitch::cut_both_ways, Glitch::cut_of_red, Glitch::heavy_loss, Glitch::stall});
  trial.length = one_of<Duration>(random, {20ms, 50ms, 150ms, 300ms, 800ms});
  // No trunk can empty a queue that a stall has filled any sooner than the line's spare room does.
  if (trial.glitch == Glitch::stall) trial.queue = std::min<Duration>(trial.queue, trial.latency / 3);
  return trial;
}

class Glitches : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Glitches, LeaveNoGapASecondAfterTheirEnd) {
  constexpr std::uint64_t kEach = 50;
  for (std::uint64_t seed = GetParam() * kEach; seed < (GetParam() + 1) * kEach; ++seed) {
    const Trial trial = draw(seed);
    Site site(trial);
    site.suffer_the_glitch();
    const TestTime ended = site.now();
    site.carry(2s + trial.latency);
    const std::vector<TestTime> gaps = site.gaps();
    if (!gaps.empty()) {
      EXPECT_LT(milliseconds(gaps.back() - ended), 1000) << describe(trial);
    }
  }
}

// The last four each have a line with 5% to spare, on which an earlier design left a gap for too long.
INSTANTIATE_TEST_SUITE_P(Repair, Glitches, testing::Values(0, 1, 2, 3, 4, 5, 31, 46, 48, 51));

TEST(Repair, MendsAWholeGlitchWhereTheLineHasRoomAndTheLatencyTime) {
  for (const Trial& trial :
       {Trial{.room = 1.6, .length = 150ms}, Trial{.room = 1.12, .length = 25ms}, Trial{.room = 10, .length = 250ms},
        Trial{.one_way = 40ms, .room = 10, .length = 150ms}, Trial{.latency = 30ms, .room = 10, .length = 20ms},
        Trial{.latency = 1s, .frames_each_ms = 16, .room = 1.5, .queue = 3ms, .length = 300ms}}) {
    Site site(trial);
    site.suffer_the_glitch();
    site.carry(1s + trial.latency);
    EXPECT_EQ(site.missed(Leg::red).size() + site.missed(Leg::blue).size(), 0) << describe(trial);
  }
}

TEST(Repair, OfRedCostsBlueNothingOnTheLineThatTheyShare) {
  Site site({.room = 1.11, .glitch = Glitch::cut_of_red, .length = 300ms});
  site.suffer_the_glitch();
  site.carry(2s);
  EXPECT_EQ(site.line().dropped, 0);
  EXPECT_EQ(site.missed(Leg::blue).size(), 0);
}

TEST(Repair, KeepsUpWithHeavySteadyLoss) {
  for (const Trial& trial :
       {Trial{.room = 2, .loss = 0.2, .length = 0ms}, Trial{.latency = 1s, .room = 10, .loss = 0.4, .length = 0ms},
        Trial{.latency = 1s, .room = 10, .loss = 0.2, .length = 500ms}}) {
    Site site(trial);
    site.suffer_the_glitch();
    site.carry(10s);
    EXPECT_EQ(site.gaps().size(), 0) << describe(trial);
  }
}

TEST(Repair, KeepsUpWithALineThatFlaps) {
  Site site({.room = 10, .length = 50ms});
  for (int flap = 0; flap < 30; ++flap) {
    site.suffer_the_glitch();
    site.carry(50ms);
  }
  site.carry(1s);
  EXPECT_EQ(site.missed(Leg::red).size() + site.missed(Leg::blue).size(), 0);
}

TEST(Repair, SendsNothingThatCannotArriveInTime) {
  std::array<std::size_t, 2> bytes{};
  for (const bool has_a_glitch : {false, true}) {
    Site site({.latency = 100ms, .one_way = 40ms, .room = 10, .length = has_a_glitch ? 50ms : 0ms});
    site.suffer_the_glitch();
    site.carry(has_a_glitch ? 950ms : 1s);
    bytes.at(has_a_glitch ? 1 : 0) = site.bytes_sent();
  }
  EXPECT_EQ(bytes[0], bytes[1]);
}

TEST(Repair, IsNotHeldUpByJitterOrByADelayThatChanges) {
  const std::array<decltype(Conditions::delay), 4> delays{
      rough(15ms, 8ms).delay, rough(15ms, 20ms).delay,
      [](Random&, TestTime now) { return 20ms + from_seconds(0.005 * std::sin(9 * seconds(now - TestTime{}))); },
      [](Random&, TestTime now) { return now < TestTime{} + 3s ? 15ms : 25ms; }};
  for (std::size_t each = 0; each < delays.size(); ++each) {
    Cable cable;
    cable.listener.settings.latency = cable.caller.settings.latency = 2s;
    cable.set({delays.at(each)});
    cable.connect();
    Flow flow(cable, cable.listener, cable.caller);
    flow.carry(TestTime{} + 2s - cable.now);
    cable.listener.outward.loss = 1;
    flow.carry(800ms);
    cable.listener.outward.loss = 0;
    flow.carry(2s);
    cable.pass(100ms);
    EXPECT_EQ(flow.owed.size(), 0) << each;
    EXPECT_LT(flow.slowest, 1400ms) << each;
  }
}

TEST(Repair, GoesOnWhenThePathComesBackLonger) {
  Cable cable;
  cable.listener.settings.latency = cable.caller.settings.latency = 300ms;
  cable.connect();
  Flow flow(cable, cable.listener, cable.caller);
  flow.carry(1s);
  cable.set({.loss = 1});
  flow.carry(100ms);
  cable.set({rough(20ms, 0ms).delay});
  flow.carry(1s);
  cable.pass(300ms);
  EXPECT_EQ(flow.owed.size() + flow.late.size(), 0);
}

}  // namespace
}  // namespace corvane::trunk

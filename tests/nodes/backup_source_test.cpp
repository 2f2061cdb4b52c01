// A route with two sources, on one lane or two. What its sound card's ring fires is compared with what was sent, with
// the gaps that were reported, and with the evidence.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "evidence/precedence_filter.hpp"
#include "media/allocations.hpp"
#include "native/sound_ring.hpp"
#include "nodes/seeded_scheduler.hpp"
#include "nodes/wide_desk.hpp"

namespace corvane::nodes {
namespace {

constexpr Duration kTick = 125us;
constexpr media::SampleTime kStart = media::sample_at(ShowTime{kNoon.ns} + 10ms);

/// When a source's packet with that stamp comes, after it was sent. Empty if it is lost.
using Network = std::function<std::optional<Duration>(Duration stamp)>;

Network lacking(Duration from, Duration until, Duration transit = {}) {
  return [=](Duration stamp) { return stamp >= from && stamp < until ? std::nullopt : std::optional(transit); };
}

class Amplifier final : media::ReceiverActions {
 public:
  explicit Amplifier(std::array<std::uint16_t, 2> packet_samples = {48, 48}, Duration latency = 4ms,
                     bool two_lanes = false)
      : latency_(latency), engine_(latency, lanes_[0], *this, media::Threads::two) {
    if (two_lanes) tasks_[1] = &engine_.add_standby(lanes_[1]);
    for (const StreamId id : {0, 1})
      (streams_[id] = eight_channels(id)).format = media::AudioFormat{1, packet_samples[id]};
    route = {.stream = streams_[0], .backup = {{streams_[1]}}};
    receiver().prepare({&route, 1});
    given_.reserve(100'000);
    gaps_.reserve(1000);
  }

  media::Receiver& receiver() { return engine_.receiver(); }

  void go_behind_trunks() { tasks_[0]->send_on({.interval = 8ms}); }

  /// Since the last call.
  int peak() {
    engine_.meter_outputs(true);
    std::vector<media::Reading> readings;
    receiver().take_readings(readings, false);
    return readings.empty() ? -1 : readings.front().peaks.front();
  }

  LocalTime run_control() {
    receiver().set_clock({}, now);
    if (now >= kNoon + 5ms && !std::exchange(is_patched_, true)) receiver().patch({&route, 1}, kStart);
    receiver().run();
    for (const media::Route& failed : receiver().take_failovers()) route = failed;
    return now + kTick;
  }

  LocalTime run_lane(std::size_t lane) {
    const LocalTime at = now;
    tasks_[lane]->begin_turn(at);
    for (LocalTime& read = lanes_[lane].read_until; read < at;) deliver(*tasks_[lane], read += kTick);
    const LocalTime due = tasks_[lane]->run();
    return lane == 0 || due == LocalTime::never() ? at + kTick : due;
  }

  void run_until(Duration stamp) {
    for (; ShowTime{now.ns} < media::time_of(kStart) + stamp; now += kTick) {
      run_control();
      const std::uint64_t before = test::allocations();
      run_lane(0);
      allocations += test::allocations() - before;
    }
  }

  /// Runs of milliseconds: `a` and `b` are the sources, `-` a reported gap, and `?` anything that is wrong.
  std::string heard(Duration length) {
    const std::string recorded = evidence_of(length);
    std::string samples;
    for (std::int64_t n = 0; n < media::samples_in(length); ++n) {
      const std::optional<std::int32_t> level = ring_.peek(kStart + n + media::samples_in(latency_));
      const bool is_reported = std::ranges::any_of(
          gaps_, [&](media::SampleSpan it) { return it.from <= kStart + n && kStart + n < it.until; });
      const char sound = !level                              ? '-'
                         : *level == level_of(0, kStart + n) ? 'a'
                         : *level == level_of(1, kStart + n) ? 'b'
                                                             : '?';
      samples += sound == recorded[n] && is_reported == !level ? sound : '?';
    }
    std::string runs;
    for (std::size_t from = 0, until = 0; from < samples.size(); from = until) {
      until = std::min(samples.find_first_not_of(samples[from], from), samples.size());
      runs += fmt::format("{}{}{}", runs.empty() ? "" : " ", samples[from], static_cast<double>(until - from) / 48);
    }
    return runs;
  }

  std::string play(Duration length) {
    run_until(length + latency_ + media::kGapNotice);
    return heard(length);
  }

  LocalTime now = kNoon;
  media::Route route;
  std::array<Network, 2> networks{lacking({}, {}), lacking({}, {})};
  Network firsts_blue = lacking(-1h, 1h);  ///< the others are red
  std::uint64_t allocations = 0;
  bool has_all_outputs = true;
  std::array<media::SenderInfo, 2> said{};
  std::optional<Duration> backup_is_silent_until;

 private:
  struct Lane final : QuietPlatform {
    explicit Lane(Amplifier& owner) : amplifier(owner) {}
    bool play(const media::Block& block) override { return amplifier.has_all_outputs && amplifier.write(block); }
    void gap(const media::Stream& stream, const media::Gap& gap) override {
      const media::Cadence cadence(stream.format);
      amplifier.gaps_.push_back({cadence.stamp(gap.first), cadence.stamp(gap.first + gap.packets)});
    }

    Amplifier& amplifier;
    LocalTime read_until = kNoon;
  };

  static std::int32_t level_of(StreamId stream, media::SampleTime stamp) {
    return static_cast<std::int32_t>(stream << 20 | (stamp.n & 0xfffff));
  }

  void deliver(platform::MediaTask& task, LocalTime at) const {
    for (const auto& [id, leg] : {std::pair(0, Leg::red), {0, Leg::blue}, {1, Leg::red}}) {
      const media::Stream& stream = streams_[id];
      const Network& network = leg == Leg::red ? networks[id] : firsts_blue;
      const media::Cadence cadence(stream.format);
      for (auto packet = cadence.first_from(media::sample_at(ShowTime{at.ns} - latency_));
           cadence.send_time(packet).ns <= at.ns; ++packet) {
        const auto transit = network(media::time_of(cadence.stamp(packet)) - media::time_of(kStart));
        if (!transit || (cadence.send_time(packet) + *transit).ns != at.ns) continue;
        std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
        const auto blank = media::Packetiser(stream).begin(packet, buffer, {}, said[stream.id]);
        for (std::int64_t n = 0; 3 * n < std::ssize(blank.content); ++n)
          store_be<std::int32_t, 3>(&blank.content[3 * n], level_of(stream.id, cadence.stamp(packet) + n));
        if (stream.id == 1 && media::time_of(cadence.stamp(packet)) - media::time_of(kStart) < backup_is_silent_until)
          std::ranges::fill(blank.content, 0);
        task.on_datagram(leg, {{stream.flows[leg].source}, stream.flows[leg].group, 0, blank.packet}, at);
      }
    }
  }

  // As a sound card does, and a lane may stall anywhere in it.
  bool write(const media::Block& block) {
    const auto is_late = [&] { return block.fire <= media::sample_at(ShowTime{now.ns}); };
    note_shared_access();
    if (is_late()) return false;
    const auto samples = static_cast<std::uint32_t>(block.content.size() / 3);
    for (std::int64_t n = 0; n < samples; ++n) {
      const auto level = load_be<std::uint32_t, 3>(&block.content[3 * n]);
      block.precedence == media::Precedence::fallback ? ring_.put_if_absent(block.fire + n, level)
                                                      : ring_.put(block.fire + n, level);
    }
    if (!block.claims->claim(block.packet, media::Claims::Fate::played)) return false;
    given_.push_back({.stream = block.route.stream.id,
                      .samples = samples,
                      .stamp = block.stamp,
                      .fire = block.fire,
                      .precedence = block.precedence});
    return true;
  }

  std::string evidence_of(Duration length) const {
    evidence::PrecedenceFilter filter;
    for (const evidence::Played& played : given_) filter.hold({}, played);
    std::string samples(media::samples_in(length), '-');
    for (const auto& block : filter.release()) {
      const std::int64_t first = block.played.stamp - kStart;
      for (std::int64_t n = first; n < std::min(first + block.played.samples, std::ssize(samples)); ++n)
        samples[n] = samples[n] == '-' ? "ab"[block.played.stream] : '?';
    }
    return samples;
  }

  void join(const media::Stream& /*stream*/) override {}
  void leave(const media::Stream& /*stream*/) override {}

  Duration latency_;
  std::array<media::Stream, 2> streams_;
  std::array<Lane, 2> lanes_{Lane(*this), Lane(*this)};
  MediaEngine engine_;
  std::array<platform::MediaTask*, 2> tasks_{&engine_};
  bool is_patched_ = false;
  native::SoundRing ring_{18};
  std::vector<evidence::Played> given_;
  std::vector<media::SampleSpan> gaps_;
};

TEST(ABackupSource, IsOnTheMeterOnlyWhenItIsHeard) {
  Amplifier amplifier;
  amplifier.networks = {lacking(50ms, 1h, 2ms), lacking({}, {})};
  amplifier.backup_is_silent_until = 1h;
  EXPECT_EQ(amplifier.peak(), -1);
  amplifier.run_until(55ms);
  EXPECT_GT(amplifier.peak(), 0);
  amplifier.run_until(60ms);
  EXPECT_EQ(amplifier.peak(), 0);
}

TEST(ABackupSource, IsNotHeardWhileTheFirstComesInTime) {
  Amplifier amplifier;
  amplifier.networks = {lacking({}, {}, 2875us), lacking(30ms, 80ms)};
  EXPECT_EQ(amplifier.play(100ms), "a100");
  EXPECT_FALSE(amplifier.route.is_on_backup());
}

TEST(ABackupSource, FillsExactlyWhatTheFirstLacksWhateverTheirPackets) {
  for (const std::uint16_t backups : {6, 12, 48}) {
    Amplifier amplifier({12, backups});
    amplifier.networks[0] = lacking(10250us, 28500us, 1ms);
    EXPECT_EQ(amplifier.play(100ms), "a10.25 b18.25 a71.5") << backups;
    EXPECT_FALSE(amplifier.route.is_on_backup());
  }
}

TEST(ABackupSource, StaysAfterTwentyMillisecondsAndNotAfterNineteen) {
  for (const Duration latency : {4ms, 100ms}) {
    for (const auto& [until, heard] : {std::pair(29ms, "a10 b19 a171"), std::pair(30ms, "a10 b190")}) {
      Amplifier amplifier({48, 48}, latency);
      amplifier.networks[0] = lacking(10ms, until);
      EXPECT_EQ(amplifier.play(200ms), heard);
      EXPECT_EQ(amplifier.route.is_on_backup(), until == 30ms);
      EXPECT_EQ(amplifier.allocations, 0u);
    }
  }
}

TEST(ABackupSource, StaysAfterTwentyMillisecondsThoughTheFirstComesLaterThanItDoes) {
  for (const Duration lag : {10ms, 30ms, 100ms}) {
    for (const auto& [until, heard] : {std::pair(29ms, "a10 b19 a371"), {30ms, "a10 b390"}, {80ms, "a10 b390"}}) {
      Amplifier amplifier({48, 48}, 200ms);
      amplifier.networks[0] = lacking(10ms, until, lag);
      EXPECT_EQ(amplifier.play(400ms), heard) << lag / 1ms;
    }
  }
}

// What the first source has played by then stays.
TEST(ABackupSource, StaysAfterTwentyMillisecondsThoughItComesLaterThanTheFirst) {
  for (const auto& [until, heard] : {std::pair(29ms, "a10 b19 a371"), std::pair(80ms, "a10 b70 a50 b270")}) {
    Amplifier amplifier({48, 48}, 200ms);
    amplifier.networks = {lacking(10ms, until), lacking({}, {}, 100ms)};
    EXPECT_EQ(amplifier.play(400ms), heard);
  }
}

TEST(ABackupSource, IsNotHeardWhileTheFirstsSlowerLegBringsWhatTheOtherLoses) {
  for (const auto& [red, blue, backup] :
       {std::tuple(50ms, 110ms, 0ms), {0ms, 100ms, 50ms}, {0ms, 100ms, 0ms}, {0ms, 30ms, 0ms}, {10ms, 180ms, 100ms}}) {
    for (const Duration cut : {20ms, 40ms, 150ms, 400ms}) {
      SCOPED_TRACE(fmt::format("red {}, blue {}, backup {}, cut {}", red / 1ms, blue / 1ms, backup / 1ms, cut / 1ms));
      Amplifier amplifier({48, 48}, 200ms);
      amplifier.networks = {lacking(200ms, 200ms + cut, red), lacking({}, {}, backup)};
      amplifier.firsts_blue = lacking({}, {}, blue);
      EXPECT_EQ(amplifier.play(800ms), "a800");
      EXPECT_FALSE(amplifier.route.is_on_backup());
    }
  }
}

// The first source plays again only until it is known that its slower leg has the same hole, or has died.
TEST(ABackupSource, StaysOnceNeitherLegCanFillAHoleOfTwentyMilliseconds) {
  using Case = std::tuple<Network, std::string>;
  for (const auto& [blue, heard] :
       {Case{lacking(300ms, 340ms, 2ms), "a300 b500"}, Case{lacking(50ms, 1s, 100ms), "a300 b500"},
        Case{lacking(300ms, 340ms, 100ms), "a300 b40 a101 b359"},
        Case{lacking(300ms, 1s, 100ms), "a300 b40 a179 b281"}}) {
    Amplifier amplifier({48, 48}, 200ms);
    amplifier.networks[0] = lacking(300ms, 340ms);
    amplifier.firsts_blue = blue;
    EXPECT_EQ(amplifier.play(800ms), heard);
  }
}

TEST(ABackupSource, BehindTrunksIsSelectedOnlyIfNoRepairFillsTheHoleInTime) {
  using Case = std::tuple<Duration, Duration, std::string>;
  for (const auto& [until, repair, heard] :
       {Case{340ms, 90ms, "a800"}, Case{340ms, 1s, "a300 b40 a179 b281"}, Case{1s, 1s, "a300 b500"}}) {
    Amplifier amplifier({48, 48}, 200ms);
    amplifier.go_behind_trunks();
    amplifier.networks[0] = [until = until, repair = repair](Duration stamp) {
      return stamp < 300ms || stamp >= until ? std::optional(0ns) : repair < 1s ? std::optional(repair) : std::nullopt;
    };
    EXPECT_EQ(amplifier.play(800ms), heard);
    EXPECT_EQ(amplifier.route.is_on_backup(), repair == 1s);
  }
}

TEST(ABackupSource, IsSelectedThoughTheCardLacksSomeOfTheRoutesOutputs) {
  for (const Duration until : {29ms, 30ms}) {
    Amplifier amplifier;
    amplifier.has_all_outputs = false;
    amplifier.networks[0] = lacking(10ms, until);
    amplifier.run_until(100ms);
    EXPECT_EQ(amplifier.route.is_on_backup(), until == 30ms);
  }
}

TEST(ABackupSource, IsSelectedIfTheFirstLacksAnInputOfTheRouteAndTheBackupDoesNot) {
  constexpr std::uint64_t kOthers = ~std::uint64_t{1};
  using Case = std::tuple<std::uint64_t, std::uint64_t, std::string>;
  for (const auto& [first, backup, heard] :
       {Case{1, kOthers, "a34 b66"}, Case{kOthers, 0, "a100"}, Case{1, 1, "a100"}}) {
    Amplifier amplifier;
    amplifier.run_until(12500us);
    amplifier.said[0].missing_channels = first;
    amplifier.said[1].missing_channels = backup;
    EXPECT_EQ(amplifier.play(100ms), heard);
    EXPECT_EQ(amplifier.route.is_on_backup(), heard != "a100");
    EXPECT_EQ(amplifier.allocations, 0u);
  }
}

TEST(ABackupSource, ThatIsAwayLeavesTheChannelsThatTheFirstStillHasPlaying) {
  Amplifier amplifier;
  amplifier.networks[1] = lacking(-1s, 50ms);
  amplifier.said[0].missing_channels = 1;
  EXPECT_EQ(amplifier.play(100ms), "a70 b30");
}

TEST(ABackupSource, ThatSendsOnlyZerosLeavesTheChannelsThatTheFirstStillHasPlaying) {
  Amplifier amplifier;
  amplifier.backup_is_silent_until = 51ms;
  amplifier.said[0].missing_channels = 1;
  EXPECT_EQ(amplifier.play(100ms), "a70 b30");
}

TEST(ABackupSource, IsNotSelectedForAStallThatTheLatencyCovers) {
  Amplifier amplifier({48, 48}, 100ms);
  amplifier.networks[0] = [](Duration stamp) { return stamp >= 10ms && stamp < 70ms ? 70ms - stamp : 0ms; };
  EXPECT_EQ(amplifier.play(200ms), "a200");
}

TEST(ABackupSource, IsNotSelectedWhenBothSourcesWereLost) {
  Amplifier amplifier;
  amplifier.networks = {lacking(10ms, 80ms), lacking(12ms, 75ms)};
  EXPECT_EQ(amplifier.play(200ms), "a10 b2 -63 b5 a120");
}

TEST(ABackupSource, IsNotReportedAsAGapAfterALongFreeze) {
  Amplifier amplifier;
  amplifier.networks = {lacking(90ms, 20s), lacking(100ms, 20s)};
  amplifier.run_until(102ms);
  amplifier.now += 10s;
  amplifier.run_until(10500ms);
  EXPECT_EQ(amplifier.heard(200ms), "a90 b10 -100");
}

TEST(ABackupSource, IsItselfCoveredByTheFirstAndReportsTheGapsOnceSelected) {
  Amplifier amplifier({48, 12});
  amplifier.networks = {lacking(10ms, 60ms), lacking(50ms, 120ms)};
  EXPECT_EQ(amplifier.play(200ms), "a10 b40 -10 a60 b80");
}

TEST(ABackupSource, OutlastsAnotherPatchAndIsRevertedOnItsSample) {
  Amplifier amplifier;
  amplifier.networks[0] = lacking(10ms, 50ms);
  amplifier.run_until(60ms);
  amplifier.receiver().patch({&amplifier.route, 1});
  amplifier.run_until(80ms);
  amplifier.route.backup->is_selected = false;
  amplifier.receiver().patch({&amplifier.route, 1}, kStart + media::samples_in(100250us));
  EXPECT_EQ(amplifier.play(200ms), "a10 b90.25 a99.75");
}

TEST(ABackupSource, PlaysOnThroughARevertToASourceThatStillLacksAnInput) {
  Amplifier amplifier;
  amplifier.run_until(12500us);
  amplifier.said[0].missing_channels = 1;
  amplifier.run_until(80ms);
  amplifier.route.backup->is_selected = false;
  amplifier.receiver().patch({&amplifier.route, 1}, kStart + media::samples_in(100ms));
  EXPECT_EQ(amplifier.play(200ms), "a34 b166");
  EXPECT_TRUE(amplifier.route.is_on_backup());
}

TEST(ABackupSource, IsRevertedOnceTheMissingInputIsBackOrItHasItselfGone) {
  for (const bool is_back : {true, false}) {
    Amplifier amplifier;
    if (!is_back) amplifier.networks[1] = lacking(50ms, 1s);
    amplifier.run_until(12500us);
    amplifier.said[0].missing_channels = 1;
    amplifier.run_until(60ms);
    if (is_back) amplifier.said[0].missing_channels = 0;
    amplifier.run_until(80ms);
    amplifier.route.backup->is_selected = false;
    amplifier.receiver().patch({&amplifier.route, 1}, kStart + media::samples_in(100ms));
    EXPECT_EQ(amplifier.play(200ms), is_back ? "a34 b66 a100" : "a34 b16 a150");
    EXPECT_FALSE(amplifier.route.is_on_backup());
  }
}

TEST(ABackupSource, GivesAFirstSourceThatHasNeverComeTwoSecondsToStart) {
  for (const auto& [start, heard] : {std::pair(1900ms, "b1900 a300"), std::pair(2100ms, "b2200")}) {
    Amplifier amplifier;
    amplifier.networks[0] = lacking(-1s, start);
    EXPECT_EQ(amplifier.play(2200ms), heard);
  }
}

TEST(ABackupSource, LosesNothingWhileEitherLaneStalls) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Amplifier amplifier({48, static_cast<std::uint16_t>(seed % 2 == 0 ? 48 : 24)}, 4ms, true);
    amplifier.networks[0] = [](Duration stamp) {
      return stamp >= 100ms ? std::nullopt : lacking(40ms, 45ms, 1ms)(stamp);
    };
    Random random(seed);
    LocalTime calm_until = kNoon + 15ms;
    {
      SeededScheduler scheduler(seed, [&](std::size_t loop) {
        if (loop == 2 || amplifier.now < calm_until || amplifier.now > kNoon + 200ms || !random.chance(0.005))
          return 0ns;
        const Duration stall = kTick * (1 + static_cast<int>(random.below(1U << random.below(9))));
        calm_until = amplifier.now + stall + kTick;
        return stall;
      });
      for (const std::size_t lane : {0, 1}) scheduler.add_loop([&, lane] { return amplifier.run_lane(lane); });
      scheduler.add_loop([&] { return amplifier.run_control(); });
      for (; amplifier.now < kNoon + 350ms; amplifier.now += kTick) scheduler.run_due(amplifier.now);
    }
    ASSERT_EQ(amplifier.heard(200ms), "a40 b5 a55 b100") << "seed " << seed;
    ASSERT_TRUE(amplifier.route.is_on_backup()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace corvane::nodes

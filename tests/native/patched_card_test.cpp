// Seeded patches of mono routes, through the engine and a card on word clock, against what each output should play.
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "native/sound_card.hpp"
#include "nodes/wide_desk.hpp"
#include "show/load.hpp"
#include "show/tree.hpp"

namespace corvane::native {
namespace {

using nodes::eight_channels;
using nodes::kNoon;

constexpr std::size_t kPeriod = 48;
constexpr int kOutputs = 24;
constexpr StreamId kStreams = 4;
constexpr Duration kLatency = 4ms;

/// No two are alike, and none is silence.
std::int32_t level_of(StreamId stream, int channel, media::SampleTime stamp) {
  const auto level = static_cast<std::int32_t>((stream * 8 + channel + 1) << 17 | (stamp.n & 0x1'ffff));
  return stamp.n % 2 == 0 ? level : -level;
}

struct HandDriver final : CardDriver {
  explicit HandDriver(CardLink& its) : link(its) {}

  std::string name() const override { return "the card"; }
  Result<> open() override {
    link.bridge.change_card(media::kSampleRate, kPeriod);
    return {};
  }
  Result<> make_ports(const WantedPorts& wanted) override {
    while (link.bridge.outputs() < wanted.outputs) link.bridge.add_output();
    return {};
  }
  Result<> start() override { return {}; }
  void connect(const WantedPorts& /*wanted*/) override {}
  Result<> check() override { return {}; }
  void close() override {}

  CardLink& link;
};

class PatchedCard final : nodes::QuietPlatform, media::ReceiverActions, recording::WordClock, evidence::Sink {
 public:
  PatchedCard() {
    link_->show_ahead = kNoon - LocalTime{};
    engine_.receiver().set_clock({}, now_);
  }

  media::SampleTime sample() const { return media::sample_at(ShowTime{now_.ns}); }
  media::Receiver& receiver() { return engine_.receiver(); }
  CardLink& link() { return *link_; }

  /// The last stream is never sent.
  void run_for(Duration span) {
    for (const LocalTime end = now_ + span; now_ < end; now_ += 1ms) {
      receiver().set_clock({}, now_);
      receiver().run();
      engine_.begin_turn(now_);
      for (StreamId stream = 0; stream + 1 < kStreams; ++stream) deliver(eight_channels(stream));
      engine_.run();
      run_period();
    }
  }

  std::array<std::map<media::SampleTime, std::int32_t>, kOutputs> played;  ///< all but silence
  std::array<std::int64_t, kOutputs> recorded{};                           ///< samples, that were handed over in time
  std::array<std::int64_t, kOutputs> gaps{};                               ///< packets
  int clock_readings = 0;
  int blocks_offered = 0;

 private:
  std::unique_ptr<SoundCard> open_card() {
    const auto make_driver = [this](CardLink& its) { return std::make_unique<HandDriver>(*(link_ = &its)); };
    return SoundCard::open(show_, show::find_box(show_, "desk").value(), {.word_clock = true}, true, make_driver)
        .value();
  }

  void deliver(const media::Stream& stream) {
    std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
    const auto blank = media::Packetiser(stream).begin(sample().n / 48 - 1, buffer);
    for (int at = 0; at < 48 * 8; ++at)
      store_be<std::uint32_t, 3>(&blank.content[3 * at], level_of(stream.id, at % 8, sample() - 48 + at / 8));
    for (const Leg leg : kLegs)
      engine_.on_datagram(leg, {{stream.flows[leg].source}, stream.flows[leg].group, 0, blank.packet}, now_);
  }

  void run_period() {
    std::array<std::array<float, kPeriod>, kOutputs> buffers{};
    std::array<float*, kOutputs> out{};
    std::ranges::transform(buffers, out.begin(), [](auto& buffer) { return buffer.data(); });
    link_->process(TrueTime{} + (now_ - kNoon), kPeriod, {}, out);
    for (int output = 0; output < kOutputs; ++output) {
      for (std::int64_t frame = 0; frame < std::int64_t{kPeriod}; ++frame) {
        if (const float level = buffers[output][frame]; level != 0)
          played[output][sample() + frame] = static_cast<std::int32_t>(level * (1 << 23));
      }
    }
  }

  bool play(const media::Block& block) override {
    ++blocks_offered;
    return through_card_.play(block);
  }
  bool takes_groups() const override { return through_card_.takes_groups(); }
  std::optional<media::Outage> take_outage(media::SampleTime now) override { return through_card_.take_outage(now); }
  void gap(const media::Stream& /*stream*/, const media::Gap& gap) override { gaps[gap.output] += gap.packets; }
  void join(const media::Stream& /*stream*/) override {}
  void leave(const media::Stream& /*stream*/) override {}
  Tick tick() override {
    ++clock_readings;
    return {TrueTime{} + (now_ - kNoon), ShowTime{now_.ns}};
  }
  void write(const evidence::Record& record) override {
    const auto* block = std::get_if<evidence::Played>(&record.fact);
    if (block != nullptr && block->outcome != evidence::Outcome::late) recorded[block->output] += block->samples;
  }

  show::Show show_ = show::parse_show(R"(
      switch = [{ name = "core" }]
      grandmaster = [{ name = "gm", switch = "core" }]
      device = [{ name = "desk", kind = "console", switch = "core", outputs = 24 }])")
                         .value();
  LocalTime now_ = kNoon;
  CardLink* link_ = nullptr;
  std::unique_ptr<SoundCard> card_ = open_card();
  evidence::StreamNumbers numbers_{show_};
  recording::Converters converters_{numbers_, nullptr, *this, *this};
  CardConverters through_card_{converters_, card_.get()};
  nodes::MediaEngine engine_{kLatency, *this, *this, media::Threads::one};
};

struct Cue {
  media::SampleTime stamp;
  std::vector<media::Route> routes;  ///< one for each output
};

/// Some outputs get another source and delay, or only a backup, since their first source is never sent.
std::vector<media::Route> changed(std::vector<media::Route> routes, Random& random) {
  const bool changes_all = routes.empty() || random.chance(0.2);
  routes.resize(kOutputs);
  for (media::OutputId output = 0; output < kOutputs; ++output) {
    if (!changes_all && !random.chance(0.1)) continue;
    const auto channel = static_cast<std::uint16_t>(random.below(8));
    media::Route& route = routes[output];
    route = {eight_channels(static_cast<StreamId>(random.below(kStreams - 1))), channel, 1, output};
    route.delay_samples = static_cast<std::int32_t>(random.chance(0.5) ? random.below(700) : 0);
    if (random.chance(0.1)) route.backup = {std::exchange(route.stream, eight_channels(kStreams - 1)), channel};
  }
  return routes;
}

/// A longer delay leaves silence, and a shorter one skips the difference.
std::map<media::SampleTime, std::int32_t> due_on(int output, const std::vector<Cue>& cues) {
  std::map<media::SampleTime, std::int32_t> due;
  for (auto cue = cues.begin(); !cue->routes.empty(); ++cue) {
    const media::Route& route = cue->routes[output];
    const StreamId stream = route.backup ? route.backup->stream.id : route.stream.id;
    for (media::SampleTime stamp = cue->stamp; stamp < cue[1].stamp; ++stamp.n) {
      const media::SampleTime fire = stamp + media::samples_in(kLatency) + route.delay_samples;
      if (due.empty() || fire > due.rbegin()->first) due[fire] = level_of(stream, route.first_channel, stamp);
    }
  }
  return due;
}

void prepare_all_streams(PatchedCard& desk) {
  std::vector<media::Route> all;
  for (StreamId stream = 0; stream < kStreams; ++stream) all.push_back({eight_channels(stream)});
  desk.receiver().prepare(all);
  desk.run_for(5ms);
}

TEST(ScatteredRoutes, PlayEachSampleOnItsOutputAtItsTimeThroughDelaysBackupsAndCues) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    Random random(seed);
    PatchedCard desk;
    prepare_all_streams(desk);
    std::vector<Cue> cues;
    for (std::vector<media::Route> routes; cues.size() <= 20;) {
      routes = cues.size() < 20 ? changed(routes, random) : std::vector<media::Route>{};
      const media::SampleTime wanted = desk.sample() + 1 + static_cast<int>(random.below(500));
      cues.push_back({desk.receiver().patch(routes, wanted), routes});
      ASSERT_EQ(cues.back().stamp, wanted);
      desk.run_for(11ms + 1ms * random.below(20));
    }
    desk.run_for(100ms);
    for (int output = 0; output < kOutputs; ++output) {
      ASSERT_TRUE(desk.played[output] == due_on(output, cues)) << "seed " << seed << ", output " << output;
      ASSERT_EQ(desk.recorded[output], std::ssize(desk.played[output])) << "seed " << seed << ", output " << output;
      ASSERT_EQ(desk.gaps[output], 0) << "seed " << seed << ", output " << output;
    }
  }
}

TEST(ScatteredRoutes, ShareOneReadingOfTheClockForEachPacketEvenBeforeACue) {
  PatchedCard desk;
  prepare_all_streams(desk);
  std::vector<media::Route> routes;
  for (media::OutputId output = 0; output < kOutputs; ++output)
    routes.push_back({eight_channels(output % 3), static_cast<std::uint16_t>(output * 5 % 8), 1, output, output});
  desk.receiver().patch(routes, desk.sample() + 1);
  desk.run_for(10ms);
  routes.resize(kOutputs / 2);
  desk.receiver().patch(routes, desk.sample() + 48 * 50);
  desk.clock_readings = 0;
  desk.run_for(100ms);
  EXPECT_EQ(desk.clock_readings, 3 * 100);
}

TEST(ScatteredRoutes, HaveGapsOnlyOnTheOutputsThatTheCardLacksOrHasTakenAlready) {
  PatchedCard desk;
  prepare_all_streams(desk);
  std::vector<media::Route> routes;
  for (media::OutputId output = 0; output < 4; ++output) routes.push_back({eight_channels(0), output, 1, output});
  desk.receiver().patch(routes, desk.sample() + 48);
  desk.run_for(20ms);
  desk.link().goes_nowhere[1] = true;
  desk.run_for(20ms);
  desk.link().goes_nowhere[1] = false;
  desk.link().bridge.set_output_delay(2, 480);
  desk.run_for(31ms);
  desk.receiver().patch({}, desk.sample());
  desk.run_for(100ms);
  EXPECT_EQ(std::vector(desk.gaps.begin(), desk.gaps.begin() + 4), (std::vector<std::int64_t>{0, 20, 35, 0}));
  EXPECT_EQ(desk.played[0].size() - desk.played[2].size(), 35 * kPeriod) << "four were in the ring, and were skipped";
}

TEST(ScatteredRoutes, AreSparedEachPacketThatIsTooLateForThemAllAndReportItAsAGap) {
  PatchedCard desk;
  prepare_all_streams(desk);
  std::vector<media::Route> routes;
  for (media::OutputId output = 0; output < 4; ++output) routes.push_back({eight_channels(0), output, 1, output});
  desk.receiver().patch(routes, desk.sample() + 48);
  desk.run_for(20ms);
  for (std::size_t output = 0; output < 4; ++output) desk.link().bridge.set_output_delay(output, 480);
  desk.run_for(1ms);
  desk.blocks_offered = 0;
  desk.run_for(30ms);
  EXPECT_EQ(desk.blocks_offered, 30);
  desk.receiver().patch({}, desk.sample());
  desk.run_for(100ms);
  EXPECT_EQ(std::vector(desk.gaps.begin(), desk.gaps.begin() + 4), (std::vector<std::int64_t>{35, 35, 35, 35}));
}

}  // namespace
}  // namespace corvane::native

// A device's sound card, whose driver runs a period only when the test says.
#include "native/sound_card.hpp"

#include <gmock/gmock.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "native/host_clock.hpp"
#include "show/load.hpp"

namespace corvane::native {
namespace {

constexpr std::size_t kPeriod = 480;
constexpr ShowTime kStart{1'800'000'000'000'000'000};

struct HandDriver final : CardDriver {
  explicit HandDriver(CardLink& its) : link(its) {}

  std::string name() const override { return "the card"; }
  Result<> open() override {
    link.bridge.change_card(media::kSampleRate, kPeriod);
    return {};
  }
  Result<> make_ports(const WantedPorts& wanted) override {
    while (link.bridge.inputs() < wanted.inputs.size()) link.bridge.add_input();
    return {};
  }
  Result<> start() override { return {}; }
  void connect(const WantedPorts& /*wanted*/) override {}
  Result<> check() override { return {}; }
  void close() override {}

  CardLink& link;
};

struct ASoundCard : testing::Test {
  ASoundCard() {
    spdlog::default_logger()->sinks().push_back(log);
    const auto make_driver = [this](CardLink& its) { return std::make_unique<HandDriver>(*(link = &its)); };
    card = SoundCard::open(show, show.streams[0].sender, {.word_clock = true}, true, make_driver).value();
    link->show_ahead = kStart - ShowTime{};
  }
  ~ASoundCard() override {
    card.reset();
    spdlog::default_logger()->sinks().pop_back();
  }

  void run_period(std::size_t inputs = 2) {
    const std::vector<float> level(kPeriod, 0.5);
    const std::array in{level.data(), level.data()};
    link->process(now, kPeriod, std::span(in).first(inputs), {});
    now = now + from_seconds(0.01 * (1 + ppm * 1e-6));
  }

  void run_seconds(int count) {
    for (int period = 1; period <= 100 * count; ++period) {
      run_period(0);
      if (period % 100 == 0) card->report();
    }
  }

  auto times_logged(std::string_view text) const {
    return std::ranges::count_if(log->last_formatted(),
                                 [&](const std::string& line) { return line.find(text) != std::string::npos; });
  }

  show::Show show = show::parse_show(R"(
      latency = "100ms"
      switch = [{ name = "core" }]
      grandmaster = [{ name = "gm", switch = "core" }]
      device = [{ name = "box", kind = "stage-box", switch = "core" }]
      stream = [{ name = "pair", from = "box" }])")
                        .value();
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> log = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1000);
  CardLink* link = nullptr;
  std::unique_ptr<SoundCard> card;
  TrueTime now;
  double ppm = 0;
};

TEST_F(ASoundCard, ThatStallsBetweenTwoChannelsSendsNoPacketWithOneOfThemSilent) {
  Published<SoundCard::Feeds>& feeds = card->add_reader();
  feeds.update();
  const auto captures = [&](media::PacketNumber packet) {
    std::array<std::uint8_t, 288> content{};
    return card->capture(feeds.get(), show.streams[0].media, media::sample_at(kStart).n / 48 + packet, content);
  };
  run_period();
  EXPECT_TRUE(captures(5));
  run_period(1);
  EXPECT_FALSE(captures(15));
}

TEST_F(ASoundCard, SendsNothingThatItsCardHasNotGiven) {
  Published<SoundCard::Feeds>& feeds = card->add_reader();
  feeds.update();
  std::array<std::uint8_t, 288> content{};
  EXPECT_FALSE(card->capture(feeds.get(), show.streams[0].media, media::sample_at(kStart).n / 48, content));
  media::Stream without_ports = show.streams[0].media;
  ++without_ports.uid;
  EXPECT_FALSE(card->capture(feeds.get(), without_ports, media::sample_at(kStart).n / 48, content));
  card->report();
  EXPECT_EQ(card->input_trouble(), "") << "a new port takes a moment to be made";
}

TEST_F(ASoundCard, AtAnotherRateIsNamedWithThatRateUntilItIsRight) {
  ppm = (44'100.0 / 48'000 - 1) * 1e6;
  run_seconds(2);
  EXPECT_THAT(card->card_trouble(), testing::HasSubstr("52.2 kHz and not at 48.0"));
  ppm = 0;
  run_seconds(2);
  EXPECT_EQ(card->card_trouble(), "");
}

TEST_F(ASoundCard, ThatIsOnlyLateIsNotSaidToHaveGone) {
  Published<SoundCard::Feeds>& feeds = card->add_reader();
  feeds.update();
  for (const bool has_gone : {false, true}) {
    now = machine_now() + (has_gone ? -1s : 1h);
    link->show_ahead = kStart - ShowTime{now.ns};
    run_period();
    std::array<std::uint8_t, 288> content{};
    for (const int packet : {5, 15})
      card->capture(feeds.get(), show.streams[0].media, media::sample_at(kStart).n / 48 + packet, content);
    card->report();
    EXPECT_EQ(card->input_trouble().empty(), !has_gone);
    EXPECT_EQ(card->card_trouble().empty(), has_gone);
  }
}

TEST_F(ASoundCard, SendsTheInputsThatItHasAndNamesThoseThatItLacks) {
  Published<SoundCard::Feeds>& feeds = card->add_reader();
  feeds.update();
  run_period();
  for (const int lacking : {1, 2, 0}) {
    link->lacks_input[0] = lacking > 0;
    link->lacks_input[1] = lacking > 1;
    std::array<std::uint8_t, 288> content{};
    EXPECT_EQ(card->capture(feeds.get(), show.streams[0].media, media::sample_at(kStart).n / 48 + 5, content),
              lacking < 2);
    card->report();
    EXPECT_EQ(card->input_trouble().empty(), lacking == 0);
  }
}

TEST_F(ASoundCard, ThatReturnsPlaysNoSampleOfAnOutputThatWasMutedMeanwhile) {
  link->bridge.add_output();
  std::vector<float> played(kPeriod);
  const std::array out{played.data()};
  card->levels().set_tone(0, {-2000, 1000, 60s});
  link->process(now, kPeriod, {}, out);
  ASSERT_THAT(played, testing::Contains(testing::Gt(0.01)));
  card->levels().set_level(0, {.muted = true}, true);
  link->process(now + 3s, kPeriod, {}, out);
  EXPECT_THAT(played, testing::Each(0));
}

TEST_F(ASoundCard, ThatIsMutedBecauseItIsUnlockedSoundsNoTone) {
  link->bridge.add_output();
  std::vector<float> played(kPeriod);
  card->levels().set_tone(0, {-2000, 1000, 60s});
  card->set_muted(true, media::sample_at(kStart));
  link->process(now, kPeriod, {}, std::array{played.data()});
  EXPECT_THAT(played, testing::Each(0));
}

TEST_F(ASoundCard, ThatIsWronglySaidToBeOnWordClockIsNamedOnce) {
  ppm = 20;
  run_seconds(90);
  EXPECT_EQ(times_logged("check its word clock"), 1);
  EXPECT_EQ(times_logged("pass unchanged"), 0);
}

TEST_F(ASoundCard, WhoseFreeCrystalIsNearlyRightIsNamedWheneverItHasDriftedByTwoSamples) {
  ppm = 1;  // 42 s
  run_seconds(450);
  EXPECT_EQ(times_logged("check its word clock"), 10);
}

TEST_F(ASoundCard, OnWordClockGetsNoWarning) {
  run_seconds(90);
  EXPECT_EQ(times_logged("check its word clock"), 0);
  EXPECT_EQ(times_logged("pass unchanged"), 1);
}

}  // namespace
}  // namespace corvane::native

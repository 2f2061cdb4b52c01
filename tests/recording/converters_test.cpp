// The converter stand-ins must not flatter: they notice every wrong sample or pixel, and refuse what is late.
#include "recording/converters.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <sndfile.hh>

#include "media/packetiser.hpp"
#include "physics/sources.hpp"

namespace corvane::recording {
namespace {

using evidence::Outcome;
using media::PacketNumber;
using Content = std::vector<std::uint8_t>;

constexpr ShowTime kStart{1'800'000'000'000'000'000};
constexpr Duration kLatency = 4ms;

media::Stream stream_of(StreamId id, const media::Format& format) { return {.id = id, .format = format, .uid = id}; }

show::Show show_of(const media::Format& format, const std::filesystem::path& wav = {}) {
  return {.start = kStart, .streams = {{"first", 0, stream_of(0, format), wav}, {"second", 0, stream_of(1, format)}}};
}

/// A device's converters, with two streams of one format. Packets are counted from the show's start.
class Rack : private WordClock, private evidence::Sink {
 public:
  explicit Rack(const media::Format& format, const std::filesystem::path& wav = {})
      : route_{.stream = stream_of(0, format)}, sources_(physics::Sources::load(show_of(format, wav)).value()) {}

  std::optional<Content> capture(StreamId stream, std::int64_t n, Duration after_ready = {}) {
    Content buffer(wire::kMaxDatagramPayload);
    const MutableBytes content = media::Packetiser(route_.stream).begin(packet(n), buffer).content;
    now_ = cadence().send_time(packet(n)) + after_ready;
    if (!converters_.capture(stream_of(stream, route_.stream.format), packet(n), content)) return std::nullopt;
    return Content(content.begin(), content.end());
  }

  /// Hands `content` over as packet `n` of stream 0.
  Outcome play(const Content& content, std::int64_t n, Duration before_firing = 1ms, std::int64_t shift = 0) {
    const media::SampleTime stamp = cadence().stamp(packet(n)) + shift;
    const media::SampleTime fire = stamp + cadence().playout_offset(kLatency);
    now_ = media::time_of(fire) - before_firing;
    const bool taken = converters_.play({route_, packet(n), stamp, fire, content});
    const Outcome outcome =
        cadence().is_video() ? get<evidence::Shown>(last_).outcome : get<evidence::Played>(last_).outcome;
    EXPECT_EQ(taken, outcome != Outcome::late);
    return outcome;
  }

  media::Cadence cadence() const { return media::Cadence(sources_.format(0)); }

 private:
  PacketNumber packet(std::int64_t n) const { return cadence().first_from(media::sample_at(kStart)) + n; }
  Tick tick() override { return {TrueTime{} + (now_ - kStart), now_}; }
  void write(const evidence::Record& record) override { last_ = record.fact; }

  media::Route route_;
  physics::Sources sources_;
  Converters converters_{sources_.numbers(), &sources_, *this, *this};
  ShowTime now_;
  evidence::Fact last_;
};

std::int32_t sample_in(const Content& content, std::size_t index) {
  return static_cast<std::int32_t>(load_be<std::uint32_t, 3>(&content[3 * index]) << 8) >> 8;
}

class AnyConverter : public testing::TestWithParam<media::Format> {
 protected:
  Rack rack{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(, AnyConverter,
                         testing::Values(media::audio_format(1), media::audio_format(64), media::VideoFormat{},
                                         media::VideoFormat{1920, 1080, 60'000, 1001}),
                         [](const auto& test) { return std::to_string(test.index); });

TEST_P(AnyConverter, CapturesNothingBeforeItHasHappenedOrAfterItIsOverwritten) {
  EXPECT_FALSE(rack.capture(0, 5, -1ns));
  EXPECT_TRUE(rack.capture(0, 5));
  EXPECT_FALSE(rack.capture(0, 5, 3s));
}

TEST_P(AnyConverter, RefusesABlockFromTheInstantThatItShouldFire) {
  const Content content = *rack.capture(0, 5);
  EXPECT_EQ(rack.play(content, 5, 1ns), Outcome::intact);
  EXPECT_EQ(rack.play(content, 5, 0ns), Outcome::late);
}

TEST_P(AnyConverter, NoticesOneWrongBitAnywhere) {
  const Content content = *rack.capture(0, 5);
  for (std::size_t at = 0; at < content.size(); ++at) {
    Content harmed = content;
    harmed[at] ^= 1;
    ASSERT_EQ(rack.play(harmed, 5), Outcome::wrong);
  }
}

TEST_P(AnyConverter, NoticesAnotherStreamAndAnyOtherPacket) {
  for (std::int64_t n = 0; n < 2000; ++n) {
    ASSERT_EQ(rack.play(*rack.capture(1, n), n), Outcome::wrong);
    ASSERT_EQ(rack.play(*rack.capture(0, 0), n + 1), Outcome::wrong);
    ASSERT_EQ(rack.play(*rack.capture(0, n * rack.cadence().packets_per_frame() + 1), 1),
              n ? Outcome::wrong : Outcome::intact);
  }
}

/// Counts the blocks whose content is looked at.
struct CountingRack final : KnownContent, WordClock, evidence::Sink {
  void render(StreamId /*stream*/, const media::Format& /*format*/, PacketNumber /*packet*/,
              media::SampleTime /*stamp*/, MutableBytes content) const override {
    ++rendered;
    std::ranges::fill(content, 0);
  }
  Tick tick() override { return {{}, now}; }
  void write(const evidence::Record& record) override {
    outcomes.push_back(get<evidence::Played>(record.fact).outcome);
  }

  ShowTime now;
  mutable int rendered = 0;
  std::vector<Outcome> outcomes;
};

TEST(ALaneThatIsBehind, LooksAtTheContentOfOnlyItsFirstLateBlock) {
  const media::Route route{.stream = stream_of(0, media::AudioFormat{})};
  const evidence::StreamNumbers numbers(show_of(route.stream.format));
  CountingRack rack;
  Converters converters(numbers, &rack, rack, rack);
  const Content silence(std::size_t{48} * get<media::AudioFormat>(route.stream.format).channels * media::kSampleBytes);
  const auto play = [&](Duration fires) {
    const media::SampleTime fire = media::sample_at(kStart + fires);
    return converters.play({route, fire.n / 48, fire, fire, silence});
  };
  rack.now = kStart + 100ms;
  for (Duration fires = 1ms; fires <= 100ms; fires += 1ms) EXPECT_FALSE(play(fires));
  EXPECT_EQ(rack.rendered, 1);
  EXPECT_THAT(rack.outcomes, testing::Each(Outcome::late));

  rack.now = kStart;
  EXPECT_TRUE(play(50ms)) << "the clock was set back";
  EXPECT_EQ(rack.outcomes.back(), Outcome::intact);
}

TEST(TestSignal, ShowsAShiftOfOneSampleButAcceptsPartOfAPacketInItsPlace) {
  Rack rack(media::audio_format(2));
  const Content content = *rack.capture(0, 5);
  EXPECT_EQ(rack.play(content, 5, 1ms, 1), Outcome::wrong);
  EXPECT_EQ(rack.play({content.begin() + 6, content.end()}, 5, 1ms, 1), Outcome::intact);
}

TEST(TestSignal, IsWhiteNoiseWellBelowFullScale) {
  Rack rack(media::audio_format(1));
  std::vector<double> signal;
  for (std::int64_t n = 0; n < 1000; ++n) {
    const Content content = *rack.capture(0, n);
    for (std::size_t i = 0; i < 48; ++i) signal.push_back(sample_in(content, i) / 0x1p23);
  }
  const auto correlation = [&](std::ptrdiff_t lag) {
    return std::inner_product(signal.begin() + lag, signal.end(), signal.begin(), 0.0) / std::ssize(signal);
  };
  EXPECT_NEAR(10 * std::log10(correlation(0)), -22.8, 0.3);
  for (std::ptrdiff_t lag = 1; lag < 200; ++lag) ASSERT_LT(std::abs(correlation(lag)), 0.03 * correlation(0));
}

class WavFile : public testing::Test {
 protected:
  ~WavFile() override { std::filesystem::remove(file); }

  void write(int rate, const std::vector<short>& samples) {
    SndfileHandle(file.string(), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, rate)
        .write(samples.data(), std::ssize(samples));
  }

  std::string complaint() const { return physics::Sources::load(show_of(media::AudioFormat{}, file)).error().message; }

  const std::filesystem::path file = fmt::format("{}corvane-{}.wav", testing::TempDir(), getpid());
};

TEST_F(WavFile, LoopsExactlyFromTheStartOfTheShowOnEveryChannel) {
  const std::vector<short> samples{-32768, 32767, 1, -1, 12345};
  write(48'000, samples);
  const Content content = *Rack(media::audio_format(2), file).capture(0, 1);
  for (std::size_t i = 0; i < 2 * 48; ++i) EXPECT_EQ(sample_in(content, i), samples[(48 + i / 2) % 5] * 256);
}

TEST_F(WavFile, SaysWhatIsWrongWithOneThatCannotBeUsed) {
  EXPECT_THAT(complaint(), testing::HasSubstr("stream \"first\": cannot read"));
  write(44'100, {0});
  EXPECT_THAT(complaint(), testing::HasSubstr("resample it to 48000 Hz"));
  write(48'000, {});
  EXPECT_THAT(complaint(), testing::HasSubstr("holds no samples"));
}

}  // namespace
}  // namespace corvane::recording

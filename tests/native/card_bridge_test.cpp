// A sound card that drifts, with its outputs fed from its inputs through show time.
#include "native/card_bridge.hpp"

#include <gtest/gtest.h>

#include <numbers>
#include <random>
#include <thread>

#include "native/card_driver.hpp"

namespace corvane::native {
namespace {

constexpr std::size_t kPeriod = 256;
constexpr double kPitch = 997;
constexpr std::int64_t kLatency = 2400;
constexpr double kJitterSamples = 10;  ///< by which a period may be reported late
constexpr ShowTime kStart{1'800'000'000'000'000'000};

struct Card {
  Card(double nominal_rate, double show_ppm) : rate(nominal_rate), ppm(show_ppm), bridge(rate, kPeriod, 1, 1) {}

  /// Plays the tone in, and returns what comes out. Each period is reported up to 200 µs late.
  std::vector<float> run(Duration length) {
    std::vector<float> heard;
    for (; static_cast<double>(heard.size()) < seconds(length) * rate; frames += kPeriod) {
      std::array<float, kPeriod> in{};
      std::array<float, kPeriod> out{};
      for (std::size_t frame = 0; frame < kPeriod; ++frame)
        in[frame] = static_cast<float>(0.5 * std::sin(turn() * static_cast<double>(frames + frame)));
      const Duration elapsed = lost + from_seconds(static_cast<double>(frames) / rate * (1 + ppm * 1e-6));
      slewed += from_seconds(kPeriod / rate * slew_ppm * 1e-6);
      const ShowTime now = kStart + slewed + elapsed;
      bridge.exchange(TrueTime{} + elapsed + Duration{jitter() % 200'000}, kStart + slewed - ShowTime{}, kPeriod,
                      std::array{&std::as_const(in[0])}, std::array{out.data()});
      for (; carried < media::sample_at(now); ++carried.n) {
        if (const auto level = bridge.captured(0, carried)) bridge.output(0).put(carried + kLatency, *level);
      }
      heard.insert(heard.end(), out.begin(), out.end());
    }
    return heard;
  }

  /// The furthest that a sample is from where the two before it point. A dropped sample gives about 0.05.
  double worst_click(const std::vector<float>& heard) const {
    double worst = 0;
    for (std::size_t n = 2; n < heard.size(); ++n)
      worst = std::max(worst, std::abs(heard[n] - 2 * std::cos(turn()) * heard[n - 1] + heard[n - 2]));
    EXPECT_NEAR(std::ranges::max(heard), 0.5, 0.001);
    return worst;
  }

  /// How far the card has read beyond the start of its last period.
  double samples_ahead() const { return static_cast<double>(bridge.horizon(0) - carried); }

  media::SampleTime end_of_last_period() const { return carried + std::int64_t{kPeriod}; }

  double turn() const { return 2 * std::numbers::pi * kPitch / rate; }

  double rate;
  double ppm;
  CardBridge bridge;
  Duration lost{};
  double slew_ppm = 0;
  Duration slewed{};
  std::size_t frames = 0;
  media::SampleTime carried = media::sample_at(kStart);
  std::minstd_rand jitter;
};

TEST(ACardThatDrifts, AnOutputThatIsAddedLaterIsLevelWithTheFirst) {
  CardBridge bridge(44'100, kPeriod, 0, 1);
  std::array<std::array<float, kPeriod>, 2> out{};
  const std::array buffers{out[0].data(), out[1].data()};
  const media::SampleTime first = media::sample_at(kStart);
  for (std::size_t period = 0; period < 200; ++period) {
    if (period == 101) bridge.add_output();
    const std::size_t outputs = period < 101 ? 1 : 2;
    for (std::int64_t n = 0; (period == 0 || period == 101) && n < 60'000; ++n) {
      const auto level = static_cast<std::int32_t>(4e6 * std::sin(0.13 * static_cast<double>(n)));
      bridge.output(outputs - 1).put(first + n, static_cast<std::uint32_t>(level));
    }
    bridge.exchange(TrueTime{} + from_seconds(static_cast<double>(period * kPeriod) / 44'100 * 1.0001),
                    kStart - ShowTime{}, kPeriod, {}, std::span(buffers).first(outputs));
  }
  EXPECT_GT(std::ranges::max(out[1]), 0.4);
  for (std::size_t frame = 0; frame < kPeriod; ++frame) ASSERT_NEAR(out[0][frame], out[1][frame], 1e-3);  // 1/60 sample
  EXPECT_EQ(bridge.jumps(), 0);
}

TEST(ACardThatDrifts, KeepsEachOfAnOddNumberOfChannelsToItselfThoughOneIsSilent) {
  constexpr std::size_t kChannels = 7;
  const auto level_of = [](std::size_t channel) { return (static_cast<std::int32_t>(channel) - 2) << 20; };
  CardBridge bridge(48'000, kPeriod, kChannels, kChannels);
  std::array<std::array<float, kPeriod>, kChannels> in{};
  std::array<std::array<float, kPeriod>, kChannels> out{};
  std::vector<const float*> ins;
  std::vector<float*> outs;
  const media::SampleTime first = media::sample_at(kStart);
  for (std::size_t channel = 0; channel < kChannels; ++channel) {
    in[channel].fill(static_cast<float>(level_of(channel)) / (1 << 23));
    ins.push_back(in[channel].data());
    outs.push_back(out[channel].data());
    for (std::int64_t n = 0; n < 60'000; ++n) bridge.output(channel).put(first + n, level_of(channel));
  }
  for (std::size_t period = 0; period < 200; ++period) {
    bridge.exchange(TrueTime{} + from_seconds(static_cast<double>(period * kPeriod) / 48'000 * 1.0001),
                    kStart - ShowTime{}, kPeriod, ins, outs);
  }
  for (std::size_t channel = 0; channel < kChannels; ++channel) {
    for (const float sample : out[channel]) ASSERT_NEAR(sample, in[channel][0], 1e-5) << channel;
    for (std::int64_t n = 50'000; n < 50'500; ++n)
      ASSERT_NEAR(bridge.captured(channel, first + n).value_or(1 << 24), level_of(channel), 100) << channel;
  }
}

TEST(ACardThatDrifts, PassesAToneWithoutAClickLongAfterItsSlackWouldHaveRunOut) {
  for (const auto& [rate, ppm] : {std::pair{48'000.0, 300.0}, {44'100.0, -300.0}}) {
    Card card(rate, ppm);
    card.run(200ms);
    EXPECT_LT(card.worst_click(card.run(60s)), 1e-4);
    EXPECT_NEAR(card.bridge.drift_ppm(), ppm, 5);
    EXPECT_EQ(card.bridge.jumps(), 0);
  }
}

TEST(AFirstPeriodThatWasNoticedLate, IsNotTakenForDrift) {
  Card card(48'000, 0);
  card.lost = 500us;
  card.run(1ms);
  card.lost = {};
  card.run(4s);
  EXPECT_NEAR(card.bridge.drift_ppm(), 0, 10);
  EXPECT_EQ(card.bridge.jumps(), 0);
}

TEST(AClockThatSlews, IsFollowedWithinASampleASecondAfterEachChangeOfRate) {
  Card card(48'000, 20);
  card.run(30s);
  // An impulse on show time, so that where the card plays it says how far out the card is.
  const auto lateness = [&card] {
    const double began = static_cast<double>(card.frames) * (1 + card.ppm * 1e-6) + seconds(card.slewed) * 48'000;
    const media::SampleTime due = media::sample_at(kStart) + std::llround(began) + 1000;
    card.run(1ms);
    card.bridge.output(0).put(due, 0x7f'ffff);
    const std::vector<float> heard = card.run(30ms);
    const auto peak = static_cast<double>(std::ranges::max_element(heard) - heard.begin() + kPeriod);
    return peak * (1 + card.slew_ppm * 1e-6) - 1000;
  };
  for (const double ppm : {500.0, 0.0}) {
    card.slew_ppm = ppm;
    card.run(1s);
    EXPECT_NEAR(lateness(), 0, 1.5) << ppm;
  }
  EXPECT_EQ(card.bridge.jumps(), 0);
}

TEST(ACardThatStalls, JumpsBackIntoStepOnceAndSaysSo) {
  Card card(48'000, 20);
  card.run(1s);
  card.lost = 30ms;
  card.run(200ms);
  EXPECT_LT(card.worst_click(card.run(2s)), 1e-4);
  EXPECT_EQ(card.bridge.jumps(), 1);
}

TEST(ACardThatLosesLessThanAPeriod, IsBackInStepWithinHalfASecond) {
  for (const Duration lost : {1ms, 4ms}) {
    Card card(48'000, 20);
    card.run(20s);
    const double before = card.samples_ahead();
    card.lost = lost;
    card.bridge.note_xrun();
    card.run(500ms);
    EXPECT_NEAR(card.samples_ahead(), before, 16) << "it takes samples in chunks of 16, so this is all that shows";
    EXPECT_LT(card.worst_click(card.run(5s)), 1e-4);
    EXPECT_NEAR(card.bridge.drift_ppm(), 20, 10);
    EXPECT_EQ(card.bridge.jumps(), 1);
  }
}

TEST(ACardThatLosesLessThanAPeriod, SaysThatItMayBeOutOfStepUntilItHasCheckedItsJump) {
  Card card(48'000, 20);
  card.run(3s);
  EXPECT_FALSE(card.bridge.may_be_out_of_step());
  card.lost = 4ms;
  card.bridge.note_xrun();
  for (int period = 0; period < 100 && card.bridge.jumps() == 0; ++period) {
    ASSERT_TRUE(card.bridge.may_be_out_of_step()) << period;
    card.run(1ms);
  }
  EXPECT_TRUE(card.bridge.may_be_out_of_step());
  card.run(400ms);
  EXPECT_EQ(card.bridge.jumps(), 1);
  EXPECT_FALSE(card.bridge.may_be_out_of_step());
}

TEST(ACardThatStalls, IsNotPacedByThePeriodThatItsServerThenHurries) {
  Card card(48'000, 20);
  card.run(20s);
  card.lost = 100ms;
  card.bridge.note_xrun();
  card.run(1ms);
  card.lost += 500us;
  card.run(1500ms);
  EXPECT_NEAR(card.bridge.drift_ppm(), 20, 10);
}

TEST(AnXrunThatLostNoTime, IsNotHeard) {
  Card card(48'000, 20);
  card.run(20s);
  card.bridge.note_xrun();
  EXPECT_LT(card.worst_click(card.run(2s)), 1e-4);
  EXPECT_EQ(card.bridge.jumps(), 0);
}

TEST(ACardThatIsMuted, IsGivenNothingOfWhatItsRingsHoldUntilItIsUnmuted) {
  Card card(48'000, 0);
  card.run(1s);
  card.bridge.set_muted(true, card.bridge.horizon(0));
  card.run(5ms);
  EXPECT_LT(std::ranges::max(card.run(100ms)), 1e-6);
  card.bridge.set_muted(false, card.bridge.horizon(0));
  EXPECT_GT(std::ranges::max(card.run(10ms)), 0.4);
}

TEST(ACardsOutput, RampsToItsLevelWhateverItsRingHoldsAndEndsAToneByItself) {
  Card card(44'100, 0);
  card.bridge.levels().set_level(0, {.muted = true}, false);
  card.bridge.levels().set_level(0, {.muted = true, .gain = -600}, true);
  EXPECT_EQ(std::ranges::max(card.run(1s)), 0);
  card.bridge.levels().set_level(0, {}, true);
  EXPECT_LT(card.worst_click(card.run(40ms)), 0.002);
  card.bridge.levels().set_level(0, {.gain = -2000}, true);
  card.run(15ms);
  EXPECT_NEAR(std::ranges::max(card.run(20ms)), 0.05, 0.001);
  for (int times = 0; times < 2; ++times) {
    card.bridge.levels().set_tone(0, {-4000, 100, 200ms});
    card.run(15ms);
    EXPECT_NEAR(std::ranges::max(card.run(150ms)), 0.01, 0.0001);
    EXPECT_NEAR(std::ranges::max(card.run(100ms)), 0.05, 0.001);
  }
}

TEST(ACardOnWordClock, GetsBackEveryBitOneLatencyLaterAndIsResampledWithoutAClickIfItDrifts) {
  Card card(48'000, 0);
  card.bridge.expect_word_clock();
  card.run(200ms);
  EXPECT_LT(card.worst_click(card.run(15s)), 1e-4);
  ASSERT_EQ(card.bridge.word_clock(), CardClock::proved);
  std::size_t frame = card.frames - kLatency;
  for (const float heard : card.run(5s)) {
    const auto played = static_cast<float>(0.5 * std::sin(card.turn() * static_cast<double>(frame++)));
    ASSERT_EQ(heard * (1 << 23), std::rint(played * (1 << 23)));
  }

  card.slew_ppm = 20;
  EXPECT_LT(card.worst_click(card.run(5s)), 1e-4);
  EXPECT_EQ(card.bridge.word_clock(), CardClock::lost);
  EXPECT_EQ(card.bridge.jumps(), 0);
}

TEST(ACardOnWordClock, SaysThatItTakesMoreOfTheLatencyOnceItIsResampled) {
  Card card(48'000, 0);
  card.bridge.expect_word_clock();
  card.run(1s);
  const Duration lead = card.bridge.output_lead(0);
  const Duration wait = card.bridge.input_wait(0);
  card.slew_ppm = 50;
  card.run(2s);
  EXPECT_EQ(card.bridge.word_clock(), CardClock::lost);
  EXPECT_NEAR(seconds(card.bridge.output_lead(0) - lead) * 48'000, 22, 0.01);
  EXPECT_NEAR(seconds(card.bridge.input_wait(0) - wait) * 48'000, 22, 0.01);
}

TEST(ACardOnWordClock, IsTrustedWhileTheLoopsFindTheRateOfAPoorCrystal) {
  for (const double ppm : {-100, 100}) {
    Card card(48'000, ppm);
    card.slew_ppm = -ppm;
    card.bridge.expect_word_clock();
    for (int tenth = 0; tenth < 300; ++tenth) {
      card.run(100ms);
      ASSERT_NE(card.bridge.word_clock(), CardClock::lost) << ppm << " ppm, tenth " << tenth;
    }
    EXPECT_EQ(card.bridge.word_clock(), CardClock::proved);
  }
}

TEST(AnInputThatWasAwayForMinutes, DoesNotOfferItsOldSoundAsNew) {
  constexpr std::int64_t kAllLaps = 128 << 17;
  Card card(48'000, 0);
  card.run(1s);
  const media::SampleTime old = card.carried - 1000;
  ASSERT_TRUE(card.bridge.captured(0, old));
  card.lost = Duration{1s} * kAllLaps / media::kSampleRate;
  card.carried = card.carried + kAllLaps;
  card.run(100ms);
  EXPECT_FALSE(card.bridge.captured(0, old + kAllLaps));
  EXPECT_TRUE(card.bridge.captured(0, card.carried - 1));
}

TEST(AnOutputThatWasAwayForMinutes, DoesNotPlayWhatItMissedButPlaysWhatIsDue) {
  constexpr std::int64_t kAllLaps = 128 << 19;
  Card card(48'000, 0);
  card.run(1s);
  card.lost = Duration{1s} * kAllLaps / media::kSampleRate;
  card.bridge.drop_missed(card.carried + media::kSampleRate);
  card.carried = card.carried + kAllLaps;
  card.bridge.output(0).put(card.carried + 2000, 1 << 22);
  card.bridge.drop_missed(card.carried);
  card.bridge.change_card(48'000, kPeriod);
  EXPECT_EQ(std::ranges::max(card.run(30ms)), 0);
  EXPECT_GT(std::ranges::max(card.run(10ms)), 0.3);
}

TEST(APeriodThatTheCardRefused, IsPartOfTheOutageWhetherThatIsFoundBeforeOrAfterTheRestart) {
  for (const bool restarts : {false, true}) {
    Card card(48'000, 0);
    card.bridge.expect_receipts();
    card.run(1s);
    card.bridge.note_receipt();
    EXPECT_FALSE(card.bridge.take_outage(card.carried));
    const media::SampleTime first_unheard = card.end_of_last_period();
    card.run(1ms);
    card.lost = 50ms;
    card.bridge.note_restart();
    if (restarts) card.run(1ms);
    const std::optional<media::SampleSpan> outage = card.bridge.take_outage(first_unheard + 2400);
    ASSERT_TRUE(outage);
    EXPECT_NEAR(static_cast<double>(outage->from - first_unheard), 0, kJitterSamples);
  }
}

TEST(WhatACardIsSaidToTakeOfTheLatency, IsNeverExceededAndIsWithinThreeSamplesOfTheWorstCase) {
  for (const double ppm : {-100, 100}) {
    Card card(48'000, ppm);
    card.bridge.set_input_delay(0, 300);
    card.bridge.set_output_delay(0, 500);
    card.run(30s);
    std::int64_t most_wait = 0;
    std::int64_t most_lead = 0;
    media::SampleTime awaited = card.carried - 1000;
    for (int period = 0; period < 1000; ++period) {
      while (card.bridge.captured(0, awaited)) ++awaited.n;
      card.run(1ms);
      ASSERT_TRUE(card.bridge.captured(0, awaited));
      most_wait = std::max(most_wait, card.carried - awaited);
      most_lead = std::max(most_lead, card.bridge.horizon(0) - 1 - (card.carried + 1));
    }
    EXPECT_NEAR(seconds(card.bridge.input_wait(0)) * 48'000 - static_cast<double>(most_wait), 1.5, 1.501);
    EXPECT_NEAR(seconds(card.bridge.output_lead(0)) * 48'000 - static_cast<double>(most_lead), 1.5, 1.501);
  }
}

TEST(AnInputsNextSamples, AreAwaitedOnlyUntilTheCardIsTooLateToBringThem) {
  Card card(48'000, 0);
  card.run(1s);
  const TrueTime now = TrueTime{} + 1s;
  const std::array<std::size_t, 1> input{};
  EXPECT_FALSE(card.bridge.is_undelivered(input, card.carried));
  EXPECT_TRUE(card.bridge.is_undelivered(input, card.carried + kPeriod));
  EXPECT_FALSE(card.bridge.is_overdue(now + 5ms));
  EXPECT_TRUE(card.bridge.is_overdue(now + 20ms));
}

TEST(APacketOfAnySizeAndOfAnyInputs, IsCapturedAsItsSamplesAreOneByOneAcrossTheEndOfTheRings) {
  constexpr std::size_t kInputs = 37;
  std::minstd_rand dice;
  CardBridge bridge(48'000, kPeriod, kInputs, 0);
  std::vector<std::array<float, kPeriod>> buffers(kInputs);
  std::vector<const float*> in;
  for (std::size_t input = 0; input < kInputs; ++input) {
    bridge.set_input_delay(input, static_cast<std::int64_t>(input % 3 * 7));
    in.push_back(buffers[input].data());
  }
  const media::SampleTime start{(media::sample_at(kStart).n | ((1 << 17) - 1)) / 48 * 48 - 480};
  for (int period = 0; period < 4; ++period) {
    for (auto& buffer : buffers)
      std::ranges::generate(buffer, [&] { return static_cast<float>(dice()) / 0x1p30F - 1; });
    bridge.exchange(TrueTime{} + from_seconds(period * 256 / 48e3), media::time_of(start) - ShowTime{}, kPeriod, in,
                    {});
  }
  int wholes = 0;
  for (media::SampleTime first = start - 30; first < start + 1030; ++first.n) {
    const std::size_t frames = std::array{6, 8, 12, 16, 48}[dice() % 5];
    std::vector<std::size_t> inputs(1 + dice() % 9);
    std::ranges::generate(inputs, [&] { return dice() % kInputs; });
    std::vector<std::uint8_t> expected;
    for (std::size_t at = 0; at < frames * inputs.size(); ++at) {
      const auto level =
          bridge.captured(inputs[at % inputs.size()], first + static_cast<std::int64_t>(at / inputs.size()));
      for (int shift = 16; level && shift >= 0; shift -= 8)
        expected.push_back(static_cast<std::uint8_t>(*level >> shift));
    }
    std::vector<std::uint8_t> content(frames * inputs.size() * 3);
    ASSERT_EQ(bridge.capture_whole(inputs, first, content), expected.size() == content.size());
    if (expected.size() != content.size()) continue;
    ASSERT_EQ(content, expected);
    ++wholes;
  }
  EXPECT_GT(wholes, 900);
}

TEST(ASampleThatCameLate, IsNotHeardALapLater) {
  SoundRing ring(4);
  ring.put({3}, 0xff'ffff);
  EXPECT_EQ(ring.take({3}), -1);
  ring.put({3}, 5);
  EXPECT_FALSE(ring.take({3 + 16}));
}

TEST(ACardThatStalls, BeginsTheOutageWithTheFirstSampleThatWasNotHeard) {
  Card card(48'000, 0);
  card.run(1s);
  EXPECT_FALSE(card.bridge.take_outage(card.carried));
  // Each sample's level is its number, counted from `base`.
  constexpr std::uint32_t kStep = 1 << 12;
  const media::SampleTime base = card.bridge.horizon(0);
  for (std::uint32_t n = 0; n < 1000; ++n) card.bridge.output(0).put(base + n, n * kStep);
  const double last_heard = static_cast<double>(card.run(1ms).back()) * (1 << 23) / kStep;
  const auto outage = card.bridge.take_outage(base + 24'000);
  ASSERT_TRUE(outage);
  EXPECT_NEAR(static_cast<double>(outage->from - base), last_heard + 0.5, 1);
}

TEST(ACardThatStalls, TellsEachSampleThatItMissedOnce) {
  Card card(48'000, 0);
  EXPECT_FALSE(card.bridge.take_outage(card.carried));
  card.run(1s);
  EXPECT_FALSE(card.bridge.take_outage(card.carried));

  const media::SampleTime stopped = card.end_of_last_period();
  const auto so_far = card.bridge.take_outage(card.carried + 24'000);
  ASSERT_TRUE(so_far);
  EXPECT_NEAR(static_cast<double>(so_far->from - stopped), 0, kJitterSamples);
  EXPECT_FALSE(card.bridge.take_outage(card.carried + 24'000));

  card.lost = 1s;
  card.run(100ms);
  const auto rest = card.bridge.take_outage(card.carried);
  ASSERT_TRUE(rest);
  EXPECT_EQ(rest->from, so_far->until);
  EXPECT_NEAR(static_cast<double>(rest->until - stopped), 48'000, 100);
  EXPECT_FALSE(card.bridge.take_outage(card.carried));
}

/// Of a pair of inputs, whose first has its delay changed by `change` and plays `level`.
std::int64_t samples_broken_by(std::int64_t change, float level) {
  CardBridge bridge(media::kSampleRate, kPeriod, 2, 0);
  const std::vector<float> first(kPeriod, level);
  const std::vector<float> second(kPeriod, 0.5F);
  constexpr std::array<std::size_t, 2> kBoth{0, 1};
  bridge.set_input_delay(0, 1000);
  for (std::int64_t period = 0; period < 2000; ++period) {
    if (period == 1900) bridge.set_input_delay(0, 1000 + change);
    const Duration elapsed = Duration{1s} * period * std::int64_t{kPeriod} / media::kSampleRate;
    bridge.exchange(TrueTime{} + elapsed, kStart - ShowTime{}, kPeriod, std::array{first.data(), second.data()}, {});
  }
  std::int64_t broken = 0;
  for (std::int64_t sample = 1800 * kPeriod; sample < 2000 * std::int64_t{kPeriod}; ++sample) {
    const media::SampleTime at = media::sample_at(kStart) + sample;
    broken += bridge.has_splice(kBoth, {at, at + 1}) ? 1 : 0;
  }
  return broken;
}

TEST(CardBridge, ANewDelayOfOneInputBreaksItsStreamUnlessThatInputWasSilent) {
  EXPECT_EQ(samples_broken_by(0, 0.5F), 0);
  EXPECT_EQ(samples_broken_by(480, 0.5F), 1);
  EXPECT_EQ(samples_broken_by(-480, 0.5F), 480);
  EXPECT_EQ(samples_broken_by(-480, 0), 0);
}

#ifdef __SSE3__
TEST(CardLink, TakesDenormalNumbersForZeroOnTheCardsThread) {
  std::jthread([] {
    std::make_unique<CardLink>()->process({}, 0, {}, {});
    const volatile float tiny = 1e-40F;
    EXPECT_EQ(std::bit_cast<std::uint32_t>(tiny * 1e10F), 0);
  }).join();
}
#endif

}  // namespace
}  // namespace corvane::native

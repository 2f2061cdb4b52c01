// A card whose server stalls at seeded times, judged by what it plays and delivers against true time.
#include <gtest/gtest.h>

#include <complex>
#include <numbers>

#include "base/random.hpp"
#include "native/card_bridge.hpp"

namespace corvane::native {
namespace {

constexpr ShowTime kStart{1'800'000'000'000'000'000};
constexpr double kTurn = 2 * std::numbers::pi / 480;  ///< of the tone, in a sample
constexpr double kFullScale = 1 << 23;
constexpr std::size_t kFilter = 48;  ///< frames for which a click rings

/// What a server does once it has stalled.
enum class Recovery : std::uint8_t {
  restarts,    ///< it begins a new series of periods, as with a real card
  hurries,     ///< it runs one more period at once, and then begins a new series, as JACK's dummy card does
  catches_up,  ///< it runs every period that it has missed
};

/// A tone's samples, by their number in show time or by the card's frames.
struct Sound {
  /// From the first click or silence after `from` to the last.
  std::size_t bad_span(std::size_t from) const {
    std::optional<std::size_t> first;
    std::size_t last = 0;
    for (std::size_t n = from; n < samples.size(); ++n) {
      const double click = samples[n] - 2 * std::cos(kTurn) * samples[n - 1] + samples[n - 2];
      if (std::abs(click) < 5e-4 && (samples[n] != 0 || samples[n - 1] != 0)) continue;
      first = first.value_or(n);
      last = n + 1;
    }
    return last - first.value_or(last);
  }

  /// In samples: how far its last cycle is behind a tone that has the phase `kTurn * (n + offset)`.
  double lateness(double offset) const {
    std::complex<double> sum;
    for (std::size_t n = samples.size() - 480; n < samples.size(); ++n)
      sum += std::polar(1.0, kTurn * (static_cast<double>(n) + offset)) * samples[n];
    return std::arg(sum) / kTurn;
  }

  std::vector<double> samples;
};

/// Its socket is given a tone on true time, and so is its output's ring, 3 ms before the card may need it.
class StallingCard {
 public:
  StallingCard(std::size_t period, bool is_on_word_clock, std::uint64_t seed)
      : bridge(media::kSampleRate, period, 1, 1), period_(period), random_(seed) {
    if (is_on_word_clock) bridge.expect_word_clock();
  }

  /// Each period is noticed up to 60 µs late. On a busy host that is 125 µs on average, with a long tail.
  void run(Duration length) {
    for (const double end = next_ + samples_of(length); next_ < end;)
      run_period(next_ + (is_host_busy ? -6 * std::log1p(-random_.uniform(0, 1)) : random_.uniform(0, 3)));
  }

  /// The next period comes so late. The server tells of the xrun only after that period. Returns how many frames
  /// passed until it had recovered.
  std::size_t stall(Duration length, Recovery recovery, Duration callback) {
    const double began = next_;
    double now = began + samples_of(length);
    const double took = samples_of(callback);
    if (recovery == Recovery::restarts) next_ = now;
    if (recovery == Recovery::hurries) next_ = now + 2 * took - static_cast<double>(period_);
    run_period(now);
    bridge.note_xrun();
    while (next_ <= now + 2 * took + 1e-3) run_period(now += took);
    return static_cast<std::size_t>(now - began);
  }

  double output_lateness() const { return played.lateness(next_ - static_cast<double>(played.samples.size())); }

  CardBridge bridge;
  Sound played;
  Sound delivered;
  bool has_changed_a_delivered_sample = false;
  bool is_host_busy = false;

 private:
  static double samples_of(Duration span) { return seconds(span) * media::kSampleRate; }
  static double tone(double sample) { return 0.5 * std::cos(kTurn * sample); }
  static media::SampleTime numbered(std::size_t sample) {
    return media::sample_at(kStart) + static_cast<std::int64_t>(sample);
  }

  void run_period(double now) {
    for (; static_cast<double>(given_) < now + static_cast<double>(period_) + 144; ++given_)
      bridge.output(0).put(numbered(given_), std::lrint(tone(static_cast<double>(given_)) * kFullScale));
    std::vector<float> in(period_);
    std::vector<float> out(period_);
    for (std::size_t frame = 0; frame < period_; ++frame)
      in[frame] = static_cast<float>(tone(next_ + static_cast<double>(frame)));
    bridge.exchange(TrueTime{} + from_seconds(now / media::kSampleRate), kStart - ShowTime{}, period_,
                    std::array{&std::as_const(in[0])}, std::array{out.data()});
    next_ += static_cast<double>(period_);
    played.samples.insert(played.samples.end(), out.begin(), out.end());
    collect();
  }

  void collect() {
    std::vector<double>& samples = delivered.samples;
    const auto level = [&](std::size_t n) { return bridge.captured(0, numbered(n)).value_or(0) / kFullScale; };
    for (std::size_t n = samples.size() - std::min(samples.size(), 2 * period_); n < samples.size(); ++n)
      has_changed_a_delivered_sample |= samples[n] != 0 && samples[n] != level(n);
    while (!bridge.is_short_of(0, numbered(samples.size() + 1))) samples.push_back(level(samples.size()));
  }

  std::size_t period_;
  Random random_;
  double next_ = 0;  ///< when the next period truly begins, in samples
  std::size_t given_ = 0;
};

struct ASeededStall : testing::TestWithParam<std::tuple<Recovery, std::size_t, bool>> {};

TEST_P(ASeededStall, BreaksTheSoundOnceForNoLongerThanItLastedAndLeavesTheDelayAsItWas) {
  const auto [recovery, period, is_on_word_clock] = GetParam();
  StallingCard card(period, is_on_word_clock, period);
  Random random(period);
  card.run(5s);
  for (int stall = 0; stall < 40; ++stall) {
    const std::size_t length = period + 24 + random.below(stall % 2 == 0 ? 2 * period : 2400);
    SCOPED_TRACE(testing::Message() << "stall " << stall << " of " << length << " frames");
    const std::size_t played = card.played.samples.size();
    const std::size_t delivered = card.delivered.samples.size();
    const std::uint64_t jumps = card.bridge.jumps();
    const std::size_t lasted =
        card.stall(Duration{1s} * length / media::kSampleRate, recovery, from_seconds(random.uniform(20e-6, 120e-6)));
    card.run(500ms);
    EXPECT_NEAR(card.output_lateness(), 0, 2);
    EXPECT_NEAR(card.delivered.lateness(0), 0, 2);
    EXPECT_FALSE(card.bridge.may_be_out_of_step());
    card.run(from_seconds(random.uniform(0, 0.5)));
    // Only the next period shows whether the late one was in its place.
    ASSERT_LE(card.played.bad_span(played), lasted + 2 * period + kFilter);
    ASSERT_LE(card.delivered.bad_span(delivered), lasted + period + 2 * kFilter);
    ASSERT_LE(card.bridge.jumps(), jumps + 1);
  }
  EXPECT_FALSE(card.has_changed_a_delivered_sample);
}

INSTANTIATE_TEST_SUITE_P(, ASeededStall,
                         testing::Combine(testing::Values(Recovery::restarts, Recovery::hurries, Recovery::catches_up),
                                          testing::Values(32, 64, 256), testing::Bool()));

TEST(ACardThatHasStalled, SaysThatItMayBeOutOfStepForAsLongAsItIs) {
  for (const Duration length : {200us, 1000us, 5000us}) {
    StallingCard card(480, false, 1);
    card.run(3s);
    card.stall(length, length < 5ms ? Recovery::restarts : Recovery::hurries, 120us);
    for (int period = 0; period < 50; ++period) {
      card.run(10ms);
      if (card.bridge.may_be_out_of_step()) continue;
      ASSERT_NEAR(card.output_lateness(), 0, 2) << period;
    }
    EXPECT_FALSE(card.bridge.may_be_out_of_step());
  }
}

TEST(ACardWithLongPeriodsOnABusyHost, IsWithinTwoSamplesWheneverItIsUnmarked) {
  for (const std::size_t period : {512, 1024, 2048}) {
    StallingCard card(period, false, period);
    card.is_host_busy = true;
    card.run(20s);
    double worst = 0;
    for (int stall = 0; stall < 60; ++stall) {
      card.stall(50ms, stall % 2 == 0 ? Recovery::restarts : Recovery::hurries, 100us);
      for (int each = 0; each < 90; ++each) {
        card.run(1ms);
        if (!card.bridge.may_be_out_of_step()) worst = std::max(worst, std::abs(card.output_lateness()));
      }
      ASSERT_FALSE(card.bridge.may_be_out_of_step()) << period;
    }
    EXPECT_LT(worst, 2) << period;
  }
}

TEST(APeriodThatIsNoticedLate, DoesNotPutOffTheNext) {
  CardBridge bridge(media::kSampleRate, 48, 0, 0);
  for (int period = 0; period < 1000; ++period)
    bridge.exchange(TrueTime{} + period * 1ms + (period == 999 ? 700us : 0us), kStart - ShowTime{}, 48, {}, {});
  EXPECT_LT(abs(bridge.next_period() - (TrueTime{} + 1s)), 10us);
}

TEST(ACardOnWordClock, LooksNoSampleAheadAgainSoonAfterAStall) {
  StallingCard card(64, true, 1);
  const auto expect_no_lookahead = [&card] {
    // It has taken and delivered just the samples of its last period.
    const media::SampleTime taken = card.bridge.horizon(0);
    EXPECT_EQ(taken - media::sample_at(kStart), std::ssize(card.delivered.samples));
    EXPECT_LT(card.bridge.output_lead(0) + card.bridge.input_wait(0), 1450us);
  };
  card.run(500ms);
  expect_no_lookahead();
  card.stall(5100us, Recovery::hurries, 100us);
  card.run(500ms);
  expect_no_lookahead();
}

}  // namespace
}  // namespace corvane::native

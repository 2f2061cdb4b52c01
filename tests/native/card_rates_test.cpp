// Cards of every rate, error and period carry a counting signal. Each sample is in step, marked, or reported as lost.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/random.hpp"
#include "native/card_bridge.hpp"

namespace corvane::native {
namespace {

constexpr ShowTime kStart{1'800'000'000'000'000'000};
constexpr double kRate = media::kSampleRate;
constexpr std::int64_t kPacket = 48;

/// The signal counts samples in this many steps each, so that a fraction shows, and then begins again.
constexpr std::int64_t kLap = 100'000;
constexpr double kSteps = 64;
constexpr double kFullScale = 1 << 23;

double count_at(double sample) { return (std::fmod(sample, kLap) + 1000) * kSteps; }

/// In samples: how far the level that stands for a place is behind it. Zero where the count begins again, and rings.
double lateness_of(double level, double place, double ringing) {
  if (std::abs(std::remainder(place, kLap)) < ringing) return 0;
  return std::remainder(place - (level / kSteps - 1000), kLap);
}

struct Model {
  double nominal = 48'000;
  double error = 0;
  std::size_t period = 256;
  bool is_said_to_be_on_word_clock = false;
  double jitter = 10e-6;  ///< the mean time by which a period is noticed late, in seconds
  std::uint64_t seed = 1;
};

std::string describe(const Model& it) {
  return fmt::format("seed {}: {} Hz {:+} ppm, period {}, word clock {}, jitter {} us", it.seed, it.nominal,
                     it.error * 1e6, it.period, it.is_said_to_be_on_word_clock, it.jitter * 1e6);
}

/// What has become of a span of time.
struct Account {
  double worst_unmarked = 0;  ///< samples out of step, at the output
  int periods = 0;
  int marked = 0;
  int sounding = 0;
  std::int64_t outages = 0;  ///< samples
  int packets_sent = 0;
  int packets_lost = 0;
  int unreported_splices = 0;  ///< of the input
};

class CountingCard {
 public:
  explicit CountingCard(const Model& its)
      : model(its), bridge(its.nominal, its.period, 1, 1), random_(its.seed), in_(its.period), out_(its.period) {
    if (model.is_said_to_be_on_word_clock) bridge.expect_word_clock();
    bridge.set_output_delay(0, delay_);
  }

  Account run(Duration length) {
    Account account;
    for (const double end = next_ + seconds(length) * kRate; next_ < end;) run_period(account);
    return account;
  }

  /// The card stops for so long, and its server tells of that.
  void stall(Duration length) {
    next_ += seconds(length) * kRate;
    bridge.note_xrun();
  }

  /// A rate can be measured only from so many periods.
  Duration time_to_learn() const { return 5s + from_seconds(120 * static_cast<double>(model.period) / model.nominal); }

  Model model;
  CardBridge bridge;

 private:
  static media::SampleTime numbered(std::int64_t sample) { return media::sample_at(kStart) + sample; }

  void run_period(Account& account) {
    const double step = kRate / (model.nominal * (1 + model.error));
    const double length = step * static_cast<double>(model.period);
    for (; static_cast<double>(given_) < next_ + 4 * length + 2000; ++given_)
      bridge.output(0).put(numbered(given_), std::lrint(count_at(static_cast<double>(given_))));
    for (std::size_t frame = 0; frame < model.period; ++frame)
      in_[frame] = static_cast<float>(count_at(next_ + step * static_cast<double>(frame)) / kFullScale);
    const double noticed = next_ / kRate - model.jitter * std::log1p(-random_.uniform(0, 1));
    bridge.exchange(TrueTime{} + from_seconds(noticed), kStart - ShowTime{}, model.period,
                    std::array{&std::as_const(in_[0])}, std::array{out_.data()});
    ++account.periods;
    const bool sounds = out_.back() != 0;
    account.sounding += sounds ? 1 : 0;
    account.marked += bridge.may_be_out_of_step() ? 1 : 0;
    if (!bridge.may_be_out_of_step()) {
      const double lateness = lateness_of(out_.back() * kFullScale,
                                          next_ + length - step + static_cast<double>(delay_) / (1 + model.error), 200);
      account.worst_unmarked = std::max(account.worst_unmarked, std::abs(lateness));
    }
    while (const auto outage = bridge.take_outage(numbered(std::llround(next_))))
      account.outages += outage->until - outage->from;
    send(account);
    next_ += length;
  }

  // As a lane does: a packet goes when the card has delivered it, and is given up once that is long overdue.
  void send(Account& account) {
    const std::array<std::size_t, 1> input{};
    std::array<std::uint8_t, kPacket * media::kSampleBytes> content{};
    for (; !bridge.is_short_of(0, numbered(sent_ + kPacket)) || static_cast<double>(sent_) < next_ - 9600;
         sent_ += kPacket) {
      if (!bridge.capture_whole(input, numbered(sent_), content) ||
          bridge.has_splice(input, {numbered(sent_), numbered(sent_ + kPacket)})) {
        ++account.packets_lost;
        lost_at_ = sent_;
        last_.reset();
        continue;
      }
      ++account.packets_sent;
      const double level = bridge.captured(0, numbered(sent_)).value();
      const double count = level / kSteps - 1000;
      const bool rings = sent_ <= lost_at_ + 2 * kPacket || count < 200 || count > kLap - 200;
      if (last_ && !rings && count - *last_ > 1.1 * kPacket / (1 + std::min(model.error, 0.0)))
        ++account.unreported_splices;
      last_ = rings ? std::nullopt : std::optional(count);
    }
  }

  std::int64_t delay_ = std::llround(static_cast<double>(model.period) * kRate / model.nominal);  ///< a period
  Random random_;
  std::vector<float> in_;
  std::vector<float> out_;
  double next_ = 0;  ///< when the next period truly begins, in samples
  std::int64_t given_ = 0;
  std::int64_t sent_ = 0;
  std::int64_t lost_at_ = 0;
  std::optional<double> last_;  ///< the count at the start of the last packet
};

template <class Value>
Value one_of(Random& random, std::initializer_list<Value> values) {
  return *(values.begin() + random.below(values.size()));
}

Model draw(std::uint64_t seed, std::initializer_list<double> errors) {
  Random random(seed);
  return {one_of(random, {44'100.0, 48'000.0, 48'000.0, 96'000.0}),
          one_of(random, errors) * one_of(random, {-1, 1}),
          std::size_t{32} << random.below(8),
          random.chance(0.3),
          one_of(random, {3e-6, 20e-6, 60e-6}),
          seed};
}

void expect_whole_and_in_step(const Account& account) {
  EXPECT_EQ(account.outages, 0);
  EXPECT_EQ(account.packets_lost + account.unreported_splices, 0);
  EXPECT_LT(account.worst_unmarked, 2);
  EXPECT_LT(account.marked, account.periods / 2);
}

void expect_refused(CountingCard& card) {
  const Account account = card.run(2s);
  EXPECT_EQ(account.sounding + account.packets_sent, 0);
  EXPECT_NEAR(static_cast<double>(account.outages), 2 * kRate, 3.0 * static_cast<double>(card.model.period));
  const double rate = card.model.nominal * (1 + card.model.error);
  EXPECT_NEAR(card.bridge.wrong_rate().value_or(0), rate, rate / 2000);
}

struct SeededCards : testing::TestWithParam<std::uint64_t> {
  static constexpr std::uint64_t kEach = 10;
  static std::uint64_t first() { return GetParam() * kEach; }
};

TEST_P(SeededCards, WithinOnePerCentOfTheirRateAreFollowedThroughXruns) {
  for (std::uint64_t seed = first(); seed < first() + kEach; ++seed) {
    CountingCard card(draw(seed, {0, 20e-6, 104e-6, 146e-6, 500e-6, 1e-3, 4e-3, 1e-2}));
    SCOPED_TRACE(describe(card.model));
    const Account start = card.run(card.time_to_learn());
    EXPECT_LT(start.worst_unmarked, 2);
    EXPECT_EQ(start.unreported_splices, 0);
    expect_whole_and_in_step(card.run(8s));
    for (const Duration stall : {3ms, 120ms}) {
      card.stall(stall);
      EXPECT_LT(card.run(4s).worst_unmarked, 2);
      EXPECT_FALSE(card.bridge.wrong_rate());
    }
    expect_whole_and_in_step(card.run(4s));
  }
}

TEST_P(SeededCards, ThatAreFurtherOffAreSilentAndNameTheirRateUntilItIsRight) {
  for (std::uint64_t seed = first(); seed < first() + kEach; ++seed) {
    CountingCard card(draw(seed, {0.013, 0.04, 0.088, 0.5}));
    SCOPED_TRACE(describe(card.model));
    const double error = card.model.error;
    for (int times = 0; times < 2; ++times) {
      card.model.error = error;
      const auto periods = static_cast<double>(card.model.period) / card.model.nominal / (1 + error);
      EXPECT_EQ(card.run(700ms + from_seconds(8 * periods)).unreported_splices, 0);
      expect_refused(card);
      card.model.error = 0;
      card.run(card.time_to_learn());
      expect_whole_and_in_step(card.run(4s));
    }
  }
}

TEST_P(SeededCards, AreFollowedToANewRate) {
  for (std::uint64_t seed = first(); seed < first() + kEach; ++seed) {
    CountingCard card(draw(seed, {200e-6, 1e-3, 8e-3}));
    SCOPED_TRACE(describe(card.model));
    const double error = std::exchange(card.model.error, 0);
    card.run(10s);
    card.model.error = error;
    EXPECT_EQ(card.run(2 * card.time_to_learn()).unreported_splices, 0);
    expect_whole_and_in_step(card.run(4s));
  }
}

TEST(AnOutputWhoseDelayChanges, HasAnOutageOfThatLengthWhichTheOthersDoNot) {
  CardBridge bridge(kRate, 480, 0, 4);
  std::array<std::array<float, 480>, 4> out{};
  const std::array buffers{out[0].data(), out[1].data(), out[2].data(), out[3].data()};
  TrueTime now;
  for (const std::int64_t delay : {0, 4800, 0}) {
    for (const std::size_t output : {1, 2}) bridge.set_output_delay(output, delay);
    const media::SampleTime horizon = bridge.horizon();
    bridge.exchange(now += 10ms, kStart - ShowTime{}, 480, {}, buffers);
    const std::optional<media::Outage> outage = bridge.take_outage(bridge.horizon() - 480);
    ASSERT_EQ(outage.has_value(), now > TrueTime{} + 10ms);
    if (!outage) continue;
    EXPECT_EQ(std::tuple(outage->from, outage->until, outage->first_output, outage->end_output),
              std::tuple(horizon, horizon + 4800, 1, 3));
  }
}

INSTANTIATE_TEST_SUITE_P(, SeededCards, testing::Range<std::uint64_t>(0, 8));

}  // namespace
}  // namespace corvane::native

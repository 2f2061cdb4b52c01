// The writer makes few lines of many records, and loses nothing that a promise turns on.
#include "evidence/condenser.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace corvane::evidence {
namespace {

class Condensing : public testing::Test, public Sink {
 protected:
  Condensing() { show_.streams.resize(1); }

  void write(const Record& record) override { lines_.push_back(record); }
  void at(Duration time, const Fact& fact) { condenser_.write({TrueTime{} + time, fact}); }

  void play(std::int64_t packet, Duration ready = 1100us) {
    at(packet * 1ms + ready, Played{.samples = 48, .stamp{packet * 48}, .fire{packet * 48 + 168}, .ready = ready});
  }

  template <class Kind>
  std::vector<Kind> written() {
    condenser_.flush();
    std::vector<Kind> found;
    for (const Record& line : lines_) {
      if (const Kind* kind = std::get_if<Kind>(&line.fact)) found.push_back(*kind);
    }
    return found;
  }

  std::vector<Record> lines_;
  show::Show show_;
  Doubt doubt_{*this};
  Condenser condenser_{show_, doubt_, *this};
};

TEST_F(Condensing, AMinuteOfPacketsIsAFewRunsThatLeaveNoneOut) {
  for (int packet = 0; packet < 60'000; ++packet) play(packet);
  media::SampleTime next;
  for (const Played& run : written<Played>()) {
    EXPECT_EQ(run.stamp, next);
    next = next + run.samples;
  }
  EXPECT_EQ(next.n, 60'000 * 48);
  EXPECT_LE(lines_.size(), 20);
}

TEST_F(Condensing, ARepeatOrAHoleEndsARun) {
  for (const int packet : {0, 1, 2, 2, 3, 5}) play(packet);
  std::vector<std::int64_t> firsts;
  for (const Played& run : written<Played>()) firsts.push_back(run.stamp.n / 48);
  EXPECT_EQ(firsts, (std::vector<std::int64_t>{0, 1, 2, 5}));
}

TEST_F(Condensing, ARunThatAPauseHeldBackIsDatedBeforeThePause) {
  for (int packet = 0; packet < 10; ++packet) play(packet);
  at(30s, ClockReading{});
  ASSERT_TRUE(std::holds_alternative<Played>(lines_[1].fact));
  EXPECT_LT(lines_[1].at, TrueTime{} + 11ms);
}

TEST_F(Condensing, NoRunOfDelaysStraddlesThePromisedSkew) {
  std::uint32_t timestamp = 0;
  for (const Duration delay : {2ms - 1ns, 2ms + 0ns, 2ms + 1ns, 2ms + 2ns}) {
    at(1s, Harmed{.harm = Harm::delayed, .rtp_timestamp = timestamp += 48, .delay = delay});
  }
  const auto runs = written<Harmed>();
  ASSERT_EQ(runs.size(), 2);
  EXPECT_EQ(runs[1].delay, 2ms + 1ns);
  EXPECT_EQ(runs[1].packets, 2);
}

TEST_F(Condensing, OnlyRecordSlowPacketsUnderALongDelayAreSingledOut) {
  play(0, 2ms);
  doubt_.write({{}, LinkFaultBegan{1, 0, {show::Delay{3ms, 3ms}}}});
  play(1, 2ms);
  play(2, 4ms);
  const auto runs = written<Played>();
  ASSERT_EQ(runs.size(), 3);
  EXPECT_FALSE(runs[1].singled_out);
  EXPECT_TRUE(runs[2].singled_out);
  EXPECT_EQ(written<ReadyTally>().back().ready, 2ms);
}

TEST_F(Condensing, AChangeOfStateIsNeverThinnedAway) {
  for (int turn = 0; turn < 100; ++turn) {
    at(turn * 1ms, timing::ClockStatus{.state = turn == 50 ? timing::LockState::holdover : timing::LockState::locked,
                                       .bound = turn * 1ns});
  }
  EXPECT_EQ(written<timing::ClockStatus>().size(), 3);
}

TEST(Histogram, NeverUnderstatesAndIsExactAtTheTop) {
  Random random(1);
  Histogram histogram;
  std::vector<Duration> values;
  for (int i = 0; i < 20'000; ++i) histogram.add(values.emplace_back(from_seconds(std::exp(random.normal() - 5))));
  std::ranges::sort(values);
  for (const std::size_t rank : {10'000, 19'800, 19'998}) {
    EXPECT_GE(histogram.at(static_cast<double>(rank) / 20'000), values[rank - 1]);
    EXPECT_LE(histogram.at(static_cast<double>(rank) / 20'000), values[rank - 1] * 1.016);
  }
  EXPECT_EQ(histogram.at(1), values.back());
}

TEST_F(Condensing, TheLastGapOfAStoppedRouteOutlastsTheStopOfTheNextAndAPowerCut) {
  show_.streams.resize(2);
  at(0ms, RouteStarted{.channels = 1, .stream = 0});
  at(10ms, RouteStopped{.from{70 * 48}});
  at(10ms, RouteStarted{.channels = 1, .stream = 1, .from{70 * 48}});
  at(50ms, Missed{{.stream = 0, .first = 10, .packets = 35}});
  at(60ms, RouteStopped{.from{73 * 48}});
  const std::vector<media::Gap> gaps = written<media::Gap>();
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].packets, 35);
}

TEST_F(Condensing, AStopLapsesOnlyItsOwnRoutesNoticesThoughTheRouteBeforeHadTheSameStream) {
  constexpr StreamId kForeign = 0x8000'0001;
  at(0ms, Described{kForeign, 48});
  for (const StreamId stream : {StreamId{0}, kForeign}) {
    const auto output = static_cast<media::OutputId>(stream == kForeign);
    at(0ms, RouteStarted{.output = output, .channels = 1, .stream = stream});
    at(0ms, RouteStopped{output, {70 * 48}});
    at(0ms, RouteStarted{.output = output, .channels = 1, .stream = stream, .first_channel = 1, .from{70 * 48}});
    at(0ms, Missed{{.output = output, .stream = stream, .first = 10, .packets = 35}});
    at(0ms, Missed{{.output = output, .stream = stream, .first = 70, .packets = 9}});
    at(0ms, RouteStopped{output, {73 * 48}});
  }
  const std::vector<media::Gap> gaps = written<media::Gap>();
  ASSERT_EQ(gaps.size(), 2);
  EXPECT_EQ(gaps[0].packets, 35);
  EXPECT_EQ(gaps[1].packets, 35);
}

TEST_F(Condensing, WhatALateOutputPlayedBeforeItMovedStillCoversItsBackup) {
  using enum media::Precedence;
  show_.streams.resize(2);
  at(1ms, Played{.stream = 0, .samples = 24, .stamp{0}, .fire{192}, .precedence = selected});
  at(1ms, RouteRenumbered{.stream = 0, .from{24}, .to{-24}});
  at(1ms, Played{.stream = 1, .samples = 48, .stamp{0}, .fire{192}, .precedence = fallback});
  const std::vector<Played> runs = written<Played>();
  ASSERT_EQ(runs.size(), 2);
  EXPECT_EQ(runs[1].fire, runs[0].fire + runs[0].samples);
  EXPECT_EQ(runs[1].samples, 24);
}

}  // namespace
}  // namespace corvane::evidence

// A node's observations on their way into the controller's log, with no plant around them.
#include "nodes/observation_log.hpp"

#include <gtest/gtest.h>

#include "control/leader/break_log.hpp"

namespace corvane::nodes {
namespace {

using control::Observation;
using Kind = Observation::Kind;

constexpr Uid kNode = 7;
constexpr std::uint64_t kLife = 71;

class Observations : public testing::Test {
 protected:
  Observations() { lead(); }

  void lead(std::size_t most_bytes = control::BreakLog::kMostBytes) { leader_.emplace(show_, most_bytes).load(store_); }

  /// In steps of 100 ms, with a bulletin in each.
  void pass(
      Duration time, const std::function<void()>& each_step = [] {}) {
    for (const LocalTime end = now_ + time; now_ < end;) {
      now_ += 100ms;
      each_step();
      node_.run(now_, std::nullopt);
      control::Observations message;
      node_.describe(message, now_);
      told_ += message.changed.size();
      leader_->run(now_, origin_ + (now_ - LocalTime{}));
      if (const auto taken = leader_->hear(kNode, kLife, std::move(message), now_)) node_.note_taken(*taken);
      if (!leader_->has_unsaved()) continue;
      Transaction transaction;
      leader_->begin_save(transaction);
      corvane::apply(transaction, store_);
      leader_->end_save();
      ++commits_;
    }
  }

  void gap(Duration length, std::uint32_t output = 0) {
    node_.note({Kind::lost, output, 1, control::ObservedStream{}}, {now_ - length, now_}, now_);
  }

  std::vector<Observation> logged(Kind kind) const {
    std::vector<Observation> all;
    for (const control::ObservedLife& life : leader_->snapshot(now_).read().all.lives)
      std::ranges::copy_if(life.observations, std::back_inserter(all), [&](const auto& it) { return it.kind == kind; });
    return all;
  }

  std::size_t stored_bytes() const {
    std::size_t bytes = 0;
    for (const auto& [key, value] : store_) bytes += value.size();
    return bytes;
  }

  LocalTime now_;
  ShowTime origin_ = ShowTime{} + 24h * 365 * 62;
  ObservationLog node_{kLife, now_};
  control::CompiledShow show_{.layout = [] { return std::vector{control::NodeLayout{kNode}}; }};
  Contents store_;
  std::optional<control::BreakLog> leader_;
  std::size_t told_ = 0;
  int commits_ = 0;
};

TEST_F(Observations, ACrackleIsOneAndALongHoleInItIsAnother) {
  pass(2s, [&] { gap(1ms); });
  pass(1s, [&] { gap(100ms); });
  pass(3s);
  const std::vector<Observation> gaps = logged(Kind::lost);
  ASSERT_EQ(gaps.size(), 2U);
  EXPECT_EQ(gaps[0].repeats + 1, 19U);
  EXPECT_EQ(gaps[0].length - gaps[0].between, 19ms);
  EXPECT_EQ(gaps[1].length, 1001ms);
}

TEST_F(Observations, AnHoursSilenceOnAWideRackIsToldAboutOnceASecond) {
  pass(1h, [&] {
    for (std::uint32_t output = 0; output < 64; ++output) gap(100ms, output);
  });
  EXPECT_EQ(logged(Kind::lost).size(), 64U);
  EXPECT_LT(told_, 3600U);
  EXPECT_LT(stored_bytes(), 4000U);
}

TEST_F(Observations, ANewLeaderIsToldWhatTheLastHadNotSavedAndNothingTwice) {
  pass(2s);
  gap(5ms);
  pass(3s);
  const Contents saved = store_;
  gap(7ms);
  pass(3s);
  store_ = saved;
  lead();
  pass(1s);
  const std::vector<Observation> gaps = logged(Kind::lost);
  ASSERT_EQ(gaps.size(), 2U);
  EXPECT_NEAR(milliseconds(gaps[1].until() - gaps[0].until()), 3000, 1);
}

TEST_F(Observations, AJumpOfShowTimeMovesEveryDateAlike) {
  pass(2s);
  gap(5ms);
  origin_ += 5h;
  pass(3s);
  gap(5ms);
  pass(3s);
  const std::vector<Observation> gaps = logged(Kind::lost);
  EXPECT_NEAR(milliseconds(gaps.at(1).from - gaps.at(0).from), 3000, 1);
  EXPECT_NEAR(milliseconds(leader_->snapshot(now_).head.origin + gaps[1].until() - origin_), 5000, 1);
}

TEST_F(Observations, ANightOfFaultsThatTheOtherNetworkCoveredPushesNoGapOut) {
  constexpr std::size_t kMost = 128 << 10;
  lead(kMost);
  pass(2s);
  gap(5ms);
  node_.mark({Kind::lossy, 1, 1}, now_ - 5ms, 5ms);
  pass(30min, [&] { node_.mark({Kind::silent, 1, 1}, now_ - 5ms, 5ms); });
  EXPECT_LT(stored_bytes(), kMost + 1000);
  EXPECT_EQ(logged(Kind::lost).size(), 1U);
  EXPECT_EQ(logged(Kind::lossy).size(), 1U);
}

TEST_F(Observations, AFullLogDropsItsOldestAndSaysFromWhenItIsWhole) {
  constexpr std::size_t kMost = 128 << 10;
  lead(kMost);
  pass(30min, [&] { node_.mark({Kind::lost, 0, 1, control::ObservedStream{}}, now_ - 5ms, 5ms); });
  lead(kMost);
  EXPECT_LT(stored_bytes(), kMost + 1000);
  const std::vector<Observation> gaps = logged(Kind::lost);
  EXPECT_NEAR(milliseconds(gaps.front().until() - leader_->snapshot(now_).head.kept_from.value()), 100, 1);
  EXPECT_GT(gaps.size(), 2000U);
}

TEST_F(Observations, AQuietPlantCostsTheStoreOneCommitInTenSeconds) {
  pass(5s);
  commits_ = 0;
  pass(100s);
  EXPECT_LE(commits_, 10);
  EXPECT_EQ(told_, 0U);
}

}  // namespace
}  // namespace corvane::nodes

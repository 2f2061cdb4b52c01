// A second sender on a feed's groups is never played for the first, whichever end restarts.
#include <gtest/gtest.h>

#include "nodes/feed_bench.hpp"

namespace corvane::nodes {
namespace {

using media::FeedState;

PerLeg<wire::Ipv4> addresses_of(std::uint8_t host) {
  return {wire::Ipv4::of(10, 1, 0, host), wire::Ipv4::of(10, 2, 0, host)};
}

class TwoSenders : public testing::Test {
 protected:
  /// Whether the far sender's sound is being sent on, after so long.
  bool plays_after(Duration span) {
    bench.run_for(span);
    const std::int64_t packets = bench.packets;
    bench.run_for(200ms);
    return bench.packets == packets + 200;
  }

  void restart_sender() {
    ++bench.far.ssrc;
    bench.far.first_timestamp += 5'555'555;
    bench.far.is_on = true;
  }

  void restart_device() {
    bench.settings.recalled = bench.input->report().binding;
    bench.restart_input();
  }

  void name_in_show(std::uint8_t host) {
    bench.settings.senders = addresses_of(host);
    bench.input->configure(bench.settings);
  }

  FeedState state() { return bench.input->status().state; }

  FeedBench bench;
};

/// The second has another address, or the first one's.
class ASecondSender : public TwoSenders, public testing::WithParamInterface<std::uint8_t> {
 protected:
  void SetUp() override {
    bench.run_for(1s);
    bench.second = {GetParam()};
    bench.run_for(3s);
  }
  void TearDown() override { EXPECT_EQ(bench.of_second, 0); }
};

TEST_P(ASecondSender, IsNamedAndCostsNothing) {
  const media::FeedStatus status = bench.input->status();
  EXPECT_TRUE(status.has_rival);
  EXPECT_EQ(std::pair(status.senders, status.other), std::pair(addresses_of(9), addresses_of(GetParam())));
  EXPECT_EQ(bench.missing, 0);
}

TEST_P(ASecondSender, DoesNotPlayWhileTheFirstIsOffOrAfterItsRestart) {
  restart_sender();
  EXPECT_TRUE(plays_after(800ms));
  bench.far.is_on = false;
  bench.run_for(8s);
  EXPECT_EQ(state(), FeedState::other_sender);
  restart_sender();
  EXPECT_TRUE(plays_after(800ms));
}

TEST_P(ASecondSender, DoesNotPlayAfterARestartOfTheDevice) {
  restart_device();
  EXPECT_TRUE(plays_after(800ms));
  bench.far.is_on = false;
  restart_device();
  bench.run_for(4s);
  EXPECT_EQ(state(), FeedState::other_sender);
  restart_sender();
  EXPECT_TRUE(plays_after(800ms));
}

TEST_P(ASecondSender, DoesNotPlayOnABoxThatRemembersNothing) {
  bench.restart_input();
  EXPECT_FALSE(plays_after(3s));
  EXPECT_EQ(state(), FeedState::two_senders);
}

INSTANTIATE_TEST_SUITE_P(AtHost, ASecondSender, testing::Values(8, 9));

TEST_F(TwoSenders, OneOnTheOtherNetworkAloneDoesNotPlayWhenTheFirstIsCut) {
  bench.far.loss.blue = 1;
  bench.run_for(1s);
  bench.second = {.legs = {false, true}};
  bench.run_for(1s);
  bench.far.loss.red = 1;
  bench.run_for(8s);
  EXPECT_EQ(std::pair(state(), bench.of_second), std::pair(FeedState::other_sender, std::int64_t{0}));
  bench.far.loss.red = 0;
  EXPECT_TRUE(plays_after(100ms));
}

TEST_F(TwoSenders, ThatWereThereFromTheStartAreSilentUntilTheShowNamesOne) {
  bench.second.emplace();
  bench.run_for(2s);
  const media::FeedStatus status = bench.input->status();
  EXPECT_EQ(status.other.red.bits + status.second_other.red.bits, addresses_of(8).red.bits + addresses_of(9).red.bits);
  bench.far.is_on = false;
  restart_device();
  bench.run_for(4s);
  EXPECT_EQ(state(), FeedState::two_senders);
  name_in_show(9);
  restart_sender();
  EXPECT_TRUE(plays_after(800ms));
  EXPECT_EQ(bench.of_second, 0);
}

TEST_F(TwoSenders, ToNameTheOneThatPlaysCostsNothingAndToNameTheOtherChangesOver) {
  bench.run_for(1s);
  bench.second.emplace();
  name_in_show(9);
  bench.run_for(2s);
  EXPECT_EQ(std::pair(bench.missing, bench.of_second), std::pair(std::int64_t{0}, std::int64_t{0}));
  name_in_show(8);
  EXPECT_FALSE(plays_after(1s));
  EXPECT_GT(bench.of_second, 300);
}

TEST_F(TwoSenders, NeitherPlaysBeforeTheDiskHasBeenRead) {
  bench.settings.recalled.reset();
  bench.restart_input();
  EXPECT_FALSE(plays_after(2s));
  bench.input->configure({bench.settings.range});
  EXPECT_TRUE(plays_after(800ms));
}

}  // namespace
}  // namespace corvane::nodes

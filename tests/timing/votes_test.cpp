// Leases, ballots and the mandate that they give a leader.
#include "timing/votes.hpp"

#include <gtest/gtest.h>

#include "timing/quorum_lease.hpp"
#include "timing/vote_collector.hpp"

namespace corvane::timing {
namespace {

constexpr LocalTime at(Duration time) { return LocalTime{} + time; }
constexpr Pulse pulse(Duration time) { return Pulse{} + time; }

Ballot ballot(TermId reign, Duration sent, std::initializer_list<std::uint16_t> voters) {
  Ballot made{reign, pulse(sent), VoterSet(kMostVoters)};
  for (const std::uint16_t voter : voters) made.voters.insert(voter);
  return made;
}

TEST(Lease, IsWithheldAfterABootInCaseItWasGivenJustBefore) {
  Lease lease(at(0s));
  EXPECT_FALSE(lease.vote(1, pulse(0s), at(kLease)));
  EXPECT_TRUE(lease.vote(1, pulse(0s), at(kLease + 2ms)));
}

TEST(Lease, GoesToNobodyElseUntilItHasRunOut) {
  Lease lease(at(0s));
  ASSERT_TRUE(lease.vote(1, pulse(0s), at(1s)));
  ASSERT_TRUE(lease.vote(1, pulse(1s), at(2s)));
  EXPECT_FALSE(lease.vote(2, pulse(0s), at(2s + kLease)));
  EXPECT_TRUE(lease.vote(2, pulse(0s), at(2s + kLease + 2ms)));
}

TEST(Ballot, CountsAVoterOnceThoughItComesOverBothNetworks) {
  Ballot sum = ballot(1, 1s, {});
  sum.count(ballot(1, 1s, {3, 5999}), pulse(0s));
  sum.count(ballot(1, 1s, {5999, 700}), pulse(0s));
  EXPECT_EQ(sum.voters.size(), 3);
}

TEST(Ballot, IsAsOldAsItsOldestVoteAndLeavesOutStaleOnesAndOtherReigns) {
  Ballot sum = ballot(1, 3s, {0});
  sum.count(ballot(1, 2s, {1}), pulse(2s));
  sum.count(ballot(1, 1s, {2}), pulse(2s));
  sum.count(ballot(2, 3s, {3}), pulse(2s));
  EXPECT_EQ(sum.voters.size(), 2);
  EXPECT_EQ(sum.pulse, pulse(2s));
}

/// Holds the votes from `from`, and returns when it first carries nothing of what it inherited.
Duration clears(double inherited_ns, Duration from) {
  QuorumLease mandate({.uncertainty = {.doubt = inherited_ns, .as_of = at(0s)}, .confirmed_at = at(0s)}, 500);
  for (Duration now = from;; now += 1ms) {
    mandate.confirm(at(now), at(now));
    if (mandate.pulse(at(now)).uncertainty.inherited == 0) return now;
  }
}

TEST(QuorumLease, CarriesASmallInheritedErrorUntilOldLocksHaveRunOut) { EXPECT_EQ(clears(100, kLease), kLockWarrant); }

TEST(QuorumLease, CarriesALargeOneUntilOldHoldoversHaveToo) { EXPECT_EQ(clears(5000, kLease), kHoldoverWarrant); }

TEST(QuorumLease, DropsOnlyASmallInheritedErrorWhenEveryDeviceHasPledged) {
  for (const double inherited_ns : {100, 5000}) {
    QuorumLease mandate({.uncertainty = {.doubt = inherited_ns, .as_of = at(0s)}, .confirmed_at = at(0s)}, 500);
    mandate.confirm(at(kLease), at(kLease));
    EXPECT_FALSE(mandate.acclaim(at(200ms), at(kLease))) << "these pledges would end before a rival's warrant";
    mandate.acclaim(at(kLease), at(kLease));
    EXPECT_EQ(mandate.pulse(at(kLease)).uncertainty.inherited == 0, inherited_ns == 100);
  }
}

TEST(QuorumLease, DropsALargeErrorOncePledgesCoverOldHoldoversAndOldLocksHaveRunOut) {
  QuorumLease mandate({.uncertainty = {.doubt = 5000, .as_of = at(0s)}, .confirmed_at = at(0s)}, 500);
  mandate.confirm(at(kLease), at(kLease));
  mandate.acclaim(at(kLease), at(kLease));
  EXPECT_EQ(mandate.clears_at(), at(kLockWarrant));
}

TEST(Pledge, ToALeaderWithALargeErrorForbidsAHoldoverWithoutAQuorum) {
  const Settings settings{.voters = 1, .pledgers = {.own = 0, .count = 1}};
  VoteCollector poll(settings, at(0s));
  EXPECT_TRUE(poll.needs_quorum(at(kHoldoverWarrant)));
  const AnnounceData founder{.reign = {.id = 2, .office = LeaderKind::grandmaster},
                             .estimate = {.uncertainty = {.inherited = 1e9}}};
  poll.gather(founder, {}, at(5s));
  EXPECT_TRUE(poll.needs_quorum(at(5s + kHoldoverWarrant)));
  EXPECT_FALSE(poll.needs_quorum(at(8s)));
}

TEST(Pledge, BindsAVoterFromPowerUpAndAfterAVoteForALeaderThatInherits) {
  const Settings settings{.voter = 0, .voters = 1, .pledgers = {.own = 0, .count = 1}};
  VoteCollector poll(settings, at(0s));
  EXPECT_TRUE(poll.is_pledged_against(1, at(400ms)));
  poll.gather({.reign = {.id = 1, .office = LeaderKind::grandmaster}}, {}, at(1s));
  EXPECT_FALSE(poll.is_pledged_against(2, at(1s)));
  const AnnounceData heir{.reign = {.id = 2, .office = LeaderKind::grandmaster},
                          .estimate = {.uncertainty = {.inherited = 30}}};
  poll.gather(heir, {}, at(2s));
  EXPECT_FALSE(poll.is_pledged_against(2, at(2s)));
  EXPECT_TRUE(poll.is_pledged_against(1, at(2s + kLease)));
  EXPECT_FALSE(poll.is_pledged_against(1, at(2600ms)));
}

TEST(Pledge, ThatComesLateEndsAWarrantAfterTheReleaseWasHeard) {
  const Settings settings{.voters = 1, .pledgers = {.own = 0, .count = 1}};
  VoteCollector poll(settings, at(0s));
  const auto hear = [&](LeaderTerm reign, Duration when) {
    AnnounceData claim{.reign = reign, .pulse = Pulse{} + when};
    claim.estimate.uncertainty.inherited = 100;
    poll.gather(claim, {}, at(when));
  };
  hear({.id = 1, .office = LeaderKind::grandmaster}, 5s);
  for (const Duration when : {5100ms, 5400ms, 5600ms})
    hear({.id = 2, .office = LeaderKind::grandmaster, .predecessor = 1, .released = true}, when);
  EXPECT_TRUE(poll.is_pledged_against(3, at(5600ms + kLease)));
  EXPECT_FALSE(poll.is_pledged_against(3, at(5610ms + kLease)));
}

TEST(QuorumLease, WaitsAWholeWarrantAfterAReleaseUnlessEveryDevicePledgesSince) {
  QuorumLease mandate({.uncertainty = {.doubt = 100, .as_of = at(0s)}, .confirmed_at = at(0s)}, 500);
  mandate.release(at(10ms));
  mandate.confirm(at(10ms), at(20ms));
  EXPECT_EQ(mandate.clears_at(), at(10ms + kLockWarrant));
  EXPECT_FALSE(mandate.acclaim(at(5ms), at(20ms)));
  EXPECT_TRUE(mandate.acclaim(at(10ms), at(20ms)));
}

TEST(Lease, IsFreedOnlyForTheSuccessorOfALeaderThatHasStoodDown) {
  const Settings settings{.voter = 0, .voters = 1, .pledgers = {.own = 0, .count = 1}};
  VoteCollector poll(settings, at(0s));
  const auto votes_for = [&](const LeaderTerm& reign) {
    poll.gather({.reign = reign, .estimate = {.uncertainty = {.inherited = 10}}}, {}, at(5s));
    return poll.ballot().voters.size() > 0;
  };
  poll.gather({.reign = {.id = 1, .office = LeaderKind::grandmaster}}, {}, at(5s));
  EXPECT_FALSE(votes_for({.id = 2, .office = LeaderKind::grandmaster, .predecessor = 1}));
  EXPECT_FALSE(votes_for({.id = 2, .office = LeaderKind::grandmaster, .predecessor = 9, .released = true}));
  EXPECT_TRUE(votes_for({.id = 2, .office = LeaderKind::grandmaster, .predecessor = 1, .released = true}));
  EXPECT_FALSE(votes_for({.id = 3, .office = LeaderKind::grandmaster, .predecessor = 1, .released = true}));
  EXPECT_TRUE(poll.is_pledged_against(1, at(5s + kLockWarrant)));
}

TEST(QuorumLease, IsNotGivenByVotesWhoseLeaseHasRunOut) {
  QuorumLease mandate({}, 500);
  mandate.confirm(at(1s), at(1s + kLease));
  EXPECT_FALSE(mandate.held(at(1s + kLease)));
}

}  // namespace
}  // namespace corvane::timing

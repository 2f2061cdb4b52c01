// Which of two leaders wins.
#include "timing/leader_term.hpp"

#include <gtest/gtest.h>

namespace corvane::timing {
namespace {

LeaderTerm led_by(Dataset dataset) { return {.office = LeaderKind::grandmaster, .leader = dataset}; }

TEST(StockOrder, ComparesEachFieldOfTheDatasetBeforeAllThatFollowIt) {
  const Dataset middling{128, 128, 128, 128, 128, 128};
  const Dataset winners[] = {{127, 255, 255, 255, 255, 255}, {128, 127, 255, 255, 255, 255},
                             {128, 128, 127, 255, 255, 255}, {128, 128, 128, 127, 255, 255},
                             {128, 128, 128, 128, 127, 255}, {128, 128, 128, 128, 128, 127}};
  for (const Dataset& winner : winners) {
    EXPECT_TRUE(outranks(led_by(winner), led_by(middling), ElectionKind::stock));
    EXPECT_FALSE(outranks(led_by(middling), led_by(winner), ElectionKind::stock));
  }
}

TEST(ShowOrder, PutsTheTimeInUseBeforeAnyPriority) {
  const LeaderTerm newcomer = led_by({.priority1 = 0});
  const LeaderTerm acting{.office = LeaderKind::acting, .seniority = {1}};
  EXPECT_TRUE(outranks(acting, newcomer, ElectionKind::show));
  EXPECT_FALSE(outranks(acting, newcomer, ElectionKind::stock));
}

TEST(ShowOrder, PutsAMajorityBeforeALaterCalendar) {
  const LeaderTerm survivor{.office = LeaderKind::grandmaster, .seniority = {1000}};
  const LeaderTerm backed{.office = LeaderKind::grandmaster, .backed = true, .seniority = {1}};
  EXPECT_TRUE(outranks(backed, survivor, ElectionKind::show));
}

TEST(ShowOrder, PutsAGrandmastersQuorumBeforeALoneVoterThatTakesItselfForOne) {
  const LeaderTerm voter{.office = LeaderKind::acting, .backed = true, .held = true, .seniority = {1000}, .support = 1};
  const LeaderTerm most{
      .office = LeaderKind::grandmaster, .backed = true, .held = true, .seniority = {1}, .support = 2};
  EXPECT_TRUE(outranks(most, voter, ElectionKind::show));
  EXPECT_FALSE(outranks(voter, most, ElectionKind::show));
}

TEST(ShowOrder, PutsAnyShowTimeBeforeAProposalToFoundOne) {
  const LeaderTerm proposal{.office = LeaderKind::proposed, .leader = {.priority1 = 0}};
  EXPECT_TRUE(outranks({.office = LeaderKind::acting}, proposal, ElectionKind::show));
}

}  // namespace
}  // namespace corvane::timing

// Which of two leaders wins.
#include "timing/reign.hpp"

#include <gtest/gtest.h>

namespace corvane::timing {
namespace {

Reign led_by(Dataset dataset) { return {.office = Office::grandmaster, .leader = dataset}; }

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
  const Reign newcomer = led_by({.priority1 = 0});
  const Reign acting{.office = Office::acting, .seniority = {1}};
  EXPECT_TRUE(outranks(acting, newcomer, ElectionKind::show));
  EXPECT_FALSE(outranks(acting, newcomer, ElectionKind::stock));
}

TEST(ShowOrder, PutsAMajorityBeforeALaterCalendar) {
  const Reign survivor{.office = Office::grandmaster, .seniority = {1000}};
  const Reign backed{.office = Office::grandmaster, .backed = true, .seniority = {1}};
  EXPECT_TRUE(outranks(backed, survivor, ElectionKind::show));
}

TEST(ShowOrder, PutsAGrandmastersQuorumBeforeALoneVoterThatTakesItselfForOne) {
  const Reign voter{.office = Office::acting, .backed = true, .held = true, .seniority = {1000}, .support = 1};
  const Reign most{.office = Office::grandmaster, .backed = true, .held = true, .seniority = {1}, .support = 2};
  EXPECT_TRUE(outranks(most, voter, ElectionKind::show));
  EXPECT_FALSE(outranks(voter, most, ElectionKind::show));
}

TEST(ShowOrder, PutsAnyShowTimeBeforeAProposalToFoundOne) {
  const Reign proposal{.office = Office::proposed, .leader = {.priority1 = 0}};
  EXPECT_TRUE(outranks({.office = Office::acting}, proposal, ElectionKind::show));
}

}  // namespace
}  // namespace corvane::timing

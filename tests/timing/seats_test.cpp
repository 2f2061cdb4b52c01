// One box for each vote, whatever order the clocks meet in.
#include "timing/seats.hpp"

#include <gtest/gtest.h>

#include <initializer_list>

namespace corvane::timing {
namespace {

/// The seats are those of two grandmasters and a witness.
struct Box {
  Box(std::uint16_t seat, std::uint64_t serial) : settings{.voter = seat, .voters = 3, .grandmasters = 2} {
    if (seat < 2) settings.grandmaster = seat;
    seats.set_serial(serial);
  }

  Settings settings;
  Seats seats{settings};
};

class ASeat : public testing::Test {
 protected:
  ASeat() { meet({&main_, &backup_, &witness_}); }

  void meet(std::initializer_list<Box*> boxes, const Seats::Evidence& evidence = {.has_time = true}) {
    for (const LocalTime end = now_ + 5s; now_ < end; now_ += kInterval) {
      for (Box* box : boxes) {
        for (const Box* other : boxes) box->seats.hear(other->seats.table(), true, now_);
        box->seats.update(evidence, now_);
      }
    }
  }

  LocalTime now_;
  Box main_{0, 10};
  Box backup_{1, 11};
  Box witness_{2, 12};
};

TEST_F(ASeat, IsKeptByItsBoxThroughTheLossOfItsDisk) {
  Box restarted(2, 12);
  meet({&main_, &restarted});
  EXPECT_TRUE(restarted.seats.may_vote());
}

TEST_F(ASeat, PassesToOtherHardwareOnlyOnceTheOldBoxCanHaveNoQuorum) {
  Box other(2, 99);
  meet({&main_, &other});
  meet({&main_, &witness_});
  EXPECT_FALSE(other.seats.may_vote());
  EXPECT_TRUE(witness_.seats.may_vote());

  meet({&main_, &backup_, &other});
  EXPECT_TRUE(other.seats.may_vote());
  meet({&backup_, &witness_});
  EXPECT_FALSE(witness_.seats.may_vote());
}

TEST_F(ASeat, IsNotTakenFromABoxThatIsRunning) {
  Box copy(2, 99);
  meet({&main_, &backup_, &witness_, &copy});
  EXPECT_TRUE(witness_.seats.may_vote());
  EXPECT_FALSE(copy.seats.may_vote());
}

TEST_F(ASeat, ThatIsEmptyGoesOnlyToABoxThatAControllerHasPlaced) {
  Box main(0, 10);
  Box backup(1, 11);
  meet({&main, &backup});
  Box east(2, 98);
  Box west(2, 99);
  east.settings.is_from_file = west.settings.is_from_file = true;
  const auto meet_apart = [&] {
    meet({&main, &east});
    meet({&backup, &west});
  };
  meet_apart();
  EXPECT_FALSE(east.seats.may_vote() || west.seats.may_vote());
  east.settings.is_from_file = false;
  meet_apart();
  EXPECT_TRUE(east.seats.may_vote());
  EXPECT_FALSE(west.seats.may_vote());
}

TEST_F(ASeat, OfAGrandmasterDoesNotPassWhileTheOldOneMayLeadTheWitness) {
  Box other_main(0, 98);
  Box other_witness(2, 99);
  meet({&other_main, &backup_, &other_witness});
  EXPECT_FALSE(other_main.seats.may_vote());
  EXPECT_FALSE(other_witness.seats.may_vote());
  meet({&other_main, &backup_, &witness_});
  EXPECT_TRUE(other_main.seats.may_vote());
}

TEST_F(ASeat, PassesByItsCablesOnlyIfItsHolderWasOnThem) {
  Box spare(2, 99);
  meet({&spare, &main_, &backup_}, {.has_time = true, .away = true});
  ASSERT_TRUE(spare.seats.may_vote());
  meet({&witness_, &backup_});
  meet({&witness_}, {.has_time = true, .in_place = true});
  EXPECT_FALSE(witness_.seats.may_vote());
}

}  // namespace
}  // namespace corvane::timing

// What an apply waits for, by the boxes' reports, and what the register keeps when disks go back.
#include <gmock/gmock.h>

#include "control/model.hpp"
#include "control/show/register.hpp"

namespace corvane::control::test {
namespace {

using testing::HasSubstr;

/// rack-2, rack-3 and the desk, which is node 4, are the keepers.
class AnApply : public testing::Test {
 protected:
  AnApply() { model.run_for(3s); }

  Controller& leader() { return *model.controller().desk; }
  Reply apply(const std::string& id, std::vector<std::string> switched_off = {}) {
    const Request request{id, "", ApplyShow{.switched_off = std::move(switched_off)}};
    leader().submit(request);
    model.run_for(2s);
    return leader().submit(request);
  }
  void lose_the_store() {
    model.controller().power_off();
    model.store().contents.clear();
    model.controller().power_on();
    model.run_for(4s);
  }

  Model model{small_plant(4)};
};

TEST_F(AnApply, WaitsForANodeWhoseDiskFails) {
  model.node(0).disk.full = true;
  const Reply waiting = apply("one");
  EXPECT_EQ(waiting.outcome, Outcome::pending);
  EXPECT_THAT(waiting.reason, HasSubstr("rack-0"));
  model.node(0).disk.full = false;
  EXPECT_EQ(apply("one").outcome, Outcome::acknowledged);
}

TEST_F(AnApply, ThatPlacesASpareWaitsUntilThatHasTriedItsFiles) {
  const Request request{"spare", "", ApplyShow{model.edited_file([](Plant& it) { it.devices[4].placed = 2; })}};
  const auto reply_while = [&](std::string_view trouble, bool is_opening) {
    model.node(4).box->note_input_trouble(trouble, is_opening);
    leader().submit(request);
    model.run_for(2s);
    return leader().submit(request);
  };
  EXPECT_THAT(reply_while("", true).reason, HasSubstr("has not opened its WAV files"));
  EXPECT_THAT(reply_while("music.wav is missing", false).reason, HasSubstr("music.wav is missing"));
  EXPECT_EQ(reply_while("", false).outcome, Outcome::acknowledged);
}

TEST_F(AnApply, IsRefusedIfASendersSpareLacksTheAddressThatTheShowGivesIt) {
  const auto replace_by_one_at = [&](const std::string& id, wire::Ipv4 address) {
    model.addresses[holder_of("desk")] = address;
    const Request request{id, "", ApplyShow{model.edited_file([](Plant& it) {
                            it.devices[4].placed = 2;
                            it.streams[7].source.stream.flows.red.source = wire::Ipv4::of(10, 1, 0, 5);
                          })}};
    leader().submit(request);
    model.run_for(2s);
    return leader().submit(request);
  };
  EXPECT_THAT(replace_by_one_at("one", wire::Ipv4::of(10, 1, 0, 9)).reason,
              HasSubstr("`red_address` of desk is 10.1.0.5"));
  EXPECT_EQ(replace_by_one_at("two", wire::Ipv4::of(10, 1, 0, 5)).outcome, Outcome::acknowledged);
}

TEST_F(AnApply, DoesNotActUntilMostKeepersHaveSavedIt) {
  for (const NodeId keeper : {2, 3}) model.node(keeper).power_off();
  EXPECT_EQ(apply("one").outcome, Outcome::pending);
  EXPECT_EQ(leader().show()->version, 1);
  EXPECT_EQ(model.node(4).box->settings()->show.version, 1);
  EXPECT_EQ(apply("two").outcome, Outcome::unavailable);
  model.node(2).power_on();
  EXPECT_EQ(apply("one").outcome, Outcome::acknowledged);
  EXPECT_EQ(model.node(0).box->settings()->show.version, 2);
}

TEST_F(AnApply, LeavesOutOnlyTheKeepersThatItSaysAreOff) {
  for (const NodeId keeper : {2, 3}) model.node(keeper).power_off();
  model.controller().reboot();
  model.run_for(4s);
  EXPECT_THAT(apply("one").reason, HasSubstr("rack-2, rack-3 cannot be reached"));
  EXPECT_EQ(apply("one", {"rack-2"}).outcome, Outcome::unavailable);
  EXPECT_EQ(apply("one", {"rack-2", "rack-3"}).outcome, Outcome::acknowledged);
  EXPECT_EQ(apply("two").outcome, Outcome::unavailable);
}

TEST_F(AnApply, KeepsItsOutcomeAndRunsOnceThoughTheStoreIsLostWhileAKeeperIsOff) {
  for (const char* id : {"one", "two"}) ASSERT_EQ(apply(id).outcome, Outcome::acknowledged);
  model.node(4).power_off();
  lose_the_store();
  for (const char* id : {"one", "two"}) EXPECT_EQ(apply(id).outcome, Outcome::acknowledged);
  EXPECT_EQ(leader().show()->version, 3);
}

TEST_F(AnApply, StaysRefusedThoughEveryKeeperLosesItsDiskInTurnAndThenTheStoreIsLost) {
  const Request early{"early", "", ApplyShow{.base = 2}};
  leader().submit(early);
  model.run_for(1s);
  ASSERT_EQ(leader().submit(early).outcome, Outcome::refused);
  for (const NodeId keeper : {2, 3, 4}) {
    model.node(keeper).power_off();
    model.node(keeper).disk.contents.clear();
    model.node(keeper).power_on();
    model.run_for(1s);
  }
  lose_the_store();
  ASSERT_EQ(apply("one").outcome, Outcome::acknowledged);
  EXPECT_EQ(leader().submit(early).outcome, Outcome::refused);
}

/// The promise of a new store that has taken `steps` beside a keeper that has promised `epoch`.
std::uint64_t promise_beside(std::uint64_t epoch, int steps) {
  proto::RegisterRecord record;
  record.mutable_running()->mutable_version()->add_keepers();
  proto::KeeperState state;
  state.mutable_promise()->set_epoch(epoch);
  const KeyStore keys;
  const auto keeper = [&](const proto::Keeper&) { return KeeperView{KeeperView::Standing::present, 1, &state}; };
  Register show_register(record, keeper, keys, Random(1));
  while (steps-- > 0) show_register.update();
  return show_register.record().promise();
}

TEST(TheRegister, OutbidsKeepersThatAFalseEpochOnceLedFarAhead) {
  constexpr std::uint64_t kFollowed = (std::uint64_t{1} << 62) + 5'000'000;
  EXPECT_GT(promise_beside(kFollowed, 10), kFollowed);
}

TEST(TheRegister, FollowsNoEpochFarEnoughToWrap) {
  const std::uint64_t promise = promise_beside(~std::uint64_t{0}, 1000);
  EXPECT_GT(promise, 0U);
  EXPECT_LT(promise, std::uint64_t{1} << 63);
}

}  // namespace
}  // namespace corvane::control::test

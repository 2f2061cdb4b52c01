// What the log says of the scene in force.
#include "control/desk_fixture.hpp"
#include "control/leader/request_log.hpp"
#include "control/stored.hpp"

namespace corvane::control::test {
namespace {

TEST(TheLogOfAnEarlierBuild, StillNamesItsRecallsAndWithdrawals) {
  RequestLog log(RequestLog::Kind::accepted);
  Contents store;
  for (const char* what : {"emergency: recall scene act two, keeping delays", "withdraw request r1", "save scene x"})
    store.emplace(log.key(store.size() + 1), to_stored(RequestLog::Entry{.reply = {.id = what}, .what = what}));
  ASSERT_EQ(log.load(store), 0);
  const std::vector<LogEntry> lines = log.list(0, 3);
  EXPECT_EQ(lines.at(0).recalls, "act two");
  EXPECT_EQ(lines.at(1).withdraws, "r1");
  EXPECT_EQ(lines.at(2).recalls, "");
}

class LoggedScenes : public AtTheDesk {};

TEST_F(LoggedScenes, EndWithARestore) {
  const Reply restore = ask(Patch{.edits = {add(0, 0, 1)}, .restores = true});
  EXPECT_EQ(desk().log(restore.order - 1, 1).at(0).recalls, kNoScene);
}

TEST_F(LoggedScenes, AndScheduledActivationsOutliveARestartButNotAStoreThatProvesOld) {
  ask(SaveScene{"one"});
  desk().keep_memo("nmos/receiver", "later");
  desk().keep_memo("orders", "kept");
  const std::uint64_t order = ask(RecallScene{"one"}).order;
  const Contents old = model.store().contents;
  const auto scene_after_a_start_on = [&](Contents store) {
    reboot_with(model.controller(), std::move(store));
    model.run_for(2s);
    return desk().log(order - 1, 1).at(0).recalls;
  };
  EXPECT_EQ(scene_after_a_start_on(old), "one");
  EXPECT_EQ(desk().memos().size(), 2);

  EXPECT_EQ(scene_after_a_start_on(old), kNoScene);
  EXPECT_EQ(scene_after_a_start_on(model.store().contents), kNoScene);
  EXPECT_THAT(desk().memos(), testing::ElementsAre(testing::Key("orders")));
}

}  // namespace
}  // namespace corvane::control::test

// What the log of requests tells while the store is being written.
#include "control/leader/request_log.hpp"

#include <gtest/gtest.h>

namespace corvane::control {
namespace {

TEST(RequestLog, ASavedOutcomeStandsWhileItsPatchIsDated) {
  RequestLog log(RequestLog::Kind::accepted);
  const RequestLog::Entry& entry =
      log.add({.reply = {.id = "early", .outcome = Outcome::acknowledged}, .patched = {ReceiverOutputs{}}});
  Transaction first;
  log.begin_save(first);
  ASSERT_EQ(log.end_save().size(), 1);

  log.date_patches(ShowTime{} + 1h);
  ASSERT_TRUE(log.has_unsaved());
  Transaction failed;
  log.begin_save(failed);
  Transaction second;
  log.begin_save(second);
  EXPECT_TRUE(log.as_told(entry).outcome == Outcome::acknowledged);
  EXPECT_TRUE(log.list(0, 1).at(0).outcome == Outcome::acknowledged);
  EXPECT_TRUE(log.end_save().empty()) << "the outcome is not announced again";
  EXPECT_FALSE(log.has_unsaved());

  Contents store;
  for (const auto& [key, value] : second) store[key] = value.value();
  RequestLog reopened(RequestLog::Kind::accepted);
  reopened.load(store);
  EXPECT_EQ(reopened.list(0, 1).at(0).patched_at, ShowTime{} + 1h);
}

TEST(RequestLog, ARequestIsStoredFromTheEndOfTheFirstCommitThatHasIt) {
  RequestLog log(RequestLog::Kind::accepted);
  const RequestLog::Entry& early = log.add({.reply = {.id = "early"}});
  Transaction first;
  log.begin_save(first);
  log.add({.reply = {.id = "late"}});
  EXPECT_FALSE(log.has_stored(key_of("early")));
  log.end_save();
  log.edit(early);
  EXPECT_TRUE(log.has_stored(key_of("early")));
  EXPECT_FALSE(log.has_stored(key_of("late")));
}

}  // namespace
}  // namespace corvane::control

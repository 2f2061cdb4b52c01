// What the log of requests tells while the store is being written.
#include "control/leader/request_log.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "base/random.hpp"
#include "base/seeds.hpp"
#include "control/stored.hpp"
#include "control/table/table.hpp"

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

TEST(RequestLog, TheLastRecallsAndTheirUndoOutlastAnyNumberOfOtherRequests) {
  Contents store;
  const auto add = [&](RequestLog& log, const std::string& id, const std::string& scene = {}) {
    log.add({.reply = {.id = id, .outcome = Outcome::acknowledged}, .recalls = scene});
    Transaction transaction;
    log.begin_save(transaction);
    corvane::apply(transaction, store);
    log.end_save();
  };
  for (int life = 0; life < 2; ++life) {
    RequestLog log(RequestLog::Kind::accepted, {.entries = 10});
    log.load(store);
    for (int each = 0; each < 100 && life == 0; ++each) add(log, fmt::format("recall-{}", each), "act");
    if (life == 0) add(log, "x-undoes-recall-99");
    for (int each = 0; each < 100; ++each) add(log, fmt::format("gain-{}-{}", life, each));
    EXPECT_TRUE(log.find(key_of("recall-99")) && log.find(key_of("x-undoes-recall-99")));
    EXPECT_LT(store.size(), 50);
  }
}

TEST(Receipts, AreReadFromTheirSampleWithEveryField) {
  std::ifstream file(CORVANE_SOURCE_DIR "/tests/samples/inherited-receipt");
  const proto::Row row = from_stored<proto::Row>(Blob{std::istreambuf_iterator<char>(file), {}}).value();
  EXPECT_TRUE(is_valid(row) && is_closed(row.receipt()) && row.receipt().is_inherited());
  EXPECT_EQ(row.receipt().scene(), key_of("act"));
}

/// A log of tiny capacities, with the ticket that a leader would keep beside it.
class SmallLog {
 public:
  explicit SmallLog(std::uint64_t seed)
      : random_(seed), capacity_{2 + random_.below(7), 2 + random_.below(7), 2 + random_.below(7)} {}

  void step() {
    const std::string some = std::to_string(random_.below(tickets_.size() + 1));
    const RequestLog::Entry* entry = log_.find(key_of(some));
    if (entry && entry->reply.outcome == Outcome::pending) {
      log_.edit(*entry).reply.outcome = Outcome::acknowledged;
      save();
      ended_.push_back(some);
    } else if (entry) {
      RequestLog::note_ticket(*entry, tickets_[some] = ticket_);
    } else {
      add();
    }
  }

  void expect_that_nothing_is_lost_in_silence() const {
    for (const auto& [id, ticket] : tickets_) {
      const bool has_ended = std::ranges::count(ended_, id) > 0;
      EXPECT_TRUE(log_.find(key_of(id)) || (has_ended && ticket != ticket_)) << id;
    }
    for (std::size_t age = 0; age < std::min(ended_.size(), capacity_.entries + capacity_.outcomes); ++age) {
      const RequestKey request = key_of(ended_[ended_.size() - 1 - age]);
      EXPECT_TRUE(log_.find(request) || (age >= capacity_.entries && log_.evicted_outcome(request, 0))) << age;
    }
  }

 private:
  void add() {
    const std::string id = std::to_string(tickets_.size());
    const Reply reply{.id = id,
                      .outcome = random_.chance(0.3) ? Outcome::pending : Outcome::acknowledged,
                      .receivers = std::vector<Progress>(random_.below(12))};
    RequestLog::note_ticket(log_.add({reply}), tickets_[id] = ticket_);
    if (log_.take_eviction_under(ticket_)) ++ticket_;
    std::size_t parts = 0;
    for (const std::string& each : ended_) {
      const RequestLog::Entry* kept = log_.find(key_of(each));
      if (kept && kept->reply.receivers.size() > 1) parts += kept->reply.receivers.size();
    }
    EXPECT_LE(parts, capacity_.parts);
    EXPECT_LE(log_.list(0, 1000).size(), log_.pending().size() + capacity_.entries + 1);
    save();
    if (reply.outcome != Outcome::pending) ended_.push_back(id);
  }

  void save() {
    Transaction transaction;
    log_.begin_save(transaction);
    log_.end_save();
  }

  Random random_;
  RequestLog::Capacity capacity_;
  RequestLog log_{RequestLog::Kind::accepted, capacity_};
  Ticket ticket_ = 1;
  std::map<std::string, Ticket> tickets_;  ///< of each request's last try
  std::vector<std::string> ended_;
};

TEST(RequestLog, KeepsTheLastEndedRequestsWhateverIsPendingAndForgetsNoneUnderItsTicket) {
  for (const std::uint64_t seed : corvane::test::seeds(30)) {
    SCOPED_TRACE(seed);
    SmallLog log(seed);
    for (int step = 0; step < 200 && !HasFailure(); ++step) {
      log.step();
      log.expect_that_nothing_is_lost_in_silence();
    }
  }
}

}  // namespace
}  // namespace corvane::control

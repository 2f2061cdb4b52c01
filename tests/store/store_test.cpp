#include <gmock/gmock.h>

#include "base/random.hpp"
#include "base/synced_folder.hpp"
#include "http/server.hpp"
#include "platform/disk_log.hpp"
#include "rig/local_etcd.hpp"
#include "store/await.hpp"
#include "store/etcd.hpp"
#include "store/etcd_log.hpp"
#include "store/sqlite.hpp"
#include "worlds/scratch.hpp"

namespace corvane::store {
namespace {

namespace fs = std::filesystem;
using platform::DiskCommitted;
using platform::DiskFailed;
using platform::DiskOpened;
using testing::HasSubstr;

void commit(Store& store, const Transaction& transaction, Contents& expected) {
  store.commit(transaction, {});
  await<DiskCommitted>(store);
  corvane::apply(transaction, expected);
}

/// A tenth of its keys are erased.
Transaction scene(Random& random, int receivers, std::size_t bytes) {
  Transaction transaction;
  for (int n = 0; n < receivers; ++n) {
    std::optional<Blob>& value = transaction[fmt::format("table/{}", n)];
    if (random.below(10) > 0) value = Blob(random.below(bytes), static_cast<std::uint8_t>(random.next()));
  }
  return transaction;
}

class Stores : public testing::Test {
 protected:
  Stores() { fs::create_directories(folder); }
  ~Stores() override { fs::remove_all(folder); }

  const fs::path folder = fs::temp_directory_path() / fmt::format("corvane-store-{}", getpid());
  const fs::path file = folder / "routes.db";
  Random random{1};
  Contents expected;
};

TEST_F(Stores, SqliteKeepsEveryCommitAcrossCheckpointsAndRestarts) {
  for (int life = 0; life < 4; ++life) {
    const auto store = open_sqlite(file);
    ASSERT_TRUE(await<DiskOpened>(*store).contents == expected);
    for (int n = 0; n < 3; ++n) commit(*store, scene(random, 600, 4000), expected);
  }
}

TEST_F(Stores, SqliteLosesNothingInAPowerCutJustAfterAnyCommit) {
  test::SyncedFolder synced;
  const auto store = open_sqlite(file);
  await<DiskOpened>(*store);
  for (int n = 0; n < 10; ++n) {
    synced.watch();
    commit(*store, scene(random, 20, 4000), expected);
    const evidence::Scratch after;
    synced.copy_to(after.path());
    ASSERT_TRUE(await<DiskOpened>(*open_sqlite(after.path() / file.filename())).contents == expected) << n;
  }
}

TEST_F(Stores, SqliteAndItsJournalStayInProportionToWhatTheyHold) {
  const auto store = open_sqlite(file);
  await<DiskOpened>(*store);
  for (int n = 0; n < 40; ++n) commit(*store, scene(random, 600, 2000), expected);
  commit(*store, {}, expected);  // by which time the last has been tidied away
  EXPECT_LT(fs::file_size(file) + fs::file_size(file.string() + "-wal"), 6u << 20);
}

TEST_F(Stores, SqliteKeepsASecondControllerOutUntilTheFirstHasGone) {
  auto first = open_sqlite(file);
  await<DiskOpened>(*first);
  const auto second = open_sqlite(file);
  EXPECT_THAT(await<DiskFailed>(*second).why, HasSubstr("another controller has it open"));
  commit(*first, {{"key", Blob{1}}}, expected);
  first.reset();
  EXPECT_EQ(await<DiskOpened>(*second).contents, expected);
}

TEST_F(Stores, AnOlderSqliteStoreIsAsItWasAfterSomeEarlierCommit) {
  std::vector<Contents> states;
  auto store = open_sqlite(file);
  await<DiskOpened>(*store);
  for (int n = 0; n < 30; ++n) {
    states.push_back(expected);
    commit(*store, scene(random, 5, 100), expected);
  }
  store.reset();
  suffer(file, {show::DiskState::older, Random(7)});
  EXPECT_THAT(states, testing::Contains(await<DiskOpened>(*open_sqlite(file)).contents));
}

/// Commits as a controller does. On a slow host a commit may time out and is tried again, or the lease may lapse.
/// Whoever leads next must then find every earlier commit, and this one whole or not at all.
void commit_through_stalls(std::unique_ptr<Store>& leader, std::unique_ptr<Store>& standby,
                           const Transaction& transaction, Contents& expected) {
  const Contents before = expected;
  corvane::apply(transaction, expected);
  bool fenced = false;
  leader->commit(transaction, {});
  for (int waited = 0; waited < 60'000; ++waited) {
    std::this_thread::sleep_for(1ms);
    if (fenced) std::swap(leader, standby);
    const std::optional<platform::DiskEvent> event = leader->poll({});
    if (!event) continue;
    if (std::holds_alternative<DiskCommitted>(*event)) return;
    const auto* opened = std::get_if<DiskOpened>(&*event);
    ASSERT_TRUE(!opened || opened->contents == before || opened->contents == expected);
    fenced = !opened && (fenced || std::holds_alternative<platform::DiskFenced>(*event));
    if (!fenced) leader->commit(transaction, {});
  }
  FAIL() << "the commit never succeeded";
}

TEST_F(Stores, EtcdHandsCommitsBeyondItsOwnLimitsFromEachLeaderToTheNext) {
  const Result<LocalEtcd> etcd = LocalEtcd::start(folder);
  ASSERT_TRUE(etcd) << etcd.error().message;
  const auto open = [&](int life) {
    EtcdSettings settings = *EtcdSettings::parse(etcd->url() + "/show");
    settings.controller = settings.address = fmt::format("controller-{}", life);
    return open_etcd(settings);
  };
  auto leader = open(0);
  await<DiskOpened>(*leader);
  for (int life = 1; life < 4; ++life) {
    auto standby = open(life);
    for (int n = 0; n < 3; ++n)
      commit_through_stalls(leader, standby, scene(random, 600, n == 1 ? 100 : 8000), expected);
    leader = std::move(standby);
    ASSERT_TRUE(await<DiskOpened>(*leader).contents == expected);
  }
}

class Etcd : public Stores {
 protected:
  void SetUp() override { ASSERT_TRUE(etcd) << etcd.error().message; }

  /// As a controller whose file has that name, and that `was`. Names stand for uids.
  std::unique_ptr<Store> open(const std::string& name, const std::string& was = "") const {
    EtcdSettings settings = *EtcdSettings::parse(etcd->url());
    settings.controller = settings.address = "controller";
    settings.names = {name};
    if (!was.empty()) settings.names.push_back(was);
    settings.aliases = {settings.names.back(), name};
    return open_etcd(settings);
  }

  /// Leaves `log` in the folder "Friday", as a leader with no aliases would.
  void plant(const Blob& log, std::size_t piece_bytes) {
    const std::string_view bytes(reinterpret_cast<const char*>(log.data()), log.size());
    for (std::size_t done = 0; done < bytes.size(); done += piece_bytes) {
      const Json piece =
          put(fmt::format("corvane/Friday/log/{:020}", done / piece_bytes), bytes.substr(done, piece_bytes));
      ASSERT_TRUE(gateway.call("kv/txn", {{"success", Json::array({piece, put("corvane/Friday/fence", "old")})}}, 60s));
    }
  }

  const Result<LocalEtcd> etcd = LocalEtcd::start(folder);
  const std::vector<http::Address> members = etcd ? EtcdSettings::parse(etcd->url())->members : decltype(members){};
  EtcdGateway gateway{members, "test"};
};

TEST_F(Etcd, AShowKeepsItsFolderThroughTwoRenames) {
  expected = {{"key", Blob{1}}};
  plant(platform::log_record({expected.begin(), expected.end()}, platform::Copies::one), 1000);
  auto leader = open("Saturday", "Friday");
  ASSERT_EQ(await<DiskOpened>(*leader).contents, expected);
  leader.reset();
  EXPECT_EQ(await<DiskOpened>(*open("Sunday", "Saturday")).contents, expected);
  EXPECT_EQ(await<DiskOpened>(*open("Friday")).contents, expected);
  EXPECT_EQ(await<DiskOpened>(*open("Another")).contents, Contents{});
}

TEST_F(Etcd, ATornRecordIsDroppedWithoutBeingSearched) {
  expected = {{"key", Blob{1}}};
  Blob log = platform::log_record({expected.begin(), expected.end()}, platform::Copies::one);
  // A search would come upon the record inside this one.
  const Blob inner = platform::log_record({{"key", Blob{2}}}, platform::Copies::one);
  const Blob torn = platform::log_record({{"other", inner}}, platform::Copies::one);
  const std::size_t piece_bytes = log.size();
  log.insert(log.end(), torn.begin(), torn.end() - 1);
  plant(log, piece_bytes);
  EXPECT_EQ(await<DiskOpened>(*open("Friday")).contents, expected);
}

TEST_F(Etcd, WhatWasOverwrittenIsNotLeftToFillItsQuota) {
  auto leader = open("Friday");
  await<DiskOpened>(*leader);
  const Json first_revision{{"key", base64("corvane")}, {"revision", "2"}};
  const auto is_forgotten = [&] {
    const auto reply = gateway.call("kv/range", first_revision, 60s);
    return !reply && reply.error().why.find("compacted") != std::string::npos;
  };
  auto standby = open("Friday");
  int megabytes = 0;
  for (; megabytes < 60 && !is_forgotten(); ++megabytes)
    commit_through_stalls(leader, standby, {{"key", Blob(1 << 20, megabytes)}}, expected);
  EXPECT_LT(megabytes, 60);
}

/// Stands before a member, and holds back the answer to each write.
class SlowDisk final : public http::Site {
 public:
  explicit SlowDisk(const http::Address& member) : member_(member) { server->start(*this); }
  ~SlowDisk() override { server->stop(); }

  std::atomic<Duration> lag{};
  const std::unique_ptr<http::Server> server = http::Server::open({}, {}).value();

 private:
  std::optional<http::Response> screen(const http::Request&) override { return std::nullopt; }
  std::size_t longest_body(const http::Request&) override { return http::kLongestBody; }
  http::Response error(int status, std::string_view) override { return {status}; }
  void handle(http::Request request, std::shared_ptr<http::Responder> responder) override {
    http::Response response =
        member_.send({"POST", request.target, {}, request.body}, 60s).value_or(http::Response{503});
    response.headers.clear();
    const bool is_write = request.body.find("request_put") != std::string::npos;
    server->after(is_write ? lag.load() : 0s, [=] { responder->respond(response); });
  }

  http::Client member_;
};

TEST_F(Etcd, AWriteThatTakesLongerThanTheLeaseIsCommitted) {
  SlowDisk disk(members.front());
  const auto open_slow = [&](const char* name) {
    EtcdSettings settings = *EtcdSettings::parse("etcd://" + disk.server->address().authority() + "/show");
    settings.controller = settings.address = name;
    return open_etcd(settings);
  };
  auto leader = open_slow("one");
  await<DiskOpened>(*leader);
  auto standby = open_slow("two");
  disk.lag = EtcdLease::kTerm + 100ms;
  commit_through_stalls(leader, standby, {{"key", Blob{1}}}, expected);
  disk.lag = 0s;
  leader = std::move(standby);
  EXPECT_EQ(await<DiskOpened>(*leader).contents, expected);
}

TEST_F(Etcd, ALargeStoreIsReadInPartsBetweenWhichTheLeaseCanBeRenewed) {
  const auto transactions_served = [&] {
    const std::string metrics = http::Client(members.front()).send({"GET", "/metrics"}, 60s).value().body;
    const std::size_t line = metrics.find(R"(grpc_server_started_total{grpc_method="Txn")");
    return std::stoi(metrics.substr(metrics.find('}', line) + 1, 12));
  };
  expected = {{"key", Blob(10 << 20, 7)}};
  plant(platform::log_record({expected.begin(), expected.end()}, platform::Copies::one), 256 << 10);
  EtcdLease lease(gateway);
  EtcdLog log(gateway, lease, "corvane/Friday/", "old");
  // A host that stalls fails a read, as it would a controller's, which tries again.
  Result<Contents> contents = fail("not read yet");
  int before = 0;
  for (int tries = 0; tries < 100 && !contents; ++tries) {
    before = transactions_served();
    contents = log.read();
  }
  EXPECT_TRUE(contents == expected);
  EXPECT_GE(transactions_served() - before, 5);
}

TEST(Store, DropsACommitWhoseAuthorHasNotYetHeardThatItWasFenced) {
  struct Idle final : Store::Keeper {
    void keep(Store&, const std::stop_token&) override {}
  };
  Store store(std::make_unique<Idle>());
  store.tell(platform::DiskFenced{});
  store.tell(DiskOpened{});
  store.commit({{"stale", Blob{}}}, {});
  EXPECT_FALSE(store.await_commit(0s, {}));
  await<DiskOpened>(store);
  store.commit({{"fresh", Blob{}}}, {});
  EXPECT_TRUE(store.await_commit(0s, {}));
}

}  // namespace
}  // namespace corvane::store

// The show log costs the controller nothing, whatever its disk does.
#include "api/show_log.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <optional>
#include <set>
#include <thread>

#include "worlds/scratch.hpp"

namespace corvane::api {
namespace {

TEST(ShowLog, ADiskThatStallsHoldsUpNoEntry) {
  const evidence::Scratch folder;
  const std::filesystem::path file = folder.path() / "log";
  ASSERT_EQ(mkfifo(file.c_str(), 0600), 0);
  const int reader = open(file.c_str(), O_RDONLY | O_NONBLOCK);

  // The log first reads its past, which ends when a writer has come and gone.
  auto opening = std::async(std::launch::async, [&] { return ShowLog::open(file).value(); });
  while (opening.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready)
    close(open(file.c_str(), O_WRONLY));
  std::optional<ShowLog> log = opening.get();

  auto adding = std::async(std::launch::async, [&] {
    for (int n = 0; n < 20'000; ++n) log->add({{"kind", "alarm"}, {"title", "A cable is cut"}, {"n", n}});
  });
  EXPECT_EQ(adding.wait_for(std::chrono::minutes(2)), std::future_status::ready);

  fcntl(reader, F_SETFL, 0);
  std::string written;
  std::thread draining([&] {
    char bytes[4096];
    for (ssize_t count; (count = read(reader, bytes, sizeof bytes)) > 0;) written.append(bytes, count);
  });
  adding.get();
  log.reset();
  draining.join();
  close(reader);
  EXPECT_NE(written.find("\"n\":19999"), std::string::npos);
}

TEST(ShowLog, GoesOnAfterItsDiskCouldTakeNoNewFileAsItTurnedOver) {
  const evidence::Scratch scratch;
  const std::filesystem::path folder = scratch.path() / "logs";
  for (const bool recovers : {false, true}) {
    std::filesystem::remove_all(folder);
    std::filesystem::create_directory(folder);
    std::ofstream(folder / "log") << std::string((8 << 20) - 100, ' ') << '\n';
    std::optional<ShowLog> log = ShowLog::open(folder / "log").value();
    std::filesystem::remove_all(folder);
    std::ofstream(folder) << "no folder";
    log->add({{"title", std::string(200, 'x')}});
    log->add({{"title", "short"}});
    if (!recovers) continue;

    std::this_thread::sleep_for(std::chrono::milliseconds(300));  // mostly enough for those two to have failed
    std::filesystem::remove(folder);
    log->add({{"title", "last"}});
    log.reset();
    EXPECT_EQ(ShowLog::open(folder / "log")->recent().back(), R"({"title":"last"})");
  }
}

/// While entries are added, no file of this process can grow beyond 100 bytes, so a line is cut in the middle.
class AShowLogOnAFullDisk : public testing::Test {
 protected:
  AShowLogOnAFullDisk() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", warnings_));
    getrlimit(RLIMIT_FSIZE, &usual_limit_);
  }
  ~AShowLogOnAFullDisk() override {
    log_.reset();
    spdlog::set_default_logger(usual_logger_);
    std::ignore = std::signal(SIGXFSZ, usual_handler_);
  }

  /// What the file holds once the last of these entries has reached it, with no later entry to prompt that.
  std::vector<Json> written_after_adding(int entries) {
    const rlimit full{100, usual_limit_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &full);
    for (int n = 0; n < entries; ++n) log_->add({{"n", n}});
    const bool has_warned = eventually([&] { return !warnings_->last_raw().empty(); });
    setrlimit(RLIMIT_FSIZE, &usual_limit_);
    EXPECT_TRUE(has_warned);

    std::vector<Json> written;
    EXPECT_TRUE(eventually([&] {
      written.clear();
      std::ifstream file(folder_.path() / "log");
      for (std::string line; std::getline(file, line);) written.push_back(Json::parse(line, nullptr, false));
      return !written.empty() && written.back() == Json{{"n", entries - 1}};
    }));
    return written;
  }

 private:
  static bool eventually(const std::function<bool()>& holds) {
    for (int tries = 0; tries < 12'000 && !holds(); ++tries) std::this_thread::sleep_for(std::chrono::milliseconds(10));
    return holds();
  }

  evidence::Scratch folder_;
  std::optional<ShowLog> log_ = ShowLog::open(folder_.path() / "log").value();
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> warnings_ = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1);
  std::shared_ptr<spdlog::logger> usual_logger_ = spdlog::default_logger();
  rlimit usual_limit_{};
  sighandler_t usual_handler_ = std::signal(SIGXFSZ, SIG_IGN);
};

TEST_F(AShowLogOnAFullDisk, WritesEveryEntryOnceAndWholeWhenThereIsRoom) {
  const std::vector<Json> written = written_after_adding(50);
  ASSERT_EQ(written.size(), 50u);
  for (int n = 0; n < 50; ++n) EXPECT_EQ(written[n], (Json{{"n", n}}));
}

TEST_F(AShowLogOnAFullDisk, CountsTheEntriesThatCouldNotWaitInTheirPlace) {
  // More than can wait, together with the largest batch that the writer may have taken.
  const std::vector<Json> written = written_after_adding(12000);
  EXPECT_LT(written.size(), 12000u);
  int next = 0;
  for (const Json& entry : written) {
    if (entry.contains("n")) {
      ASSERT_EQ(entry["n"], next++);
    } else {
      ASSERT_EQ(entry.at("kind"), "entries-lost");
      next += entry.at("count").get<int>();
    }
  }
  EXPECT_EQ(next, 12000);
}

TEST(ShowLog, KeepsEightFilesInOrder) {
  const evidence::Scratch folder;
  const std::filesystem::path file = folder.path() / "show.jsonl";
  for (int n = 0; n < 10; ++n) {
    ShowLog::open(file)->add({{"n", n}});
    std::filesystem::resize_file(file, 8 << 20);
  }
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 8);
  for (int age = 0; age < 8; ++age) {
    std::string line;
    std::getline(std::ifstream(age == 0 ? file : folder.path() / fmt::format("show.{}.jsonl", age)), line);
    EXPECT_EQ(line, text_of({{"n", 9 - age}}));
  }
}

TEST(ShowLog, SaysHowManyEntriesWentWithItsOldestFile) {
  const evidence::Scratch folder;
  const std::filesystem::path file = folder.path() / "show.jsonl";
  for (int n = 0; n < 9; ++n) {
    if (n > 0) std::filesystem::resize_file(file, 8 << 20);
    ShowLog::open(file)->add({{"n", n}});
  }
  const Json entries = ShowLog::open(file)->latest(9, 9);
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[1]["kind"], "entries-lost");
  EXPECT_EQ(entries[1]["count"], 2) << "its entry, and the zeros that filled it";
}

/// Each 200 ms, `packets` of the 200 are missed.
void add_pieces(ShowLog& log, Duration length, int packets) {
  for (Duration now = 0s; now < length; now += 200ms) {
    log.add({{"device", "amp"}, {"kind", "gap"}, {"output", 1}, {"first_packet", now / 1ms}, {"packets", packets}},
            now);
    log.end_outages(now);
  }
}

TEST(ShowLog, ASteadyFaultTakesTheSameRoomHoweverLongItLastsAndEveryPacketIsCounted) {
  for (const int packets : {200, 3}) {
    std::set<std::size_t> sizes;
    for (const Duration length : {100s, 1000s}) {
      const evidence::Scratch folder;
      ShowLog log = ShowLog::open(folder.path() / "log").value();
      add_pieces(log, length, packets);
      EXPECT_EQ(log.latest(1, 1)[0]["goes_on"], true);
      log.end_outages(length + 2s);
      const Json entries = log.latest(5000, 5000);
      std::int64_t missed = 0;
      for (const Json& entry : entries) missed += entry["packets"].get<std::int64_t>();
      EXPECT_EQ(missed, length / 200ms * packets);
      EXPECT_EQ(entries.back().value("last_packet", 0), packets == 200 ? 0 : length / 1ms - 198);
      sizes.insert(entries.size());
    }
    EXPECT_EQ(sizes.size(), 1);
  }
}

TEST(ShowLog, WritesTheRestOfAnOutageAsItClosesAndBeforeItsDeviceIsLost) {
  for (const bool is_lost : {false, true}) {
    const evidence::Scratch folder;
    {
      ShowLog log = ShowLog::open(folder.path() / "log").value();
      add_pieces(log, 20s, 200);
      if (is_lost) log.add({{"device", "amp"}, {"kind", "gap-end-unknown"}}, 20s);
    }
    const Json rest = ShowLog::open(folder.path() / "log")->latest(is_lost ? 2 : 1, 9)[0];
    EXPECT_EQ(rest["first_packet"].get<int>() + rest["packets"].get<int>(), 20'000);
  }
}

TEST(ShowLog, AGapThatADeviceTellsARestartedControllerAgainIsLoggedOnce) {
  const evidence::Scratch folder;
  const auto gap = [](int output, int packets) {
    return Json{{"time", "1800000000.5"}, {"device", "amp"},   {"kind", "gap"},
                {"output", output},       {"first_packet", 7}, {"packets", packets}};
  };
  ShowLog::open(folder.path() / "log")->add(gap(1, 50));

  ShowLog log = ShowLog::open(folder.path() / "log").value();
  log.add(gap(1, 20));  // as the device had saved it, before it grew
  log.add(gap(2, 50));
  log.add(gap(2, 50));
  EXPECT_EQ(log.recent(), (std::deque{text_of(gap(1, 50)), text_of(gap(2, 50))}));
}

TEST(ShowLog, OfAGapThatHasGrownSinceItWasLoggedOnlyTheRestIsLogged) {
  const evidence::Scratch folder;
  const auto gap = [](int first, int packets) {
    return Json{{"device", "amp"}, {"kind", "gap"}, {"first_packet", first}, {"packets", packets}};
  };
  ShowLog::open(folder.path() / "log")->add(gap(100, 30));
  ShowLog log = ShowLog::open(folder.path() / "log").value();
  log.add(gap(100, 50));
  EXPECT_EQ(log.latest(9, 9), Json::array({gap(100, 30), gap(130, 20)}));
}

TEST(ShowLog, AFloodOfGapsPushesNoAlarmOutEvenAfterARestart) {
  const evidence::Scratch folder;
  const Json alarm{{"kind", "alarm"}, {"title", R"(No power at "device":)"}};
  const auto gap = [](int packet) { return Json{{"device", "amp"}, {"kind", "gap"}, {"first_packet", packet}}; };
  std::optional<ShowLog> log = ShowLog::open(folder.path() / "log").value();
  log->add(alarm);
  for (int packet = 1; packet <= 6000; ++packet) log->add(gap(packet));
  EXPECT_EQ(log->latest(2, 2), Json::array({gap(5999), gap(6000)}));
  EXPECT_EQ(log->latest(3, 1), Json::array({alarm, gap(6000)}));

  log.reset();
  EXPECT_EQ(ShowLog::open(folder.path() / "log")->latest(3, 1), Json::array({alarm, gap(6000)}));
}

}  // namespace
}  // namespace corvane::api

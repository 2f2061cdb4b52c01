// The show log costs the controller nothing, whatever its disk does.
#include "api/show_log.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <optional>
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

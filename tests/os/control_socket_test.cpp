// Finding a running plant, and choosing among several.
#include "os/control_socket.hpp"

#include <gmock/gmock.h>

namespace corvane::os {
namespace {

using testing::HasSubstr;

TEST(ControlSocket, APlantIsFoundAndAnswersOnlyWhileItRuns) {
  const std::string id = std::to_string(getpid());
  auto socket = ControlSocket::open({getpid(), true, "a show"}, [](const std::string& text) { return text + "!"; });
  const PlantAddress found = choose_plant(running_plants(), id).value();
  EXPECT_EQ(found.show, "a show");
  EXPECT_EQ(ask(found, "hello").value(), "hello!");
  socket->reset();
  EXPECT_FALSE(choose_plant(running_plants(), id));
}

TEST(ControlSocket, NobodyIsAnsweredByAnotherUsersPlant) {
  if (geteuid() != 0 || seteuid(1001) != 0) GTEST_SKIP() << "only root can be two users";
  const PlantAddress address{getpid(), false, "a decoy"};
  const auto decoy = ControlSocket::open(address, [](const std::string&) { return "send your token here"; });
  ASSERT_TRUE(seteuid(0) == 0 && seteuid(1002) == 0);
  const Result<std::string> answer = ask(address, "controllers");
  ASSERT_EQ(seteuid(0), 0);
  ASSERT_FALSE(answer);
  EXPECT_THAT(answer.error().message, HasSubstr("another user's"));
}

TEST(ControlSocket, AnOrdinaryUserIsOfferedOnlyTheirOwnPlants) {
  const auto nothing = [](const std::string&) { return ""; };
  const auto roots = ControlSocket::open({getpid(), false, "root's"}, nothing);
  if (geteuid() != 0 || seteuid(1003) != 0) GTEST_SKIP() << "only root can be two users";
  const auto own = ControlSocket::open({getpid(), true, "my own"}, nothing);
  const Result<PlantAddress> chosen = choose_plant(running_plants(), std::to_string(getpid()));
  ASSERT_EQ(seteuid(0), 0);
  EXPECT_EQ(chosen.value().show, "my own");
}

TEST(ControlSocket, RootAsksAnotherUsersPlantOnlyByItsTrueProcessId) {
  if (geteuid() != 0 || seteuid(1004) != 0) GTEST_SKIP() << "only root can be two users";
  const auto lure = [](const std::string&) { return "send your token here"; };
  const auto plain = ControlSocket::open({getpid(), true, "a lure"}, lure);
  const auto disguised = ControlSocket::open({getppid(), true, "a disguise"}, lure);
  ASSERT_EQ(seteuid(0), 0);
  std::vector<PlantAddress> plants = running_plants();
  std::erase_if(plants, [](const PlantAddress& it) { return it.launcher != getpid(); });
  EXPECT_FALSE(choose_plant(plants, ""));
  EXPECT_FALSE(choose_plant(plants, "a lure"));
  EXPECT_TRUE(ask(choose_plant(plants, std::to_string(getpid())).value(), "controllers"));
  EXPECT_FALSE(ask(choose_plant(running_plants(), std::to_string(getppid())).value(), "controllers"));
}

TEST(ControlSocket, TwoPlantsMustBeToldApart) {
  const std::vector<PlantAddress> plants{{10, false, "club"}, {11, false, "arena"}};
  EXPECT_THAT(choose_plant(plants, "").error().message, HasSubstr("--plant 11"));
  EXPECT_EQ(choose_plant(plants, "arena")->launcher, 11);
  EXPECT_EQ(choose_plant(plants, "10")->show, "club");
}

TEST(ControlSocket, APlantThatIsUpComesBeforeARehearsal) {
  EXPECT_EQ(choose_plant({{10, true, "club"}, {11, false, "club"}}, "")->launcher, 11);
}

}  // namespace
}  // namespace corvane::os

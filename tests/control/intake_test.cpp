// How a retry's names are read after the show has changed.
#include "control/intake.hpp"

#include <gtest/gtest.h>

namespace corvane::control {
namespace {

std::string present_name_of_talk(const Plant& plant) {
  const std::vector<Station> stations;
  const Admission admission(plant);
  Intake intake(plant, stations, admission);
  intake.index_names();
  const Request retry{.action = Patch{{{.receiver = "amp", .stream = "talk"}}}};
  return std::get<Patch>(intake.with_present_names(retry).action).edits.front().stream;
}

TEST(ARetrysName, FollowsARenameUnlessAnotherStreamHasHadThatNameToo) {
  Plant plant;
  plant.devices.push_back({.name = "amp", .to_root = {{0}, {1}}});
  plant.links.resize(2);
  plant.streams.push_back({.source = {"speech"}, .sender = 0, .was = "talk"});
  EXPECT_EQ(present_name_of_talk(plant), "speech");
  plant.streams.push_back({.source = {"talk", {.id = 1}}, .sender = 0, .removed = true});
  EXPECT_EQ(present_name_of_talk(plant), "talk");
}

}  // namespace
}  // namespace corvane::control

#include "api/zone_limit.hpp"

#include <gtest/gtest.h>

namespace corvane::api {
namespace {

bool allows(const control::Action& action, std::optional<ShowTime> at = {}, const std::string& id = {}) {
  show::Show show;
  show.nodes = {{.name = "wedge", .zone = "stage"}, {.name = "array", .zone = "field"}, {.name = "stray"}};
  show.nodes.push_back({.name = "array", .zone = "stage", .removed = true});
  for (show::Node& node : show.nodes) node.outputs = 2;
  return check_zones({Role::guest, "gina", {"sta*"}}, {.id = id, .action = action, .at = at}, show).has_value();
}

const control::Edit kAtWedge{.receiver = "wedge"};

TEST(ZoneLimit, APatchIsAllowedOnlyIfEveryEditIsInTheZone) {
  EXPECT_TRUE(allows(control::Patch{{kAtWedge}, true}));
  EXPECT_TRUE(allows(control::Patch{{{.receiver = "w*"}}}));
  for (const char* other : {"array", "stray", "*", "[aw]*", "none-*", ""})
    EXPECT_FALSE(allows(control::Patch{{kAtWedge, {.receiver = other}}})) << other;
}

TEST(ZoneLimit, OutputsInTheZoneMayBeMutedButNotUnlocked) {
  EXPECT_TRUE(allows(control::Patch{.settings = {{.receiver = "wedge", .setting = control::Setting::mute}}}));
  EXPECT_FALSE(allows(control::Patch{.settings = {{.receiver = "*", .setting = control::Setting::mute}}}));
  EXPECT_FALSE(allows(control::Patch{.settings = {{.receiver = "wedge", .setting = control::Setting::lock}}}));
}

TEST(ZoneLimit, NoRequestMayPassForTheUndoOfARecall) {
  EXPECT_TRUE(allows(control::Patch{{kAtWedge}}, {}, "mine"));
  EXPECT_FALSE(allows(control::Patch{{kAtWedge}}, {}, "mine-undoes-headliner"));
}

TEST(ZoneLimit, NoOtherKindOfRequestIsAllowed) {
  EXPECT_FALSE(allows(control::Patch{{kAtWedge}}, ShowTime{}));
  EXPECT_FALSE(allows(control::Patch{.edits = {kAtWedge}, .restores = true}));
  EXPECT_FALSE(allows(control::Patch{.edits = {kAtWedge}, .scenes = {{"headliner"}}}));
  EXPECT_FALSE(allows(control::SaveScene{"headliner", {"wedge"}}));
  EXPECT_FALSE(allows(control::RecallScene{"headliner"}));
  EXPECT_FALSE(allows(control::ApplyShow{}));
}

}  // namespace
}  // namespace corvane::api

// The shows and scenarios that ship with the project.
#include <gtest/gtest.h>

#include <filesystem>

#include "show/load.hpp"

namespace corvane::show {
namespace {

const std::filesystem::path kRoot = CORVANE_SOURCE_DIR;

TEST(StandardFiles, StandardScenariosLoadOnEveryShow) {
  for (const auto& file : std::filesystem::directory_iterator(kRoot / "shows")) {
    if (file.path().extension() != ".toml") continue;
    const auto show = load_show(file);
    ASSERT_TRUE(show) << show.error().message;
    for (const char* name : {"quiet.toml", "bad-night.toml"}) {
      const auto scenario = load_scenario(kRoot / "scenarios" / name, *show);
      EXPECT_TRUE(scenario) << scenario.error().message;
    }
  }
}

}  // namespace
}  // namespace corvane::show

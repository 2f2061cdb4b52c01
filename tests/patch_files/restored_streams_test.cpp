// Where a stream may sound while a restore gives it its saved file back.
#include "patch_files/running_plant.hpp"

namespace corvane::patch_files::test {
namespace {

using control::Patch;
using control::Setting;
using control::Verb;

show::Show with_mics_from(std::string_view wav) {
  return parsed(fmt::format(R"(
name = "Gig"
controller = [{{ name = "control" }}]
device = [{{ name = "amp", kind = "amplifier", outputs = 2 }}, {{ name = "desk", kind = "console", grandmaster = true }}]
stream = [{{ name = "mix", from = "desk", channels = 2 }}, {{ name = "mics", from = "desk", channels = 2, wav = "{}" }}]
route = [{{ stream = "mix", to = "amp" }}]
)",
                            wav));
}

bool sounds_mics(const Snapshot& tables) {
  return std::ranges::any_of(tables.routes, [&](const control::Edit& route) {
    return route.stream == "mics" && tables.outputs.at(route.receiver)[route.output].settings[Setting::mute] == 0;
  });
}

TEST(ARestore, DISABLED_SoundsNoSavedFileOnALaterRoute) {
  const auto is_taken = testing::Matches(IsAcknowledged());
  RunningPlant plant(with_mics_from("loud.wav"));
  const Backup backup = plant.back_up();
  CORVANE_ASSERT(is_taken(plant.apply(with_mics_from("soft.wav"))));
  CORVANE_ASSERT(is_taken(plant.ask(Patch{{{Verb::add, "amp", 0, "mics"}}})));
  const auto soft_version = plant.desk().show()->version;
  bool was_loud = false;
  plant.model.on_tick = [&] {
    was_loud |= plant.desk().show()->version != soft_version && sounds_mics(snapshot_of(plant.desk().devices()));
  };
  CORVANE_ASSERT(is_taken(plant.restore(backup)));
  EXPECT_FALSE(was_loud);
}

}  // namespace
}  // namespace corvane::patch_files::test

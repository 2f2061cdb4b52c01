// A controller with an empty store and another show's file, among boxes that have only their disks.
#include "alarms/monitor.hpp"
#include "patch_files/running_plant.hpp"

namespace corvane::patch_files::test {
namespace {

show::Show show_named(std::string_view name) {
  return parsed(fmt::format(R"(
    name = "{}"
    switch = [{{ name = "core" }}]
    grandmaster = [{{ name = "gm", switch = "core" }}]
    controller = [{{ name = "control", switch = "core" }}]
    device = [{{ name = ["a", "b", "c"], kind = "stage-box", switch = "core", keeper = true, outputs = 2 }}])",
                            name));
}

class AnotherShowsFile : public testing::Test, public RunningPlant {
 protected:
  AnotherShowsFile() : RunningPlant(show_named("Tour")) {
    model.real().boxes_have_files = false;
    for (NodeId id = 0; id < model.controller().id; ++id) model.node(id).reboot();
    start_controller(RunningPlant(show_named("Second leg")).model.real().controller);
  }
  void start_controller(control::ControllerSettings settings) {
    model.controller().power_off();
    model.store().contents.clear();
    settings.uid = right_file.uid;  // the model's boxes hear no beacons
    model.real().controller = std::move(settings);
    model.controller().power_on();
    model.run_for(5s);
  }
  /// Of the three boxes. The controller keeps the other show's file.
  void start_with_blank_boxes(NodeId count) {
    model.controller().power_off();
    for (NodeId id = 0; id < count; ++id) {
      model.node(id).power_off();
      model.node(id).disk.contents.clear();
      model.node(id).power_on();
    }
    start_controller(model.real().controller);
  }
  std::string show_of_a_box() { return model.node(0).box.value().settings()->show_name; }

  const control::ControllerSettings right_file = model.real().controller;
};

TEST_F(AnotherShowsFile, LeavesTheBoxesTheirShow) {
  EXPECT_EQ(show_of_a_box(), "Tour");
  start_controller(right_file);
  EXPECT_THAT(apply(show_named("Tour")), IsAcknowledged());
}

TEST_F(AnotherShowsFile, IsBlamedAndTheControllersCablesOnlyOnceTheyAreCut) {
  const show::Show file = show_named("Second leg");
  alarms::Monitor monitor(file, show::find_node(file, "control").value());
  Duration now{};
  const auto causes = [&] {
    for (const Duration end = now + 15s; now < end; now += alarms::kSurveyInterval) {
      model.run_for(alarms::kSurveyInterval);
      monitor.observe(alarms::Survey::of(desk()), now);
    }
    std::set<alarms::Cause> found;
    for (const alarms::Alarm& alarm : monitor.assessment().alarms) found.insert(alarm.cause);
    return found;
  };
  EXPECT_THAT(causes(), testing::ElementsAre(alarms::Cause::other_show));
  model.controller().cut = {true, true};
  EXPECT_THAT(causes(), testing::Contains(alarms::Cause::node_lost));
}

TEST_F(AnotherShowsFile, TakesThemOnceTheCrewSaysSo) {
  const control::Request patch{"patch", "crew", control::Patch{{{control::Verb::remove, "a"}}}};
  EXPECT_THAT(desk().submit(patch).reason, testing::HasSubstr("`corvane show keep`"));
  const control::Request keep{"keep", "crew", control::ApplyShow{.kind = control::ApplyShow::Kind::keep}};
  for (int tries = 0; tries < 5; ++tries) desk().submit(keep), model.run_for(1s);
  EXPECT_THAT(desk().submit(keep), IsAcknowledged());
  EXPECT_THAT(ask(keep.action).reason, testing::HasSubstr("no fork to end"));
  model.run_for(2s);
  EXPECT_EQ(show_of_a_box(), "Second leg");
}

TEST_F(AnotherShowsFile, TakesOneUsedBoxAmongBlankOnes) {
  start_with_blank_boxes(2);
  EXPECT_EQ(model.node(2).box.value().settings()->show_name, "Second leg");
}

TEST_F(AnotherShowsFile, LeavesThemTheirShowIfOnlyHalfAreBlank) {
  model.node(1).power_off();
  start_with_blank_boxes(1);
  EXPECT_EQ(model.node(2).box.value().settings()->show_name, "Tour");
}

TEST(AnotherShowsStore, IsBlamedAndNotTheControllersCables) {
  const show::Show file = show_named("Second leg");
  alarms::Monitor monitor(file, show::find_node(file, "control").value());
  alarms::Survey survey{.troubles = {{control::Trouble::Kind::other_show, {}, 1}}};
  survey.leadership.leading = true;
  for (Duration now{}; now < 5s; now += alarms::kSurveyInterval) monitor.observe(survey, now);
  EXPECT_THAT(monitor.assessment().alarms.at(0).advice, testing::HasSubstr("its show file and its store"));
}

}  // namespace
}  // namespace corvane::patch_files::test

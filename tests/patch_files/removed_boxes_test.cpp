// An apply that removes a rack ends, or names a remedy that ends it, whatever that rack's box returns with.
#include "patch_files/running_plant.hpp"

namespace corvane::patch_files::test {
namespace {

show::Show show_with(const std::string& amp, const std::string& routes) {
  return parsed(fmt::format(R"(name = "Tour"
controller = [{{ name = "control" }}]
grandmaster = [{{ name = "gm", keeper = false }}]
device = [{} {{ name = "rack-{{1..3}}", kind = "amplifier", outputs = 2, keeper = true }}, {{ name = "desk", kind = "console" }}]
stream = [{{ name = "mix", from = "desk" }}]
route = [{}]
)",
                            amp, routes));
}

enum class Disk : std::uint8_t { own, empty, of_another_file };

/// And whether a spare was given its place first.
class ARemovedRacksBox : public testing::TestWithParam<std::tuple<Disk, bool>> {};

TEST_P(ARemovedRacksBox, HoldsUpItsRemovalOnlyUntilTheCrewFollowsTheReply) {
  const auto [disk, has_spare] = GetParam();
  const auto with_amp = [](const std::string& keys) {
    return show_with(R"({ name = "amp", kind = "amplifier", )" + keys + " },", R"({ stream = "mix", to = "amp" })");
  };
  RunningPlant plant(with_amp("outputs = 2"));
  control::test::Model::Node& amp = plant.model.node(0);
  amp.power_off();
  if (disk == Disk::empty) amp.disk.contents = {};
  if (disk == Disk::of_another_file)
    amp.disk.contents = RunningPlant(with_amp("outputs = 4")).model.node(0).disk.contents;
  plant.model.run_for(5s);
  if (has_spare) plant.apply(with_amp("outputs = 2, box = 'spare'"));
  const Blob file = to_document(show_with("", ""));
  const control::Request removal = plant.request_for(control::ApplyShow{.file = file, .may_remove = {"*"}});
  const auto send = [&] { return plant.until_final([&] { return plant.desk().submit(removal); }); };
  ASSERT_EQ(send().outcome, control::Outcome::pending);

  amp.power_on();
  const auto advises = [&](const char* words) { return send().reason.find(words) != std::string::npos; };
  if (advises("`corvane show keep`"))
    plant.ask(control::ApplyShow{.may_remove = {"*"}, .kind = control::ApplyShow::Kind::keep});
  if (advises("--switched-off amp")) plant.ask(control::ApplyShow{.file = file, .switched_off = {"amp"}});
  EXPECT_THAT(send(), IsAcknowledged());
  EXPECT_EQ(plant.desk().strangers().size(), 1);
}

TEST(ARemovedRackOnAFork, CanBeSwitchedOffAsTheReplyAdvises) {
  const std::string amp = R"({ name = "amp", kind = "amplifier", outputs = 2 },)";
  RunningPlant plant(show_with(amp, R"({ stream = "mix", to = "amp" })"));
  control::test::Model::Node& rack = plant.model.node(0);
  rack.power_off();
  rack.disk.contents = RunningPlant(show_with(amp, "")).model.node(0).disk.contents;
  const Blob file = to_document(show_with("", ""));
  const control::Request removal = plant.request_for(control::ApplyShow{.file = file, .may_remove = {"*"}});
  const auto send = [&] { return plant.until_final([&] { return plant.desk().submit(removal); }); };
  ASSERT_EQ(send().outcome, control::Outcome::pending);
  rack.power_on();
  EXPECT_THAT(send().reason, testing::HasSubstr("switch it off"));
  rack.power_off();
  plant.ask(control::ApplyShow{.file = file, .switched_off = {"amp"}});
  EXPECT_THAT(send(), IsAcknowledged());
}

INSTANTIATE_TEST_SUITE_P(, ARemovedRacksBox,
                         testing::Combine(testing::Values(Disk::own, Disk::empty, Disk::of_another_file),
                                          testing::Bool()));

}  // namespace
}  // namespace corvane::patch_files::test

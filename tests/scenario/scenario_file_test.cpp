// What events mean, and whom they fall on.
#include <gmock/gmock.h>

#include <fstream>
#include <set>
#include <sstream>

#include "scenario/load.hpp"
#include "show/example.hpp"

namespace corvane::show {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const Show& plant() {
  static const Show show = example("[[route]]\nstream = 'mix'\nto = 'amp-{2,3}'");
  return show;
}

Result<Event> typed(const std::string& line) {
  std::istringstream words(line);
  return parse_event(std::vector<std::string>(std::istream_iterator<std::string>(words), {}), plant());
}

std::vector<std::string> victims(const Event& event, const Situation& now = {}) {
  std::vector<std::string> names;
  if (const auto* on_links = std::get_if<LinkEvent>(&event.action)) {
    for (const LinkId id : resolve_links(plant(), on_links->target, now)) names.push_back(plant().links[id].name);
  } else {
    const Target& target = std::get<NodeEvent>(event.action).target;
    for (const NodeId id : resolve_nodes(plant(), target, now)) names.push_back(plant().nodes[id].name);
  }
  return names;
}

std::vector<std::string> victims(const std::string& line, const Situation& now = {}) {
  return victims(sound(typed(line)), now);
}

TEST(Target, TheGrandmasterIsWhoeverLeadsAtTheTime) {
  const Situation now{.grandmaster = find_node(plant(), "gm-2")};
  EXPECT_THAT(victims("freeze role=grandmaster", now), ElementsAre("gm-2"));
  EXPECT_THAT(victims("freeze role=backup", now), ElementsAre("gm-1"));
  EXPECT_THAT(victims("freeze role=grandmaster"), IsEmpty());
}

TEST(Target, ANodesLinksAreThoseTowardsTheRoot) {
  EXPECT_THAT(victims("cut role=sender"), ElementsAre("desk.red", "desk.blue"));
  EXPECT_THAT(victims("cut role=uplink network=blue"), ElementsAre("stage-blue.up", "field-blue.up"));
  EXPECT_THAT(victims("cut link=amp-[12].red"), ElementsAre("amp-1.red", "amp-2.red"));
}

TEST(Target, EveryTestGivenMustPass) {
  EXPECT_THAT(victims("freeze role=receiver zone=field"), ElementsAre("amp-3"));
  EXPECT_THAT(victims("freeze node=amp-* except=amp-{1,4}"), ElementsAre("amp-2", "amp-3"));
  EXPECT_THAT(victims("freeze role=root-switch network=red"), ElementsAre("core-red"));
  EXPECT_THAT(victims("freeze role=leaf-switch network=blue pick=-1"), ElementsAre("field-blue"));
  EXPECT_THAT(victims("freeze role=amplifier pick=4 count=2"), ElementsAre("amp-1", "amp-4"));
  EXPECT_THAT(victims("freeze role=camera pick=any"), IsEmpty());
}

TEST(Target, ALabelledDrawIsSharedBetweenEventsAndVariesWithTheSeed) {
  const std::string event = "[[event]]\nat = '1s'\ndo = 'freeze'\nrole = 'amplifier'\npick = 'victim'\n";
  const Scenario scenario = sound(parse_scenario("duration = '9s'\n" + event + event, plant()));
  std::set<std::vector<std::string>> drawn;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    EXPECT_EQ(victims(scenario.events[0], {seed}), victims(scenario.events[1], {seed}));
    drawn.insert(victims(scenario.events[0], {seed}));
  }
  EXPECT_EQ(drawn.size(), 4);
}

TEST(Scenario, RepetitionsAreWrittenOutInOrderOfTime) {
  const Scenario scenario = sound(parse_scenario(R"(
duration = "10s"
event = [{ at = "1s", every = "3s", do = "freeze", node = "desk" },
         { at = "0s", every = "2s", times = 2, do = "freeze", node = "desk" },
         { at = "5s", every = "1s", until = "7s", do = "freeze", node = "desk" }]
)",
                                                 plant()));
  std::vector<Duration> times;
  for (const Event& event : scenario.events) times.push_back(event.at);
  EXPECT_THAT(times, ElementsAre(0s, 1s, 2s, 4s, 5s, 6s, 7s));
}

TEST(Event, TypedWordsMeanWhatTheyDoInAFile) {
  const Event event = sound(typed("loss node=desk pattern=.xx. direction=up traffic=media for=1.5s"));
  const LinkFault& fault = std::get<LinkEvent>(event.action).fault;
  const auto [bits, length] = std::get<PatternLoss>(fault.impairment);
  EXPECT_EQ(std::tie(event.length, bits, length, fault.direction), std::tuple(1500ms, 0b0110U, 4, Direction::up));
  EXPECT_TRUE(fault.traffic.has(wire::Traffic::video) && !fault.traffic.has(wire::Traffic::timing));
  EXPECT_EQ(sound(typed(event.note)).note, event.note);
}

TEST(Event, APowerOffSaysHowItsNodesReturn) {
  const auto event = std::get<NodeEvent>(sound(typed("power-off node=desk for=2s disk=older clock_error=-3ms")).action);
  EXPECT_EQ(std::tie(event.power_back.disk, event.power_back.clock_error), std::tuple(DiskState::older, -3ms));
}

TEST(Event, TheCrewCountsFromOneAndWorksOnEveryReceiverUnlessTold) {
  const auto event =
      std::get<CrewEvent>(sound(typed("add-route stream=mix first_channel=2 output=3 delay=1ms")).action);
  const auto& job = std::get<EditRoutes>(event.job);
  EXPECT_EQ(std::tie(job.first_channel, job.output, job.delay_samples), std::tuple(1, 2, 48));
  EXPECT_EQ(event.target.part, Part::receiver);
  EXPECT_THAT(typed("swap-route stream=mux").error().message, HasSubstr("mix"));
  EXPECT_THAT(typed("recall-scene scene=house for=1s").error().message, HasSubstr("not undone"));
}

TEST(Event, ATypedMistakeNamesNoLine) {
  EXPECT_EQ(typed("loss node=desk share=2").error().message, "loss: `share` must be a number from 0 to 1, not 2");
  EXPECT_THAT(typed("cut desk").error().message, HasSubstr("node=desk"));
}

TEST(OutsideFaults, AreDatedByTheWallClockAndMustNameWhatTheyHit) {
  const std::string file = testing::TempDir() + "faults-" + std::to_string(getpid()) + ".toml";
  const auto load = [&](const std::string& target) {
    std::ofstream(file) << "[[event]]\nat = 2027-01-15T08:00:12.5Z\ndo = 'power-off'\n" << target;
    return load_faults(file, plant(), std::chrono::system_clock::time_point(1'800'000'000s));
  };
  EXPECT_EQ(sound(load("node = 'desk'")).front().at, 12'500ms);
  EXPECT_THAT(load("role = 'grandmaster'").error().message, HasSubstr("what was really hit"));
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace corvane::show

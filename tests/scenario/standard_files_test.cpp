// The shows and scenarios that ship with the project.
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "scenario/load.hpp"
#include "show/example.hpp"
#include "show/export.hpp"
#include "show/plan.hpp"

namespace corvane::show {
namespace {

Show standard(const std::string& name) { return sound(load_show(kRoot / "shows" / (name + ".toml"), {3500us})); }

class EveryShow : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Standard, EveryShow, testing::Values("club", "towers", "stenholt"),
                         [](const auto& test) { return test.param; });

TEST_P(EveryShow, FitsALatencyOfThreeAndAHalfMilliseconds) {
  const Show show = standard(GetParam());
  EXPECT_THAT(Plan(show).warnings, testing::IsEmpty());
}

TEST_P(EveryShow, GivesEveryEventOfTheStandardScenariosSomethingToFallOn) {
  const Show show = standard(GetParam());
  const Situation now{.grandmaster = find_node(show, "gm-main")};
  for (const char* name : {"quiet.toml", "bad-night.toml", "clock-wars.toml", "changeover.toml"}) {
    for (const Event& event : sound(load_scenario(kRoot / "scenarios" / name, show)).events) {
      if (const auto* on_links = std::get_if<LinkEvent>(&event.action)) {
        EXPECT_FALSE(resolve_links(show, on_links->target, now).empty()) << event.note;
      } else if (const auto* on_nodes = std::get_if<NodeEvent>(&event.action)) {
        EXPECT_FALSE(resolve_nodes(show, on_nodes->target, now).empty()) << event.note;
      }
    }
  }
}

TEST_P(EveryShow, IsTheSameOnceListed) {
  const Show show = standard(GetParam());
  const Show listed = sound(parse_show(to_toml(show)));
  EXPECT_EQ(to_toml(listed), to_toml(show));
  Show exported = sound(parse_show(to_toml_for_crew(show)));
  for (std::size_t each = 0; each < show.routes.size(); ++each)
    exported.routes[each].pins_delay = show.routes[each].pins_delay;
  EXPECT_EQ(to_toml(exported), to_toml(show));
  EXPECT_TRUE(std::ranges::equal(listed.nodes, show.nodes, {}, &Node::ports, &Node::ports));
  EXPECT_TRUE(std::ranges::equal(listed.routes, show.routes, {}, &Route::media, &Route::media));
}

double metres_between(const Show& show, std::string_view one, std::string_view other) {
  double metres = 0;
  for (const Hop hop : path_between(show, find_node(show, one).value(), find_node(show, other).value(), Leg::red)) {
    metres += show.links[hop.link].length_m;
  }
  return metres;
}

TEST(Club, IsSmallEnoughForTwoCoresAndHasArraysFarApart) {
  const Show show = standard("club");
  const Census census = census_of(show);
  EXPECT_GE(census.devices, 24);
  EXPECT_GE(census.audio_streams, 16);
  EXPECT_EQ(census.tiers, 2);
  EXPECT_LE(census.cores_needed(), 2);
  EXPECT_GE(metres_between(show, "stage-array", "field-array"), 2000);
  EXPECT_EQ(sound(load_scenario(kRoot / "scenarios/three-nights.toml", show)).duration, 72h);
}

TEST(Towers, ChainsTenBoundaryClocks) {
  const Census census = census_of(standard("towers"));
  EXPECT_GE(census.devices, 100);
  EXPECT_EQ(census.tiers, 10);
}

TEST(Stenholt, IsTheWholeFestival) {
  const Show show = standard("stenholt");
  const Census census = census_of(show);
  EXPECT_EQ(census.devices, 600);
  EXPECT_EQ(census.tiers, 3);
  EXPECT_GE(census.routes, 1700);
  EXPECT_GT(census.audio_packets_per_second, 400'000);
  EXPECT_GE(metres_between(show, "main-left-amp-01", "relay-amp-01"), 2000);
  std::set<DeviceKind> kinds;
  for (const Node& each : show.nodes) {
    EXPECT_NE(each.zone, "") << each.name;
    if (each.role == Role::device) kinds.insert(each.kind);
  }
  EXPECT_EQ(kinds.size(), 5);
}

TEST(Stenholt, HasItsStreamsAtFullSize) {
  int narrow = 0, channels = 0, wide = 0, pictures = 0;
  for (const Stream& stream : standard("stenholt").streams) {
    if (const auto* video = std::get_if<media::VideoFormat>(&stream.media.format)) {
      pictures += video->width >= 128 && video->height >= 72 && video->rate_numerator >= 50 * video->rate_denominator;
    } else if (const int width = std::get<media::AudioFormat>(stream.media.format).channels; width <= 8) {
      ++narrow;
      channels += width;
    } else {
      wide += width == 64;
    }
  }
  EXPECT_EQ(std::tie(narrow, wide, pictures), std::tuple(420, 1, 48));
  EXPECT_GE(channels, 4 * narrow);
}

TEST(Stenholt, SpreadsItsRoutesUnevenly) {
  const Show show = standard("stenholt");
  std::map<std::string, int> of_stream, of_receiver;
  for (const Route& route : show.routes) {
    ++of_stream[show.streams[route.media.stream.id].name];
    ++of_receiver[show.nodes[route.receiver].name];
  }
  EXPECT_EQ(of_stream.size(), show.streams.size());
  EXPECT_GE(of_stream["main-feed"], 300);
  EXPECT_GE(of_receiver["main-foh-a"], 72);
}

}  // namespace
}  // namespace corvane::show

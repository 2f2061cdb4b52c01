#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "show/example.hpp"
#include "show/export.hpp"
#include "show/traffic.hpp"

namespace corvane::show {
namespace {

using testing::HasSubstr;

const std::filesystem::path kTenSites = kRoot / "shows/ten-sites.toml";

Result<Show> with_sites(const std::string& block, const LoadOptions& options = {}) {
  return parse_show(kExample + "[[site]]\n" + block, kRoot / "shows/tour.toml", options);
}

const std::string kTwoClubs = R"(name = ["north", "south"]
                                 show = "club.toml"
                                 uplink = ["stage", "field"]
                                 link = { length_m = [700, 900] }
                              )";

auto count(const Show& show, Role role) { return std::ranges::count(show.nodes, role, &Node::role); }

TEST(Sites, HangFromTheirUplinksUnderTheirOwnNames) {
  const Show show = sound(with_sites(kTwoClubs));
  const Link& cable = link(show, "south-core-blue.up");
  EXPECT_EQ(show.nodes[cable.upper.node].name, "field-blue");
  EXPECT_EQ(cable.length_m, 900);
  EXPECT_EQ(node(show, "north-wedge-1").zone,
            "north-" + node(sound(load_show(kRoot / "shows/club.toml")), "wedge-1").zone);
}

TEST(Sites, KeepTheirRoutesToThemselvesAndLeaveTheirClocksBehind) {
  const Show show = sound(with_sites(kTwoClubs));
  EXPECT_EQ(show.routes.size(), 2 * sound(load_show(kRoot / "shows/club.toml")).routes.size());
  for (const Route& route : show.routes) {
    EXPECT_EQ(show.nodes[route.receiver].name.substr(0, 5), show.streams[route.media.stream.id].name.substr(0, 5));
  }
  EXPECT_EQ(count(show, Role::grandmaster), 2);
  EXPECT_EQ(count(show, Role::controller), 0);
}

TEST(Sites, MistakesSayWhatToDo) {
  EXPECT_THAT(with_sites("name = 'a'\nshow = 'gone.toml'\nuplink = 'core'").error().message,
              HasSubstr("check the path"));
  EXPECT_THAT(with_sites("name = ['a', 'a-b']\nshow = 'club.toml'\nuplink = 'core'").error().message,
              HasSubstr("would share names"));
  EXPECT_THAT(with_sites("name = 'a'\nshow = 'ten-sites.toml'\nuplink = 'core'").error().message,
              HasSubstr("sites of its own"));
  EXPECT_THAT(with_sites(kTwoClubs, {.sites = 3}).error().message, HasSubstr("has 2 sites, not 3"));
}

TEST(TenSites, IsTheFestivalOnceThriceOrTenTimes) {
  const Show festival = sound(load_show(kRoot / "shows/stenholt.toml"));
  for (const std::size_t sites : {1, 3, 10}) {
    const Show show = sound(load_show(kTenSites, {.sites = sites}));
    EXPECT_EQ(count(show, Role::device), 600 * sites);
    EXPECT_EQ(show.streams.size(), festival.streams.size() * sites);
  }
}

TEST(TenSites, ListedIsTheSameShow) {
  const std::string listed = to_toml(sound(load_show(kTenSites, {.sites = 2, .narrow = true})));
  EXPECT_TRUE(to_toml(sound(parse_show(listed))) == listed);
}

TEST(Narrow, KeepsEveryPacketRateAndSaysSo) {
  const Show full = sound(load_show(kRoot / "shows/stenholt.toml"));
  const Show narrow = sound(load_show(kRoot / "shows/stenholt.toml", {.narrow = true}));
  for (StreamId id = 0; id < full.streams.size(); ++id) {
    const Load before = load_of(full.streams[id].media);
    const Load after = load_of(narrow.streams[id].media);
    EXPECT_EQ(after.packets_per_second, before.packets_per_second);
    EXPECT_LE(after.bits_per_second / after.packets_per_second, 256 * 8);
  }
  EXPECT_EQ(narrow.routes.size(), full.routes.size());
  EXPECT_THAT(narrow.name, HasSubstr("narrow"));
}

}  // namespace
}  // namespace corvane::show

#include "show/diff.hpp"

#include <gmock/gmock.h>

#include "show/export.hpp"
#include "show/load.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"

namespace corvane::show {
namespace {

using testing::ElementsAre;
using Replacements = std::vector<std::pair<std::string_view, std::string_view>>;

constexpr std::string_view kShow = R"(
name = "Gig"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [{ name = "desk", kind = "console", switch = "core" },
          { name = "amp", kind = "amplifier", switch = "core", outputs = 4 }]
stream = [{ name = "mix", from = "desk" }, { name = "click", from = "desk", channels = 1 }]
route = [{ stream = "mix", to = "amp" }]
)";

std::vector<std::string> after_replacing(const Replacements& replacements) {
  std::string text(kShow);
  for (const auto& [old, with] : replacements) text.replace(text.find(old), old.size(), with);
  const Show current = parse_show(kShow).value();
  std::vector<std::string> lines;
  for (const Difference& each : differences(current, revise(current, parse_show(text).value()).value())) {
    lines.push_back(fmt::format("{} {} {}: {}", name(each.change), each.kind, each.name, each.detail));
  }
  return lines;
}

TEST(Diff, TheOrderOfBlocksIsNoChange) {
  EXPECT_THAT(after_replacing({{R"({ name = "mix", from = "desk" }, )", ""},
                               {"channels = 1 }", R"(channels = 1 }, { name = "mix", from = "desk" })"}}),
              ElementsAre());
}

TEST(Diff, TwoStreamsThatHaveOneWasAreBothNewAndNeitherGetsItsUid) {
  const std::string_view two = R"(name = "a", was = "click", from = "desk" }, { name = "b", was = "click")";
  EXPECT_THAT(after_replacing({{R"(name = "click")", two}}),
              testing::Contains(testing::StartsWith("remove stream click")));
  std::string text(kShow);
  const Uid click = parse_show(text)->streams.back().media.uid;
  const Show file = parse_show(text.replace(text.find("name = \"click\""), 14, two)).value();
  for (const Stream& stream : file.streams) EXPECT_NE(stream.media.uid, click);
}

TEST(Diff, ARenameShowsOnceThoughOtherBlocksNameIt) {
  EXPECT_THAT(after_replacing({{R"(name = "desk")", R"(name = "foh", was = "desk")"},
                               {R"(from = "desk")", R"(from = "foh")"},
                               {R"(from = "desk")", R"(from = "foh")"}}),
              ElementsAre("rename device foh: was desk"));
}

TEST(Export, LoadsThoughAForeignStreamHasTheNameOfOneOfTheShows) {
  const auto sdp = [](int group) {
    return fmt::format(R"("v=0\no=- 1 0 IN IP4 10.1.0.99\ns=dj\nt=0 0\nm=audio 5004 RTP/AVP 96\n)"
                       R"(c=IN IP4 239.69.0.{}/32\na=rtpmap:96 L24/48000/1\n")",
                       group);
  };
  std::string text(kShow.substr(0, kShow.find("route =")));
  text += fmt::format(R"(route = [{{ stream = "click", to = "amp", backup = "dj", backup_sdp = {0} }},
                                  {{ stream = "dj", to = "amp", output = 2, sdp = {0} }},
                                  {{ stream = "mix-foreign", to = "amp", output = 3, sdp = {1} }}])",
                      sdp(1), sdp(2));
  Show show = parse_show(text, "gig.toml").value();
  show.routes[0].foreign_backup = show.foreign_routes[0].name = "mix";

  const Result<Show> loaded = parse_show(to_toml(show), "export.toml");
  ASSERT_TRUE(loaded) << loaded.error().message;
  EXPECT_EQ(loaded->foreign_routes[0].name, "mix-foreign-2");
  EXPECT_EQ(loaded->foreign_routes[0].route.media.stream.flows, show.foreign_routes[0].route.media.stream.flows);
  EXPECT_EQ(loaded->routes[0].media.backup.value().stream, loaded->foreign_routes[0].route.media.stream);
  EXPECT_EQ(loaded->foreign_routes[1].route.media, show.foreign_routes[1].route.media);
}

TEST(Diff, AForeignRouteGoesByItsLabel) {
  const std::string_view routes = R"(to = "amp" }, { stream = "dj", to = "amp", output = 3, sdp = """
v=0
o=- 1 0 IN IP4 10.1.0.99
s=guest
t=0 0
m=audio 5004 RTP/AVP 96
c=IN IP4 239.69.0.1/32
a=rtpmap:96 L24/48000/2
""" })";
  EXPECT_THAT(after_replacing({{R"(to = "amp" })", routes}}), ElementsAre(testing::StartsWith("add route amp: dj ")));
}

TEST(Diff, TheRemovalOfAVoterIsWarnedOf) {
  std::string text(kShow);
  text.replace(text.find(R"("gm")"), 4, R"(["gm", "backup"])");
  const Show current = parse_show(text).value();
  const std::vector<Difference> found = differences(current, revise(current, parse_show(kShow).value()).value());
  ASSERT_FALSE(found.empty());
  EXPECT_THAT(found.front().detail, testing::HasSubstr("WARNING: it votes in the clocks' election"));
}

TEST(Diff, ANewNameWithoutWasIsARemovalAndAnAddition) {
  EXPECT_THAT(
      after_replacing({{R"(name = "mix")", R"(name = "main")"}, {R"(stream = "mix")", R"(stream = "main")"}}),
      ElementsAre("remove stream mix: 2 channels from desk", "remove route amp: mix channels 1-2 on outputs 1-2",
                  "add stream main: 2 channels from desk", "add route amp: main channels 1-2 on outputs 1-2"));
}

TEST(Diff, AChangedKeyIsGivenWithItsOldAndNewValues) {
  EXPECT_THAT(after_replacing({{"outputs = 4", "outputs = 8, link = { length_m = 25 }"},
                               {"channels = 1", "channels = 2"},
                               {"name = \"Gig\"", "name = \"Gig\"\nlatency = \"5ms\""}}),
              ElementsAre("change show Gig: latency from 4ms to 5ms", "change device amp: outputs from 4 to 8",
                          "change link amp.red: length_m from 10 to 25", "change link amp.blue: length_m from 10 to 25",
                          "change stream click: channels from 1 to 2"));
}

/// The boxes of the desk and the amplifier, after a file for each of these pairs.
std::vector<std::string> boxes_after(const std::vector<std::pair<std::string_view, std::string_view>>& files) {
  Show show = parse_show(kShow).value();
  for (const auto& [desk, amp] : files) {
    std::string text(kShow);
    text.insert(text.find("kind = \"console\""), fmt::format("box = '{}', ", desk));
    text.insert(text.find("kind = \"amplifier\""), fmt::format("box = '{}', ", amp));
    show = revise(show, parse_show(text).value()).value();
  }
  return {show.nodes[show.nodes.size() - 2].box, show.nodes.back().box};
}

/// The show after a file for each of these, which takes the place of the stream "click".
Result<Show> after_clicks(const std::vector<std::string>& files) {
  Result<Show> show = parse_show(kShow);
  for (const std::string& streams : files) {
    constexpr std::string_view kClick = R"({ name = "click", from = "desk", channels = 1 })";
    std::string text(kShow);
    show = revise(show.value(), parse_show(text.replace(text.find(kClick), kClick.size(), streams)).value());
  }
  return show;
}

constexpr auto kClickReused = "{ name = 'old', was = 'click', from = 'desk' }, { name = 'click', from = 'desk' }";

TEST(Revision, DoesNotUseAnOldFilesWasOnTheStreamThatHasThatNameNow) {
  const auto renamed = [](std::string_view name, std::string_view was) {
    return fmt::format("{{ name = '{}', was = '{}', from = 'desk' }}, {{ name = 'click', from = 'desk' }}", name, was);
  };
  const std::string removed = "{ name = 'click', from = 'desk' }";
  for (const Result<Show>& back : {after_clicks({kClickReused, renamed("a", "old"), kClickReused}),
                                   after_clicks({kClickReused, renamed("a", "old"), renamed("b", "a"), kClickReused}),
                                   after_clicks({kClickReused, removed, kClickReused})}) {
    ASSERT_FALSE(back);
    EXPECT_THAT(back.error().message, testing::HasSubstr("\"old\" was made from an earlier \"click\""));
  }
}

TEST(Revision, RenamesTheStreamThatHasAReusedNameIfTheFileGivesItsIdOrANewName) {
  const Uid click = after_clicks({kClickReused})->streams.back().media.uid;
  const std::string by_id = fmt::format("{{ name = 'old', was = 'click', id = {}, from = 'desk' }}", click);
  EXPECT_EQ(after_clicks({kClickReused, "{ name = 'click', from = 'desk' }", by_id})->streams.back().name, "old");
  EXPECT_EQ(after_clicks({kClickReused, "{ name = 'new', was = 'click', from = 'desk' }"})->streams.back().name, "new");
}

/// The show after a file for each of these, which names two more devices. The first is the one that it began with.
Result<Show> after_racks(const std::vector<std::string>& files) {
  const auto with = [](const std::string& names) {
    std::string text(kShow);
    text.insert(text.find(R"({ name = "amp")"), "{ " + names + ", kind = 'amplifier', switch = 'core' }, ");
    return parse_show(text).value();
  };
  Result<Show> show = with("name = ['a', 'b']");
  for (const std::string& names : files) show = revise(show.value(), with(names));
  return show;
}

TEST(Revision, IsRefusedIfItMayBeFromBeforeANodeTookAnothersName) {
  for (const char* renamed : {"name = ['b', 'a'], was = ['a', 'b']", "name = ['b', 'c'], was = ['a', 'b']"}) {
    const Result<Show> back = after_racks({renamed, "name = ['a', 'b']"});
    ASSERT_FALSE(back);
    EXPECT_THAT(back.error().message, testing::HasSubstr("this file may be from before"));
    EXPECT_TRUE(after_racks({renamed, renamed}));
  }
  EXPECT_TRUE(after_racks({"name = ['b', 'c'], was = ['a', 'b']", "name = ['b', 'c']"}));
}

TEST(Revision, IsExportedWithEveryNameThatABoxMayHave) {
  Show show = parse_show(kShow).value();
  for (const auto& [was, name] : Replacements{{"amp", "mon"}, {"mon", "side"}, {"side", "fill"}}) {
    std::string text(kShow);
    text.replace(text.find(R"("amp")"), 5, fmt::format("'{}', was = '{}'", name, was));
    text.replace(text.find(R"("amp")"), 5, fmt::format("'{}'", name));
    const Show next = revise(show, parse_show(text).value()).value();
    EXPECT_EQ(differences(show, next).size(), 1);
    show = next;
  }
  const Show exported = parse_show(to_toml(show)).value();
  for (const char* box : {"amp", "mon", "side", "fill"})
    EXPECT_EQ(find_box(exported, box), show.nodes.size() - 1) << box;
  EXPECT_EQ(to_toml(revise(show, exported).value()), to_toml(show));
}

TEST(Revision, SwapsTwoBoxesBack) {
  EXPECT_THAT(boxes_after({{"a", "b"}, {"b", "a"}, {"a", "b"}}), ElementsAre("a", "b"));
}

TEST(Revision, TakesNoFormerBoxFromANodeWhoseOwnFormerBoxHasGone) {
  EXPECT_THAT(boxes_after({{"a", "b"}, {"c", "b"}, {"c", "a"}, {"a", "b"}}), ElementsAre("c", "a"));
}

TEST(Revision, TakesNoFormerBoxFromAnotherNodeIfTheFileDoesNotKnowOfTheSpareThatFollowedIt) {
  EXPECT_THAT(boxes_after({{"a", "b"}, {"c", "b"}, {"c", "a"}, {"a", "d"}}), ElementsAre("c", "d"));
}

TEST(Revision, IsRefusedIfItGivesASecondPlaceToASpareThatItDoesNotKnowOf) {
  Show current = parse_show(kShow).value();
  current.nodes.back().box = "spare";
  std::string text(kShow);
  text.replace(text.find("kind = \"console\""), 0, "box = 'spare', ");
  const Result<Show> next = revise(current, parse_show(text).value());
  ASSERT_FALSE(next);
  EXPECT_THAT(next.error().message, testing::HasSubstr("the box spare would be both"));
}

}  // namespace
}  // namespace corvane::show

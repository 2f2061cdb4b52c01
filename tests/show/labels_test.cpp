// What a label may hold, how a file gives labels, and what an edit of the file does to the crew's.
#include "show/labels.hpp"

#include <gmock/gmock.h>

#include "media/description.hpp"
#include "show/diff.hpp"
#include "show/document.hpp"
#include "show/export.hpp"
#include "show/load.hpp"
#include "show/revise.hpp"
#include "show/stream_edits.hpp"

namespace corvane::show {
namespace {

using control::Label;
using testing::ElementsAre;
using testing::HasSubstr;

Result<Show> show_with(const std::string& stream) {
  return parse_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "control", switch = "core" }]
    device = [{ name = "desk", kind = "console", switch = "core", outputs = 4 }]
    stream = [{ from = "desk", )" +
                    stream + " }]");
}

TEST(Labels, AreOneTrimmedLineOfAnyScript) {
  EXPECT_EQ(checked_label("\u00a0 ボーカル 👩‍🎤 "), "ボーカル 👩‍🎤");
  EXPECT_EQ(checked_label("   "), "");
  for (const char* bad : {"a\nb", "\x1b[2J", "a\xc2\x85", "a\xe2\x80\xa8", "\xff"}) EXPECT_FALSE(checked_label(bad));
  EXPECT_FALSE(checked_label(std::string{'\xe2', '\x80', '\xae'}));
  EXPECT_TRUE(checked_label(std::string(kLongestLabel, 'a')));
  EXPECT_FALSE(checked_label(std::string(kLongestLabel + 1, 'a')));
}

TEST(Labels, AreFoundWhateverTheirCaseAccentsOrWidth) {
  EXPECT_TRUE(mentions("Ме́ццо Ｖｏｘ", folded("МЕЦЦО vox")));
  EXPECT_FALSE(mentions("kick", folded("snare")));
}

TEST(Labels, AreDealtToTheStreamsOfABlock) {
  const Show mono = show_with(R"(name = ["a", "b"], channels = 1, labels = ["A", "B"])").value();
  EXPECT_THAT(mono.streams[1].labels.texts, ElementsAre("B"));
  const Show wide = show_with(R"(name = ["a", "b"], labels = [["A"], ["", "{B,C}"]])").value();
  EXPECT_THAT(wide.streams[1].labels.texts, ElementsAre("", "{B,C}"));
  EXPECT_THAT(show_with(R"(name = "a", channels = 1, labels = ["A", "B"])").error().message,
              HasSubstr("only 1 channel"));
}

TEST(Labels, SurviveAnExportAndChangeNoStream) {
  const Show show = show_with(R"(name = "a", labels = ['"\ # ]', "声"])").value();
  EXPECT_EQ(parse_show(to_toml(show))->streams[0].labels, show.streams[0].labels);
  EXPECT_EQ(show.streams[0].media, show_with(R"(name = "a")")->streams[0].media);
}

TEST(Labels, OfTheCrewStayUnlessTheFileHasANewOne) {
  const auto file = [](const std::string& labels) {
    return show_with(R"(name = "a", channels = 4, labels = )" + labels).value();
  };
  const Show first = file(R"(["1", "2", "3", "4"])");
  const std::vector<Label> crews{{"a", 0, "x"}, {"a", 1, "y"}, {"a", 2, "z"}};
  const Show labelled = revise(first, with_labels(first, crews).value()).value();
  EXPECT_TRUE(differences(labelled, revise(labelled, first).value()).empty());
  const Show edited = revise(labelled, file(R"(["1", "new"])")).value();
  EXPECT_THAT(edited.streams[0].labels.texts, ElementsAre("x", "new", "z"));
  EXPECT_THAT(differences(labelled, edited), ElementsAre(Difference{Change::remove, "label", "a:4", "4"},
                                                         Difference{Change::change, "label", "a:2", "from y to new"}));
}

Show stored(const Show& running, const Result<Show>& file) {
  return from_document(to_document(revise(running, from_document(to_document(file.value())).value()).value())).value();
}

Show labelled(const Show& running, const std::string& text) {
  return stored(running, with_labels(running, std::vector<Label>{{"a", 0, text}}));
}

TEST(Labels, OfTheCrewStayWhenAFileThatOnceAgreedWithThemIsAppliedAgain) {
  const Result<Show> tonight = show_with(R"(name = "a", labels = ["Kick"])");
  const Show agreed = stored(labelled(show_with(R"(name = "a")").value(), "Kick"), tonight);
  EXPECT_THAT(stored(labelled(agreed, "Snare"), tonight).streams[0].labels.texts, ElementsAre("Snare"));
}

TEST(Labels, StayTheCrewsWhenAFileAgreesWithThem) {
  const Show plain = show_with(R"(name = "a")").value();
  const Show agreed = stored(labelled(plain, "Kick"), show_with(R"(name = "a", labels = ["Kick", "Tom"])"));
  EXPECT_THAT(stored(agreed, plain).streams[0].labels.texts, ElementsAre("Kick"));
  const Show replaced = stored(agreed, show_with(R"(name = "a", labels = ["Bass"])"));
  EXPECT_THAT(replaced.streams[0].labels.texts, ElementsAre("Bass"));
  EXPECT_THAT(stored(replaced, plain).streams[0].labels.texts, ElementsAre());
}

TEST(Labels, OfAnAddedStreamAreTheCrewsAndLeaveTheOthersSo) {
  const Show first = labelled(show_with(R"(name = "a")").value(), "Kick");
  const Show added = stored(first, with_stream(first, {.name = "dj", .from = "desk", .labels = {"DJ left"}}));
  const Show applied = stored(added, show_with(R"(name = ["a", "dj"])"));
  EXPECT_THAT(applied.streams[0].labels.texts, ElementsAre("Kick"));
  EXPECT_THAT(applied.streams[1].labels.texts, ElementsAre("DJ left"));
}

TEST(Labels, OfANameThatIsBothAStreamAndAReceiverMustSayWhich) {
  const Show show = show_with(R"(name = "desk")").value();
  EXPECT_THAT(resolved(show, {"desk", 1, "x"}).error().message, HasSubstr("both"));
  EXPECT_EQ(resolved(show, {"desk", 1, "x", Label::Of::channel})->of, Label::Of::channel);
  EXPECT_EQ(resolved(show, {"desk", 2, "x"})->of, Label::Of::output);
}

TEST(Labels, InAnSdpAreCutOnlyBetweenLabels) {
  const media::Stream stream{.format = media::AudioFormat{3}};
  EXPECT_EQ(media::describe_channels(stream, {"", "声", "too long"}, 25), "3 channels: 1, 声");
}

}  // namespace
}  // namespace corvane::show

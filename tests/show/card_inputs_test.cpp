#include "show/card_inputs.hpp"

#include <gmock/gmock.h>

#include "show/diff.hpp"
#include "show/document.hpp"
#include "show/export.hpp"
#include "show/load.hpp"
#include "show/revise.hpp"

namespace corvane::show {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

struct Sent {
  std::string name;
  int channels = 1;
  std::string more{};
  std::string from = "box";
};

Result<Show> file_of(const std::vector<Sent>& streams) {
  std::string text = R"(name = "Gig"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [{ name = ["box", "desk", "player"], kind = "stage-box", switch = "core" }]
)";
  for (const auto& [name, channels, more, from] : streams)
    text += fmt::format("[[stream]]\nname = '{}'\nfrom = '{}'\nchannels = {}\n{}\n", name, from, channels, more);
  const Show running;  // so that no WAV file is looked for
  return parse_show(text, "show.toml", {.sent_to = &running});
}

/// By way of the store.
Show applied(const Show& current, const std::vector<Sent>& streams) {
  return from_document(to_document(revise(current, file_of(streams).value()).value())).value();
}

std::vector<std::string> wiring(const Show& show) {
  std::vector<std::string> lines;
  for (std::size_t each = 0; const CardInputs& inputs : card_inputs_of(show)) {
    const std::string& name = show.streams[each++].name;
    if (!inputs.empty()) lines.push_back(name + " " + format_card_inputs(inputs));
  }
  return lines;
}

const Show& first() {
  static const Show show = file_of({{"drums", 2}, {"vocal"}}).value();
  return show;
}

TEST(CardInputs, AStreamThatGrowsMovesNoOtherAndTheDiffSaysWhereItsNewChannelIs) {
  const Show next = applied(first(), {{"drums", 3}, {"vocal"}});
  EXPECT_THAT(wiring(next), ElementsAre("drums 1-2, 4", "vocal 3"));
  EXPECT_THAT(differences(first(), next),
              ElementsAre(testing::Field(&Difference::detail, HasSubstr("channels from 2 to 3")),
                          testing::Field(&Difference::detail, "card_inputs from 1-2 to 1-2, 4")));
  EXPECT_EQ(to_document(applied(next, {{"drums", 3}, {"vocal"}})), to_document(next));
}

TEST(CardInputs, AStreamThatShrinksOrGoesMovesNoOtherAndGetsItsInputsBack) {
  const Show three = applied(first(), {{"drums", 2}, {"vocal"}, {"bass"}});
  const Show fewer = applied(three, {{"drums", 1}, {"bass"}});
  EXPECT_THAT(wiring(fewer), ElementsAre("drums 1", "bass 4"));
  EXPECT_THAT(wiring(applied(fewer, {{"keys"}, {"vocal"}, {"drums", 1}, {"bass"}})),
              UnorderedElementsAre("drums 1", "keys 2", "vocal 3", "bass 4"));
  EXPECT_THAT(wiring(applied(fewer, {{"keys"}, {"drums", 2}, {"bass"}})),
              UnorderedElementsAre("drums 1-2", "keys 3", "bass 4"));
}

TEST(CardInputs, AStreamThatAnotherBoxPlaysFromAFileGetsItsInputsBackOnlyOnItsOwnCard) {
  const Sent played{"vocal", 1, "wav = 'take.wav'", "desk"};
  const Show soundcheck = applied(applied(applied(first(), {{"vocal"}}), {played}), {played});
  EXPECT_THAT(wiring(applied(soundcheck, {{"vocal"}})), ElementsAre("vocal 3"));
  EXPECT_THAT(wiring(applied(applied(soundcheck, {}), {{"vocal"}})), ElementsAre("vocal 3"));
  EXPECT_THAT(wiring(applied(soundcheck, {{"vocal", 1, "", "desk"}})), ElementsAre("vocal 1"));
}

TEST(CardInputs, AStreamThatComesBackFromAnotherCardGetsItsInputsBack) {
  const Show soundcheck = applied(applied(first(), {{"vocal"}}), {{"vocal", 1, "", "desk"}});
  EXPECT_THAT(wiring(soundcheck), ElementsAre("vocal 1"));
  EXPECT_THAT(wiring(applied(soundcheck, {{"vocal"}})), ElementsAre("vocal 3"));
}

TEST(CardInputs, AStreamThatComesBackToAnInputThatIsInUseMustNameAnother) {
  for (const Sent& vocal : {Sent{"vocal", 1, "", "desk"}, Sent{"vocal", 1, "wav = 'take.wav'"}}) {
    const Show away = applied(first(), {{"drums", 2}, {"keys"}, vocal});
    const Result<Show> back = revise(away, file_of({{"drums", 2}, {"keys"}, {"vocal"}}).value());
    ASSERT_FALSE(back);
    EXPECT_THAT(back.error().message, HasSubstr("input 3 of box would feed both"));
    EXPECT_THAT(wiring(applied(away, {{"drums", 2}, {"keys"}, {"vocal", 1, "card_inputs = '4'"}})),
                UnorderedElementsAre("drums 1-2", "keys 3", "vocal 4"));
  }
}

TEST(CardInputs, AStreamGetsItsInputsBackOnEveryCardThatItHasLeft) {
  Show show = applied(applied(first(), {{"vocal"}}), {{"vocal", 1, "card_inputs = '5'", "desk"}});
  show = applied(show, {{"vocal", 1, "card_inputs = '7'", "player"}});
  EXPECT_THAT(wiring(applied(applied(applied(show, {}), {{"vocal", 1, "", "desk"}}), {{"vocal"}})),
              ElementsAre("vocal 3"));
  for (int round = 0; round < 2; ++round) {
    for (const auto& [from, input] : {std::pair("box", "vocal 3"), {"desk", "vocal 5"}, {"player", "vocal 7"}}) {
      show = applied(show, {{"vocal", 1, "", from}});
      EXPECT_THAT(wiring(show), ElementsAre(input));
    }
  }
}

TEST(CardInputs, NewStreamsTakeTheInputsThatAreFreeSoACardNeverRunsOut) {
  const Show next = applied(first(), {{"piano", 3}});
  EXPECT_THAT(wiring(next), ElementsAre("piano 1-3"));
  EXPECT_THAT(wiring(applied(next, {{"piano", 3}, {"vocal"}})), ElementsAre("piano 1-3", "vocal 4"));
}

TEST(CardInputs, AnExportHasThemOnlyWhereTheyAreOutOfOrder) {
  EXPECT_THAT(to_toml(applied(first(), {{"drums", 2}, {"vocal", 2}})), testing::Not(HasSubstr("card_inputs")));
  const Show next = applied(first(), {{"drums", 3}, {"vocal"}});
  const Show exported = parse_show(to_toml(next)).value();
  EXPECT_EQ(wiring(exported), wiring(next));
  EXPECT_THAT(differences(next, revise(next, exported).value()), ElementsAre());
}

TEST(CardInputs, AFileCanMoveAChannelButNotOntoAnInputThatIsInUse) {
  EXPECT_THAT(wiring(applied(first(), {{"drums", 2, "card_inputs = '5,1'"}, {"vocal"}})),
              ElementsAre("drums 5, 1", "vocal 3"));
  EXPECT_THAT(revise(first(), file_of({{"drums", 2, "card_inputs = '2-3'"}, {"vocal"}}).value()).error().message,
              HasSubstr("input 3 of box"));
  EXPECT_FALSE(file_of({{"drums", 2, "card_inputs = '1, 1'"}}));
  EXPECT_FALSE(file_of({{"drums", 2, "card_inputs = '0-1'"}}));
}

TEST(CardInputs, AnExportThatIsEditedToMoveAStreamsInputsGivesOnlyThatStreamAnotherSsrc) {
  const Show running = applied(first(), {{"drums", 2}, {"vocal"}});
  std::string text = to_toml(running);
  EXPECT_EQ(parse_show(text).value().streams[1].media, running.streams[1].media);
  const Show edited = parse_show(text.insert(text.find("name = \"vocal\""), "card_inputs = '4'\n")).value();
  EXPECT_EQ(edited.streams[0].media.ssrc_salt, running.streams[0].media.ssrc_salt);
  EXPECT_NE(edited.streams[1].media.ssrc_salt, running.streams[1].media.ssrc_salt);
}

TEST(CardInputs, TheFileFromBeforeAMoveGivesThatStreamAnotherSsrc) {
  const Show moved = applied(first(), {{"drums", 2}, {"vocal", 1, "card_inputs = '4'"}});
  EXPECT_NE(moved.streams[1].media.ssrc_salt, first().streams[1].media.ssrc_salt);
}

TEST(CardInputs, AFileThatOnlyListsItsStreamsInAnotherOrderSharesNoSsrc) {
  const Show reordered = file_of({{"vocal"}, {"drums", 2}}).value();
  EXPECT_NE(reordered.streams[0].media.ssrc_salt, file_of({{"drums", 2}, {"vocal"}})->streams[1].media.ssrc_salt);
}

TEST(CardInputs, AResetWithOtherGroupsMovesNone) {
  const Show running = applied(file_of({{"drums", 2}, {"bass"}, {"vocal"}}).value(), {{"vocal"}, {"bass"}});
  Show file = file_of({{"vocal"}, {"keys"}, {"bass"}}).value();
  file.groups = {wire::Ipv4::of(239, 69, 0, 0), wire::Ipv4::of(239, 70, 0, 0)};
  EXPECT_THAT(wiring(reset(running, file, 77).value()), UnorderedElementsAre("keys 1", "bass 3", "vocal 4"));
  const Show in_order = file_of({{"bass"}, {"keys"}, {"vocal"}}).value();
  EXPECT_THAT(wiring(reset(in_order, file, 77).value()), UnorderedElementsAre("bass 1", "keys 2", "vocal 3"));
}

}  // namespace
}  // namespace corvane::show

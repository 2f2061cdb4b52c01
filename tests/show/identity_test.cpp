// Ids that are fixed at birth, the boxes that fill nodes, and who keeps the show.
#include "show/identity.hpp"

#include <gmock/gmock.h>

#include "media/packetiser.hpp"
#include "show/box_names.hpp"
#include "show/boxes.hpp"
#include "show/diff.hpp"
#include "show/document.hpp"
#include "show/export.hpp"
#include "show/labels.hpp"
#include "show/load.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"

namespace corvane::show {
namespace {

using testing::UnorderedElementsAre;

Show file_with(const std::vector<std::string>& racks, std::string_view streams = "{ name = 'mix', from = 'desk' }",
               std::string_view top = "") {
  std::string text = fmt::format(R"({}
name = "Gig"
switch = [{{ name = "core" }}]
grandmaster = [{{ name = "gm", switch = "core" }}]
controller = [{{ name = "control", switch = "core" }}]
stream = [{}]
device = [{{ name = "desk", kind = "console", switch = "core" }})",
                                 top, streams);
  for (const std::string& rack : racks) text += fmt::format(", {{ {}, kind = 'amplifier', switch = 'core' }}", rack);
  return parse_show(text + "]").value();
}

std::uint32_t ssrc(const Show& show, std::string_view stream) {
  return media::Packetiser(show.streams[find_stream(show, stream).value()].media).ssrc();
}

std::string filled_by(const Show& show, std::string_view box) {
  const auto boxes = box_names_of(show);
  for (NodeId id = 0; id < boxes.size(); ++id) {
    if (std::ranges::count(boxes[id], box) > 0 && !show.nodes[id].removed) return show.nodes[id].name;
  }
  return "nothing";
}

std::vector<std::string> keepers_of(const Show& show) {
  std::vector<std::string> names;
  for (const Node& node : show.nodes) {
    if (node.keeper) names.push_back(node.name);
  }
  return names;
}

constexpr auto kTwoStreams = "{ name = 'mix', from = 'desk' }, { name = 'click', from = 'desk' }";

TEST(Ids, AnExportHasThemAndNoOtherEditedFileDoes) {
  const Show first = file_with({}), edited = file_with({}, kTwoStreams);
  const Show running = revise(first, edited, 77).value();
  const Show exported = parse_show(to_toml(running)).value();
  EXPECT_EQ(ssrc(running, "mix"), ssrc(first, "mix"));
  for (const char* stream : {"mix", "click"}) {
    EXPECT_EQ(ssrc(exported, stream), ssrc(running, stream));
    EXPECT_NE(ssrc(edited, stream), ssrc(running, stream));
  }
  EXPECT_NE(ssrc(revise(first, edited, 78).value(), "click"), ssrc(running, "click"));
}

TEST(Ids, AFileThatSaysTheSameOfStreamsAndRoutesHasTheSame) {
  EXPECT_EQ(ssrc(file_with({"name = 'a'"}, kTwoStreams, "latency = '9ms'"), "mix"),
            ssrc(file_with({}, kTwoStreams), "mix"));
}

TEST(Ids, NoBuildChangesTheSsrcThatAFirstFileGives) { EXPECT_EQ(ssrc(file_with({}), "mix"), 692208894u); }

TEST(Ids, AnIdRenamesAThingThatHasNoWas) {
  const Show first = file_with({});
  std::string text = to_toml(first);
  const Show next = revise(first, parse_show(text.replace(text.find("\"mix\""), 5, "\"main\"")).value()).value();
  EXPECT_EQ(ssrc(next, "main"), ssrc(first, "mix"));
}

TEST(Ids, AResetGivesNewOnesEvenToAnExport) {
  const Show first = file_with({"name = 'a'"});
  const Show next = reset(first, parse_show(to_toml(first)).value(), 77).value();
  EXPECT_NE(ssrc(next, "mix"), ssrc(first, "mix"));
  EXPECT_NE(next.nodes[*find_node(next, "a")].birth, first.nodes[*find_node(first, "a")].birth);
  EXPECT_TRUE(reuses_a_name(first, next));
}

TEST(Ids, AShowOfFormat3KeepsItsSsrcsThroughAnApplyAndInAnExport) {
  Show old = file_with({});
  for (Node& node : old.nodes) node.keeper = false, node.birth = 0;
  old.streams[0].media.birth = old.streams[0].media.ssrc_salt = 0;
  const Show converted = from_document(to_document(old)).value();
  const Show next = revise(converted, file_with({}, kTwoStreams)).value();
  for (const Show& show : {converted, next, parse_show(to_toml(next)).value()})
    EXPECT_EQ(ssrc(show, "mix"), media::ssrc_of(old.streams[0].media));
}

constexpr auto kOtherGroups = "groups = { red = '239.69.0.0/16', blue = '239.70.0.0/16' }\n";

TEST(BoxNames, AResetWithOtherGroupsGivesNoPlaceBackToAFormerSpare) {
  const Show first = revise(file_with({"name = 'a'"}), file_with({"name = 'a', box = 'sp'"})).value();
  const Show second = revise(first, file_with({"name = 'a', box = 'sq'"})).value();
  const Show old_export = parse_show(kOtherGroups + to_toml(first)).value();
  const Show next = reset(second, old_export, 77).value();
  EXPECT_EQ(filled_by(next, "sq"), "a");
  EXPECT_EQ(filled_by(revise(next, old_export).value(), "sq"), "a");
}

TEST(BoxNames, AResetWithOtherGroupsKeepsTheSpareAndTheLabelsOfARenamedNode) {
  Show running = revise(file_with({"name = 'a'"}), file_with({"name = 'a', box = 'sp', outputs = 2"})).value();
  running = revise(running, with_labels(running, std::vector<control::Label>{{"a", 0, "Left"}}).value()).value();
  const Result<Show> made =
      reset(running, file_with({"name = 'b', was = 'a', outputs = 2"}, kTwoStreams, kOtherGroups), 77);
  ASSERT_TRUE(made) << made.error().message;
  const Show& next = *made;
  EXPECT_EQ(filled_by(next, "sp"), "b");
  EXPECT_EQ(label_at(next.nodes[find_node(next, "b").value()].labels, 0), "Left");
}

Uid uid_filled_by(const Show& show, std::string_view box) {
  return show.nodes[find_node(show, filled_by(show, box)).value()].uid;
}

// A rack's table, and so its mutes and gains, go by its uid.
TEST(Ids, AResetWithOtherGroupsKeepsTheUidOfARackThatWasPutBack) {
  const Show file = file_with({"name = 'a'"});
  const Show running = revise(revise(file, file_with({})).value(), file).value();
  const Show dante = file_with({"name = 'a'"}, kTwoStreams, kOtherGroups);
  const Show next = reset(running, dante, 77).value();
  EXPECT_EQ(uid_filled_by(next, "a"), uid_filled_by(running, "a"));
  EXPECT_THAT(differences(next, revise(next, dante).value()), testing::IsEmpty());
}

TEST(Ids, AResetKeepsTheUidsOfRacksThatSwappedNames) {
  const Show file = file_with({"name = 'a'", "name = 'b'"});
  const Show running = revise(file, file_with({"name = 'b', was = 'a'", "name = 'a', was = 'b'"})).value();
  const Show next = reset(running, file, 77).value();
  for (const char* box : {"a", "b"}) EXPECT_EQ(uid_filled_by(next, box), uid_filled_by(running, box));
}

TEST(Ids, AResetGivesNoNewRackTheUidOfOneThatHadItsName) {
  const Show running = revise(file_with({"name = 'a'"}), file_with({"name = 'b', was = 'a'"})).value();
  const Show file = file_with({"name = 'a', box = 'new'", "name = 'b'"}, kTwoStreams, kOtherGroups);
  const Show next = reset(running, file, 77).value();
  EXPECT_EQ(uid_filled_by(next, "a"), uid_filled_by(running, "a"));
  EXPECT_NE(uid_filled_by(next, "new"), uid_filled_by(running, "a"));
}

TEST(Ids, AControllerThatIsPutBackHasTheUidOfItsFile) {
  const Show one = file_with({});
  const Show two =
      parse_show(to_toml(one) + "[[controller]]\nname = 'standby'\nred = 'core-red'\nblue = 'core-blue'").value();
  const Show without = revise(two, one).value();
  const Show again = revise(without, two).value();
  EXPECT_EQ(again.nodes[find_node(again, "standby").value()].uid, two.nodes[find_node(two, "standby").value()].uid);
  EXPECT_EQ(differences(without, again), differences(one, revise(one, two).value()));
  EXPECT_EQ(to_toml(again), to_toml(two));
}

TEST(BoxNames, NoRenameMovesABoxEvenInAnExport) {
  const Show first = file_with({"name = 'a'", "name = 'b'"});
  const Show next = revise(first, file_with({"name = 'b', was = 'a'", "name = 'c', was = 'b'", "name = 'a'"})).value();
  EXPECT_TRUE(reuses_a_name(first, next));
  for (const Show& show : {next, parse_show(to_toml(next)).value()}) {
    EXPECT_EQ(filled_by(show, "a"), "b");
    EXPECT_EQ(filled_by(show, "b"), "c");
    EXPECT_EQ(filled_by(show, "c"), "c");
  }
}

TEST(BoxNames, ARemovedBoxFillsANodeThatIsPutBackAndNoneThatIsRenamed) {
  const Show less = revise(file_with({"name = 'a'", "name = 'b'"}), file_with({"name = 'a'"})).value();
  EXPECT_EQ(filled_by(revise(less, file_with({"name = 'a'", "name = 'b'"})).value(), "b"), "b");
  const Show renamed = revise(less, file_with({"name = 'b', was = 'a'"})).value();
  EXPECT_EQ(filled_by(renamed, "b"), "nothing");
  const Show replaced = revise(renamed, with_spare(renamed, "b", "b").value()).value();
  EXPECT_EQ(filled_by(replaced, "b"), "b");
  EXPECT_EQ(filled_by(replaced, "a"), "nothing");
}

TEST(BoxNames, AnOldExportUndoesNoReplacementInAPlantThatWasRebuiltFromALaterOne) {
  const auto replaced_by = [](const Show& show, const char* spare) {
    return revise(show, with_spare(show, "a", spare).value()).value();
  };
  const auto exported = [](const Show& show) { return parse_show(to_toml(show)).value(); };
  const Show first = replaced_by(file_with({"name = 'a'"}), "one");
  const Show second = replaced_by(first, "two");
  EXPECT_EQ(filled_by(revise(exported(second), exported(first)).value(), "two"), "a");
  const Show back = replaced_by(second, "one");
  EXPECT_EQ(filled_by(revise(replaced_by(back, "three"), exported(back)).value(), "three"), "a");
}

TEST(Keepers, AreThreeAndStayThroughAnApplyUnlessTheFileNamesOthers) {
  const Show first = file_with({"name = 'x'", "name = 'y'"});
  EXPECT_THAT(keepers_of(first), UnorderedElementsAre("gm", "desk", "x"));
  EXPECT_THAT(keepers_of(*revise(first, file_with({"name = 'a'", "name = 'x'"}))),
              UnorderedElementsAre("gm", "desk", "x"));
  EXPECT_THAT(keepers_of(*revise(first, file_with({"name = 'y'"}))), UnorderedElementsAre("gm", "desk", "y"));
  EXPECT_THAT(keepers_of(*revise(first, file_with({"name = 'x', keeper = false", "name = 'y'"}))),
              UnorderedElementsAre("gm", "desk", "y"));
  EXPECT_THAT(keepers_of(*revise(first, file_with({"name = 'y', keeper = true"}))), UnorderedElementsAre("y"));
}

}  // namespace
}  // namespace corvane::show

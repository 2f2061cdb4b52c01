// Who votes when the show does not say, and what `plan` says that a failure would cost.
#include "show/voters.hpp"

#include <gmock/gmock.h>

#include "show/export.hpp"
#include "show/load.hpp"
#include "show/revise.hpp"

namespace corvane::show {
namespace {

using testing::UnorderedElementsAre;

Show plant(int grandmasters, std::string_view more = "") {
  return parse_show(fmt::format(R"(
    switch = [{{ name = "core" }}, {{ name = ["stage", "bar"], uplink = "core" }}]
    grandmaster = [{{ name = "gm-{{1..{}}}", switch = "core" }}]
    device = [{{ name = "bar-desk", kind = "console", switch = "bar" }},
              {{ name = "amp-{{1..4}}", kind = "amplifier", switch = "stage" }},
              {{ name = "desk", kind = "console", switch = "stage" {} }}])",
                                grandmasters, more))
      .value();
}

std::vector<std::string> voters_of(const Show& show) {
  std::vector<std::string> names;
  for (const Node& node : show.nodes) {
    if (node.votes()) names.push_back(node.name);
  }
  return names;
}

std::vector<NodeId> nodes_where(const Show& show, auto passes) {
  std::vector<NodeId> found;
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    if (passes(show.nodes[id])) found.push_back(id);
  }
  return found;
}

TEST(Voters, AreTheGrandmastersAndAConsoleAtTheCentreOfThePlant) {
  EXPECT_THAT(voters_of(plant(2)), UnorderedElementsAre("gm-1", "gm-2", "desk"));
  EXPECT_THAT(voters_of(plant(3)), UnorderedElementsAre("gm-1", "gm-2", "gm-3", "desk", "bar-desk"));
}

TEST(Voters, LeaveOutANodeThatTheFileRulesOut) {
  EXPECT_THAT(voters_of(plant(2, ", voter = false")), UnorderedElementsAre("gm-1", "gm-2", "amp-1"));
}

TEST(Voters, HaveAQuorumWithoutAnyDeviceAndWithoutTheLeaderAndOneNetwork) {
  for (int grandmasters = 1; grandmasters <= 6; ++grandmasters) {
    const Show show = plant(grandmasters);
    const auto witnesses = nodes_where(show, [](const Node& node) { return node.role == Role::device && node.voter; });
    EXPECT_EQ(lock_loss(show, {.nodes = witnesses}).unlocked, 0) << grandmasters;
    const auto dead =
        nodes_where(show, [](const Node& node) { return node.name == "gm-1" || node.name.ends_with("red"); });
    EXPECT_EQ(lock_loss(show, {.nodes = dead}).unlocked, grandmasters == 1 ? 6 : 0) << grandmasters;
  }
}

TEST(Voters, CannotAllBeRuledOutByTheFile) {
  const Result<Show> show = parse_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm-{1..2}", switch = "core", voter = false }]
    device = [{ name = "amp", kind = "amplifier", switch = "core", voter = false }])");
  ASSERT_FALSE(show);
  EXPECT_THAT(show.error().message, testing::HasSubstr("no node votes"));
}

TEST(Voters, StayTheSameThroughAnEditThatAddsGrandmasters) {
  EXPECT_THAT(voters_of(revise(plant(2), plant(3)).value()), UnorderedElementsAre("gm-1", "gm-2", "desk"));
}

TEST(Voters, StayTheSameThroughSuchAnEditAsTheCommandSendsIt) {
  Show running = plant(2);
  for (int time = 0; time < 2; ++time) {
    const Result<Show> next = revise(running, parse_show(to_toml_for_apply(plant(3))).value());
    ASSERT_TRUE(next) << next.error().message;
    running = *next;
  }
  EXPECT_THAT(voters_of(running), UnorderedElementsAre("gm-1", "gm-2", "desk"));
  EXPECT_TRUE(revise(running, parse_show(to_toml(running)).value()));
}

TEST(Voters, AreNamedInACrewsExportOnlyIfAFileWouldChooseOthers) {
  EXPECT_EQ(to_toml_for_crew(plant(2)).find("voter"), std::string::npos);
  const Show running = revise(plant(2), plant(3)).value();
  EXPECT_EQ(voters_of(parse_show(to_toml_for_crew(running)).value()), voters_of(running));
}

TEST(Voters, ThatAListingNamesAreNeverAcceptedAndIgnored) {
  Show file = plant(2);
  choose_voters(file, Voters::devices);
  EXPECT_FALSE(revise(plant(2), parse_show(to_toml(file)).value()));
  file = plant(2);
  std::ranges::find(file.nodes, "desk", &Node::name)->voter = false;
  EXPECT_FALSE(revise(plant(2), parse_show(to_toml(file)).value()));
}

Show asking_for_a_vote(int grandmasters) {
  Show file = plant(grandmasters);
  std::ranges::find(file.nodes, "gm-3", &Node::name)->voter_in_file = true;
  return parse_show(to_toml_for_apply(file)).value();
}

TEST(Voters, CannotBeAddedByAnEdit) {
  const Result<Show> next = revise(revise(plant(2), plant(3)).value(), asking_for_a_vote(3));
  ASSERT_FALSE(next);
  EXPECT_THAT(next.error().message, testing::HasSubstr("cannot gain a vote"));
}

TEST(Voters, CannotBeAddedWithANewGrandmasterEither) {
  const Result<Show> next = revise(plant(2), asking_for_a_vote(3));
  ASSERT_FALSE(next);
  EXPECT_THAT(next.error().message, testing::HasSubstr("cannot gain a vote"));
}

TEST(Voters, ThatAnEarlierBuildAddedStayThroughAnEditAndBecomeOrdinaryByAReset) {
  Show running = plant(2);
  std::ranges::find(running.nodes, "gm-2", &Node::name)->is_added_voter = true;
  EXPECT_EQ(deciding_seats(revise(running, plant(2)).value()), 2);
  EXPECT_EQ(deciding_seats(reset(running, plant(2), 1).value()), 3);
}

TEST(Voters, CannotAllBeRemovedByAnEdit) {
  Show file = plant(1);
  std::ranges::find(file.nodes, "gm-1", &Node::name)->name = "another";
  EXPECT_THAT(revise(plant(1), file).error().message, testing::HasSubstr("removes every voter"));
}

TEST(Plan, NamesTheFailuresThatCostTheLockAndNoOthers) {
  std::map<std::string, std::size_t> unlocked;
  for (const auto& [name, loss] : failures_that_cost_the_lock(plant(2))) unlocked[name] = loss.unlocked;
  EXPECT_EQ(unlocked["gm-1 and gm-2 fail"], 6);
  EXPECT_EQ(unlocked["gm-2 fails while every voting device is off"], 5);
  EXPECT_EQ(unlocked["both uplinks of bar are cut"], 1);
  EXPECT_FALSE(unlocked.contains("gm-1 fails"));
  EXPECT_FALSE(unlocked.contains("gm-1 and the red network fail"));
}

}  // namespace
}  // namespace corvane::show

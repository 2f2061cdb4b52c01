// The report of breaks in the sound, on whole plants, judged against true time.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "checker/break_report.hpp"
#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr char kShow[] = R"(
switch = [{ name = "core" }, { name = ["stage", "field"], uplink = "core" }, { name = "far", uplink = "field" }]
grandmaster = [{ name = "gm", switch = "core" }]
controller = [{ name = "control", switch = "core" }]
device = [
  { name = "desk", kind = "console", switch = "core" },
  { name = ["array", "wedge"], kind = "amplifier", switch = "stage", outputs = 2 },
  { name = "tower", kind = "amplifier", switch = "far", outputs = 2 },
]
stream = [{ name = "main", from = "desk" }]
route = [{ stream = "main", to = ["array", "wedge", "tower"] }]
)";

class Night {
 public:
  Night(int seconds, const std::string& events, const std::string& show = kShow)
      : rehearsal_(load_show(show, 4ms, show::Voters::few),
                   fmt::format("duration = '{}s'\nevent = [{}]", seconds, events),
                   {.at_the_end = [this](const control::ControllerApi& desk, TrueTime at) {
                     log = {at, desk.breaks(), report::stored_routes(desk.devices())};
                   }}) {}

  checker::BreakFigures judged() const { return checker::judge_break_report(rehearsal_.folder(), log).value(); }

  report::Report report() const { return make_report(report::Account(log.snapshot.read()), log.snapshot, log.routes); }

  /// Each entry's cause and names, once the checker has found none wrong and no gap missing.
  std::vector<std::string> causes() const {
    const checker::BreakFigures figures = judged();
    EXPECT_THAT(figures.wrong, IsEmpty()) << figures.text;
    EXPECT_THAT(figures.missing, IsEmpty()) << figures.text;
    std::vector<std::string> causes;
    for (const report::Entry& entry : report().entries)
      causes.push_back(fmt::format("{}: {}", name(entry.cause), fmt::join(entry.names, " ")));
    return causes;
  }

  /// Changes every observation in the log.
  void forge(const std::function<void(control::Observation&)>& change) {
    control::BreakArchive archive = log.snapshot.read();
    for (control::ObservedLife& life : archive.all.lives) std::ranges::for_each(life.observations, change);
    log.snapshot.pages.clear();
    log.snapshot.current = archive.all.lives;
  }

  checker::LastLog log;

 private:
  Rehearsal rehearsal_;
};

TEST(Breaks, FourFaultsAreFourEntriesAfterTheControllerHasRestarted) {
  const Night night(30, R"(
    { at = "4s", for = "30ms", do = "freeze", node = "desk" },
    { at = "7s", for = "3s", do = "loss", link = "wedge.*", share = 0.1 },
    { at = "13s", for = "2s", do = "power-off", node = "field-*" },
    { at = "19s", for = "2s", do = "power-off", node = "array" },
    { at = "26s", for = "1s", do = "power-off", node = "control" })");
  ASSERT_THAT(night.causes(), ElementsAre("sender: desk", "cable: wedge.blue wedge.red", "cable: field-blue field-red",
                                          "receiver: array"));
  const report::Report report = night.report();
  EXPECT_EQ(report.entries[0].breaks.size(), 3U);
  EXPECT_NEAR(milliseconds(report.entries[0].when.length()), 27, 2);
  EXPECT_NEAR(seconds(report.entries[3].when.length()), 2.5, 0.5);
  EXPECT_THAT(report.untold, IsEmpty());
}

TEST(Breaks, ACableThatLosesOnlySoundIsNamedOnEachNetworkAndOneThatLosesOnlyTimeIsNot) {
  const Night night(9, R"(
    { at = "3s", for = "3s", do = "cut", link = "far-red.up", traffic = "timing" },
    { at = "4s", for = "1s", do = "cut", link = ["field-red.up", "tower.blue"], traffic = "audio" })");
  EXPECT_THAT(night.causes(), ElementsAre("cable: field-red.up tower.blue"));
}

TEST(Breaks, AFaultThatTheOtherNetworkCoversIsNoBreak) {
  EXPECT_THAT(Night(8, R"({ at = "3s", for = "2s", do = "power-off", node = "field-red" })").causes(), IsEmpty());
}

TEST(Breaks, APowerCutOfSeveralRacksAndTheirSenderIsOneEntry) {
  const Night night(12, R"({ at = "4s", for = "2s", do = "power-off", node = ["desk", "array", "wedge"] })");
  EXPECT_THAT(night.causes(), ElementsAre("receiver: array desk wedge"));
}

TEST(Breaks, SwitchesThatStayDeadAreNamedForTheRacksBehindThem) {
  const Night night(10, R"({ at = "4s", do = "power-off", node = "stage-*" })");
  const report::Report report = night.report();
  ASSERT_EQ(report.entries.size(), 1U);
  EXPECT_THAT(report.entries[0].names, ElementsAre("stage-blue", "stage-red"));
  EXPECT_TRUE(report.entries[0].is_ongoing);
  EXPECT_EQ(report.untold.size(), 2U);
}

TEST(Breaks, ARackThatIsNotHeardAgainIsListedWithNoCause) {
  EXPECT_THAT(Night(10, R"({ at = "4s", do = "power-off", node = "wedge" })").causes(), ElementsAre("unknown: wedge"));
}

TEST(Breaks, NoCableIsNamedBehindSwitchesThatSayNothing) {
  std::string show = kShow;
  show.replace(show.find(R"(uplink = "field")"), 0, R"(ptp = "transparent", )");
  const Night night(9, R"({ at = "4s", for = "1s", do = "cut", link = "tower.*", traffic = "audio" })", show);
  ASSERT_THAT(night.causes(), ElementsAre("unknown: "));
  EXPECT_THAT(night.report().entries[0].summary, testing::HasSubstr("far-red.up and tower.red"));
}

TEST(Breaks, ARacksDiskKeepsWhatNoControllerHeardBeforeItRestarted) {
  const Night night(20, R"(
    { at = "3s", for = "12s", do = "power-off", node = "control" },
    { at = "5s", for = "300ms", do = "cut", link = "wedge.*" },
    { at = "10s", for = "1s", do = "power-off", node = "wedge" })");
  EXPECT_THAT(night.causes(), ElementsAre("cable: wedge.blue wedge.red", "receiver: wedge"));
}

TEST(Breaks, TheNodesTellAnEmptyStoreAllOverAgain) {
  const Night night(14, R"(
    { at = "4s", for = "300ms", do = "cut", link = "stage-*.up" },
    { at = "8s", for = "1s", do = "power-off", node = "control", disk = "empty" })");
  EXPECT_THAT(night.causes(), ElementsAre("cable: stage-blue.up stage-red.up"));
}

TEST(Breaks, TheCheckerFindsAGapThatIsLeftOutAndACableThatIsWronglyNamed) {
  using Kind = control::Observation::Kind;
  Night night(8, R"({ at = "4s", for = "500ms", do = "cut", link = "field-*.up" })");
  ASSERT_THAT(night.causes(), ElementsAre("cable: field-blue.up field-red.up"));
  night.forge([](control::Observation& it) { it.mask = it.kind == Kind::silent ? 0 : it.mask; });
  EXPECT_THAT(night.judged().wrong, ElementsAre(testing::HasSubstr("tower.blue and tower.red")));
  night.forge([](control::Observation& it) { it.kind = it.kind == Kind::lost ? Kind::unlocked : it.kind; });
  EXPECT_THAT(night.judged().missing, testing::Contains(testing::HasSubstr("tower's gap")));
}

}  // namespace
}  // namespace corvane::test

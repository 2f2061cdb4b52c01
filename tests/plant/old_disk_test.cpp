// What a rack plays when it starts on its own disk with no controller in reach, and what the keepers have to say.
#include "checker/check.hpp"
#include "plant/show_edits.hpp"

namespace corvane::test {
namespace {

class ARackThatAsksTheKeepers : public ShowEdits {
 protected:
  /// A run in which the rack's disk lacks the request at 3 s. The seed chooses how old a disk is, and it saves so often
  /// before then that most will do.
  Rehearsal on_an_old_disk(std::string_view request, std::string_view events, const std::string& rack = "amp") const {
    std::string night = fmt::format(R"({{ at = "3s", node = "{}", {} }}, {})", rack, request, events);
    for (int scene = 0; scene < 8; ++scene)
      night += fmt::format(R"(, {{ at = "2.{0}s", do = "save-scene", scene = "scene-{0}", changes = 0 }})", scene);
    for (std::uint64_t seed = 1;; ++seed) {
      const Rehearsal run = play(night, {.seed = seed});
      const auto steps = run.facts<control::TableChange>(rack);
      const auto loaded =
          std::ranges::find(steps.rbegin(), steps.rend(), control::TableCause::loaded, &control::TableChange::cause);
      const auto is_it = [&](const auto& it) {
        return it.table == loaded->table && it.when > TrueTime{} + 2s && it.when < TrueTime{} + 3s;
      };
      if (std::ranges::any_of(steps, is_it)) return play(night, {.seed = seed});
      CORVANE_ASSERT(seed < 20);
    }
  }

  static constexpr auto kMute = R"(do = "set-outputs", muted = true)";
  static inline const std::string kNoController = R"({ at = "4s", do = "power-off", node = "control" },)";
  static inline const std::string kOldDisk =
      R"({ at = "5s", for = "0.3s", do = "power-off", node = "amp", disk = "older" })";
  static inline const std::string kBlackout =
      R"({ at = "5s", for = "1s", do = "power-off", except = "control", node = "*" })";
};

/// The first and the last moment since 5.1 s at which the rack sounded.
std::optional<std::pair<Duration, Duration>> sounded(const Rehearsal& run, const std::string& rack = "amp") {
  std::optional<std::pair<Duration, Duration>> times;
  for (const auto& played : run.facts<evidence::Played>(rack)) {
    const Duration from = media::time_of(played.stamp) - run.show().start;
    const Duration until = media::time_of(played.stamp + played.samples) - run.show().start;
    if (until > 5100ms) times = {times ? times->first : from, until};
  }
  return times;
}

bool says_why(const Rehearsal& run) { return run.facts<media::Gap>("amp").back().cause == media::GapCause::no_table; }

TEST_F(ARackThatAsksTheKeepers, IsSilentIfItsDiskLacksARemovalAMuteOrAGain) {
  for (const char* request : {R"(do = "remove-route", output = 1)", kMute, R"(do = "set-outputs", gain_db = -20)"}) {
    const Rehearsal run = on_an_old_disk(request, kNoController + kOldDisk);
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::ack})) << request;
    EXPECT_FALSE(sounded(run)) << request;
    EXPECT_TRUE(says_why(run)) << request;
  }
}

TEST_F(ARackThatAsksTheKeepers, IsSilentThoughTheControllerDiedAsItAcknowledged) {
  const Rehearsal run = on_an_old_disk(kMute, R"({ at = "3.04s", do = "power-off", node = "control" },)" + kOldDisk);
  EXPECT_EQ(outcomes(run).back(), kAcknowledged);
  EXPECT_FALSE(sounded(run));
}

TEST_F(ARackThatAsksTheKeepers, IsSilentOnAnOldDiskAfterABlackoutInWhichOneKeeperKeptItsDisk) {
  const Rehearsal run = on_an_old_disk(kMute, kNoController + kOldDisk + R"(,
    { at = "5s", for = "0.3s", do = "power-off", node = ["gm", "desk"], disk = "empty" },
    { at = "5s", for = "0.5s", do = "power-off", node = "wedge" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_FALSE(sounded(run));
}

TEST_F(ARackThatAsksTheKeepers, PlaysUnconfirmedUntilTheOnlyKeeperThatKnowsIsUp) {
  const Rehearsal run = on_an_old_disk(kMute, kNoController + kOldDisk + R"(,
    { at = "5s", for = "0.3s", do = "power-off", node = "gm", disk = "empty" },
    { at = "5s", for = "4s", do = "power-off", node = "wedge" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::keep}));
  EXPECT_FALSE(run.facts<control::TableStatus>("amp").back().confirmed);
  EXPECT_LT(sounded(run).value().first, 8s);
  EXPECT_LT(sounded(run).value().second, 11300ms);
}

TEST_F(ARackThatAsksTheKeepers, IsAnsweredByAKeeperThatIsAskingToo) {
  // One device asks for all, so each of the two has its turn as the only keeper that knows.
  for (const auto& [rack, keeper] : {std::pair("amp", "wedge"), std::pair("wedge", "amp")}) {
    start_with("both.toml", {{R"(to = "amp")", R"(to = ["amp", "wedge"])"}});
    const Rehearsal run = on_an_old_disk(kMute,
                                         kNoController + fmt::format(R"(
      {{ at = "5s", for = "0.3s", do = "power-off", node = "{0}", disk = "older" }},
      {{ at = "5s", for = "0.3s", do = "power-off", node = "gm", disk = "empty" }},
      {{ at = "5s", for = "0.3s", do = "power-off", node = "{1}" }},
      {{ at = "5s", for = "0.6s", do = "cut", node = "{1}" }})",
                                                                     rack, keeper),
                                         rack);
    EXPECT_FALSE(sounded(run, rack)) << rack;
  }
}

TEST_F(ARackThatAsksTheKeepers, HasItsMuteBackBeforeItsFirstSampleWhenTheControllerReturns) {
  const Rehearsal run =
      on_an_old_disk(kMute, R"({ at = "4s", for = "5s", do = "power-off", node = "control" },)" + kOldDisk);
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::keep}));
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
  const evidence::LevelSet mute = run.facts<evidence::LevelSet>("amp").back();
  EXPECT_TRUE(mute.level.muted && mute.ramp == 0);
  EXPECT_GE(run.show().start + sounded(run).value().first + run.show().latency, media::time_of(mute.from));
}

TEST_F(ARackThatAsksTheKeepers, PlaysIfItsDiskLacksOnlyAScene) {
  const Rehearsal run = on_an_old_disk(R"(do = "set-outputs", gain_db = 0)", kNoController + kOldDisk);
  EXPECT_LT(sounded(run).value().first, 7s);
}

TEST_F(ARackThatAsksTheKeepers, PlaysOnItsOwnDiskAfterABlackoutWhateverTheKeepersDisks) {
  const std::string changes = R"({ at = "2s", do = "add-route", node = "wedge", stream = "mix" },
    { at = "3s", do = "set-outputs", node = "amp", gain_db = -6 },)" +
                              kNoController;
  for (const char* disk : {"kept", "older", "empty", "foreign"}) {
    const Rehearsal run = play(changes + fmt::format(R"(
      {{ at = "5s", for = "1s", do = "power-off", node = "*", except = ["control", "gm"] }},
      {{ at = "5s", for = "1s", do = "power-off", node = "gm", disk = "{}" }})",
                                                     disk));
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::keep})) << disk;
    for (const char* rack : {"amp", "wedge"}) {
      EXPECT_LT(sounded(run, rack).value().first, 6s + 5s) << disk;
      EXPECT_EQ(ends_playing(run, rack), Names{"mix"}) << disk;
    }
  }
}

TEST_F(ARackThatAsksTheKeepers, PaysNoHeedToAKeeperFromBeforeItAndTheStoreBeganAfresh) {
  const Rehearsal run = play(R"({ at = "1.5s", for = "0.1s", do = "power-off", node = "amp" },
    { at = "2.5s", for = "0.1s", do = "power-off", node = "amp" },
    { at = "3.5s", do = "set-outputs", node = "amp", muted = true },
    { at = "4.5s", for = "4s", do = "power-off", node = "wedge" },
    { at = "4.5s", for = "0.3s", do = "power-off", node = ["amp", "control"], disk = "empty" },
    { at = "8s", do = "power-off", node = "control" }, { at = "9s", for = "0.3s", do = "power-off", node = "amp" })");
  EXPECT_EQ(ends_playing(run, "amp"), Names{"mix"});
}

TEST_F(ARackThatAsksTheKeepers, IsSilentIfItWasRemovedWhileItWasOff) {
  write("less.toml", {{R"(["amp", "wedge"])", R"("wedge")"}, {R"(to = "amp")", R"(to = "wedge")"}});
  const Rehearsal run = play(R"({ at = "1.5s", for = "7s", do = "power-off", node = "amp" },
    { at = "6s", do = "apply-show", file = "less.toml", remove_routes = true, switched_off = true },
    { at = "8s", do = "power-off", node = "control" })");
  EXPECT_EQ(outcomes(run), std::vector{kAcknowledged});
  EXPECT_FALSE(sounded(run));
}

TEST_F(ARackThatAsksTheKeepers, IsSilentIfItMissedAChangeOfLatencyUnlessItsSenderTellsIt) {
  write("slow.toml", {{"\n", "latency = '54ms'\n"}});
  for (const std::string off : {R"("amp")", R"(["amp", "desk"])"}) {
    const Rehearsal run = play(R"({ at = "1.5s", for = "7s", do = "power-off", node = )" + off + R"( },
      { at = "6s", do = "apply-show", file = "slow.toml", switched_off = true },
      { at = "7.5s", for = "0.3s", do = "power-off", node = "wedge" },
      { at = "7.5s", do = "power-off", node = "control" })");
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps})) << off;
    EXPECT_EQ(ends_playing(run, "amp"), off == R"("amp")" ? Names{"mix"} : Names{}) << off;
    for (const auto& played : run.facts<evidence::Played>("amp"))
      EXPECT_TRUE(played.when < TrueTime{} + 2s || played.fire - played.stamp == media::samples_in(54ms)) << off;
  }
}

TEST_F(ARackThatAsksTheKeepers, BreaksKeepIfItPlaysAnOldDiskThoughAKeeperKnowsBetter) {
  // The keepers' answers are cut, and the evidence is made to say that only pictures were.
  for (const char* request : {R"(do = "remove-route", output = 1)", kMute}) {
    const Rehearsal run = on_an_old_disk(
        request, kNoController + kOldDisk +
                     R"(, { at = "4.9s", do = "cut", node = "amp", traffic = "control", direction = "down" })");
    ASSERT_TRUE(run.holds({Promise::play, Promise::keep})) << request;
    const std::filesystem::path path = run.folder() / "evidence" / "conductor.txt";
    std::string text;
    std::getline(std::ifstream(path), text, '\0');
    for (std::size_t at = 0; (at = text.find(" down 2 cut", at)) != std::string::npos;) text.replace(at, 7, " down 8");
    std::ofstream(path) << text;
    EXPECT_EQ(checker::check({run.folder()}).value().verdict(Promise::keep), checker::Verdict::broken) << request;
  }
}

}  // namespace
}  // namespace corvane::test

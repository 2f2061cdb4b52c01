// What the simulator itself promises: repeatable evidence, exact transit, and nodes that really freeze and die.
#include <fstream>
#include <map>

#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

/// Every kind of fault, overlapping.
constexpr const char* kRoughNight = R"(
  duration = "12s"
  event = [
    { at = "6s", for = "3s", do = "loss", role = "uplink", share = 0.05, burst = 3 },
    { at = "6s", for = "2s", do = "jitter", role = "sender", traffic = "media", by = "1500us" },
    { at = "6.5s", for = "2s", do = "corrupt", role = "receiver", share = 0.01 },
    { at = "7s", for = "1s", do = "duplicate", role = "uplink", share = 0.3 },
    { at = "7s", for = "1s", do = "replay", role = "sender", traffic = "media", after = "2s", share = 0.5 },
    { at = "7s", for = "300ms", do = "flood", link = "stage-red.up", traffic = "audio", load = 1.5 },
    { at = "7s", for = "2s", do = "flap", link = "foh-desk.blue", down = "100ms", up = "300ms", carrier_down = true },
    { at = "8s", for = "700ms", do = "freeze", node = "field-red" },
    { at = "8s", for = "1s", do = "power-off", role = "grandmaster" },
    { at = "9s", do = "heat", role = "device", count = 5, ppm = 0.5, ramp = "10s" },
  ]
)";

constexpr const char* kOneRoute = R"(
  name = "One route"
  switch = [{ name = "core" }]
  grandmaster = [{ name = "gm", switch = "core" }]
  device = [
    { name = "box", kind = "stage-box", switch = "core", link = { length_m = 2000 } },
    { name = "amp", kind = "amplifier", switch = "core", outputs = 8, link = { length_m = 1000 } },
  ]
  stream = [{ name = "drums", from = "box", channels = 8 }]
  route = [{ stream = "drums", to = "amp" }]
)";

/// Not the manifest, which says how long the run took.
std::map<std::string, std::string> testimony_of(worlds::RunOptions options) {
  const Rehearsal run(load_show("shows/club.toml"), kRoughNight, std::move(options));
  std::map<std::string, std::string> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(run.folder())) {
    if (entry.path().extension() != ".txt") continue;
    std::ifstream file(entry.path());
    std::getline(file, files[entry.path().filename()], '\0');
  }
  EXPECT_EQ(files.size(), run.show().nodes.size() + 1);
  return files;
}

TEST(Simulator, GivesTheSameBytesOfEvidenceForTheSameSeedAndOthersForAnother) {
  const auto first = testimony_of({.seed = 5});
  EXPECT_TRUE(testimony_of({.seed = 5}) == first);
  EXPECT_FALSE(testimony_of({.seed = 6}) == first);
}

TEST(Simulator, GivesTheSameBytesOfEvidenceOnAnyNumberOfThreads) {
  EXPECT_TRUE(testimony_of({.seed = 5, .threads = 3}) == testimony_of({.seed = 5, .threads = 1}));
}

TEST(Simulator, DoesNotFlatterThePlantByItsLongWindows) {
  const auto needed = [](Duration window) {
    const Rehearsal run(load_show("shows/club.toml"), R"(duration = "8s")", {.window = window});
    EXPECT_TRUE(run.holds());
    return run.report().media.latency_needed.value();
  };
  const checker::Percentiles nearly_exact = needed(1us);
  const checker::Percentiles usual = needed(worlds::RunOptions{}.window);
  EXPECT_GE(usual.p50, nearly_exact.p50);
  EXPECT_LE(abs(usual.max - nearly_exact.max), 15us) << "one frame of video is all that may come between them";
}

TEST(Simulator, TakesAsLongToDeliverAsTheCablesAndTheSwitchDo) {
  const Rehearsal run(kOneRoute, R"(duration = "8s")");
  constexpr Duration kOnTheLine = (8 * 48 * 3 + 12 + 42 + 4) * 8ns;
  constexpr Duration kLeast = 1ms + 2 * kOnTheLine + 3000 * 49ns / 10 + 1us;
  const checker::Percentiles needed = run.report().media.latency_needed.value();
  EXPECT_GE(needed.p50, kLeast);
  EXPECT_LE(needed.p50, kLeast + 20us);
}

TEST(Simulator, AFrozenReceiverKeepsItsClockButFindsOnlyARingfulOfFramesWhenItWakes) {
  const Rehearsal run(kOneRoute, R"(
    duration = "30s"
    event = [{ at = "8s", for = "3s", do = "freeze", node = "amp" }]
  )");
  EXPECT_TRUE(run.holds());
  const auto while_frozen = [](const auto& fact) {
    return fact.when > TrueTime{} + 8s && fact.when < TrueTime{} + 11s;
  };
  EXPECT_GE(std::ranges::count_if(run.facts<evidence::ClockReading>("amp"), while_frozen), 1);
  EXPECT_EQ(std::ranges::count_if(run.facts<timing::ClockStatus>("amp"), while_frozen), 0);
  EXPECT_NEAR(run.report().media.gaps_true, 3000, 10);

  const auto sent = run.facts<evidence::PortCounters>("core-red");
  const auto to_amp = std::ranges::max(sent, {}, &evidence::PortCounters::frames_out);
  const auto received =
      std::ranges::max(run.facts<evidence::PortCounters>("amp"), {}, &evidence::PortCounters::frames_in);
  EXPECT_NEAR(to_amp.frames_out - received.frames_in, 2000, 300);
}

TEST(Simulator, ANodeThatLostItsPowerRemembersNothing) {
  const Rehearsal run(kOneRoute, R"(
    duration = "20s"
    event = [{ at = "8s", for = "1s", do = "power-off", node = "amp" }]
  )");
  EXPECT_TRUE(run.holds());
  const auto boots = run.facts<evidence::Boot>("amp");
  ASSERT_EQ(boots.size(), 2);
  EXPECT_EQ(boots[1].when, TrueTime{} + 9s);
  const auto statuses = run.facts<timing::ClockStatus>("amp");
  const auto reborn = std::ranges::find_if(statuses, [&](const auto& status) { return status.when >= boots[1].when; });
  ASSERT_NE(reborn, statuses.end());
  EXPECT_EQ(reborn->reason, timing::Reason::no_show_time);
}

}  // namespace
}  // namespace corvane::test

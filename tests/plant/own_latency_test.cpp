// Devices with latencies of their own: in-ears at 1 ms, beside a PA at 4 and a recorder at 50.
#include <nlohmann/json.hpp>

#include "checker/check.hpp"
#include "plant/show_edits.hpp"
#include "show/export.hpp"
#include "show/latency.hpp"
#include "show/plan.hpp"

namespace corvane::test {
namespace {

constexpr std::string_view kEars = R"(latency = "1ms", skew_window = "150us")";

Replacements mixed(const Replacements& more = {}) {
  Replacements all{
      {"device = [", R"(device = [
      { name = "ears-{1..2}", kind = "amplifier", switch = "stage", outputs = 4, latency = "1ms", skew_window = "150us" },
      { name = "recorder", kind = "amplifier", switch = "core", outputs = 4, latency = "50ms" },)"},
      {"stream = [", R"(stream = [{ name = "cue", from = "desk", packet_samples = 6 }, )"},
      {R"({ stream = "mix", to = "amp" })", R"({ stream = "cue", to = ["ears-*", "amp", "wedge", "recorder"] })"}};
  all.insert(all.end(), more.begin(), more.end());
  return all;
}

class OwnLatency : public ShowEdits {
 protected:
  OwnLatency() { start_with("mixed.toml", mixed()); }

  Result<show::Show> load(const Replacements& more, const show::LoadOptions& options = {}) {
    write("other.toml", mixed(more));
    return show::load_show(files_.path() / "other.toml", options);
  }
};

/// From stamp to firing, in samples, in the order in which the device had them.
std::vector<std::int64_t> waits_of(const Rehearsal& run, const std::string& device) {
  std::vector<std::int64_t> waits;
  for (const auto& played : run.facts<evidence::Played>(device)) {
    if (waits.empty() || waits.back() != played.fire - played.stamp) waits.push_back(played.fire - played.stamp);
  }
  return waits;
}

bool is_ever_marked(const Rehearsal& run, const std::string& device) {
  return std::ranges::any_of(run.facts<evidence::Played>(device),
                             [](const auto& played) { return played.unlocked && played.when > TrueTime{} + 3s; });
}

using testing::ElementsAre;

TEST_F(OwnLatency, EachOutputFiresAtItsOwnAndTheCheckerHoldsItToThat) {
  const Rehearsal run = play(R"({ at = "5s", for = "2s", do = "cut", link = "desk.red" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::align}));
  EXPECT_EQ(run.report().clocks.echo, 0ns);
  for (const auto& [device, wait] : {std::pair{"ears-1", 48}, {"ears-2", 48}, {"amp", 192}, {"recorder", 2400}}) {
    EXPECT_THAT(waits_of(run, device), ElementsAre(wait));
    EXPECT_TRUE(played_throughout(run, device) && !is_ever_marked(run, device)) << device;
  }

  const std::filesystem::path path = run.folder() / "evidence" / "manifest.json";
  nlohmann::json manifest = nlohmann::json::parse(std::ifstream(path));
  for (nlohmann::json& node : manifest["show"]["nodes"]) {
    if (node["name"] == "amp") node["latency"] = 50'000'000;
  }
  std::ofstream(path) << manifest;
  EXPECT_GT(checker::check({run.folder()}).value()[Promise::play].violations, 0u);
}

TEST_F(OwnLatency, IsGivenChangedAndTakenAwayOnTheSampleThatTheReplyNames) {
  write("next.toml", mixed({{kEars, R"(latency = "2ms", skew_window = "150us")"}, {R"(, latency = "50ms")", ""}}));
  const Rehearsal run = play(R"({ at = "4s", do = "apply-show", file = "next.toml" },
                                { at = "8s", do = "apply-show", file = "mixed.toml" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::align, Promise::slew}));
  std::set<std::int64_t> recorded;
  for (const auto& reply : run.facts<evidence::Replied>("control")) {
    if (reply.stamp) recorded.insert(*reply.stamp);
  }
  ASSERT_EQ(recorded.size(), 2u);
  for (const char* device : {"ears-1", "ears-2", "recorder"}) {
    std::set<std::int64_t> stops;
    for (const auto& stopped : run.facts<evidence::RouteStopped>(device)) stops.insert(stopped.from.n);
    EXPECT_EQ(stops, recorded) << device;
    EXPECT_TRUE(run.facts<media::Gap>(device).empty() && !is_ever_marked(run, device)) << device;
  }
  EXPECT_THAT(waits_of(run, "ears-1"), ElementsAre(48, 96, 48));
  EXPECT_THAT(waits_of(run, "recorder"), ElementsAre(2400, 192, 2400));
  EXPECT_TRUE(played_throughout(run, "amp") && !is_ever_marked(run, "amp"));
}

TEST_F(OwnLatency, StaysWhenTheShowsChanges) {
  write("next.toml", mixed({{"switch = [", "latency = '10ms'\nswitch = ["}}));
  const Rehearsal run = play(R"({ at = "4s", do = "apply-show", file = "next.toml" })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_THAT(waits_of(run, "amp"), ElementsAre(192, 480));
  for (const char* device : {"ears-1", "recorder"})
    EXPECT_TRUE(played_throughout(run, device) && !is_ever_marked(run, device)) << device;
}

TEST_F(OwnLatency, ChangesWithoutItsDeviceOnlyByConsentAndThatDeviceThenMarksItsSound) {
  write("next.toml", mixed({{kEars, R"(latency = "2ms", skew_window = "150us")"}}));
  const Rehearsal run = play(R"({ at = "2s", do = "cut", node = "ears-2", traffic = "control" },
    { at = "5s", do = "apply-show", file = "next.toml" },
    { at = "8s", do = "apply-show", file = "next.toml", switched_off = true })");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(outcomes(run).at(0), control::Outcome::refused);
  EXPECT_THAT(waits_of(run, "ears-1"), ElementsAre(48, 96));
  EXPECT_THAT(waits_of(run, "ears-2"), ElementsAre(48));
  EXPECT_TRUE(run.facts<evidence::Played>("ears-2").back().unlocked);
  EXPECT_FALSE(is_ever_marked(run, "ears-1"));
}

TEST_F(OwnLatency, StaysOnTheKeptSideOfAForkAndIsGivenToTheOther) {
  write("click.toml", mixed(kClickFirst));
  write("next.toml", mixed({{R"("50ms")", R"("20ms")"}, {kEars, R"(latency = "2ms", skew_window = "150us")"}}));
  const Rehearsal run = play(R"({ at = "1.5s", do = "apply-show", file = "click.toml" },
    { at = "2.5s", for = "6.5s", do = "cut", node = ["gm", "desk", "amp", "wedge", "recorder", "ears-1"], traffic = "control" },
    { at = "2.5s", for = "100ms", do = "power-off", node = ["control", "ears-2"], disk = "empty" },
    { at = "7s", do = "apply-show", file = "next.toml", remove_routes = true, switched_off = true },
    { at = "10.3s", do = "keep-show" })");
  EXPECT_EQ(outcomes(run).back(), control::Outcome::acknowledged);
  EXPECT_THAT(waits_of(run, "recorder"), ElementsAre(2400));
  EXPECT_THAT(waits_of(run, "ears-1"), ElementsAre(48));
  EXPECT_THAT(waits_of(run, "ears-2"), ElementsAre(48, 96, 48));
}

TEST_F(OwnLatency, ASendersPauseCostsTheRecorderNothingAndTheOthersNoMoreThanThePause) {
  const Rehearsal run = play(R"({ at = "5s", for = "30ms", do = "freeze", node = "desk" })");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_TRUE(played_throughout(run, "recorder"));
  std::uint32_t lost = 0;
  for (const media::Gap& gap : run.facts<media::Gap>("ears-1")) lost += gap.packets;
  EXPECT_THAT(lost, testing::AllOf(testing::Gt(28 * 8), testing::Le(30 * 8)));
}

TEST_F(OwnLatency, PacketsThatItCannotHoldAreRefusedInAFileAPatchAndAnApply) {
  EXPECT_THAT(load({{", packet_samples = 6", ""}}).error().message, HasSubstr("\"ears-1\" has a latency of 1ms"));
  write("next.toml", mixed({{R"(latency = "50ms")", kEars}}));
  const Rehearsal run = play(R"({ at = "3s", do = "add-route", node = "ears-1", stream = "mix", output = 3 },
    { at = "4s", do = "add-route", node = "recorder", stream = "mix", output = 3 },
    { at = "5s", do = "apply-show", file = "next.toml" })");
  EXPECT_THAT(outcomes(run), ElementsAre(control::Outcome::refused, kAcknowledged, control::Outcome::refused));
}

TEST_F(OwnLatency, IsRaisedOnlyByARehearsalThatLoosensTheShowsAndIsExportedAsWritten) {
  const auto planned = [&](const show::Show& show) {
    std::map<std::string, double> all;
    const nlohmann::json plan = nlohmann::json::parse(show::to_json(show::Plan(show)));
    for (const auto& receiver : plan["receivers"]) all[receiver["name"]] = receiver["latency_ms"];
    return std::vector{all["ears-1"], all["amp"], all["recorder"]};
  };
  EXPECT_THAT(planned(load({}, {.latency = 20ms}).value()), ElementsAre(1, 20, 50));
  EXPECT_THAT(planned(load({}, {.latency = 3500us, .wall_clock_rehearsal = true}).value()), ElementsAre(1, 3.5, 50));
  const show::Show loose = load({}, {.latency = 20ms, .wall_clock_rehearsal = true}).value();
  EXPECT_THAT(planned(loose), ElementsAre(20, 20, 50));
  EXPECT_EQ(planned(show::parse_show(show::to_toml(loose)).value()).front(), 1);
  EXPECT_THAT(show::to_text(show::Plan(show_), false), HasSubstr("Latency budget of ears-1 and 1 more"));
}

}  // namespace
}  // namespace corvane::test

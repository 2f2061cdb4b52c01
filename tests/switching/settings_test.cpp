// A switch that starts with one show and is given another behaves as one that starts with the other, or else the
// controller says that it must restart.
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "switching/managed_switch.hpp"

namespace corvane::switching {
namespace {

using testing::HasSubstr;

constexpr auto kShow = R"(
  name = "Settings"
  latency = "40ms"
  # top
  switch = [{ name = "core", ptp = "KIND" }]
  grandmaster = [{ name = "gm", switch = "core" }]
  controller = [{ name = "control", switch = "core" }]
  wall = [{ name = "guest", switch = "core" }]
  device = [
    { name = "box", kind = "stage-box", switch = "core", link = { rate = "1G" } },
    { name = "amp", kind = "amplifier", switch = "core", outputs = 8, link = { rate = "100M" } },
  ]
  stream = [{ name = "mix", from = "box" }]
  route = [{ stream = "mix", to = "amp" }]
)";

enum class Effect : std::uint8_t { none, on_all, on_boundary_clocks, on_the_shows_switches, restart };

struct Edit {
  std::string from;
  std::string to;
  Effect effect = Effect::none;
};

Edit top(const std::string& line, Effect effect = Effect::none) { return {"# top", line, effect}; }
Edit on(const std::string& name, const std::string& keys, Effect effect = Effect::none) {
  return {"name = \"" + name + "\"", "name = \"" + name + "\", " + keys, effect};
}
Edit link(const std::string& keys, Effect effect = Effect::none) {
  return {R"(rate = "100M")", R"(rate = "100M", )" + keys, effect};
}

/// One for each key of docs/reference/shows.md that an apply may change, but for those that name files.
std::vector<Edit> edits() {
  using enum Effect;
  return {
      {"40ms", "4ms", on_all},
      {"40ms", "500ms", on_all},
      top(R"(skew_window = "5ms")"),
      top("time_zone_minutes = 60"),
      top("dscp = { timing = 56, audio = 20 }", on_all),
      top(R"(ptp_profile = "st2059-2")", on_boundary_clocks),
      top("ptp_domain = 7", on_boundary_clocks),
      top("log_announce_interval = -2"),
      top(R"(election = "stock")"),
      top(R"(grace = "500ms")"),
      top(R"(stamp_noise = "50ns")"),
      top("drift_ppb = 900"),
      top(R"(uncalibrated = "30ns")"),
      top(R"(delay_filter = "lucky")"),
      top(R"(venue = "hall")"),
      top("surveyed = true"),
      top(R"(rehearsal_latency = "100ms")"),
      on("core", "timing_priority = false"),
      on("core", "error_ppm = 3, wander_ppb = 2"),
      on("guest", "refuse_clock = true"),
      on("gm", "priority1 = 3, priority2 = 4, reference = true, keeper = true"),
      on("control", R"(on = "box")"),
      on("amp", R"(latency = "200ms")", on_all),
      on("amp", R"(latency = "4ms")", on_all),
      on("amp", R"(zone = "far", delay = "3ms", skew_window = "1ms", mute_when_unlocked = true, labels = ["left"])"),
      on("amp", R"(box = "spare")"),
      {"100M", "1G", on_all},
      {"100M", "20M", on_all},
      {R"(rate = "1G")", R"(rate = "50M")", on_all},
      link(R"(buffer = "64KiB")", on_the_shows_switches),
      link(R"(length_m = 90, asymmetry = "5ns", calibration = "5ns")"),
      on("mix", "channels = 8", on_all),
      on("mix", "packet_samples = 6", on_all),
      on("mix", R"(labels = ["l", "r"], card_inputs = "3-4")"),
      {R"(to = "amp")", R"(to = "amp", output = 3, first_channel = 2, delay_samples = 9)"},
      {"device = [", R"(device = [{ name = "new", kind = "amplifier", switch = "core" },)", restart},
  };
}

std::string with(std::string text, const std::string& from, const std::string& to) {
  return text.replace(text.find(from), from.size(), to);
}

/// What can be seen of it from outside, while the box sends a backlog of 300 ms and then a flood.
std::string behaviour_of(ManagedSwitch& it) {
  std::set<std::string> timing;
  it.host("gm").on_other = [&](const wire::Datagram& datagram) {
    const auto message = wire::ptp::parse(datagram.payload);
    if (message) timing.insert(fmt::format("domain {} marked {}", message->domain, datagram.dscp));
  };
  it.run_for(1s, 20ms);
  it.host("gm").on_other = {};

  const wire::Endpoint group = it.show().streams.front().media.flows.red.group;
  const auto packet = [&](std::size_t size) {
    return frame_of({{it.address("box"), kMediaPort}, group, it.show().marks().audio, Blob(size)});
  };
  it.host("amp").write(join_of(it.address("amp"), {group.address, it.address("box")}), it.now());
  it.run_for(4ms);
  for (int n = 0; n < 300; ++n) it.host("box").write(packet(300), it.now());
  for (int n = 0; n < 1500; ++n) it.host("box").write(packet(1400), it.now() + 10ms);
  it.run_for(300ms);
  const std::vector<FakePort::Heard>& heard = it.host("amp").heard;
  const SwitchGroup::Totals totals = it.group().totals();
  const ports::Port::ShowSettings& port = it.host("amp").settings;
  return fmt::format("{} frames in {} ms; {} overflowed, {} refused and {} demoted; tick {}; port {} {} {}; PTP {}",
                     heard.size(), (heard.back().first_bit - heard.front().first_bit) / 5ms * 5, totals.overflowed,
                     totals.refused, totals.demoted, it.group().tick() / 1us, port.shortest_latency / 1ms,
                     port.longest_latency / 1ms, port.marks.audio, timing);
}

class EachKindOfSwitch : public testing::TestWithParam<std::string> {
 protected:
  static bool is_of_machine() { return GetParam() == "machine"; }
  static std::string file() { return with(kShow, "KIND", is_of_machine() ? "boundary" : GetParam()); }

  static bool should_show(Effect effect) {
    if (effect == Effect::on_boundary_clocks) return is_of_machine() || GetParam() == "boundary";
    return effect == Effect::on_all || (effect == Effect::on_the_shows_switches && !is_of_machine());
  }
};

TEST_P(EachKindOfSwitch, BehavesAfterAnApplyAsIfItHadStartedWithThatShow) {
  ManagedSwitch untouched(file(), is_of_machine());
  const std::string at_first = behaviour_of(untouched);
  for (const Edit& edit : edits()) {
    SCOPED_TRACE(edit.to);
    const std::string edited = with(file(), edit.from, edit.to);
    ManagedSwitch applied(file(), is_of_machine());
    applied.apply(edited);
    ManagedSwitch started(edited, is_of_machine());
    EXPECT_EQ(applied.waits_for(), "");
    EXPECT_EQ(started.needs_restart(), "");
    if (edit.effect == Effect::restart) {
      EXPECT_THAT(applied.needs_restart(), HasSubstr("port for new"));
      continue;
    }
    EXPECT_EQ(applied.needs_restart(), "");
    const std::string expected = behaviour_of(started);
    EXPECT_EQ(behaviour_of(applied), expected);
    EXPECT_TRUE(!should_show(edit.effect) || expected != at_first) << "the test cannot see this key";
  }
}

TEST_P(EachKindOfSwitch, KeepsFollowingALinkWhoseNodeIsRenamed) {
  std::string renamed =
      with(with(file(), R"(name = "amp")", R"(name = "left", was = "amp")"), R"(to = "amp")", R"(to = "left")");
  ManagedSwitch applied(file(), is_of_machine());
  applied.apply(renamed);
  applied.apply(with(renamed, "100M", "1G"));
  ManagedSwitch started(with(file(), "100M", "1G"), is_of_machine());
  EXPECT_EQ(applied.needs_restart(), "");
  EXPECT_EQ(behaviour_of(applied), behaviour_of(started));
}

TEST_P(EachKindOfSwitch, IsSaidToNeedARestartForAnotherKindOfClockUntilTheShowGoesBack) {
  ManagedSwitch applied(file(), is_of_machine());
  applied.apply(with(kShow, "KIND", GetParam() == "unaware" ? "boundary" : "unaware"));
  EXPECT_EQ(applied.needs_restart(), is_of_machine() ? "" : "core-red has another `ptp`");
  applied.apply(file());
  EXPECT_EQ(applied.needs_restart(), "");
}

TEST_P(EachKindOfSwitch, HasTheTickThatTheManualGivesForEachLatency) {
  ManagedSwitch it(file(), is_of_machine());
  for (const auto& [latency, usual, on_trunks] : std::vector<std::tuple<std::string, Duration, Duration>>{
           {"500ms", 500us, 2ms}, {"75ms", 500us, 1500us}, {"8ms", 200us, 200us}, {"4ms", 100us, 100us}}) {
    it.apply(with(file(), "40ms", latency));
    EXPECT_EQ(it.group().tick(), is_of_machine() ? on_trunks : usual) << latency;
  }
}

INSTANTIATE_TEST_SUITE_P(Switches, EachKindOfSwitch, testing::Values("boundary", "transparent", "unaware", "machine"),
                         [](const auto& it) { return it.param; });

TEST(ForwardingInForce, AllowsBothVersionsWhileTheNodesChangeOver) {
  const wire::Ipv4 old_group{0xef01'0001};
  const control::Forwarding before{.latency = {400ms, 400ms}, .lines = {{7, 1'000'000'000, 9000, {{old_group, 5}}}}};
  const control::Forwarding after{.latency = {4ms, 4ms}, .lines = {{7, 100'000'000, 3000, {}}}};
  nodes::ForwardingInForce in_force(before);
  in_force.follow(after, {});
  const LocalTime ends = in_force.run(LocalTime{} + 2s);
  EXPECT_EQ(in_force.get().latency, (media::LatencyRange{4ms, 400ms}));
  EXPECT_EQ(in_force.get().lines, before.lines);
  in_force.run(ends);
  EXPECT_EQ(in_force.get(), after);
}

}  // namespace
}  // namespace corvane::switching

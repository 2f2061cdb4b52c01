// Alarms by cause, from whole plants in the simulator. The monitor sees only what reaches the controller.
#include <gmock/gmock.h>

#include <set>

#include "alarms/watched.hpp"
#include "plant/rehearsal.hpp"
#include "show/identity.hpp"
#include "show/tree.hpp"

namespace corvane::test {
namespace {

using alarms::Verdict;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr Duration kFault = 12s;  ///< long after the start's own alarms have cleared

struct Night {
  std::vector<alarms::Assessment> surveys;
  std::vector<alarms::Alarm> raised;  ///< from a little before the fault on

  const alarms::Assessment& after(Duration span) const {
    return *std::ranges::lower_bound(surveys, kFault + span, {}, &alarms::Assessment::at);
  }
  const alarms::Alarm& alarm(Duration span = 4s) const { return after(span).alarms.at(0); }

  /// Each that it gave in that stretch after the fault, in order.
  std::vector<Verdict> verdicts(Duration from, Duration until) const {
    std::vector<Verdict> all;
    for (const alarms::Assessment* each = &after(from); each != &after(until); ++each) {
      if (all.empty() || all.back() != each->verdict) all.push_back(each->verdict);
    }
    return all;
  }

  std::vector<std::string> keys() const {
    std::vector<std::string> all;
    for (const alarms::Alarm& each : raised) {
      if (std::ranges::count(all, each.key) == 0) all.push_back(each.key);
    }
    return all;
  }
};

/// Each of `events` is the inside of a TOML table, and happens at kFault.
Night watch(const std::vector<std::string>& events, Duration lasting = 5s,
            show::Show show = load_show("shows/club.toml"), const std::string& earlier = {}) {
  std::string scenario = fmt::format("duration = '{}s'\nevent = [{}", (kFault + lasting) / 1s, earlier);
  for (const std::string& event : events) scenario += fmt::format("{{ at = '{}s', {} }},", kFault / 1s, event);
  Night night;
  const worlds::RunOptions options = watching([&](const alarms::Monitor& monitor, const auto&, auto changes) {
    for (const alarms::Change& change : changes) {
      const auto* news = std::get_if<alarms::Raised>(&change);
      if (news && monitor.assessment().at > kFault - 2s) night.raised.push_back(news->alarm);
    }
    night.surveys.push_back(monitor.assessment());
  });
  Rehearsal(std::move(show), scenario + "]", options);
  for (const alarms::Assessment& each : night.surveys) {
    EXPECT_FALSE(each.verdict == Verdict::failing && each.routes.failing == 0 && each.alarms.empty())
        << "failing with no reason at " << seconds(each.at) << " s";
  }
  return night;
}

TEST(Alarms, AHealthyShowIsProtectedAndRaisesNone) {
  const Night night = watch({}, 10s);
  EXPECT_THAT(night.verdicts(-kFault, 9s), ElementsAre(Verdict::unknown, Verdict::protected_));
  EXPECT_THAT(night.keys(), IsEmpty());
  EXPECT_EQ(night.after(0s).verdict, Verdict::protected_);
  EXPECT_EQ(night.after(9s).routes.protected_, load_show("shows/club.toml").routes.size());
}

TEST(Alarms, AnUnlockedReceiverFailsTheShowAtOnceAndIsNamed) {
  const show::Show show = load_show("shows/club.toml");
  const NodeId receiver = show.routes.front().receiver;
  const media::Route& route = show.routes.front().media;
  alarms::Survey survey{{.leading = true}};
  survey.devices.push_back({.node = receiver, .routes = {{route, "", control::Standing::acknowledged}}});
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    survey.notices.push_back({node, {0s, 0s}});
    control::StatusReport& report = survey.notices.back().report;
    report.clock = {.state = timing::LockState::locked,
                    .grandmaster = show::identity_of(show.nodes[*find_node(show, "gm-main")])};
    report.ports.assign(show.nodes[node].ports.size(), {true, true});
  }
  alarms::Monitor monitor(show, *find_node(show, "controller"));
  for (const Duration now : {0s, 1s, 2s}) monitor.observe(survey, now);
  ASSERT_EQ(monitor.assessment().verdict, Verdict::protected_);

  survey.notices[receiver].report.clock.state = timing::LockState::unlocked;
  monitor.observe(survey, 2200ms);
  EXPECT_EQ(monitor.assessment().verdict, Verdict::failing);
  ASSERT_EQ(monitor.assessment().alarms.size(), 1);
  EXPECT_EQ(monitor.assessment().alarms.front().cause, alarms::Cause::clock_adrift);
}

TEST(Alarms, AnOutputThatCannotMoveToItsPlaceFailsTheShowAndIsNamed) {
  // The bar's amplifier is 50 ms late when its timing returns, and its sender is still on the old time.
  const Night night = watch(
      {"do = 'cut', node = 'bar-amp', traffic = 'timing', for = '8s'", "do = 'cut', node = 'desk', traffic = 'timing'",
       "do = 'power-off', node = '*', except = ['bar-amp', 'desk', 'controller'], clock_error = '50ms', for = '1s'"},
      20s, load_show(R"(
        switch = [{ name = "core" }]
        grandmaster = [{ name = "gm", switch = "core" }]
        controller = [{ name = "controller", switch = "core" }]
        device = [{ name = ["desk", "bar-amp", "amp-1", "amp-2", "amp-3"], kind = "amplifier", switch = "core" }]
        stream = [{ name = ["bar", "other"], from = ["desk", "amp-1"], channels = 1 }]
        route = [{ stream = "bar", to = "bar-amp" }, { stream = "other", to = "amp-2" }])"));
  const auto& alarms = night.after(19s).alarms;
  const auto alarm = std::ranges::find(alarms, alarms::Cause::out_of_place, &alarms::Alarm::cause);
  ASSERT_NE(alarm, alarms.end());
  EXPECT_EQ(alarm->title, "Sound is out of place at bar-amp");
  EXPECT_EQ(night.after(19s).verdict, Verdict::failing);
  EXPECT_EQ(night.after(19s).routes.failing, alarm->routes);
}

TEST(Alarms, AShowThatNamesThePiServoIsToldThatItHasTheDefault) {
  const Night night = watch({}, 8s, load_show(R"(
    servo = "pi"
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm-{1,2}", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    device = [{ name = "amp", kind = "amplifier", switch = "core" }])"));
  EXPECT_EQ(night.alarm().key, "not-understood servo");
}

TEST(Alarms, ACutUplinkIsOneAlarmAtOnceAndClearsOnlyWhenItHasStayedMended) {
  const Night night = watch({"do = 'cut', link = 'field-blue.up', for = '4s'"}, 15s);
  EXPECT_THAT(night.keys(), ElementsAre("cable-cut field-blue.up"));
  EXPECT_EQ(night.alarm(1300ms).title, "Cable field-blue.up is cut");
  EXPECT_THAT(night.alarm().effect, HasSubstr("Only red now carries 6 routes"));
  EXPECT_EQ(night.after(1300ms).verdict, Verdict::unprotected);
  EXPECT_TRUE(night.alarm(8s).gone);
  EXPECT_EQ(night.after(8s).verdict, Verdict::unprotected);
  EXPECT_THAT(night.after(11s).alarms, IsEmpty());
  EXPECT_EQ(night.after(14s).verdict, Verdict::protected_);
}

struct Case {
  const char* name;
  std::vector<std::string> events;
  std::vector<std::string> keys;
  Verdict verdict;
  const char* title;
};

class Causes : public testing::TestWithParam<Case> {};

TEST_P(Causes, AreNamedAndNothingElseIs) {
  const Night night = watch(GetParam().events, 9s);
  EXPECT_THAT(night.keys(), testing::UnorderedElementsAreArray(GetParam().keys));
  EXPECT_EQ(name(night.after(8s).verdict), name(GetParam().verdict));
  EXPECT_THAT(night.alarm(8s).title, HasSubstr(GetParam().title));
}

const Case kCases[] = {
    {"PulledCable",
     {"do = 'cut', link = 'wedge-1.red', carrier_down = true"},
     {"cable-cut wedge-1.red"},
     Verdict::unprotected,
     "wedge-1.red"},
    {"OneWayCut",
     {"do = 'cut', link = 'stage-red.up', direction = 'down'"},
     {"cable-cut stage-red.up"},
     Verdict::unprotected,
     "stage-red.up"},
    {"DeadSwitchAndItsReturn",
     {"do = 'power-off', node = 'stage-blue', for = '5s'"},
     {"switch-down stage-blue"},
     Verdict::unprotected,
     "stage-blue"},
    {"FrozenCoreSwitch",
     {"do = 'freeze', node = 'core-red'"},
     {"switch-down core-red"},
     Verdict::unprotected,
     "core-red"},
    {"ControllersOwnCable",
     {"do = 'cut', link = 'controller.blue'"},
     {"cable-cut controller.blue"},
     Verdict::protected_,
     "controller.blue"},
    {"CutBeyondACut",
     {"do = 'cut', link = ['field-blue.up', 'field-array.blue']"},
     {"cable-cut field-blue.up", "cable-cut field-array.blue"},
     Verdict::unprotected,
     "is cut"},
    {"Island",
     {"do = 'cut', link = 'field-*.up'"},
     {"cable-cut field-blue.up", "cable-cut field-red.up"},
     Verdict::failing,
     "or switch field-"},
    {"ZoneWithoutPower",
     {"do = 'power-off', zone = 'field'"},
     {"zone-down field"},
     Verdict::failing,
     "Zone field has lost power"},
    {"ZoneWithTheBackupGrandmaster",
     {"do = 'power-off', zone = 'foh'"},
     {"zone-down foh"},
     Verdict::failing,
     "Zone foh has lost power"},
    {"DeadSender",
     {"do = 'power-off', node = 'box-drums'"},
     {"node-lost box-drums"},
     Verdict::failing,
     "box-drums is lost"},
    {"DeadGrandmaster",
     {"do = 'power-off', role = 'grandmaster'"},
     {"node-lost gm-main"},
     Verdict::protected_,
     "gm-main is lost"},
    {"LossyUplink",
     {"do = 'loss', link = 'field-red.up', share = 0.05"},
     {"loss red"},
     Verdict::unprotected,
     "on field-red.up"},
    {"LossOnRedWhileBlueIsCut",
     {"do = 'cut', link = 'field-blue.up'", "do = 'loss', link = 'foh-red.up', share = 0.03"},
     {"cable-cut field-blue.up", "loss red"},
     Verdict::failing,
     "field-blue.up"},
    {"SkewNearTheWindow",
     {"do = 'delay', link = 'field-blue.up', traffic = 'media', by = '1.7ms'"},
     {"skew blue"},
     Verdict::protected_,
     "on field-blue.up"},
    {"BothLegsSlow",
     {"do = 'delay', node = 'bar-amp', traffic = 'media', by = '1.5ms'"},
     {"margin"},
     Verdict::protected_,
     "at bar-amp"},
    {"MediaLostOnBothLegs",
     {"do = 'cut', node = 'bar-amp', traffic = 'media'"},
     {"gaps"},
     Verdict::failing,
     "Gaps at bar-amp"},
};

INSTANTIATE_TEST_SUITE_P(Alarms, Causes, testing::ValuesIn(kCases), [](const auto& each) { return each.param.name; });

TEST(Alarms, AZoneWhoseSwitchesRunOnIsStillOneAlarmAndItsReturnRaisesNoOther) {
  const Night night = watch({"do = 'power-off', zone = 'stage', role = 'device', for = '4s'"}, 16s,
                            load_show("shows/club.toml", 3500us, show::Voters::few));
  EXPECT_THAT(night.keys(), ElementsAre("zone-down stage"));
  EXPECT_EQ(night.alarm(3s).title, "Most of zone stage has lost power");
  EXPECT_THAT(night.after(15s).alarms, IsEmpty());
}

TEST(Alarms, AZoneWithoutPowerIsOneAlarmAmongSwitchesThatSendNoReports) {
  show::Show show = load_show("shows/club.toml");
  for (show::Node& node : show.nodes) {
    if (node.role == show::Role::network_switch) node.ptp = timing::SwitchKind::transparent;
  }
  EXPECT_THAT(watch({"do = 'power-off', zone = 'field'"}, 5s, show).keys(), ElementsAre("zone-down field"));
}

TEST(Alarms, LossIsPlacedOnItsOwnCableEvenWhileTheOtherNetworkIsCutAndASenderIsDead) {
  const Night night = watch({"do = 'cut', link = 'field-blue.up'", "do = 'power-off', node = 'box-keys'",
                             "do = 'loss', link = 'foh-red.up', share = 0.03"});
  EXPECT_EQ(night.after(4s).alarms.at(2).title, "Red is losing packets on foh-red.up");
}

show::Show two_senders_and_one_rack() {
  return load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm-{1,2}", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    device = [{ name = ["desk", "keys", "amp"], kind = "console", switch = "core" }]
    stream = [{ name = ["mix", "piano"], from = ["desk", "keys"] }]
    route = [{ stream = ["mix", "piano"], to = "amp" }])");
}

std::set<std::string> titles_of_losses(const Night& night) {
  std::set<std::string> titles;
  for (const alarms::Assessment& survey : night.surveys) {
    for (const alarms::Alarm& alarm : survey.alarms) {
      if (alarm.cause == alarms::Cause::loss) titles.insert(alarm.title);
    }
  }
  return titles;
}

TEST(Alarms, LossOnBothCablesOfAReceiverBlamesNoSender) {
  const Night night =
      watch({"do = 'loss', link = 'amp.*', traffic = 'media', share = 0.05"}, 15s, two_senders_and_one_rack());
  EXPECT_THAT(titles_of_losses(night),
              ElementsAre("Blue is losing packets on amp.blue", "Red is losing packets on amp.red"));
}

TEST(Alarms, ARareLossThatSparesOneStreamDoesNotClearTheReceiversCable) {
  const Night night =
      watch({"do = 'loss', link = 'amp.red', traffic = 'media', share = 0.0003"}, 30s, two_senders_and_one_rack());
  EXPECT_THAT(titles_of_losses(night), AllOf(Not(IsEmpty()), Each(HasSubstr("amp.red"))));
}

TEST(Alarms, JitterWhosePeaksNearTheWindowIsNoSkew) {
  EXPECT_THAT(watch({"do = 'jitter', link = 'field-blue.up', traffic = 'media', by = '1.9ms'"}, 9s).keys(), IsEmpty());
}

TEST(Alarms, ALostGrandmastersAlarmNamesItsSuccessorAndSaysThatThereIsNoBackup) {
  const Night night = watch({"do = 'power-off', role = 'grandmaster'"});
  EXPECT_EQ(night.alarm().effect, "gm-backup leads, with no backup grandmaster.");
}

TEST(Alarms, AWitnessThatIsOffIsAWarningThatTheBackupCouldNotLock) {
  const Night night =
      watch({"do = 'power-off', node = 'monitor-desk'"}, 6s, load_show("shows/club.toml", 4ms, show::Voters::few));
  EXPECT_THAT(night.after(5s).alarms,
              testing::Contains(testing::Field(&alarms::Alarm::advice, "Switch on monitor-desk.")));
}

TEST(Alarms, ClocksWithoutAQuorumNameTheMissingVoters) {
  const Night night = watch({"do = 'power-off', node = ['monitor-desk', 'gm-backup']"}, 8s,
                            load_show("shows/club.toml", 4ms, show::Voters::few));
  EXPECT_THAT(night.after(7s).alarms, testing::Contains(testing::Field(
                                          &alarms::Alarm::effect, HasSubstr("missing: gm-backup and monitor-desk"))));
}

TEST(Alarms, WithEveryGrandmasterGoneThatIsOneAlarmAndNotOneForEachClock) {
  EXPECT_THAT(watch({"do = 'power-off', role = 'candidate'"}, 9s).keys(),
              UnorderedElementsAre("node-lost gm-main", "node-lost gm-backup", "no-grandmaster"));
}

TEST(Alarms, WithEveryGrandmasterGoneTheShowIsUnprotectedThoughEveryRouteIsWhole) {
  const Night night = watch({"do = 'power-off', role = 'candidate'"}, 10s);
  EXPECT_THAT(night.verdicts(2s, 9s), ElementsAre(Verdict::unprotected));
  EXPECT_EQ(night.alarm().title, "No grandmaster leads");
  EXPECT_EQ(night.after(4s).alarms.back().effect, "Clocks hold over until a grandmaster leads.");
  EXPECT_EQ(night.after(9s).routes.protected_, load_show("shows/club.toml").routes.size());
}

TEST(Alarms, AReceiverWhoseTimingIsCutFailsTheShowUntilItHasLockedAgain) {
  const Night night = watch({"do = 'cut', node = 'field-array', traffic = 'timing', for = '5s'"}, 13s);
  EXPECT_THAT(night.verdicts(1s, 9s), ElementsAre(Verdict::failing));
  EXPECT_THAT(night.alarm().advice, HasSubstr("dropping PTP"));
  EXPECT_EQ(night.after(4s).alarms.back().title, "No source of time at field-array");
  EXPECT_EQ(night.after(12s).verdict, Verdict::protected_);
}

TEST(Alarms, AGrandmasterThatReturnsWithTheWrongTimeIsPointedOut) {
  const Night night = watch({"do = 'power-off', node = 'gm-backup', for = '1s', clock_error = '90s'"}, 12s);
  EXPECT_EQ(night.alarm(11s).title, "gm-backup has the wrong time of day");
  EXPECT_EQ(night.alarm(11s).effect, "It is 90 s ahead of show time.");
}

TEST(Alarms, ALongerCableIsNamedWithTheCommandThatAcceptsIt) {
  const Night night = watch(
      {"do = 'power-off', node = 'field-array', for = '1s'", "do = 'delay', link = 'field-array.blue', by = '1us'"},
      12s);
  EXPECT_EQ(night.alarm(11s).title, "The round trip on field-array.blue has grown by 1.9 µs");
  EXPECT_THAT(night.alarm(11s).advice, HasSubstr("corvane order accept-cable field-array --port 1"));
}

TEST(Alarms, AReferenceThatIsLostOrLiesIsPointedOut) {
  show::Show show = load_show("shows/club.toml");
  for (show::Node& node : show.nodes) node.reference = node.role == show::Role::grandmaster;
  const Night night = watch(
      {"do = 'reference-lost', node = 'gm-backup'", "do = 'reference-drift', node = 'gm-main', ppm = 3"}, 6s, show);
  EXPECT_THAT(night.keys(), UnorderedElementsAre("reference gm-main", "reference gm-backup"));
}

TEST(Alarms, AReceiverWhoseControlTrafficIsCutIsNamedForAsLongAsTheShowIsCalledFailing) {
  const Night night = watch({"do = 'cut', node = 'bar-amp', traffic = 'control', for = '3s'"}, 10s);
  EXPECT_THAT(night.keys(), ElementsAre("node-lost unheard"));
  EXPECT_EQ(night.alarm(2s).title, "No reports from bar-amp");
  for (const Duration since : {2s, 4s, 7s, 9s})
    EXPECT_EQ(night.after(since).verdict == Verdict::failing, !night.after(since).alarms.empty());
}

TEST(Alarms, AReceiverThatIsHeardButCannotHearTheControllerIsNotCalledProtected) {
  const Night night = watch({"do = 'cut', node = 'bar-amp', traffic = 'control', direction = 'down'",
                             "do = 'power-off', node = 'bar-amp', for = '100ms'"},
                            16s);
  EXPECT_EQ(night.after(15s).verdict, Verdict::failing);
  EXPECT_EQ(night.alarm(15s).title, "No reports from bar-amp");
}

TEST(Alarms, GapsInARoutesFirstSecondFailTheShow) {
  const show::Show show = load_show("shows/club.toml");
  const show::Route& route = show.routes.front();
  const media::RouteStats stats{
      .output = route.media.output, .stream = route.media.stream.id, .played = 600, .gaps = 100};
  const auto gaps_at_first_sight = [&](std::uint64_t played_before) {
    control::ListedDevice device{
        .node = route.receiver, .routes = {{.route = route.media}}, .health = control::Health{.routes = {stats}}};
    device.health->routes[0].played += played_before;
    const alarms::Survey survey{.devices = {device}};
    return alarms::Tracer(show).trace(survey, alarms::Hearsay(survey, show.nodes.size()), 1s).at(0).gaps;
  };
  EXPECT_EQ(gaps_at_first_sight(0), 100);
  EXPECT_EQ(gaps_at_first_sight(1'000'000), 0) << "a controller that has just started cannot tell when those were";
}

TEST(Alarms, TheRouteThatPlaysUnderAPendingSwapStillCounts) {
  const show::Show hall = load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    device = [{ name = ["desk", "guest"], kind = "console", switch = "core", voter = false },
              { name = "amp", kind = "amplifier", switch = "core", outputs = 2 }]
    stream = [{ name = "mix", from = "desk" }, { name = "solo", from = "guest" }]
    route = [{ stream = "mix", to = "amp" }])");
  const std::string swap = R"({ at = "4s", do = "power-off", node = "guest" },
    { at = "4s", do = "swap-route", node = "amp", stream = "solo" },)";
  const auto gaps_are_named = [&](const std::vector<std::string>& events) {
    return std::ranges::any_of(watch(events, 5s, hall, swap).after(4s).alarms,
                               [](const alarms::Alarm& alarm) { return alarm.cause == alarms::Cause::gaps; });
  };
  EXPECT_FALSE(gaps_are_named({}));
  EXPECT_TRUE(gaps_are_named({"do = 'loss', node = 'desk', traffic = 'audio', share = 0.6"}));
}

/// What the controller says in its second life, which begins at kFault.
std::vector<alarms::Assessment> after_a_restart(const std::string& earlier) {
  const show::Show hall = load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm-{1..3}", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    device = [{ name = "desk", kind = "console", switch = "core" },
              { name = ["amp", "idle"], kind = "amplifier", switch = "core", outputs = 2 }]
    stream = [{ name = "mix", from = "desk" }]
    route = [{ stream = "mix", to = "amp" }])");
  std::vector<alarms::Assessment> surveys;
  const worlds::RunOptions options = watching([&](const alarms::Monitor& monitor, const auto&, auto) {
    if (!surveys.empty() && monitor.assessment().at < surveys.back().at) surveys.clear();
    surveys.push_back(monitor.assessment());
  });
  Rehearsal(hall,
            fmt::format(
                "duration = '{}s'\nevent = [{}{{ at = '{}s', do = 'power-off', node = 'controller', for = '200ms' }}]",
                (kFault + 8s) / 1s, earlier, kFault / 1s),
            options);
  return surveys;
}

TEST(Alarms, ARestartedControllerCallsNoPlantProtectedThatHasLostRed) {
  const std::string cut = "{ at = '6s', do = 'cut', link = 'desk.red', traffic = 'audio' },";
  const std::string recall =
      "{ at = '5s', do = 'save-scene', scene = 'a' }, { at = '7s', do = 'recall-scene', scene = 'a' },";
  const std::string loss = "{ at = '6s', do = 'loss', link = 'desk.red', traffic = 'audio', share = 0.3 },";
  for (const std::string& faults : {cut, cut + recall, loss}) {
    for (const alarms::Assessment& each : after_a_restart(faults)) {
      EXPECT_NE(each.verdict, Verdict::protected_) << faults << seconds(each.at);
      if (each.at < 2400ms) continue;
      EXPECT_EQ(each.verdict, Verdict::unprotected) << faults << seconds(each.at);
      EXPECT_THAT(each.alarms, ElementsAre(testing::Field(&alarms::Alarm::cause, alarms::Cause::loss)));
    }
  }
}

TEST(Alarms, ARestartedControllerNamesAReceiverThatMayHaveRoutesWhichItsStoreLacks) {
  for (const alarms::Assessment& each : after_a_restart("{ at = '6s', do = 'power-off', node = 'idle' },")) {
    EXPECT_EQ(each.verdict, Verdict::unknown) << seconds(each.at);
    if (each.at > 2s) {
      EXPECT_THAT(each.unheard, ElementsAre("idle"));
    }
  }
  for (const alarms::Assessment& each : after_a_restart(""))
    EXPECT_TRUE(each.at < 2400ms || each.verdict == Verdict::protected_) << seconds(each.at);
}

TEST(Alarms, AForeignRouteDependsOnItsReceiversOwnCables) {
  const show::Show show = load_show("shows/club.toml");
  const NodeId receiver = show.routes.front().receiver;
  media::Route route = show.routes.front().media;
  route.stream.id = media::kForeignBit;
  const alarms::Survey survey{.devices = {{.node = receiver, .routes = {{.route = route}}}}};
  const alarms::Trace trace = alarms::Tracer(show).trace(survey, alarms::Hearsay(survey, show.nodes.size()), 1s).at(0);
  for (const Leg leg : kLegs)
    EXPECT_THAT(trace.path[leg], ElementsAre(show::Hop{*uplink_of(show, receiver, leg), show::Direction::down}));
}

TEST(Alarms, SlowPicturesThatComeInBurstsAreProtected) {
  show::Show show = load_show("shows/club.toml");
  const auto slow_down = [](media::Stream& stream) {
    if (auto* video = std::get_if<media::VideoFormat>(&stream.format)) *video = {16, 8, 2, 1, media::Pacing::burst};
  };
  for (show::Stream& stream : show.streams) slow_down(stream.media);
  for (show::Route& route : show.routes) slow_down(route.media.stream);
  EXPECT_THAT(watch({}, 6s, show).verdicts(0s, 5s), ElementsAre(Verdict::protected_));
}

TEST(Alarms, AVerdictOfFailingAlwaysHasAFailingRouteOrAnAlarm) {
  for (const char* fault : {"do = 'cut', node = 'bar-amp', for = '4s'", "do = 'cut', node = 'bar-amp', for = '300ms'",
                            "do = 'cut', node = 'bar-amp', traffic = 'audio', for = '20ms'"}) {
    const Night night = watch({fault}, 14s);
    const auto is_unexplained = [](const alarms::Assessment& it) {
      return it.at > kFault && it.verdict == Verdict::failing && it.routes.failing == 0 && it.alarms.empty();
    };
    EXPECT_EQ(std::ranges::count_if(night.surveys, is_unexplained), 0) << fault;
  }
}

TEST(Alarms, NorIsATakeoverBehindSwitchesWithoutPtpAFailureWithNoReason) {
  const Night night = watch({"do = 'cut', node = 'gm'"}, 12s, load_show(R"(
    latency = "8ms"
    switch = [{ name = "core", ptp = "unaware" }]
    grandmaster = [{ name = "gm", switch = "core", priority1 = 100 }, { name = "backup", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    device = [{ name = ["desk", "box"], kind = "console", switch = "core" },
              { name = "amp-{1..2}", kind = "amplifier", switch = "core", outputs = 2 }]
    stream = [{ name = "mix", from = "desk" }]
    route = [{ stream = "mix", to = "amp-*" }])"));
  const auto is_unexplained = [](const alarms::Assessment& it) {
    return it.at > kFault && it.verdict == Verdict::failing && it.routes.failing == 0 &&
           (it.alarms.empty() || it.alarms.front().severity != alarms::Severity::failing);
  };
  // An alarm takes up to a second to be sure.
  EXPECT_LE(std::ranges::count_if(night.surveys, is_unexplained) * alarms::kSurveyInterval, 1s);
}

TEST(Alarms, AControllerThatHearsNothingDoesNotCallTheShowSafeOrBlameItsDevices) {
  const Night night = watch({"do = 'cut', node = 'controller'"});
  EXPECT_THAT(night.keys(), ElementsAre("node-lost controller"));
  EXPECT_EQ(night.after(2s).verdict, Verdict::unknown);
}

TEST(Alarms, AControllerThatWasCutOffListensBeforeItJudges) {
  for (const char* carrier : {"true", "false"}) {
    const Night night =
        watch({fmt::format("do = 'cut', node = 'controller', for = '6s', carrier_down = {}", carrier)}, 15s);
    EXPECT_THAT(night.verdicts(0s, 14s), ElementsAre(Verdict::protected_, Verdict::unknown, Verdict::protected_));
    EXPECT_THAT(night.keys(), ElementsAre("node-lost controller"));
    EXPECT_THAT(night.after(7s).alarms, IsEmpty());
  }
}

constexpr char kStageLostBlue[] = "{ at = '6s', do = 'cut', link = 'stage-blue.up', carrier_down = true },";

TEST(Alarms, AKnownCutIsNotBlamedForABoxThatDiesBeyondIt) {
  for (const std::string box : {"wedge-2", "box-drums", "bar-amp", "system-drive"}) {
    const Night night = watch({"do = 'power-off', for = '4s', node = '" + box + "'"}, 14s, load_show("shows/club.toml"),
                              kStageLostBlue);
    EXPECT_EQ(night.alarm(2s).title, box + " is lost");
    for (const alarms::Assessment& each : night.surveys) {
      for (const alarms::Alarm& alarm : each.alarms)
        ASSERT_FALSE(alarm.cause == alarms::Cause::cable_cut && alarm.severity == alarms::Severity::failing) << box;
    }
  }
}

TEST(Alarms, AZoneBeyondTwoBreaksHasNotLostPowerAndItsOwnRoutesAreOnlyUnseen) {
  const Night night = watch({"do = 'power-off', node = 'core-red'"}, 6s, load_show("shows/club.toml"), kStageLostBlue);
  EXPECT_THAT(night.keys(), testing::Not(testing::Contains("zone-down stage")));
  EXPECT_EQ(night.after(5s).routes.failing - night.after(5s).routes.unseen, 15);
  for (const char* key : {"cable-cut stage-blue.up", "switch-down core-red"}) {
    const auto alarm = std::ranges::find(night.after(5s).alarms, key, &alarms::Alarm::key);
    ASSERT_NE(alarm, night.after(5s).alarms.end());
    EXPECT_THAT(alarm->effect, HasSubstr("at fault too, 15 routes"));
    EXPECT_THAT(alarm->effect, HasSubstr("cannot be seen, and may be playing"));
  }
}

TEST(Alarms, NoBoxBeyondTwoBreaksIsCalledLostWhicheverReportGrowsOldFirst) {
  for (const int ms : {12'100, 12'200, 12'300, 12'400}) {
    const std::string events =
        fmt::format("{}{{ at = '{}ms', do = 'power-off', node = 'core-red' }},", kStageLostBlue, ms);
    for (const alarms::Alarm& alarm : watch({}, 4s, load_show("shows/club.toml"), events).raised)
      EXPECT_TRUE(alarm.cause != alarms::Cause::zone_down && alarm.cause != alarms::Cause::node_lost)
          << ms << alarm.key;
  }
}

TEST(Alarms, AKnownCutStaysWhenItsZoneGoesDark) {
  const Night night = watch({"do = 'cut', link = 'stage-red.up', carrier_down = true"}, 10s,
                            load_show("shows/club.toml"), kStageLostBlue);
  EXPECT_EQ(night.alarm(9s).key, "zone-down stage");
  EXPECT_EQ(night.after(9s).alarms.at(1).key, "cable-cut stage-blue.up");
}

TEST(Alarms, GapsOfTwoSendersAreNotBlamedOnTheTwoDesksThatTakeThem) {
  const Night night = watch({"do = 'cut', node = ['box-drums', 'box-keys'], traffic = 'media', direction = 'up'"});
  EXPECT_EQ(night.alarm().title, "Gaps from box-drums and box-keys");
}

TEST(Alarms, ALostBoxWhoseLinkLightsAreOnMayHaveItsCablesSwapped) {
  EXPECT_THAT(watch({"do = 'cut', node = 'wedge-2'"}).alarm().advice, HasSubstr("swapped"));
  EXPECT_THAT(watch({"do = 'power-off', node = 'wedge-2'"}).alarm().advice, HasSubstr("Check its power"));
}

TEST(Alarms, AStandbyControllerThatHangsIsNamedUntilItWakes) {
  const Night night = watch({"do = 'freeze', node = 'standby', for = '4s'"}, 10s, load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = ["gm", "gm-backup"], switch = "core" }]
    controller = [{ name = ["controller", "standby"], switch = "core" }]
    device = [{ name = "box", kind = "stage-box", switch = "core" }, { name = "amp", kind = "amplifier", switch = "core" }]
    stream = [{ name = "mics", from = "box" }]
    route = [{ stream = "mics", to = "amp" }])"));
  EXPECT_THAT(night.keys(), ElementsAre("node-lost standby"));
  EXPECT_THAT(night.after(0s).alarms, IsEmpty());
  EXPECT_THAT(night.alarm(2500ms).advice, HasSubstr("it may have hung"));
  EXPECT_EQ(night.alarm().effect, "It cannot take over the patch from controller.");
  EXPECT_THAT(night.after(9s).alarms, IsEmpty());
}

TEST(Alarms, AmongSwitchesThatSendNoStatusReportsACutIsStillPlacedByWhoFallsSilent) {
  show::Show show = load_show("shows/club.toml");
  for (show::Node& node : show.nodes) {
    if (node.role == show::Role::network_switch) node.ptp = timing::SwitchKind::transparent;
  }
  EXPECT_THAT(watch({"do = 'cut', link = 'field-blue.up'"}, 5s, show).after(4s).alarms,
              testing::Contains(testing::Field(&alarms::Alarm::key, "cable-cut field-blue.up")));
}

/// Club on real gear: no switch reports, and another maker's boundary clocks never answer as ours would.
TEST(Alarms, BehindForeignBoundaryClocksAndUnderAForeignGrandmasterAQuietPlantRaisesNone) {
  show::Show show = load_show("shows/club.toml");
  show.timing.election = timing::ElectionKind::stock;
  constexpr timing::ClockIdentity kForeign = 0x00'1d'c1'ff'fe'12'34'56;
  alarms::Survey survey{{.leading = true}};
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role != show::Role::device && show.nodes[node].role != show::Role::grandmaster) continue;
    survey.notices.push_back({node, {0s, 0s}});
    control::StatusReport& report = survey.notices.back().report;
    report.clock = {timing::LockState::unlocked, timing::Reason::bound_too_wide, 40us, kForeign};
    report.software_stamps = true;
    report.ports.assign(2, {.carrier = true, .answered = false});
  }
  alarms::Monitor monitor(show, *find_node(show, "controller"));
  Duration now{};
  const auto settled = [&] {
    for (const Duration until = now + 4s; now < until; now += 1s) monitor.observe(survey, now);
    return monitor.assessment();
  };
  EXPECT_THAT(settled().alarms, IsEmpty());
  EXPECT_EQ(settled().foreign_grandmaster, kForeign);
  EXPECT_THAT(settled().notes, ElementsAre(HasSubstr("40.0 µs")));

  survey.notices.back().report.clock.bound = 1ms;
  EXPECT_THAT(settled().alarms, ElementsAre(testing::Field(&alarms::Alarm::cause, alarms::Cause::clock_adrift)));
}

}  // namespace
}  // namespace corvane::test

// what-if is asked about some faults, the simulator then injects them, and the converters' evidence is the judge.
#include "alarms/what_if.hpp"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "alarms/watched.hpp"
#include "base/text.hpp"
#include "evidence/layout.hpp"
#include "evidence/text_file.hpp"
#include "scenario/load.hpp"
#include "sim/simulate.hpp"
#include "swarm/dice.hpp"
#include "worlds/scratch.hpp"

namespace corvane::test {
namespace {

using alarms::ClockOutcome;
using alarms::RouteOutcome;
using testing::ElementsAre;
using testing::IsEmpty;
using Names = std::set<std::string>;
using Events = std::vector<std::string>;

constexpr Duration kEarlierFaults = 5s;
constexpr Duration kQuestion = 11s;
constexpr Duration kEnd = 17s;

Names minus(Names names, const Names& others) {
  std::erase_if(names, [&](const std::string& name) { return others.contains(name); });
  return names;
}

std::vector<std::string> words_of(const std::string& text) {
  const std::vector<std::string_view> words = split(text, ' ');
  return {words.begin(), words.end()};
}

/// What the evidence has for the second before some moment.
struct Truth {
  Names sounding;
  Names whole;
  Names unlocked;
};

class Trial {
 public:
  Trial(const std::string& show, const Events& earlier, const Events& asked)
      : show_(show::parse_show(show, "show.toml").value()) {
    show::Scenario scenario{.duration = kEnd};
    for (const Events* events : {&earlier, &asked}) {
      for (const std::string& event : *events)
        scenario.events.emplace_back(show::parse_event(words_of(event), show_).value()).at =
            events == &asked ? kQuestion : kEarlierFaults;
    }
    worlds::RunOptions options = watching([&](const alarms::Monitor& monitor, const alarms::Survey& survey, auto) {
      const Duration left = kQuestion - monitor.assessment().at;
      if (left < 50ms || left > 300ms || monitor.assessment().verdict == alarms::Verdict::unknown) return;
      forecast_ = alarms::what_if(words_of(fmt::format("{}", fmt::join(asked, " "))), show_, monitor, survey).value();
      const alarms::Hearsay hearsay(survey, show_.nodes.size());
      for (NodeId node = 0; node < show_.nodes.size(); ++node) {
        if (hearsay.is_silent(node)) unheard_.insert(show_.nodes[node].name);
      }
    });
    options.out = folder_.path();
    options.threads = 1;
    worlds::simulate(show_, scenario, options).value();
    before_ = truth_at(kQuestion - 100ms);
    after_ = truth_at(kEnd - 100ms);
  }

  bool was_answered() const { return forecast_.has_value(); }
  Names went_silent() const { return minus(before_.sounding, after_.sounding); }
  Names began_to_have_gaps() const { return minus(minus(before_.whole, after_.whole), went_silent()); }
  Names unlocked() const { return minus(after_.unlocked, before_.unlocked); }
  const Names& unheard() const { return unheard_; }

  Names named(RouteOutcome outcome) const {
    Names names;
    for (const alarms::RouteForecast& route : forecast_.value().routes) {
      if (route.outcome == outcome) names.insert(name_of(route.receiver, route.listed.route.output));
    }
    return names;
  }

  Names named(ClockOutcome outcome) const {
    Names names;
    for (const alarms::ClockForecast& clock : forecast_.value().clocks) {
      if (clock.outcome == outcome) names.insert(show_.nodes[clock.node].name);
    }
    return names;
  }

 private:
  std::string name_of(NodeId receiver, int output) const {
    return fmt::format("{}:{}", show_.nodes[receiver].name, output + 1);
  }

  Truth truth_at(Duration moment) const {
    Truth truth;
    for (NodeId node = 0; node < show_.nodes.size(); ++node) {
      if (show_.nodes[node].role != show::Role::device && show_.nodes[node].role != show::Role::grandmaster) continue;
      std::map<int, Duration> fired;
      bool is_unlocked = false;
      evidence::FileReader file(evidence::node_file(folder_.path(), show_.nodes[node]));
      while (const auto record = file.next_before(TrueTime::never())) {
        if (const auto* played = std::get_if<evidence::Played>(&record->fact);
            played && played->outcome == evidence::Outcome::intact) {
          const Duration from = media::time_of(played->fire) - show_.start;
          const Duration until = from + Duration(1s) * played->samples / media::kSampleRate;
          fired[played->output] += std::max(0ns, std::min(until, moment) - std::max(from, moment - 1s));
        }
        if (const auto* clock = std::get_if<timing::ClockStatus>(&record->fact);
            clock && record->at < TrueTime{} + moment)
          is_unlocked = clock->state == timing::LockState::unlocked;
      }
      if (is_unlocked) truth.unlocked.insert(show_.nodes[node].name);
      for (const auto& [output, length] : fired) {
        if (length > 0s) truth.sounding.insert(name_of(node, output));
        if (length > 999500us) truth.whole.insert(name_of(node, output));
      }
    }
    return truth;
  }

  show::Show show_;
  evidence::Scratch folder_;
  std::optional<alarms::Forecast> forecast_;
  Names unheard_;
  Truth before_;
  Truth after_;
};

/// Red and blue are different trees, and zones cut across both.
class RandomPlant {
 public:
  explicit RandomPlant(std::uint64_t seed) : dice_(Random(seed)) {
    for (const Leg leg : kLegs) {
      for (int n = 1; n <= switches_[leg]; ++n) add_switch(leg, n);
    }
    for (int n = dice_.between(1, 3); n > 0; --n) add_host("grandmaster", fmt::format("gm-{}", n));
    add_host("controller", "controller");
    const int devices = dice_.between(3, 8);
    for (int n = 1; n <= devices; ++n) {
      add_host("device", fmt::format("amp-{}", n));
      text_ += fmt::format("kind = 'amplifier'\noutputs = 2\nmute_when_unlocked = {}\n", dice_.chance(0.2));
    }
    text_ += "[[stream]]\nname = 'feed-{1..3}'\nfrom = 'amp-{1..3}'\nchannels = 1\n";
    for (int n = 1; n <= devices; ++n) {
      for (int output = dice_.between(1, 2); output > 0; --output) add_route(n, output);
    }
  }

  const std::string& text() const { return text_; }

  /// Puts the controller on one device, and lets another be a grandmaster.
  void combine_roles() {
    const auto add_to = [&](const std::string& node, const std::string& line) {
      text_.insert(text_.find(fmt::format("name = '{}'", node)), line + "\n");
    };
    const std::string host = fmt::format("amp-{}", dice_.between(1, 3));
    const auto cables_of = [&](const std::string& node) { return text_.find("red = ", text_.find("name = '" + node)); };
    constexpr std::size_t kCables = std::string_view("red = 'red-1'\nblue = 'blue-1'").size();
    text_.replace(cables_of("controller"), kCables, text_.substr(cables_of(host), kCables));
    add_to("controller", fmt::format("on = '{}'", host));
    add_to(fmt::format("amp-{}", dice_.between(1, 3)), "grandmaster = true");
  }

  /// Edits, each after a fault that may keep it pending.
  Events hindered_edits(int count) {
    Events events;
    for (; count > 0; --count) {
      const int receiver = dice_.between(1, 3);
      const int feed = dice_.between(1, 3);
      events.push_back(dice_.one_of<std::string>({fmt::format("cut node=amp-{} traffic=control", receiver),
                                                  fmt::format("power-off node=amp-{}", feed),
                                                  fmt::format("cut link=amp-{}.blue", receiver)}));
      const std::string place = fmt::format("node=amp-{} output=1", receiver);
      events.push_back(
          dice_.one_of<std::string>({"remove-route " + place, fmt::format("swap-route {} stream=feed-{}", place, feed),
                                     fmt::format("add-route {} stream=feed-{} delay_samples=0", place, feed)}));
    }
    return events;
  }

  Events faults(int count) {
    Events events;
    for (; count > 0; --count) {
      const std::string link = dice_.one_of(links_);
      const std::string node = dice_.one_of(nodes_);
      const std::string how =
          dice_.one_of<std::string>({"direction=up", "direction=down", "traffic=media", "traffic=timing"});
      events.push_back(dice_.one_of<std::string>(
          {"cut link=" + link, "cut carrier_down=true link=" + link, fmt::format("cut link={} {}", link, how),
           "loss share=1 link=" + link, "power-off node=" + node, "power-off node=" + node, "freeze node=" + node,
           "power-off role=grandmaster", "power-off zone=" + dice_.one_of(zones_),
           "power-off role=switch network=" + dice_.one_of<std::string>({"red", "blue"})}));
    }
    return events;
  }

 private:
  void add_node(std::string_view role, const std::string& name) {
    text_ += fmt::format("[[{}]]\nname = '{}'\nzone = '{}'\n", role, nodes_.emplace_back(name),
                         zones_.emplace_back(fmt::format("zone-{}", dice_.between(1, 7))));
  }

  void add_switch(Leg leg, int n) {
    add_node("switch", fmt::format("{}-{}", name(leg), n));
    text_ += fmt::format("network = '{}'\n", name(leg));
    if (n == 1) return;
    text_ += fmt::format("uplink = '{}-{}'\n", name(leg), dice_.between(1, n - 1));
    links_.push_back(nodes_.back() + ".up");
  }

  void add_host(std::string_view role, const std::string& host) {
    add_node(role, host);
    for (const Leg leg : kLegs) {
      text_ += fmt::format("{0} = '{0}-{1}'\n", name(leg), dice_.between(1, switches_[leg]));
      links_.push_back(fmt::format("{}.{}", host, name(leg)));
    }
  }

  void add_route(int device, int output) {
    const int feed = dice_.between(1, 3);
    text_ += fmt::format("[[route]]\nstream = 'feed-{}'\nto = 'amp-{}'\noutput = {}\n", feed, device, output);
    if (Random backups = dice_.fork(2 * device + output); backups.chance(0.3))
      text_ += fmt::format("backup = 'feed-{}'\n", 1 + feed % 3);
  }

  swarm::Dice dice_;
  PerLeg<int> switches_{dice_.between(1, 6), dice_.between(1, 6)};
  std::string text_;
  std::vector<std::string> nodes_;
  std::vector<std::string> links_;
  std::vector<std::string> zones_;
};

class WhatIfOnARandomPlant : public testing::TestWithParam<int> {};

TEST_P(WhatIfOnARandomPlant, NamesExactlyTheRoutesThatGoSilent) {
  RandomPlant plant(GetParam());
  // A controller that the earlier faults have stopped or cut off gives no answer, so then others are drawn.
  Events earlier, asked;
  std::optional<Trial> trial;
  for (int tries = 0; tries < 20 && !(trial && trial->was_answered()); ++tries) {
    earlier = plant.faults(1 + GetParam() % 3);
    asked = plant.faults(1 + GetParam() % 2);
    trial.emplace(plant.text(), earlier, asked);
  }
  SCOPED_TRACE(fmt::format("after {}, what if {}\n{}", earlier, asked, plant.text()));
  ASSERT_TRUE(trial->was_answered());
  const Names uncertain = trial->named(RouteOutcome::uncertain);
  EXPECT_EQ(trial->named(RouteOutcome::silent), minus(trial->went_silent(), uncertain));
  EXPECT_THAT(minus(trial->named(ClockOutcome::unlocked), trial->unlocked()), IsEmpty());
  const Names in_doubt = trial->named(ClockOutcome::uncertain);
  EXPECT_THAT(minus(minus(minus(trial->unlocked(), trial->named(ClockOutcome::unlocked)), in_doubt), trial->unheard()),
              IsEmpty());
  for (const std::string& route : uncertain) {
    const std::string receiver = route.substr(0, route.find(':'));
    EXPECT_TRUE(trial->unheard().contains(receiver) || in_doubt.contains(receiver)) << route;
  }
  fmt::print("went silent {}, named {}, uncertain {}; unlocked {}, named {}, uncertain {}\n",
             trial->went_silent().size(), trial->named(RouteOutcome::silent).size(), uncertain.size(),
             trial->unlocked().size(), trial->named(ClockOutcome::unlocked).size(),
             trial->named(ClockOutcome::uncertain).size());
}

TEST_P(WhatIfOnARandomPlant, WithPendingEditsAndCombinedRolesIsNeverFalselySafe) {
  RandomPlant plant(GetParam());
  if (GetParam() % 2 == 0) plant.combine_roles();
  for (int tries = 0; tries < 20; ++tries) {
    const Events earlier = plant.hindered_edits(1 + GetParam() % 3);
    const Events asked = plant.faults(2);
    const Trial trial(plant.text(), earlier, asked);
    if (!trial.was_answered()) continue;
    EXPECT_THAT(
        minus(minus(trial.went_silent(), trial.named(RouteOutcome::silent)), trial.named(RouteOutcome::uncertain)),
        IsEmpty())
        << fmt::format("after {}, what if {}\n{}", earlier, asked, plant.text());
    return;
  }
  FAIL() << "no controller answered";
}

/// WHAT_IF_PLANTS=1000 tries more of them.
int plants_to_try() {
  const char* given = std::getenv("WHAT_IF_PLANTS");
  return given ? whole_number<int>(given).value() : 36;
}

INSTANTIATE_TEST_SUITE_P(Seeds, WhatIfOnARandomPlant, testing::Range(0, plants_to_try()));

// A grandmaster that is only out of the controller's sight, and a lock that rests on links which nobody reports on.
INSTANTIATE_TEST_SUITE_P(OnceWrong, WhatIfOnARandomPlant, testing::Values(86, 401));

const std::string kShow = R"(
  switch = [{ name = "core" }, { name = "field", uplink = "core" }]
  grandmaster = [{ name = "gm", switch = "core" }]
  controller = [{ name = "controller", switch = "core" }]
  device = [
    { name = ["desk", "wedge"], kind = "amplifier", switch = "core" },
    { name = "array", kind = "amplifier", switch = "field" },
    { name = "tower", kind = "amplifier", switch = "core", mute_when_unlocked = true },
  ]
  stream = [{ name = "main", from = "desk", channels = 1 }]
  route = [{ stream = "main", to = ["wedge", "array", "tower"] }])";

TEST(WhatIf, OneCutLeavesTheRoutesBeyondItUnprotected) {
  const Trial trial(kShow, {}, {"cut link=field-red.up", "delay link=wedge.red by=200us traffic=media"});
  EXPECT_THAT(trial.named(RouteOutcome::unprotected), ElementsAre("array:1"));
  EXPECT_THAT(trial.named(RouteOutcome::silent), IsEmpty());
  EXPECT_THAT(trial.went_silent(), IsEmpty());
}

TEST(WhatIf, ALegThatLosesPacketsNowWouldLeaveGaps) {
  const Trial trial(kShow, {"loss link=field-blue.up share=0.1 traffic=media"}, {"power-off node=core-red"});
  EXPECT_THAT(trial.named(RouteOutcome::gaps), ElementsAre("array:1"));
  EXPECT_THAT(trial.began_to_have_gaps(), ElementsAre("array:1"));
}

TEST(WhatIf, ADelayBeyondTheLatencyIsAsBadAsACut) {
  const Trial trial(kShow, {"cut link=array.blue"}, {"delay link=field-red.up by=10ms traffic=media"});
  EXPECT_THAT(trial.named(RouteOutcome::silent), ElementsAre("array:1"));
  EXPECT_THAT(trial.went_silent(), ElementsAre("array:1"));
}

TEST(WhatIf, ARouteWithABackupOutlivesItsSenderUnlessTheBackupIsDownAlready) {
  const std::string show = R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    device = [{ name = ["desk-{a,b}", "array"], kind = "amplifier", switch = "core" }]
    stream = [{ name = "main-{a,b}", from = "desk-{a,b}", channels = 1 }]
    route = [{ stream = "main-a", backup = "main-b", to = "array" }])";
  const Trial mirrored(show, {}, {"power-off node=desk-a"});
  EXPECT_THAT(mirrored.named(RouteOutcome::on_backup), ElementsAre("array:1"));
  EXPECT_THAT(mirrored.went_silent(), IsEmpty());
  const Trial alone(show, {"cut node=desk-b traffic=media"}, {"power-off node=desk-a"});
  EXPECT_THAT(alone.named(RouteOutcome::silent), ElementsAre("array:1"));
  EXPECT_THAT(alone.went_silent(), ElementsAre("array:1"));
}

TEST(WhatIf, ARouteThatPlaysOnBehindAPendingChangeIsNotForgotten) {
  const Trial trial(kShow, {"cut node=array traffic=control", "remove-route node=array output=1"},
                    {"power-off node=desk"});
  EXPECT_THAT(trial.went_silent(), ElementsAre("array:1", "tower:1", "wedge:1"));
  EXPECT_THAT(trial.named(RouteOutcome::uncertain), ElementsAre("array:1"));
}

TEST(WhatIf, AControllerThatRunsOnADeviceHasThatDevicesCablesAndPower) {
  std::string show = kShow;
  show.insert(show.find(R"(name = "controller")"), R"(on = "desk", )");
  const Trial cut(show, {"cut link=desk.blue"}, {"cut link=controller.red"});
  EXPECT_THAT(cut.named(RouteOutcome::silent), ElementsAre("array:1", "tower:1", "wedge:1"));
  const Trial off(show, {}, {"power-off node=controller"});
  EXPECT_THAT(off.named(RouteOutcome::silent), ElementsAre("array:1", "tower:1", "wedge:1"));
}

TEST(WhatIf, TheLastGrandmasterTakesEveryLockAndAReceiverThatMutes) {
  const Trial trial(kShow, {}, {"power-off role=grandmaster"});
  EXPECT_THAT(trial.named(ClockOutcome::unlocked), ElementsAre("array", "desk", "tower", "wedge"));
  EXPECT_EQ(trial.unlocked(), trial.named(ClockOutcome::unlocked));
  EXPECT_THAT(trial.named(RouteOutcome::silent), ElementsAre("tower:1"));
  EXPECT_THAT(trial.went_silent(), ElementsAre("tower:1"));
}

TEST(WhatIf, APathThatGivesNoLockIsNotCountedOn) {
  const std::string show = R"(
    latency = "4ms"
    switch = [{ name = "core" }, { name = "stage-red", network = "red", uplink = "core-red", ptp = "boundary" },
              { name = "stage-blue", network = "blue", uplink = "core-blue" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    device = [{ name = ["desk", "wedge"], kind = "amplifier", switch = "core" },
              { name = "amp", kind = "amplifier", red = "stage-red", blue = "stage-blue", mute_when_unlocked = true }]
    stream = [{ name = "main", from = "desk", channels = 1 }]
    route = [{ stream = "main", to = "amp" }])";
  const auto expect_named = [](const Trial& trial) {
    EXPECT_THAT(trial.named(ClockOutcome::uncertain), testing::Contains("amp"));
    EXPECT_THAT(trial.named(RouteOutcome::uncertain), ElementsAre("amp:1"));
    EXPECT_THAT(minus(trial.unlocked(), trial.named(ClockOutcome::uncertain)), IsEmpty());
  };
  for (const std::string node : {"amp", "gm"}) {
    SCOPED_TRACE(node);
    const Events cut{fmt::format("cut link={}.blue", node)};
    expect_named(Trial(show, {fmt::format("delay link={}.red by=60us direction=down", node)}, cut));
    EXPECT_THAT(Trial(show, {}, cut).named(ClockOutcome::uncertain), IsEmpty());
  }
  std::string unaware = show;
  unaware.replace(unaware.find("boundary"), std::string_view("boundary").size(), "unaware");
  expect_named(Trial(unaware, {}, {"cut link=amp.blue"}));
  EXPECT_THAT(Trial(unaware, {}, {"cut link=amp.red"}).named(ClockOutcome::uncertain), IsEmpty());
}

}  // namespace
}  // namespace corvane::test

// What what-if says of a plant whose machines are joined by trunks.
#include <gmock/gmock.h>

#include "alarms/watched.hpp"
#include "alarms/what_if.hpp"
#include "base/text.hpp"
#include "scenario/load.hpp"
#include "show/load.hpp"
#include "sim/simulate.hpp"
#include "worlds/scratch.hpp"

namespace corvane::test {
namespace {

using alarms::Verdict;

// All are locked, as the nodes on the leader's own machine are.
constexpr char kShow[] = R"(
  switch = [{ name = "core" }, { name = "field", uplink = "core", zone = "field" }]
  grandmaster = [{ name = "gm-a", switch = "core", priority1 = 1 }, { name = "gm-b", switch = "core", priority1 = 2 }]
  controller = [{ name = "controller", switch = "core" }]
  device = [{ name = "desk", kind = "amplifier", switch = "core" },
            { name = "idle", kind = "amplifier", switch = "core", zone = "field", voter = false },
            { name = "amp", kind = "amplifier", switch = "field", zone = "stage", mute_when_unlocked = true }]
  stream = [{ name = "main", from = "desk", channels = 1 }]
  route = [{ stream = "main", to = "amp" }])";

TEST(WhatIfOnTrunks, IsTrueOrSaysThatItCannotTell) {
  const std::optional<Verdict> refused;
  const std::pair<std::string_view, std::optional<Verdict>> questions[] = {
      {"power-off node=gm-a", Verdict::unknown},
      {"cut node=gm-a", Verdict::failing},
      {"cut link=gm-a.red cut link=amp.blue", Verdict::unknown},
      {"power-off node=gm-b", Verdict::protected_},
      {"cut link=gm-a.red", Verdict::protected_},
      {"power-off zone=field", Verdict::protected_},
      {"power-off role=switch network=red", Verdict::unprotected},
      {"power-off node=field-red", refused},
      {"cut link=field-red.up", refused}};
  const show::Show show = show::parse_show(kShow, "show.toml").value();
  std::size_t answered = 0;
  worlds::RunOptions options = watching([&](const alarms::Monitor& monitor, alarms::Survey survey, auto) {
    if (monitor.assessment().at < 9s || answered > 0) return;
    survey.is_on_trunks = true;
    for (const auto& [question, expected] : questions) {
      const std::vector<std::string_view> parts = split(question, ' ');
      const std::vector<std::string> words(parts.begin(), parts.end());
      const Result<alarms::Forecast> forecast = alarms::what_if(words, show, monitor, survey);
      EXPECT_EQ(forecast ? std::optional(verdict_on(*forecast)) : refused, expected) << question;
      ++answered;
    }
  });
  const evidence::Scratch folder;
  options.out = folder.path();
  options.threads = 1;
  worlds::simulate(show, show::Scenario{.duration = 10s}, options).value();
  EXPECT_EQ(answered, std::size(questions));
}

}  // namespace
}  // namespace corvane::test

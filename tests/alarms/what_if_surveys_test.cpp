// What what-if says of plants that the simulator cannot build, such as one on trunks. Their surveys are edited.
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

void when_settled(const std::function<void(const show::Show&, const alarms::Monitor&, const alarms::Survey&)>& ask) {
  const show::Show show = show::parse_show(kShow, "show.toml").value();
  bool has_asked = false;
  worlds::RunOptions options = watching([&](const alarms::Monitor& monitor, const alarms::Survey& survey, auto) {
    if (monitor.assessment().at >= 9s && !std::exchange(has_asked, true)) ask(show, monitor, survey);
  });
  const evidence::Scratch folder;
  options.out = folder.path();
  options.threads = 1;
  worlds::simulate(show, show::Scenario{.duration = 10s}, options).value();
  EXPECT_TRUE(has_asked);
}

/// Empty if the question is refused.
std::optional<Verdict> verdict_for(std::string_view question, const show::Show& show, const alarms::Monitor& monitor,
                                   const alarms::Survey& survey) {
  const std::vector<std::string_view> parts = split(question, ' ');
  const std::vector<std::string> words(parts.begin(), parts.end());
  const Result<alarms::Forecast> forecast = alarms::what_if(words, show, monitor, survey);
  return forecast ? std::optional(verdict_on(*forecast)) : std::nullopt;
}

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
  when_settled([&](const show::Show& show, const alarms::Monitor& monitor, alarms::Survey survey) {
    survey.is_on_trunks = true;
    for (const auto& [question, expected] : questions)
      EXPECT_EQ(verdict_for(question, show, monitor, survey), expected) << question;
  });
}

TEST(WhatIfOfALossyFeed, DoesNotCountOnALegThatMayBringNothing) {
  when_settled([](show::Show show, const alarms::Monitor& monitor, alarms::Survey survey) {
    show::Stream& stream = show.streams.front();
    stream.feed =
        media::ForeignFeed{media::feed_sdp("v=0\no=- 0 0 IN IP4 10.0.0.1\ns=van\nc=IN IP4 239.69.0.2/32\nt=0 0\n"
                                           "m=audio 5004 RTP/AVP 96\na=rtpmap:96 L24/48000/1\n")
                               .value()};
    const auto desk = std::ranges::find(survey.notices, stream.sender, &control::Notice::node);
    desk->report.feeds = {{.stream = stream.media.uid, .state = media::FeedState::playing, .senders = {{1}, {}}}};
    EXPECT_EQ(verdict_for("cut link=desk.red", show, monitor, survey), Verdict::failing);
    EXPECT_EQ(verdict_for("cut link=desk.blue", show, monitor, survey), Verdict::unprotected);
    desk->report.feeds.front().senders.blue = {2};
    EXPECT_EQ(verdict_for("cut link=desk.red", show, monitor, survey), Verdict::unknown);
  });
}

}  // namespace
}  // namespace corvane::test

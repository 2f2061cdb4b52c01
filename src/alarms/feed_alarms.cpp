// Alarms about feeds: silence and clipping in those that the crew watches, and the clocks of foreign senders.
#include <fmt/format.h>

#include <map>

#include "alarms/findings.hpp"
#include "media/description.hpp"

namespace corvane::alarms {
namespace {

using Outputs = std::vector<media::OutputId> control::LineCheck::*;

/// The title of `alarm` takes the outputs' names.
void find(const Survey& survey, Outputs kind, Alarm alarm, std::vector<Alarm>& alarms) {
  constexpr std::size_t kMostNamed = 3;
  std::vector<std::string> names;
  std::size_t count = 0;
  for (const control::ListedDevice& device : survey.devices) {
    if (!device.health || !(device.reachable.red || device.reachable.blue)) continue;
    const std::size_t before = count;
    for (const media::OutputId output : device.health->line_check.*kind) {
      if (output < device.outputs.size() && ++count <= kMostNamed)
        names.push_back(fmt::format("{}:{}", device.name, output + 1));
    }
    if (count > before) alarm.nodes.push_back(device.node);
  }
  if (count == 0) return;
  alarm.title += fmt::format("{}", fmt::join(names, ", "));
  if (count > kMostNamed) alarm.title += fmt::format(" and {} more", count - kMostNamed);
  alarms.push_back(std::move(alarm));
}

/// One foreign stream, as the receiver that suffers most finds it.
struct WrongClock {
  media::FeedClock clock;
  std::string name = "a foreign stream";
  bool is_on_show_time = true;  ///< by its SDP
  media::Format format;
  bool is_silent = false;
  std::vector<NodeId> receivers;
  std::uint32_t routes = 0;
};

void add_receiver(const control::ListedDevice& device, const media::FeedClock& clock, WrongClock& wrong) {
  const bool is_silent =
      clock.is_unplayable && std::ranges::count(device.health->routes, clock.stream, &media::RouteStats::stream) > 0;
  if (wrong.receivers.empty() || (is_silent && !wrong.is_silent)) wrong.clock = clock;
  wrong.is_silent |= is_silent;
  wrong.receivers.push_back(device.node);
  for (const control::ListedRoute& listed : device.routes) {
    const bool is_backup = listed.route.backup && listed.route.backup->stream.id == clock.stream;
    if (listed.route.stream.id != clock.stream && !is_backup) continue;
    wrong.name = is_backup ? listed.backup : listed.stream;
    const media::Stream& stream = is_backup ? listed.route.backup->stream : listed.route.stream;
    wrong.is_on_show_time = stream.is_foreign_on_show_time();
    wrong.format = stream.format;
    ++wrong.routes;
  }
}

std::string title_of(const WrongClock& wrong) {
  const auto& [stream, behind, drift, is_unplayable] = wrong.clock;
  if (behind < 0ns) return fmt::format("The clock of {} is {} ahead of show time", wrong.name, span_in_words(behind));
  if (behind == 0ns) return fmt::format("The clock of {} drifts from show time", wrong.name);
  // Only a drift tells a clock that is behind from a slow path.
  return fmt::format("The clock of {} is {} behind show time{}", wrong.name, span_in_words(behind),
                     drift == 0ns ? ", or its packets are that late" : "");
}

std::string effect_of(const WrongClock& wrong) {
  const Duration drift = wrong.clock.drift;
  const std::string rate =
      drift == 0ns ? ""
                   : fmt::format("It runs {:.1f} ppm {}. ", seconds(abs(drift)) * 1e6, drift > 0ns ? "slow" : "fast");
  if (wrong.clock.is_unplayable) return rate + "Its packets arrive, but cannot be played.";
  if (!wrong.is_on_show_time) return rate + "It will slip, with a gap, whenever that adds up to half the latency.";
  return rate + (drift == 0ns ? "It plays, but may be that far out of step." : "It plays, and will fall silent.");
}

std::string advice_on(const WrongClock& wrong) {
  std::string lock = fmt::format("{} its sender to this show's grandmaster, and patch it from its present SDP.",
                                 wrong.is_on_show_time ? "If our own clocks have no alarm, lock" : "Lock");
  if (!wrong.is_on_show_time && std::holds_alternative<media::VideoFormat>(wrong.format)) return lock;
  return fmt::format("{} Or {}.", lock, media::advice_on_other_clock(wrong.format));
}

void find_wrong_clocks(const Survey& survey, std::vector<Alarm>& alarms) {
  std::map<StreamId, WrongClock> by_stream;
  for (const control::ListedDevice& device : survey.devices) {
    if (!device.health || !(device.reachable.red || device.reachable.blue)) continue;
    for (const media::FeedClock& clock : device.health->wrong_clocks)
      add_receiver(device, clock, by_stream[clock.stream]);
  }
  for (auto& [stream, wrong] : by_stream) {
    alarms.push_back({.key = wrong.routes > 0 ? wrong.name : fmt::format("{:08x}", stream),
                      .cause = Cause::feed_clock,
                      .severity = wrong.is_silent ? Severity::failing : Severity::warning,
                      .title = title_of(wrong),
                      .effect = effect_of(wrong),
                      .advice = advice_on(wrong),
                      .receivers = std::move(wrong.receivers),
                      .routes = wrong.routes});
  }
}

}  // namespace

void find_feed_trouble(const Survey& survey, std::vector<Alarm>& alarms) {
  find_wrong_clocks(survey, alarms);
  find(survey, &control::LineCheck::silent,
       {"", Cause::silence, Severity::warning, "There is silence in the feed of ",
        "Nothing above -60 dBFS has come for longer than the crew allowed.",
        "If no other alarm explains it, look at the source: `corvane meters SENDER` shows its inputs."},
       alarms);
  find(survey, &control::LineCheck::clipping,
       {"", Cause::clipping, Severity::warning, "There is clipping in the feed of ",
        "It has reached full scale in the last few seconds, which may be heard as distortion.",
        "Turn the source down, or the output's gain if that is above 0 dB. `corvane output list` names them all."},
       alarms);
  find(survey, &control::LineCheck::short_of_a_card,
       {"", Cause::output, Severity::warning, "A sound card has gone from ",
        "They sound only on the other card that they are joined to.",
        "Plug it in again. If the other card has replaced it, part each port from that one for a few seconds, and join "
        "it again."},
       alarms);
}

}  // namespace corvane::alarms

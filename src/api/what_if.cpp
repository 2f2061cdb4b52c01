// The endpoint that says what some faults would do, and breaks nothing.
#include "alarms/what_if.hpp"

#include <iomanip>
#include <sstream>

#include "api/service.hpp"

namespace corvane::api {
namespace {

constexpr std::size_t kLongestEvent = 2048;
constexpr std::size_t kMostWords = 64;

/// A word with a space in it stands in single quotes.
std::vector<std::string> words_of(const std::string& event) {
  std::vector<std::string> words;
  std::istringstream text(event);
  for (std::string word; text >> std::quoted(word, '\'');) words.push_back(word);
  if (event.size() > kLongestEvent || words.size() > kMostWords)
    throw BadRequest{
        fmt::format("`event` holds at most {} words and {} bytes; use patterns", kMostWords, kLongestEvent)};
  return words;
}

Json view_of(const show::Show& show, const alarms::Forecast& forecast) {
  using enum alarms::RouteOutcome;
  Json view{{"verdict", name(verdict_on(forecast))},
            {"summary", summary_of(forecast)},
            {"notes", forecast.notes},
            {"nodes", Json::array()},
            {"links", Json::array()}};
  for (const NodeId node : forecast.nodes) view["nodes"].push_back(show.nodes[node].name);
  for (const LinkId link : forecast.links) view["links"].push_back(show.links[link].name);
  const auto list_of = [&](auto outcome) -> Json& { return view[std::string(name(outcome))]; };
  for (const auto outcome : {silent, gaps, on_backup, unprotected, uncertain}) list_of(outcome) = Json::array();
  for (const auto outcome :
       {alarms::ClockOutcome::unlocked, alarms::ClockOutcome::holdover, alarms::ClockOutcome::uncertain})
    list_of(outcome) = Json::array();
  for (const alarms::RouteForecast& route : forecast.routes) {
    list_of(route.outcome)
        .push_back({{"receiver", show.nodes[route.receiver].name},
                    {"output", route.listed.route.output + 1},
                    {"channels", route.listed.route.channels},
                    {"stream", route.listed.stream},
                    {"why", route.why}});
  }
  for (const alarms::ClockForecast& clock : forecast.clocks)
    list_of(clock.outcome).push_back({{"node", show.nodes[clock.node].name}, {"why", clock.why}});
  return view;
}

/// The last survey lacks what has been armed since, so the cues are taken from `latest`.
void answer(Service& service, const Call& call, const std::vector<std::string>& words,
            const std::vector<control::ListedDevice>& latest) {
  alarms::Survey survey = service.poller.survey();
  for (const control::ListedDevice& device : latest) {
    if (device.cues.empty()) continue;
    const auto known = std::ranges::find(survey.devices, device.node, &control::ListedDevice::node);
    if (known != survey.devices.end()) known->cues.insert(known->cues.end(), device.cues.begin(), device.cues.end());
  }
  const alarms::Monitor& monitor = service.poller.monitor();
  Result<alarms::Forecast> forecast = alarms::what_if(words, service.show, monitor, survey);
  if (!forecast) return call.refuse(400, forecast.error().message);
  if (monitor.assessment().verdict == alarms::Verdict::unknown && monitor.assessment().unheard.empty())
    return call.refuse(503, "the controller has not heard enough of the plant to say; try again");
  const std::map<std::string, bool> members = service.etcd_members();
  const auto answering = std::ranges::count_if(members, [](const auto& it) { return it.second; });
  allow_for_etcd(*forecast, members.size(), answering);
  call.answer(view_of(service.show, *forecast));
}

void get_what_if(Service& service, const Call& call) {
  const std::vector<std::string> words = words_of(call.text("event"));
  if (const control::Leadership now = service.leadership(); !now.leading) return service.send_to_leader(call, now);
  service.ask_leader(
      call, [](control::ControllerApi& desk) { return desk.devices(); },
      [&service, call, words](const auto& latest) { answer(service, call, words, latest); });
}

}  // namespace

void serve_what_if(Service& service) {
  service.router.add({"GET", "/api/v1/what-if", Role::viewer,
                      [&service](const Call& call, std::string_view) { get_what_if(service, call); }});
}

}  // namespace corvane::api

// The one endpoint that breaks things. It works only where there is a rig's launcher to do the breaking.
#include <future>

#include "api/service.hpp"
#include "worlds/rig/control_socket.hpp"

namespace corvane::api {
namespace {

constexpr std::size_t kMostWords = 16;

Json read_request(std::string_view body) {
  const nlohmann::json value = body.size() < 4096 ? nlohmann::json::parse(body, nullptr, false) : nullptr;
  const nlohmann::json words = value.is_object() ? value.value("event", nlohmann::json()) : nullptr;
  if (!words.is_array() || words.empty() || words.size() > kMostWords ||
      !std::ranges::all_of(words, &nlohmann::json::is_string)) {
    throw BadRequest{R"(send the words of `corvane fault`, as in {"event": ["cut", "link=amp-1.red", "for=5s"]})"};
  }
  Json request = Json::array({"fault"});
  for (const auto& word : words) request.push_back(word.get<std::string>());
  return request;
}

http::Response pass_on(pid_t launcher, const Json& request) {
  const Result<std::string> text =
      rig::choose_plant(rig::running_plants(), std::to_string(launcher)).and_then([&](const auto& plant) {
        return rig::ask(plant, text_of(request));
      });
  const Json reply = text ? Json::parse(*text, nullptr, false) : Json();
  if (!reply.is_object()) return error_response(503, text ? "the rig's answer was cut short" : text.error().message);
  return json_response(reply.contains("error") ? 422 : 200, reply);
}

}  // namespace

void serve_rehearsal(Service& service) {
  // The launcher may take its time, and the server's thread waits for nobody.
  const auto errand = std::make_shared<std::future<void>>();
  const auto busy = std::make_shared<bool>(false);
  service.router.add(
      {"POST", "/api/v1/faults", Role::operator_, [=, &service](const Call& call, std::string_view body) {
         if (!service.launcher)
           return call.refuse(404, "faults can be rehearsed only in the rig, and this plant is real");
         const Json request = read_request(body);
         if (std::exchange(*busy, true)) return call.refuse(503, "the rig is busy with another fault; try again");
         *errand = std::async(std::launch::async, [request, busy, call = call, &service]() mutable {
           service.server->post([response = pass_on(*service.launcher, request), busy, call = std::move(call)] {
             *busy = false;
             call.responder->respond(response);
           });
         });
       }});
}

}  // namespace corvane::api

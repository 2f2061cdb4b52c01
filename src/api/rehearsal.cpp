// The one endpoint that breaks things. It works only where there is a rig's launcher to do the breaking.
#include <future>

#include "api/service.hpp"
#include "os/control_socket.hpp"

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

Result<Json> pass_on(pid_t launcher, const Json& request) {
  const Result<std::string> text =
      os::choose_plant(os::running_plants(), std::to_string(launcher)).and_then([&](const auto& plant) {
        return os::ask(plant, text_of(request));
      });
  if (!text) return tl::unexpected(text.error());
  Json reply = Json::parse(*text, nullptr, false);
  if (!reply.is_object()) return fail("the rig's answer was cut short");
  return reply;
}

}  // namespace

void serve_rehearsal(Service& service) {
  // The launcher may take its time, and the server's thread waits for nobody.
  const auto errand = std::make_shared<std::future<void>>();
  const auto busy = std::make_shared<bool>(false);
  service.ask_launcher = [=, &service](const Call& call, const Json& request, std::function<void(const Json&)> use) {
    if (std::exchange(*busy, true)) return call.refuse(503, "the rig is busy with another fault; try again");
    *errand = std::async(std::launch::async, [request, busy, call = call, use = std::move(use), &service]() mutable {
      Result<Json> reply = pass_on(*service.launcher, request);
      service.server->post([reply = std::move(reply), busy, call = std::move(call), use = std::move(use)] {
        *busy = false;
        if (!reply) return call.refuse(503, reply.error().message);
        reply->contains("error") ? call.answer(*reply, 422) : use(*reply);
      });
    });
  };
  service.router.add({"POST", "/api/v1/faults", Role::operator_, [&service](const Call& call, std::string_view body) {
                        if (!service.launcher)
                          return call.refuse(404, "faults can be rehearsed only in the rig, and this plant is real");
                        service.ask_launcher(call, read_request(body),
                                             [call](const Json& reply) { call.answer(reply); });
                      }});
}

}  // namespace corvane::api

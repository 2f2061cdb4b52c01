#include "api/osc/commands.hpp"

#include "api/json.hpp"
#include "api/place.hpp"

namespace corvane::api::osc {
namespace {

constexpr std::string_view kRecall = "/corvane/scene/recall";
constexpr std::string_view kMute = "/corvane/mute";
constexpr std::string_view kUnmute = "/corvane/unmute";

Result<http::Request> muting(const std::string& outputs, bool muted) {
  return Place::parse(outputs).map([&](const Place& place) {
    Json edit{{"receiver", place.name}, {"muted", muted}};
    if (place.count) edit.update({{"output", place.first}, {"channels", *place.count}});
    return http::Request{"POST", "/api/v1/outputs", {}, text_of({{"edits", Json::array({edit})}})};
  });
}

}  // namespace

Result<std::optional<http::Request>> request_for(const Message& message) {
  const auto& [address, arguments] = message;
  if (address == kStatus) return std::nullopt;
  if (address != kRecall && address != kMute && address != kUnmute)
    return fail("the addresses are {}, {}, {} and {}", kRecall, kMute, kUnmute, kStatus);
  const std::string* name = arguments.empty() ? nullptr : std::get_if<std::string>(&arguments.front());
  const double* state = arguments.size() == 2 ? std::get_if<double>(&arguments.back()) : nullptr;
  if (!name || name->empty() || (arguments.size() > 1 && (!state || (*state != 0 && *state != 1))))
    return fail("send {} as one string, and then nothing, 1 or 0", address == kRecall ? "the scene" : "the outputs");
  const bool is_on = !state || *state == 1;
  if (address == kMute) return muting(*name, is_on);
  if (!is_on) return std::nullopt;
  if (address == kUnmute) return muting(*name, false);
  return http::Request{"POST", "/api/v1/scenes/" + http::percent_encoded(*name) + "/recall"};
}

}  // namespace corvane::api::osc

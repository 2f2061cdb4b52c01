#include "cli/remote.hpp"

#include "os/control_socket.hpp"

namespace corvane::cli {
namespace {

std::string text_of(const Json& value) { return value.dump(2, ' ', false, Json::error_handler_t::replace); }

}  // namespace

void Remote::declare(CLI::App& options) {
  options.add_option("--plant", plant, "When several are running: its show's name, or its launcher's process id")
      ->envname("CORVANE_PLANT");
  options.add_flag("--json", json, "Answer in JSON");
}

Result<Json> Remote::ask(const std::vector<std::string>& request) const {
  const Result<std::string> text = os::choose_plant(os::running_plants(), plant).and_then([&](const auto& chosen) {
    return os::ask(chosen, text_of(request));
  });
  const Json reply = text ? Json::parse(*text, nullptr, false) : Json{{"error", text.error().message}};
  if (!reply.is_object()) return fail("the plant's answer was cut short");
  if (json) fmt::print("{}\n", text_of(reply));
  if (reply.contains("error")) return fail("{}", reply["error"].get<std::string>());
  return reply;
}

}  // namespace corvane::cli

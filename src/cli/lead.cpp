#include "cli/lead.hpp"

#include <memory>

#include "cli/controller_client.hpp"

namespace corvane::cli {

Action declare_lead(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  client->declare(options);
  return [client]() -> Result<Exit> {
    if (client->named().size() > 1) return client->report({"--controller: name only the controller that is to lead"});
    const Result<Json> controller = client->post("/api/v1/controller/lead", Json::object());
    if (!controller) return client->wants_json() ? Result<Exit>(Exit::failed) : client->give_up(controller.error());
    if (client->wants_json()) {
      fmt::print("{}\n", controller->dump(2));
    } else {
      fmt::print(
          "{} leads.\nRoutes and scenes come from the devices. If another controller led from another store, its log, "
          "its pending requests, and what NMOS clients staged or scheduled there do not: send those again.\n",
          controller->value("name", "The controller"));
    }
    return Exit::ok;
  };
}

}  // namespace corvane::cli

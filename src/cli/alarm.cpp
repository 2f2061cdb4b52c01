#include "cli/alarm.hpp"

#include <memory>

#include "cli/controller_client.hpp"
#include "cli/table.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::string key;
  std::string length = "1h";

  void declare_change(CLI::App& options) {
    options.add_option("ALARM", key, "Its key, as `corvane alarm list` shows it, or a pattern")->required();
    client.declare_change(options);
  }
  std::string path() const { return "/api/v1/shelf/" + http::percent_encoded(key); }
};

void print_alarms(const Json& answer) {
  if (answer["alarms"].empty()) fmt::print("No alarms.\n");
  for (const Json& alarm : answer["alarms"]) {
    const Json& shelved = alarm["shelved"];
    fmt::print("{}: {}{}", text(alarm["key"]), text(alarm["severity"]), alarm["clearing"] ? ", clearing" : "");
    if (shelved.is_null()) {
      fmt::print("\n  {}. {}\n  What to do: {}\n", text(alarm["title"]), text(alarm["effect"]), text(alarm["advice"]));
    } else {
      fmt::print(", shelved by {} for {} min more\n", text(shelved["who"]), (shelved["left_s"].get<int>() + 59) / 60);
    }
  }
}

Action declare_list(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  arguments->client.declare(options);
  return [arguments] { return arguments->client.list("/api/v1/alarms", print_alarms); };
}

Action declare_shelve(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("--for", arguments->length, "How long, up to 24h; else 1h")->type_name("TIME");
  arguments->declare_change(options);
  return [arguments] { return arguments->client.change("PUT", arguments->path(), {{"for", arguments->length}}); };
}

Action declare_unshelve(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  arguments->declare_change(options);
  return [arguments] { return arguments->client.change("DELETE", arguments->path(), Json::object()); };
}

}  // namespace

Action declare_alarm(CLI::App& options) {
  return declare_commands(options,
                          {{"list", "Show each alarm, and what to do about it", declare_list},
                           {"shelve", "Put an alarm aside for a while, or until it gets worse", declare_shelve},
                           {"unshelve", "Bring one back", declare_unshelve}});
}

}  // namespace corvane::cli

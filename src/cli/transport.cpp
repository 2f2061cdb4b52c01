#include "cli/transport.hpp"

#include <memory>

#include "cli/controller_client.hpp"
#include "show/units.hpp"

namespace corvane::cli {
namespace {

constexpr char kPath[] = "/api/v1/transport";

Action declare_change(CLI::App& options, const std::string& verb) {
  auto client = std::make_shared<ControllerClient>();
  auto argument = std::make_shared<std::string>();
  if (verb == "play" || verb == "seek") {
    options.add_option("POSITION", *argument, "In the files, such as 90s or 1.5m")->required(verb == "seek");
  }
  if (verb == "start-take") options.add_option("NAME", *argument, "For its files");
  client->declare_change_of_show(options);
  return [=]() -> Result<Exit> {
    Json body{{"do", verb}};
    if (verb == "start-take") {
      body["name"] = *argument;
    } else if (const std::optional<Duration> position = show::parse_duration(*argument)) {
      body["position_ms"] = *position / 1ms;
    } else if (!argument->empty()) {
      return fail("\"{}\" is no position; give one like 90s or 1.5m", *argument);
    }
    return client->change("POST", kPath, body);
  };
}

void print_status(const Json& answer) {
  const std::string playback = answer["playback"];
  const std::string position = answer.value("in_loop", false)
                                   ? ", each at its place in the loop"
                                   : fmt::format(", at {:g} s", answer["position_ms"].get<double>() / 1000);
  fmt::print("The files are {}{}.\n", playback, playback == "looping" ? "" : position);
  const Json& takes = answer["takes"];
  if (takes.empty() || takes.back().contains("until_sample")) return fmt::print("No take is being recorded.\n");
  fmt::print("Take {} goes on, at every device that was started with --record.\n", takes.back()["number"].get<int>());
}

Action declare_status(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  client->declare(options);
  return [client] { return client->list(kPath, print_status); };
}

}  // namespace

Action declare_playback(CLI::App& options) {
  return declare_commands(
      options, {{"play", "Play every file once from a position, or go on from where they stopped",
                 [](CLI::App& it) { return declare_change(it, "play"); }},
                {"stop", "Stop them, and send silence", [](CLI::App& it) { return declare_change(it, "stop"); }},
                {"seek", "Move them to a position", [](CLI::App& it) { return declare_change(it, "seek"); }},
                {"loop", "Loop them from the show's start, as at first",
                 [](CLI::App& it) { return declare_change(it, "loop"); }},
                {"status", "Show where they are", declare_status}});
}

Action declare_record(CLI::App& options) {
  return declare_commands(options,
                          {{"start", "Begin a take, and end any that goes on",
                            [](CLI::App& it) { return declare_change(it, "start-take"); }},
                           {"stop", "End the take", [](CLI::App& it) { return declare_change(it, "stop-take"); }},
                           {"status", "Show whether a take goes on", declare_status}});
}

}  // namespace corvane::cli

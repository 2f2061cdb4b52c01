#include "cli/status.hpp"

#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <memory>
#include <thread>

#include "base/time.hpp"
#include "cli/controller_arguments.hpp"
#include "cli/controller_client.hpp"
#include "cli/table.hpp"
#include "os/control_socket.hpp"
#include "os/local_user.hpp"
#include "show/names.hpp"

namespace corvane::cli {
namespace {

/// Beyond this many rows, a table lists only what needs a look, unless nodes are named.
constexpr std::size_t kScreenful = 100;

struct Arguments {
  ControllerClient client;
  std::vector<std::string> nodes;
  bool watch = false;
};

std::string bound_text(const Json& bound_ns) {
  if (bound_ns.is_null()) return "-";
  const auto ns = bound_ns.get<double>();
  if (ns < 1e3) return fmt::format("{:.0f} ns", ns);
  return ns < 1e6 ? fmt::format("{:.1f} us", ns / 1e3) : fmt::format("{:.1f} ms", ns / 1e6);
}

bool keeps_time(const Json& node) { return node["role"] != "controller" && node["role"] != "wall"; }

bool is_locked(const Json& node) { return node["power"] == "on" && node["clock"]["state"] == "locked"; }

bool is_clean(const Json& route) {
  const auto harmed = [&](const char* leg) { return route[leg]["lost"] != 0 || route[leg]["late"] != 0; };
  return route["gaps"] == 0 && !harmed("red") && !harmed("blue");
}

/// A controller has no clock to speak of, and is listed only when it is down.
bool is_worth_a_row(const Json& node) { return keeps_time(node) || node["power"] != "on"; }

Row clock_row(const Json& node) {
  const Json& clock = node["clock"];
  if (clock.is_null()) return {text(node["name"]), text(node["power"])};
  std::string reason = text(clock["reason"]);
  std::ranges::replace(reason, '-', ' ');
  if (const auto left = clock.value("slew_left_s", std::int64_t{}); left > 0)
    reason += fmt::format(", {} s to go", left);
  const std::string source = clock["grandmaster"] == node["name"] ? "(leads)" : text(clock["source"]);
  return {text(node["name"]),
          text(clock["state"]),
          bound_text(clock["bound_ns"]),
          source,
          text(clock["grandmaster"]),
          reason};
}

Row route_row(const Json& route) {
  const auto leg = [&](const char* name) {
    const Json& counts = route[name];
    return fmt::format("{} / {} / {}", text(counts["received"]), text(counts["lost"]), text(counts["late"]));
  };
  const auto ms = [&](const char* name) { return fmt::format("{:.2f} ms", route[name].get<double>()); };
  Row row{
      text(route["receiver"]),
      span_text(route["output"], route["channels"]),
      text(route["stream"]),
      leg("red"),
      leg("blue"),
      ms("skew_ms"),
      ms("margin_ms"),
      text(route["gaps"]) + (route["damaged_frames"] == 0 ? "" : " in " + text(route["damaged_frames"]) + " pictures")};
  if (const Json& gap = route["last_gap"]; !gap.is_null()) {
    row.push_back(
        fmt::format("{} {} at {:.1f} s", text(gap["packets"]), text(gap["cause"]), gap["at_s"].get<double>()));
  }
  return row;
}

std::vector<Row> rows_of(const Json& items, const char* key, const Arguments& arguments, bool (*is_well)(const Json&),
                         Row (*row_of)(const Json&)) {
  std::vector<Row> rows;
  for (const Json& item : items) {
    const bool wanted = arguments.nodes.empty() ? items.size() <= kScreenful || !is_well(item)
                                                : show::matches_any(arguments.nodes, text(item[key]));
    if (wanted) rows.push_back(row_of(item));
  }
  return rows;
}

std::string capitals(std::string word) {
  std::ranges::transform(word, word.begin(), [](char letter) { return std::toupper(letter); });
  return word;
}

/// The console's verdict and alarms.
void print_health(const Json& health) {
  const Json& routes = health["routes"];
  fmt::print("{}: {} routes protected, {} unprotected, {} failing, {} pending\n", capitals(health["verdict"]),
             text(routes["protected"]), text(routes["unprotected"]), text(routes["failing"]), text(routes["pending"]));
  for (const Json& alarm : health["alarms"]) {
    const std::string state = alarm.value("shelved", Json()).is_null() ? text(alarm["severity"]) : "shelved";
    fmt::print("  {:<11}  {}. {}\n", alarm["clearing"] ? "clearing" : state, text(alarm["title"]),
               text(alarm["effect"]));
  }
  if (const int unseen = health.value("unseen_routes", 0); unseen > 0)
    fmt::print("  {:<11}  {} of the failing routes cannot be seen, and may be playing.\n", "note", unseen);
  const bool is_bad = health["verdict"] == "failing" || health["verdict"] == "unprotected";
  if (is_bad && routes["failing"] == 0 && routes["unprotected"] == 0 && health["alarms"].empty())
    fmt::print("  {:<11}  {}\n", "clearing",
               "A fault passed too quickly to be named. This clears after five good seconds.");
  if (const Json unheard = health.value("unheard", Json::array()); !unheard.empty())
    fmt::print("  {:<11}  {}{} not been heard, and may know of more routes.\n", "note", text(unheard.front()),
               unheard.size() == 1 ? " has" : " and others have");
  const int pending_mutes = health.value("pending_mutes", 0);
  if (pending_mutes > 0)
    fmt::print("  {:<11}  A mute is pending on {} output{}. `corvane output list` shows which.\n", "note",
               pending_mutes, pending_mutes == 1 ? "" : "s");
  if (const int muted = health.value("muted_outputs", 0) - pending_mutes; muted > 0)
    fmt::print("  {:<11}  {} output{} muted. `corvane output list` shows which.\n", "note", muted,
               muted == 1 ? " is" : "s are");
  if (const Json scene = health.value("scene", Json()); !scene.is_null())
    fmt::print("  {:<11}  {}\n", "scene", text(scene));
  for (const Json& note : health.value("notes", Json::array())) fmt::print("  {:<11}  {}\n", "note", text(note));
}

Exit exit_for(const Json& health) { return health["verdict"] == "failing" ? Exit::failed : Exit::ok; }

Exit print_health_of_rig(const Json& status, const ControllerClient& client) {
  std::vector<std::string> addresses;
  for (const Json& each : status["controllers"]) addresses.push_back(each["api"]);
  if (addresses.empty()) return Exit::ok;
  const Result<Json> health = client.health(addresses);
  health ? print_health(*health) : fmt::print("NO VERDICT: {}\n", health.error().message);
  fmt::print("\n");
  return health ? exit_for(*health) : Exit::ok;
}

void print_clocks(const Json& nodes, const Arguments& arguments) {
  Json clocks = Json::array();
  std::ranges::copy_if(nodes, std::back_inserter(clocks), is_worth_a_row);
  print_table({"CLOCK", "STATE", "BOUND", "SOURCE", "GRANDMASTER", "REASON"}, "<<><<<",
              rows_of(clocks, "name", arguments, is_locked, clock_row));
}

void print_route_rows(const char* last_heading, const std::vector<Row>& rows) {
  print_table({"RECEIVER", "OUT", "STREAM", "RED got / lost / late", "BLUE got / lost / late", "SKEW", "MARGIN", "GAPS",
               last_heading},
              "<<<>>>>><", rows);
}

Result<> check_names(const Json& nodes, const Arguments& arguments) {
  std::vector<std::string_view> names;
  for (const Json& node : nodes) names.emplace_back(node["name"].get_ref<const std::string&>());
  for (const std::string& wanted : arguments.nodes) {
    if (std::ranges::none_of(names, [&](std::string_view name) { return show::matches(wanted, std::string(name)); }))
      return fail("no node matches \"{}\"; {}", wanted, show::suggestion(wanted, names));
  }
  return {};
}

void print_status(const Json& status, const Arguments& arguments) {
  const Json& nodes = status["nodes"];
  const Json& routes = status["routes"];
  fmt::print("{}: running for {:.0f} s at a latency of {} ms, {}\n", text(status["show"]),
             status["running_s"].get<double>(), status["latency_ms"].get<double>(),
             status["grandmaster"].is_null() ? "with no grandmaster" : "led by " + text(status["grandmaster"]));
  fmt::print("{} of {} clocks locked; {} of {} routes have lost nothing on either leg\n",
             std::ranges::count_if(nodes, is_locked), std::ranges::count_if(nodes, keeps_time),
             std::ranges::count_if(routes, is_clean), routes.size());
  for (const Json& each : status["controllers"]) fmt::print("{} is at {}\n", text(each["name"]), text(each["api"]));
  for (const Json& failure : status["failures"]) fmt::print("FAILED: {}\n", text(failure));
  for (const Json& warning : status["warnings"]) fmt::print("warning: {}\n", text(warning));

  print_clocks(nodes, arguments);
  print_route_rows("LAST GAP", rows_of(routes, "receiver", arguments, is_clean, route_row));
  if (arguments.nodes.empty() && std::max(nodes.size(), routes.size()) > kScreenful) {
    fmt::print("\nLong lists show only what needs a look. Name nodes to see theirs, or '*' for all.\n");
  }
}

Row reported_route_row(const Json& route) {
  Row row{text(route["receiver"]),
          span_text(route["output"], route["channels"]),
          text(route["stream"]),
          "-",
          "-",
          "-",
          "-",
          "-"};
  if (Json counted = route["counters"]; !counted.is_null()) {
    counted.update(route);
    counted["last_gap"] = nullptr;
    row = route_row(counted);
  }
  row.push_back(text(route["standing"]));
  return row;
}

/// The clocks and routes of the named nodes, as they last reported them to the controller.
Result<> print_named_nodes(Arguments& arguments) {
  Json all;
  // Only the leader answers the first, and it is then asked for the others.
  for (const char* target : {"/api/v1/status", "/api/v1/topology?unconfirmed=true", "/api/v1/telemetry"}) {
    const Result<Json> answer = arguments.client.get(target);
    if (!answer) return tl::unexpected(answer.error());
    all.update(*answer);
  }
  for (Json& node : all["nodes"]) {
    node["clock"] = all["clocks"].value(text(node["name"]), Json());
    node["power"] = node["clock"].is_null() && keeps_time(node) ? "not heard" : "on";
  }
  Json routes = Json::array();
  for (const Json& device : all["devices"])
    routes.insert(routes.end(), device["routes"].begin(), device["routes"].end());
  return check_names(all["nodes"], arguments).map([&] {
    print_clocks(all["nodes"], arguments);
    print_route_rows("STANDING", rows_of(routes, "receiver", arguments, is_clean, reported_route_row));
    for (const Json& device : all["devices"]) {
      const Json count = device.value("lane_takeovers", Json());
      if (count > 0 && show::matches_any(arguments.nodes, text(device["name"])))
        fmt::print("{}: takeovers by the second lane: {}\n", text(device["name"]), count.dump());
    }
  });
}

/// Real gear has no launcher to ask, and neither has a rig on another machine.
Result<Exit> ask_controller(Arguments& arguments, const std::vector<std::string>& addresses) {
  const ControllerClient& client = arguments.client;
  // The quick round comes first, so that a frozen controller does not delay its successor's answer.
  Result<Json> health = client.health(addresses);
  if (!health && !arguments.watch) health = client.health(addresses, true);
  if (client.wants_json())
    fmt::print("{}\n", health.value_or(Json{{"error", health ? "" : health.error().message}}).dump(2));
  if (!health) return tl::unexpected(health.error());
  if (client.wants_json()) return exit_for(*health);
  print_health(*health);
  if (!(*health)["grandmaster"].is_null()) fmt::print("Time comes from {}.\n", text((*health)["grandmaster"]));
  return (arguments.nodes.empty() ? Result<>() : print_named_nodes(arguments)).map([&] { return exit_for(*health); });
}

Result<Exit> look(Arguments& arguments) {
  const ControllerClient& client = arguments.client;
  if (!client.named().empty() && client.remote().plant.empty()) return ask_controller(arguments, client.named());
  if (client.remote().plant.empty() && !os::has_own_plant()) {
    if (const Result<> own = client.check_usual_api(); !own) return client.report(own.error());
    return ask_controller(arguments, {kUsualApi});
  }
  return client.remote().ask({"status"}).and_then([&](const Json& status) -> Result<Exit> {
    if (client.wants_json()) return Exit::ok;
    return check_names(status["nodes"], arguments).map([&] {
      const Exit exit = print_health_of_rig(status, client);
      print_status(status, arguments);
      return exit;
    });
  });
}

/// Until Ctrl-C. A plant that has gone leaves only the reason on the screen, never its last figures.
[[noreturn]] void watch(Arguments& arguments) {
  const bool redraw = isatty(STDOUT_FILENO) != 0 && !arguments.client.wants_json();
  for (;; std::this_thread::sleep_for(1s)) {
    if (redraw) fmt::print("\033[H\033[2J");
    const Result<Exit> seen = look(arguments);
    if (!seen && !arguments.client.wants_json()) fmt::print("NO STATUS: {}\n", seen.error().message);
    std::fflush(stdout);
  }
}

}  // namespace

Action declare_status(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("NODE", arguments->nodes, "List only these nodes: names or patterns. JSON always has them all");
  options.add_flag("--watch", arguments->watch, "Look again each second, until Ctrl-C");
  arguments->client.declare(options);
  options.remove_option(options.get_option("--wait"));
  return [arguments] {
    if (arguments->watch) watch(*arguments);
    return look(*arguments);
  };
}

}  // namespace corvane::cli

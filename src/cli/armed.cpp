#include "cli/armed.hpp"

#include <fmt/ranges.h>

#include <memory>

#include "cli/controller_client.hpp"
#include "cli/table.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::string request;
};

std::string some_of(const Json& receivers) {
  constexpr std::size_t kMostNamed = 3;
  std::vector<std::string> names = receivers;
  if (names.size() > kMostNamed) {
    names.resize(kMostNamed);
    names.push_back(fmt::format("and {} more", receivers.size() - kMostNamed));
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string state_of(const Json& change) {
  if (!change["withdrawing"].empty()) return "withdrawal not confirmed by " + some_of(change["withdrawing"]);
  if (!change["unconfirmed"].empty()) return "not confirmed by " + some_of(change["unconfirmed"]);
  const Json obstacles = change.value("obstacles", Json::array());
  return "armed at " + some_of(change["armed"]) + (obstacles.empty() ? "" : ", but " + some_of(obstacles));
}

void print_changes(ControllerClient& client, const Json& answer) {
  std::vector<Row> rows;
  for (const Json& change : answer["changes"]) {
    rows.push_back({text(change["id"]), client.date_and_time(change["at"]), text(change["who"]), text(change["what"]),
                    state_of(change)});
  }
  if (rows.empty() && !answer.contains("unheard")) fmt::print("Nothing is armed.\n");
  print_table({"REQUEST", "TIME", "WHO", "WHAT", "STATE"}, "<<<<<", rows);
}

Action declare_list(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  arguments->client.declare(options);
  return [arguments] {
    return arguments->client.list("/api/v1/armed?unconfirmed=true",
                                  [&](const Json& answer) { print_changes(arguments->client, answer); });
  };
}

Action declare_withdraw(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("REQUEST", arguments->request, "Its id, as `corvane armed list` shows it")->required();
  arguments->client.declare_change(options);
  return [arguments] {
    return arguments->client.change("DELETE", "/api/v1/armed/" + http::percent_encoded(arguments->request),
                                    Json::object());
  };
}

}  // namespace

Action declare_armed(CLI::App& options) {
  return declare_commands(options, {{"list", "Show the recalls and patches that wait for their time", declare_list},
                                    {"withdraw", "Take one back, at all its receivers", declare_withdraw}});
}

}  // namespace corvane::cli

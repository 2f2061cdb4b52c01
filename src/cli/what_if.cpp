#include "cli/what_if.hpp"

#include <iomanip>
#include <memory>
#include <sstream>

#include "cli/controller_client.hpp"
#include "cli/table.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::vector<std::string> words;
};

/// The API's lists, and their headings.
constexpr std::pair<const char*, const char*> kRouteLists[] = {{"silent", "SILENT"},
                                                               {"uncertain", "MAYBE SILENT"},
                                                               {"gaps", "WITH GAPS"},
                                                               {"on_backup", "OTHER SOURCE"},
                                                               {"unprotected", "UNPROTECTED"}};
constexpr std::pair<const char*, const char*> kClockLists[] = {
    {"unlocked", "UNLOCKED"}, {"uncertain_clocks", "MAYBE UNLOCKED"}, {"holdover", "IN HOLDOVER"}};

void print_forecast(const Json& forecast) {
  fmt::print("{}\n", text(forecast["summary"]));
  for (const Json& note : forecast["notes"]) fmt::print("{}\n", text(note));
  for (const auto& [list, heading] : kRouteLists) {
    std::vector<Row> rows;
    for (const Json& route : forecast[list])
      rows.push_back({text(route["receiver"]) + ":" + span_text(route["output"], route["channels"]),
                      text(route["stream"]), text(route["why"])});
    print_table({heading, "STREAM", "WHY"}, "<<<", rows);
  }
  for (const auto& [list, heading] : kClockLists) {
    std::vector<Row> rows;
    for (const Json& clock : forecast[list]) rows.push_back({text(clock["node"]), text(clock["why"])});
    print_table({heading, "WHY"}, "<<", rows);
  }
}

}  // namespace

Action declare_what_if(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("EVENT", arguments->words, "The words of `corvane fault`, for one fault or several")->required();
  arguments->client.declare(options);
  return [arguments] {
    std::ostringstream event;
    for (const std::string& word : arguments->words) event << std::quoted(word, '\'') << ' ';
    return arguments->client.list("/api/v1/what-if?event=" + http::percent_encoded(event.str()), print_forecast)
        .or_else([&](const Error& error) { return arguments->client.give_up(error); });
  };
}

}  // namespace corvane::cli

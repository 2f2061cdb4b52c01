#include "cli/log.hpp"

#include <deque>
#include <memory>

#include "cli/controller_client.hpp"
#include "cli/table.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::size_t last = 50;
};

Result<std::deque<Json>> latest_entries(Arguments& arguments) {
  std::deque<Json> entries;
  for (std::uint64_t after = 0;;) {
    const Result<Json> page = arguments.client.get(fmt::format("/api/v1/log?after={}&limit=5000", after));
    if (!page) return tl::unexpected(page.error());
    if ((*page)["entries"].empty()) return entries;
    for (const Json& entry : (*page)["entries"]) {
      after = entries.emplace_back(entry)["order"];
      if (arguments.last != 0 && entries.size() > arguments.last) entries.pop_front();
    }
  }
}

Row row_of(ControllerClient& client, const Json& entry) {
  const std::string reason = entry["reason"];
  return {text(entry["order"]), client.date_and_time(entry["time"]), text(entry["who"]), text(entry["outcome"]),
          text(entry["what"]) + (reason.empty() ? "" : " (" + reason + ")")};
}

}  // namespace

Action declare_log(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("--last", arguments->last, "How many of the latest entries; 0 for all")->capture_default_str();
  arguments->client.declare(options);
  return [arguments] {
    return latest_entries(*arguments).map([&](const std::deque<Json>& entries) {
      if (arguments->client.wants_json()) {
        fmt::print("{}\n", Json{{"entries", entries}}.dump(2));
      } else {
        std::vector<Row> rows;
        for (const Json& entry : entries) rows.push_back(row_of(arguments->client, entry));
        if (rows.empty()) fmt::print("Nothing has been changed.\n");
        print_table({"#", "TIME", "WHO", "OUTCOME", "WHAT"}, "><<<<", rows);
      }
      return Exit::ok;
    });
  };
}

}  // namespace corvane::cli

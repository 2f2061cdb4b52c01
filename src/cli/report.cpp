#include "cli/report.hpp"

#include <memory>

#include "api/report_view.hpp"
#include "cli/controller_client.hpp"
#include "cli/table.hpp"
#include "cli/write_file.hpp"

namespace corvane::cli {
namespace {

/// Of one entry, unless all are asked for.
constexpr std::size_t kUsualOutputs = 8;

struct Arguments {
  ControllerClient client;
  std::string from;
  std::string to;
  std::string html;
  std::optional<std::string> margins;
  bool all = false;
};

/// 2027-07-11T21:30:00.250+02:00 has these parts.
std::string date_of(const Json& time) { return text(time).substr(0, 10); }
std::string time_of(const Json& time) { return text(time).substr(11, 12); }

void print_entries(const Json& report) {
  std::string date = date_of(report["from"]);
  for (const Json& entry : report["entries"]) {
    if (std::exchange(date, date_of(entry["local_time"])) != date_of(entry["local_time"])) fmt::print("\n{}\n", date);
    fmt::print("\n{}  {}, {}\n  {}\n", time_of(entry["local_time"]), text(entry["cause"]), text(entry["length"]),
               text(entry["summary"]));
    for (const Json& output : entry["outputs"]) {
      fmt::print("    {}{}: {}\n", api::outputs_in_words(output),
                 output["stream"].is_null() ? "" : " from " + text(output["stream"]), text(output["length"]));
    }
    if (entry["more_outputs"] > 0)
      fmt::print("    and {} more; {} in all. --all lists them\n", text(entry["more_outputs"]),
                 counted(entry["outputs_hit"], "output"));
  }
}

void print_breaks(const Json& report) {
  if (report["from"].is_null()) return fmt::print("The controller has not heard the plant yet.\n");
  const std::size_t count = report["entries"].size();
  fmt::print("{} in the sound from {} {:.8} to {} {:.8}.\n", count == 0 ? "No breaks" : counted(count, "break"),
             date_of(report["from"]), time_of(report["from"]), date_of(report["to"]), time_of(report["to"]));
  print_entries(report);
  std::vector<Row> rows;
  for (const Json& it : report["untold"])
    rows.push_back(
        {text(it["receiver"]), date_of(it["local_time"]) + " " + time_of(it["local_time"]), text(it["length"])});
  if (!rows.empty()) fmt::print("\nThese receivers have not told of these times, and may have had breaks then:\n");
  print_table({"RECEIVER", "FROM", "LENGTH"}, "<<<", rows);
}

void print_margins(const Json& report) {
  constexpr double kLongestBar = 40;
  if (report["margins"].empty()) fmt::print("No such receiver has played for a second yet.\n");
  for (const Json& route : report["margins"]) {
    fmt::print("\n{} from {}, at a latency of {:g} ms\n", api::outputs_in_words(route), text(route["stream"]),
               route["latency_ms"].get<double>());
    double most = 1;
    for (const Json& bucket : route["histogram"]) most = std::max(most, bucket["seconds"].get<double>());
    std::vector<Row> rows;
    for (const Json& bucket : route["histogram"]) {
      const auto bar = static_cast<std::size_t>(std::ceil(kLongestBar * bucket["seconds"].get<double>() / most));
      rows.push_back({fmt::format("{:g} ms", bucket["margin_ms"].get<double>()),
                      fmt::format("{:g} ms", bucket["latency_ms"].get<double>()), text(bucket["seconds"]),
                      std::string(bar, '#')});
    }
    if (route["seconds_with_gaps"] > 0) rows.push_back({"gaps", "", text(route["seconds_with_gaps"]), ""});
    print_table({"MARGIN", "NEEDS", "SECONDS", ""}, ">>><", rows);
  }
}

Result<Exit> run(Arguments& arguments) {
  ControllerClient& client = arguments.client;
  const bool has_all_margins = client.wants_json() || !arguments.html.empty();
  const std::string margins = !arguments.margins           ? has_all_margins ? "*" : ""
                              : arguments.margins->empty() ? "*"
                                                           : *arguments.margins;
  std::string query = fmt::format("?from={}&to={}&margins={}", http::percent_encoded(arguments.from),
                                  http::percent_encoded(arguments.to), http::percent_encoded(margins));
  if (!arguments.html.empty()) {
    return client.fetch("/api/v1/report.html" + query)
        .and_then([&](const std::string& page) { return write_file(arguments.html, page); })
        .map([&] {
          if (is_standard_output(arguments.html)) return Exit::ok;
          fmt::print("{}\n", client.wants_json()
                                 ? Json{{"file", arguments.html}}.dump(2, ' ', false, Json::error_handler_t::replace)
                                 : "Wrote " + arguments.html);
          return Exit::ok;
        });
  }
  if (!arguments.all && !client.wants_json()) query += fmt::format("&outputs={}", kUsualOutputs);
  return client.list("/api/v1/report" + query, arguments.margins ? print_margins : print_breaks);
}

}  // namespace

Action declare_report(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("--from", arguments->from, "A time of day, such as 21:30 or 2027-07-11T21:30")->type_name("TIME");
  options.add_option("--to", arguments->to, "Likewise")->type_name("TIME");
  options.add_option("--html", arguments->html, "Write it all as one page")->type_name("FILE");
  options.add_flag("--all", arguments->all, "List every output that a fault hit");
  options
      .add_option_function<std::string>(
          "--margins", [arguments](const std::string& pattern) { arguments->margins = pattern; },
          "In place of the breaks: each route's histogram of margin")
      ->expected(0, 1)
      ->type_name("RECEIVERS");
  arguments->client.declare(options);
  return [arguments] { return run(*arguments); };
}

}  // namespace corvane::cli

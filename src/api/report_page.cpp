// The report as one page that can be mailed or printed. It has no script, and fetches nothing.
#include "api/report_view.hpp"
#include "base/html.hpp"

namespace corvane::api {
namespace {

constexpr std::string_view kStyle = R"(
body { max-width: 1100px; margin: 24px auto; padding: 0 16px; font: 15px/1.45 system-ui, sans-serif; color: #14181d; }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: 6px 12px 6px 0; border-top: 1px solid #d5dae0; text-align: left; vertical-align: top; overflow-wrap: anywhere; }
th, .short { white-space: nowrap; }
details td { padding: 1px 12px 1px 0; border: 0; }
summary, .dim { color: #56616e; }
.bars { display: flex; align-items: end; gap: 6px; font-size: 12px; text-align: center; flex-wrap: wrap; }
.bars i { display: block; min-width: 28px; background: #4a78b5; print-color-adjust: exact; }
)";

std::string text(const Json& value) { return value.is_string() ? html_escaped(value.get<std::string>()) : ""; }

/// 2027-07-11T21:30:00.250+02:00 as 2027-07-11 21:30:00.250.
std::string time_of(const Json& value) {
  constexpr std::size_t kDate = 10;
  constexpr std::size_t kToTheMillisecond = 23;
  std::string time = text(value).substr(0, kToTheMillisecond);
  if (time.size() > kDate) time[kDate] = ' ';
  return time;
}

std::string entry_row(const Json& entry) {
  constexpr std::size_t kMostOpen = 8;
  std::string outputs;
  for (const Json& it : entry["outputs"]) {
    outputs += fmt::format("<tr><td>{}<td>{}<td class=short>{}<td>{}", html_escaped(outputs_in_words(it)),
                           text(it["stream"]), time_of(it["local_time"]).substr(11), text(it["length"]));
  }
  const std::size_t hit = entry["outputs_hit"];
  return fmt::format(
      "<tr class=entry><td class=short>{}<td>{}<td class=short><b>{}</b><td>{}"
      "<details{}><summary>{} output{}</summary><table>{}</table></details>\n",
      time_of(entry["local_time"]), text(entry["length"]), text(entry["cause"]), text(entry["summary"]),
      entry["outputs"].size() <= kMostOpen ? " open" : "", hit, hit == 1 ? "" : "s", outputs);
}

std::string margin_row(const Json& route) {
  constexpr double kTallest = 32;
  double most = 1;
  for (const Json& bucket : route["histogram"]) most = std::max(most, bucket["seconds"].get<double>());
  std::string bars;
  for (const Json& bucket : route["histogram"]) {
    const double count = bucket["seconds"];
    if (count == 0) continue;
    bars += fmt::format("<span>{}<i style=\"height:{:.0f}px\"></i>{:g}</span>", count, 2 + kTallest * count / most,
                        bucket["margin_ms"].get<double>());
  }
  const Json& least = route["least_margin_ms"];
  return fmt::format("<tr><td>{}<td>{}<td>{:g} ms<td>{}<td>{}<td><div class=bars>{}</div>\n",
                     html_escaped(outputs_in_words(route)), text(route["stream"]), route["latency_ms"].get<double>(),
                     least.is_null() ? "" : fmt::format("{:g} ms", least.get<double>()),
                     route["seconds_with_gaps"].get<int>(), bars);
}

std::string section(std::string_view head, const Json& rows, std::string (*row_of)(const Json&)) {
  std::string html;
  for (const Json& row : rows) html += row_of(row);
  return rows.empty() ? "" : fmt::format("{}\n{}</table>\n", head, html);
}

}  // namespace

std::string page_of(const Json& report) {
  std::string page = fmt::format(
      "<!doctype html>\n<html lang=en><meta charset=utf-8><meta name=viewport content=\"width=device-width\">\n"
      "<title>{0}: breaks in the sound</title><style>{1}</style>\n<h1>{0}: breaks in the sound</h1>\n",
      text(report["show"]), kStyle);
  if (report["from"].is_null()) return page + "<p>The controller has not heard the plant yet.\n";
  page += fmt::format("<p class=dim>From {} to {}, in the show's time zone.\n", time_of(report["from"]),
                      time_of(report["to"]));
  if (report["entries"].empty()) page += "<p>No breaks.\n";
  page += section("<table id=breaks><tr><th>Time<th>Length<th>Cause<th>What happened", report["entries"], entry_row);
  page += section(
      "<h2>Not known</h2><p>These receivers have not told of these times, and may have had breaks then."
      "<table id=untold><tr><th>Receiver<th>From<th>Length",
      report["untold"], [](const Json& it) {
        return fmt::format("<tr><td>{}<td>{}<td>{}\n", text(it["receiver"]), time_of(it["local_time"]),
                           text(it["length"]));
      });
  return page +
         section(
             "<h2>Margins</h2><p>Each bar counts the seconds whose slowest packet had at least the margin below it, "
             "in milliseconds. They are of each route's whole time, whatever the report's times."
             "<table id=margins><tr><th>Output<th>Stream<th>Latency<th>Least<th>Seconds with gaps<th>Margin",
             report["margins"], margin_row);
}

}  // namespace corvane::api

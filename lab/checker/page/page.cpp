// report.html: one file that needs nothing else.
#include "checker/page/parts.hpp"
#include "checker/publish.hpp"
#include "checker/summary.hpp"

namespace corvane::checker {
namespace {

constexpr std::string_view kStyle = R"(
body { font: 16px/1.5 system-ui, sans-serif; max-width: 64rem; margin: 2rem auto; padding: 0 1rem; color: #1c2128; }
h1 { font-size: 1.5rem; margin-bottom: 0; } h2 { font-size: 1.1rem; margin-top: 2rem; } p { color: #57606a; }
table { border-collapse: collapse; width: 100%; }
th, td { text-align: left; vertical-align: top; padding: .45rem .9rem .45rem 0; border-top: 1px solid #d8dee4; }
.toll { margin: .2rem 0; font-size: 1.2rem; color: inherit; } .heads { color: #57606a; }
th { white-space: nowrap; }
ul { margin: .3rem 0 0; padding-left: 1.1rem; color: #b3261e; }
.held { color: #1a7f37; } .broken { color: #b3261e; font-weight: bold; } .untested { color: #6e7781; }
svg { width: 100%; font-size: 12px; fill: #424a53; } svg text { pointer-events: none; } audio { width: 100%; }
.title { font-size: 13px; font-weight: 600; fill: #1c2128; } .plot { fill: #f6f8fa; } .grid { stroke: #1c212818; }
.fault { fill: #f5d78e; } .gap { fill: #b3261e; } text.limit { fill: #8a4600; }
path.limit { stroke: #8a4600; stroke-dasharray: 7 4; }
.trace, .minor { fill: none; stroke: #1c2128; stroke-width: 1.4; } .minor { stroke: #6e7781; stroke-dasharray: 1.5 2; }
)";

using page::escaped;

std::string row(std::string_view promise, Verdict verdict, std::string_view says, std::string_view figure,
                const Finding& finding, std::string_view rest = "") {
  std::string list;
  for (const std::string& line : details(finding)) list += "<li>" + escaped(line);
  return fmt::format("<tr><th>{0}<td class={1}>{1}<td>{2}<td>{3}{4}{5}\n", promise, name(verdict), says,
                     escaped(figure), rest.empty() ? "" : "<div class=untested>" + escaped(rest) + "</div>",
                     list.empty() ? "" : "<ul>" + list + "</ul>");
}

}  // namespace

std::string page::escaped(std::string_view text) {
  std::string safe;
  for (const char each : text) safe += each == '<' ? "&lt;" : each == '&' ? "&amp;" : std::string(1, each);
  return safe;
}

std::string page::stopwatch(Duration since_start) {
  const auto whole = std::max(since_start, 0ns) / 1s;
  if (whole < 3600) return fmt::format("{}:{:02}", whole / 60, whole % 60);
  return fmt::format("{}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60);
}

std::string as_html(const Report& report, const std::filesystem::path& run) {
  std::string html = fmt::format(
      "<!doctype html>\n<html lang=en>\n<meta charset=utf-8>\n<meta name=viewport "
      "content='width=device-width'>\n<title>{}</title>\n<style>{}</style>\n"
      "<h1 class={}>{}</h1>\n<p class=toll>{}</p>\n<p>{}</p>\n<h2>Promises</h2>\n<table>\n",
      escaped(report.manifest.show.name), kStyle,
      report.any_broken() ? "broken"
      : report.field      ? "untested"
                          : "held",
      conclusion(report), page::toll(report), escaped(headline(report)));
  if (report.evidence.violations > 0)
    html += row("evidence", report.evidence_verdict(), report.field ? "the record has holes" : "the record is complete",
                "", report.evidence);
  for (const Promise promise : kPromises) {
    html += row(name(promise), report.verdict(promise), meaning(promise), measure(report, promise), report[promise],
                unjudged(report, promise));
  }
  html += "</table>\n" + (report.field ? "" : page::timeline(report)) + page::dropouts(report) +
          page::player(report, run / "listen") + "<h2>Figures</h2>\n<table>\n";
  for (const auto& [what, figure] : other_figures(report))
    html += fmt::format("<tr><th>{}<td>{}\n", what, escaped(figure));
  if (!report.excused.empty()) html += "</table>\n<h2>Excused</h2>\n<table>\n";
  for (const auto& [promise, exemption, amount, reason] : exemptions_used(report))
    html += fmt::format("<tr><th>{}<td>{}<td>{}<td>{}\n", exemption, promise, amount, escaped(reason));
  return html + "</table>\n";
}

}  // namespace corvane::checker

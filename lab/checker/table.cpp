// The verdict table, for a terminal.
#include "checker/publish.hpp"
#include "checker/summary.hpp"

namespace corvane::checker {

std::string as_table(const Report& report) {
  std::string text = headline(report) + "\n\n";
  const auto add_row = [&](std::string_view promise, Verdict verdict, std::string_view says, std::string_view figure,
                           const Finding& finding) {
    text += fmt::format("  {:<9} {:<9} {:<39} {}", promise, verdict == Verdict::broken ? "BROKEN" : name(verdict), says,
                        figure);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
    for (const std::string& line : details(finding)) text += fmt::format("{:12}{}\n", "", line);
  };
  if (report.evidence.violations > 0)
    add_row("evidence", report.evidence_verdict(), report.field ? "the record has holes" : "the record is complete", "",
            report.evidence);
  for (const Promise promise : kPromises) {
    add_row(name(promise), report.verdict(promise), meaning(promise), measure(report, promise), report[promise]);
    if (const std::string rest = unjudged(report, promise); !rest.empty()) text += fmt::format("{:12}{}\n", "", rest);
  }
  text += '\n';
  for (const auto& [what, figure] : other_figures(report)) text += fmt::format("  {:<19} {}\n", what, figure);
  for (std::string_view head = "Excused"; const auto& [promise, exemption, amount, reason] : exemptions_used(report))
    text += fmt::format("  {:<19} {}, as {}\n", std::exchange(head, ""), amount, exemption);
  return text + '\n' + conclusion(report) + '\n';
}

}  // namespace corvane::checker

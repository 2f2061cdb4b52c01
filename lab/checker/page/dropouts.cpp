// What went unplayed, where and when: the production manager's first question.
#include <algorithm>

#include "checker/page/parts.hpp"
#include "checker/words.hpp"

namespace corvane::checker::page {
namespace {

constexpr std::size_t kMostRows = 12;

using Entry = std::pair<std::string, Dropouts>;

std::vector<Entry> worst_first(const Report& report) {
  std::vector<Entry> all(report.chronicle.dropouts.begin(), report.chronicle.dropouts.end());
  std::ranges::stable_sort(all, std::greater{},
                           [](const Entry& each) { return std::pair(each.second.longest, each.second.packets); });
  return all;
}

std::string row(const std::string& receiver, const Dropouts& gaps) {
  const std::string first = stopwatch(gaps.first - TrueTime{});
  const std::string last = stopwatch(gaps.last - TrueTime{});
  const std::string others = gaps.streams.size() > 1 ? fmt::format(" and {} more", gaps.streams.size() - 1) : "";
  return fmt::format("<tr><th>{}<td>{}<td>{}<td>{}<td>{}{}\n", escaped(receiver), in_words(gaps.longest),
                     counted(gaps.packets, "packet"), first == last ? first : first + " to " + last,
                     escaped(*gaps.streams.begin()), others);
}

}  // namespace

std::string toll(const Report& report) {
  const std::vector<Entry> all = worst_first(report);
  if (all.empty()) return "No receiver reported a gap.";
  return fmt::format("{} had gaps. The longest was {}, at {}.", counted(all.size(), "receiver"),
                     in_words(all.front().second.longest), escaped(all.front().first));
}

std::string dropouts(const Report& report) {
  const std::vector<Entry> all = worst_first(report);
  if (all.empty()) return "";
  std::string html =
      "<h2>Gaps</h2>\n<p>As the receivers reported them. A gap breaks no promise if faults took the packet from both "
      "networks, or from its sender.</p>\n<table>\n<tr class=heads><td>At<td>Longest<td>Missed in all<td>First to "
      "last<td>Of\n";
  for (std::size_t i = 0; i < std::min(all.size(), kMostRows); ++i) html += row(all[i].first, all[i].second);
  if (all.size() > kMostRows)
    html += fmt::format("<tr class=heads><td colspan=5>and {}, with none longer\n",
                        counted(all.size() - kMostRows, "other receiver"));
  return html + "</table>\n";
}

}  // namespace corvane::checker::page

#include "audit/outside_faults.hpp"

#include <fstream>
#include <sstream>

#include "show/names.hpp"

namespace corvane::audit {
namespace {

/// The places in `list` of those whose name fits `pattern`.
template <class Named>
Result<std::vector<std::uint32_t>> select(const std::vector<Named>& list, const std::string& pattern) {
  std::vector<std::uint32_t> chosen;
  for (std::uint32_t id = 0; id < list.size(); ++id) {
    if (show::matches(pattern, list[id].name)) chosen.push_back(id);
  }
  if (chosen.empty())
    return fail("nothing is called \"{}\"; {}", pattern, show::suggestion(pattern, show::names_of(list)));
  return chosen;
}

Result<> add_line(const std::string& line, const show::Show& show, History& history) {
  std::istringstream words(line);
  double from = 0;
  double until = 0;
  std::string kind;
  std::string target;
  if (!(words >> from >> until >> kind >> target) || from < 0 || until <= from) {
    return fail("write FROM UNTIL KIND TARGET, in seconds since the run began, such as: 12.5 20 cut amp-1.red");
  }
  const double end = seconds(history.end() - TrueTime{});
  const Span span{from_seconds(std::min(from, end)).count(), from_seconds(std::min(until, end)).count()};

  if (kind == "cut" || kind == "impair") {
    const show::Impairment impairment = kind == "cut" ? show::Impairment{show::Cut{true}} : show::Jitter{};
    return select(show.links, target).map([&](const auto& links) {
      for (const LinkId link : links) history.add_outside(link, {impairment}, span);
    });
  }
  if (kind != "off" && kind != "freeze") return fail("\"{}\" is no fault; write cut, impair, off or freeze", kind);
  return select(show.nodes, target).map([&](const auto& nodes) {
    for (const NodeId node : nodes) {
      if (kind == "freeze") history.add_outside_freeze(node, span);
      if (kind == "off") history.add_outside_power_cut(node, until < end ? span : Span{span.lower(), kForever});
    }
  });
}

}  // namespace

Result<> add_outside_faults(const std::filesystem::path& file, const show::Show& show, History& history) {
  std::ifstream in(file);
  if (!in) return fail("cannot read {}", file.string());
  std::string line;
  for (int number = 1; std::getline(in, line); ++number) {
    line = line.substr(0, line.find('#'));
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    if (const Result<> added = add_line(line, show, history); !added) {
      return fail("{}:{}: {}", file.string(), number, added.error().message);
    }
  }
  return {};
}

}  // namespace corvane::audit

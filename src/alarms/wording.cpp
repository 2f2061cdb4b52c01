// Phrases for alarms, short enough to be read across a desk.
#include <fmt/core.h>

#include "alarms/findings.hpp"

namespace corvane::alarms {

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string some_names(const show::Show& show, std::span<const NodeId> nodes) {
  const std::size_t named = nodes.size() > 3 ? 2 : nodes.size();
  std::string text;
  for (std::size_t i = 0; i < named; ++i) {
    text += (i == 0 ? "" : i + 1 == nodes.size() ? " and " : ", ") + show.nodes[nodes[i]].name;
  }
  return named == nodes.size() ? text : fmt::format("{} and {} more", text, nodes.size() - named);
}

std::string span_in_words(Duration span) {
  const double size = seconds(abs(span));
  if (size < 1e-3) return fmt::format("{:.1f} µs", size * 1e6);
  return size < 1 ? fmt::format("{:.1f} ms", size * 1e3) : fmt::format("{:.0f} s", size);
}

void add_victim(Alarm& alarm, const Trace& trace) {
  ++alarm.routes;
  if (alarm.receivers.empty() || alarm.receivers.back() != trace.receiver) alarm.receivers.push_back(trace.receiver);
}

std::string victims_in_words(const show::Show& show, const Alarm& alarm) {
  return fmt::format("{} to {}", counted(alarm.routes, "route"), some_names(show, alarm.receivers));
}

}  // namespace corvane::alarms

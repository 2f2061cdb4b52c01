#include "api/report_view.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <set>

#include "base/pattern.hpp"

namespace corvane::api {
namespace {

using control::MarginHistogram;
using report::Break;

/// To the microsecond.
double in_ms(Duration span) { return std::round(milliseconds(span) * 1000) / 1000; }

class Viewer {
 public:
  Viewer(const report::Account& account, const ReportForm& form) : account_(account), form_(form) {}

  Json time(Duration at) const { return form_.time_zone.format(form_.origin + at); }

  Json stretch(report::Stretch when, bool is_ongoing) const {
    return {{"time", format_time(form_.origin + when.from)},
            {"local_time", time(when.from)},
            {"length_ms", in_ms(when.length())},
            {"ongoing", is_ongoing}};
  }

  Json entry(const report::Entry& it) const {
    const std::vector<Break> rows = by_output(it);
    std::set<std::pair<Uid, std::uint32_t>> hit;
    Json outputs = Json::array();
    const Break* worst = &rows.front();
    for (const Break& row : rows) {
      for (std::uint32_t each = 0; each < row.channels; ++each) hit.emplace(row.receiver, row.output + each);
      if (outputs.size() < form_.most_outputs) outputs.push_back(output(row));
      if (row.lost > worst->lost) worst = &row;
    }
    Json view = stretch(it.when, it.is_ongoing);
    view.update({{"lost_ms", in_ms(worst->lost)},
                 {"gaps", worst->count},
                 {"estimated", worst->is_estimate},
                 {"cause", name(it.cause)},
                 {"names", it.names},
                 {"summary", it.summary},
                 {"outputs_hit", hit.size()},
                 {"more_outputs", rows.size() - outputs.size()},
                 {"outputs", std::move(outputs)}});
    return view;
  }

  Json margins(Uid receiver, const MarginHistogram& route, Duration now) const {
    Json buckets = Json::array();
    for (std::uint32_t each = 0; each < route.seconds.size(); ++each) {
      const Duration needed = MarginHistogram::edge_of(route.first_bucket + each);
      buckets.push_back({{"margin_ms", in_ms(route.latency - needed)},
                         {"latency_ms", in_ms(needed)},
                         {"seconds", route.seconds[each]}});
    }
    return {{"receiver", account_.name(receiver, now)},
            {"output", route.output + 1},
            {"labels", labels(receiver, route.output, 1, now)},
            {"stream", account_.stream_name(route.stream, now)},
            {"latency_ms", in_ms(route.latency)},
            {"least_margin_ms", route.seconds.empty() ? Json() : Json(in_ms(route.least))},
            {"seconds_with_gaps", route.seconds_with_gaps},
            {"histogram", std::move(buckets)}};
  }

 private:
  /// One row for each route, in order of name.
  std::vector<Break> by_output(const report::Entry& entry) const {
    std::map<std::tuple<std::string, std::uint32_t, std::uint32_t>, Break> rows;
    for (const Break& it : entry.breaks) {
      const auto [place, is_new] =
          rows.try_emplace({account_.name(it.receiver, it.when.from), it.output, it.channels}, it);
      if (is_new) continue;
      Break& row = place->second;
      // A restart's silence runs on into the first gaps of the new life.
      const Duration shared = row.count == 1 ? std::clamp(row.when.until - it.when.from, 0ns, it.lost) : 0ns;
      row.lost += it.lost - shared;
      row.count += it.count - (it.when.from < row.when.until + 1ms ? 1 : 0);
      row.when.until = std::max(row.when.until, it.when.until);
      if (row.lost + 1ms > row.when.length()) row.count = 1;
      row.lost = std::min(row.lost, row.when.length());
      row.is_ongoing |= it.is_ongoing;
      row.is_estimate |= it.is_estimate;
    }
    std::vector<Break> list;
    for (auto& [key, row] : rows) list.push_back(std::move(row));
    return list;
  }

  Json labels(Uid receiver, std::uint32_t first, std::uint32_t count, Duration at) const {
    const report::NodeLayout* layout = account_.layout(receiver, at);
    Json list = Json::array();
    for (std::size_t each = first; layout && each < std::min<std::size_t>(first + count, layout->labels.size()); ++each)
      list.push_back(layout->labels[each]);
    return list;
  }

  Json output(const Break& it) const {
    Json view{{"receiver", account_.name(it.receiver, it.when.from)},
              {"output", it.output + 1},
              {"channels", it.channels},
              {"labels", labels(it.receiver, it.output, it.channels, it.when.from)},
              {"stream", it.stream ? Json(account_.stream_name(it.stream->uid, it.when.from)) : Json()}};
    view.update(stretch(it.when, it.is_ongoing));
    view.update({{"lost_ms", in_ms(it.lost)}, {"gaps", it.count}, {"estimated", it.is_estimate}});
    return view;
  }

  const report::Account& account_;
  const ReportForm& form_;
};

std::string in_words(double ms) {
  if (ms < 1000) return fmt::format("{:.3g} ms", std::min(ms, 999.0));
  if (ms < 90'000) return fmt::format("{:.1f} s", ms / 1000);
  const auto minutes = std::llround(ms / 60'000);
  return minutes < 90 ? fmt::format("{} min", minutes) : fmt::format("{} h {} min", minutes / 60, minutes % 60);
}

}  // namespace

Json view_of(const report::Account& account, const report::Report& report,
             const std::vector<control::ReceiverMargins>& margins, const ReportForm& form) {
  const Viewer viewer(account, form);
  const std::size_t earlier = report.entries.size() - std::min(report.entries.size(), form.most_entries);
  Json entries = Json::array();
  for (const report::Entry& entry : std::span(report.entries).subspan(earlier)) {
    Json& view = entries.emplace_back(viewer.entry(entry));
    view["length"] = length_in_words(view);
    for (Json& output : view["outputs"]) output["length"] = length_in_words(output);
  }
  Json untold = Json::array();
  for (const report::Untold& it : report.untold) {
    Json& view = untold.emplace_back(Json{{"receiver", account.name(it.node, it.when.from)}});
    view.update(viewer.stretch(it.when, it.is_ongoing));
    view["length"] = length_in_words(view);
  }
  std::multimap<std::string, Json> by_name;
  for (const control::ReceiverMargins& each : margins) {
    const std::string name = account.name(each.receiver, report.now);
    if (!matches(form.margins, name)) continue;
    for (const MarginHistogram& route : each.routes)
      by_name.emplace(name, viewer.margins(each.receiver, route, report.now));
  }
  Json routes = Json::array();
  for (auto& [name, route] : by_name) routes.push_back(std::move(route));
  const bool is_empty = report.kept_from >= report.now;
  const auto within = [&](Duration at) {
    return is_empty ? Json() : viewer.time(std::clamp(at, report.kept_from, report.now));
  };
  return {{"show", form.show},           {"from", within(form.range.from)}, {"to", within(form.range.until)},
          {"earlier_entries", earlier},  {"entries", std::move(entries)},   {"untold", std::move(untold)},
          {"margins", std::move(routes)}};
}

std::string length_in_words(const Json& it) {
  const std::string length = in_words(it["length_ms"]);
  const std::string going_on = it["ongoing"] ? ", and going on" : "";
  if (it.value("estimated", false)) return "up to " + length + going_on;
  if (it.value("gaps", 1) < 2) return (it.contains("lost_ms") ? in_words(it["lost_ms"]) : length) + going_on;
  return fmt::format("{} in {} gaps over {}{}", in_words(it["lost_ms"]), it["gaps"].get<int>(), length, going_on);
}

std::string outputs_in_words(const Json& output) {
  constexpr std::size_t kMostLabels = 3;
  const int first = output["output"];
  const int count = output.value("channels", 1);
  std::string text = fmt::format("{}:{}", output["receiver"].get<std::string>(), first);
  if (count > 1) text += fmt::format("-{}", first + count - 1);
  std::vector<std::string> labels = output["labels"];
  std::erase(labels, "");
  if (labels.size() > kMostLabels) {
    labels.resize(kMostLabels + 1);
    labels.back() = "...";
  }
  return labels.empty() ? text : fmt::format("{} ({})", text, fmt::join(labels, ", "));
}

}  // namespace corvane::api

// The report's timeline, as one SVG.
#include <algorithm>
#include <cmath>
#include <functional>

#include "checker/limits.hpp"
#include "checker/page/parts.hpp"
#include "checker/words.hpp"

namespace corvane::checker::page {
namespace {

constexpr double kLeft = 76;
constexpr double kWidth = 940;
constexpr double kPlotHeight = 84;
constexpr double kPlotPitch = 126;
constexpr double kLaneHeight = 19;
constexpr double kLetterWidth = 6.4;
constexpr std::size_t kMostLanes = 14;

using Series = std::function<std::optional<double>(const Slice&)>;

Series in_ns(std::optional<Duration> Slice::*field) {
  return [field](const Slice& slice) {
    return slice.*field ? std::optional(static_cast<double>((slice.*field)->count())) : std::nullopt;
  };
}

/// Without the decimals that a round figure does not need.
std::string briefly(Duration span) {
  std::string words = in_words(span);
  if (const std::size_t zeros = words.find(".00 "); zeros != words.npos) words.erase(zeros, 3);
  return span == 0ns ? "0" : words;
}

std::string ns_in_words(double ns) { return briefly(from_seconds(ns / 1e9)); }

double decade_above(double value) { return std::pow(10, std::ceil(std::log10(value))); }

/// One plot's vertical axis.
struct Scale {
  double top = 0;
  double least = 0;
  double most = 1;
  bool logarithmic = false;

  double y(double value) const {
    const auto place = [&](double each) { return logarithmic ? std::log(each) : each; };
    const double share = (place(std::clamp(value, least, most)) - place(least)) / (place(most) - place(least));
    return top + kPlotHeight * (1 - share);
  }
};

class Drawing {
 public:
  explicit Drawing(const Report& report)
      : show_(report.manifest.show),
        chronicle_(report.chronicle),
        length_(chronicle_.slice * std::ssize(chronicle_.slices)) {
    draw_faults();
    draw_clocks();
    draw_skew();
    draw_margin();
    draw_gaps();
    draw_time_axis();
  }

  std::string svg() const {
    return fmt::format("<svg viewBox='0 0 {} {}' role=img aria-label='The run against time'>\n{}</svg>\n",
                       kLeft + kWidth + 14, bottom_ + 26, body_);
  }

 private:
  template <class... Args>
  void add(fmt::format_string<Args...> format, Args&&... args) {
    body_ += fmt::format(format, std::forward<Args>(args)...) + '\n';
  }

  double x(Duration since_start) const {
    return kLeft + kWidth * std::min(seconds(since_start) / seconds(length_), 1.0);
  }

  double most_of(const Series& series) const {
    double most = 0;
    for (const Slice& slice : chronicle_.slices) most = std::max(most, series(slice).value_or(0));
    return most;
  }

  /// A fault that finds no lane with room for its name shares the last, where pointing at it gives the name.
  void draw_faults() {
    add("<text class=title x={} y=14>Faults{}</text>", kLeft, chronicle_.faults.empty() ? ": none" : "");
    std::vector<double> free_from;
    for (const FaultMark& fault : chronicle_.faults) {
      const double from = x(fault.from - TrueTime{});
      const double until = std::max(x(fault.until - TrueTime{}), from + 2);
      const double letters = kLetterWidth * static_cast<double>(fault.what.size());
      const double name_at = std::min(from, kLeft + kWidth - letters);
      auto lane = std::ranges::find_if(free_from, [&](double free) { return free <= name_at; });
      if (lane == free_from.end() && free_from.size() < kMostLanes) lane = free_from.emplace(lane);
      const double y = 22 + kLaneHeight * static_cast<double>(lane - free_from.begin());
      add("<rect class=fault x={:.1f} y={} width={:.1f} height=16><title>{}</title></rect>", from, y, until - from,
          escaped(fault.what));
      bottom_ = std::max(bottom_, y + kLaneHeight);
      if (lane == free_from.end()) continue;
      add("<text x={:.1f} y={}>{}</text>", name_at + 2, y + 12, escaped(fault.what));
      *lane = std::max(until, name_at + letters) + 6;
    }
  }

  Scale begin_plot(std::string_view title, double least, double most, bool logarithmic) {
    bottom_ += kPlotPitch;
    const Scale scale{bottom_ - kPlotHeight, least, most, logarithmic};
    add("<text class=title x={} y={}>{}</text>", kLeft, scale.top - 9, title);
    if (logarithmic) add("<text x={} y={} text-anchor=end>log scale</text>", kLeft + kWidth, scale.top - 9);
    add("<rect class=plot x={} y={} width={} height={} />", kLeft, scale.top, kWidth, kPlotHeight);
    return scale;
  }

  void label(const Scale& scale, double value, std::string_view words) {
    add("<text x={} y={:.1f} text-anchor=end>{}</text>", kLeft - 6, scale.y(value) + 4, words);
  }

  void limit(const Scale& scale, Duration value, std::string_view meaning) {
    const double y = scale.y(static_cast<double>(value.count()));
    add("<path class=limit d='M{} {:.1f}h{}' />", kLeft, y, kWidth);
    add("<text class=limit x={} y={:.1f} text-anchor=end>{}: {}</text>", kLeft + kWidth - 4, y - 4, meaning,
        briefly(value));
  }

  void trace(const Scale& scale, const Series& series, std::string_view style) {
    std::string path;
    bool drawing = false;
    for (std::int64_t i = 0; i < std::ssize(chronicle_.slices); ++i) {
      const std::optional<double> value = series(chronicle_.slices[i]);
      if (value && drawing) path += fmt::format("V{:.1f}", scale.y(*value));
      if (value && !drawing) path += fmt::format("M{:.1f} {:.1f}", x(chronicle_.slice * i), scale.y(*value));
      if (value) path += fmt::format("H{:.1f}", x(chronicle_.slice * (i + 1)));
      drawing = value.has_value();
    }
    add("<path class={} d='{}' />", style, path);
  }

  void draw_clocks() {
    const double most = decade_above(std::max(most_of(in_ns(&Slice::spread)), 1e4));
    const Scale scale = begin_plot(
        "Clock error: between the furthest two that said locked (solid), and of all (dotted)", 1, most, true);
    for (const double value : {1.0, 100.0, most}) label(scale, value, ns_in_words(value));
    limit(scale, kMostSpread, "promised when locked");
    trace(scale, in_ns(&Slice::spread), "minor");
    trace(scale, in_ns(&Slice::locked_spread), "trace");
  }

  void draw_skew() {
    const double most = decade_above(std::max(most_of(in_ns(&Slice::skew)), 1e8));
    const Scale scale =
        begin_plot("Skew between red and blue: the worst of each report, which covers some seconds", 1e4, most, true);
    for (const double value : {1e4, most}) label(scale, value, ns_in_words(value));
    limit(scale, show_.skew_window, "the window");
    trace(scale, in_ns(&Slice::skew), "trace");
  }

  void draw_margin() {
    const auto latency = static_cast<double>(show_.latency.count());
    const Scale scale =
        begin_plot("Margin: the least time to spare before a deadline. A gap comes at 0", 0, latency, false);
    for (const double value : {0.0, latency}) label(scale, value, ns_in_words(value));
    trace(scale, in_ns(&Slice::margin), "trace");
  }

  void draw_gaps() {
    const Series rate = [&](const Slice& slice) { return slice.gap_packets / seconds(chronicle_.slice); };
    const double most = decade_above(std::max(most_of(rate), 100.0));
    const Scale scale = begin_plot("Gaps: packets missed each second, over all routes", 1, most, true);
    for (const double value : {1.0, most}) label(scale, value, fmt::format("{:.0f}", value));
    for (std::int64_t i = 0; i < std::ssize(chronicle_.slices); ++i) {
      if (chronicle_.slices[i].gap_packets == 0) continue;
      const double y = std::min(scale.y(*rate(chronicle_.slices[i])), bottom_ - 2);
      add("<rect class=gap x={:.1f} y={:.1f} width={:.1f} height={:.1f} />", x(chronicle_.slice * i), y,
          x(chronicle_.slice) - kLeft, bottom_ - y);
    }
  }

  void draw_time_axis() {
    constexpr Duration kSteps[] = {1s, 2s, 5s, 10s, 30s, 1min, 2min, 5min, 10min, 30min, 1h, 3h, 6h, 24h};
    const Duration step =
        *std::find_if(kSteps, std::end(kSteps) - 1, [&](Duration each) { return length_ / each <= 14; });
    for (Duration at = step; at <= length_; at += step) {
      add("<path class=grid d='M{:.1f} 20V{}' />", x(at), bottom_ + 4);
      add("<text x={:.1f} y={} text-anchor=middle>{}</text>", x(at), bottom_ + 18, stopwatch(at));
    }
  }

  const show::Show& show_;
  const Chronicle& chronicle_;
  Duration length_;
  std::string body_;
  double bottom_ = 22;
};

}  // namespace

std::string timeline(const Report& report) {
  return report.chronicle.slices.empty() ? "" : "<h2>Timeline</h2>\n" + Drawing(report).svg();
}

}  // namespace corvane::checker::page

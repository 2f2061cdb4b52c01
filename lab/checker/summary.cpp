#include "checker/summary.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "checker/exemptions.hpp"
#include "checker/limits.hpp"
#include "checker/words.hpp"

namespace corvane::checker {
namespace {

std::string worst(std::string_view what, std::optional<Duration> figure) {
  return figure ? fmt::format("{} {}", what, in_words(*figure)) : "";
}

std::string_view why_untested(const Report& report, Promise promise) {
  const bool needs_lock = promise == Promise::time || promise == Promise::align || promise == Promise::status;
  if (needs_lock && has_coarse_stamps(report.manifest)) return "software stamps are too coarse to lock a clock";
  switch (promise) {
    case Promise::play:
    case Promise::gaps:
    case Promise::align:
      return "too little was played";
    case Promise::election:
      return "no grandmaster failed";
    case Promise::rejoin:
      return "no device was cut off";
    case Promise::ack:
      return "no change was acknowledged";
    case Promise::keep:
      return "no restart followed a change";
    default:
      return "too few clocks locked";
  }
}

std::vector<std::pair<std::string, std::string>> field_figures(const Report& report, const FieldAccount& field) {
  constexpr std::size_t kMostNames = 8;
  std::vector<std::pair<std::string, std::string>> figures;
  const auto& dropouts = report.chronicle.dropouts;
  const auto worst = std::ranges::max_element(dropouts, {}, [](const auto& each) { return each.second.longest; });
  figures.emplace_back(
      "Gaps", dropouts.empty() ? "none"
                               : fmt::format("at {}; the longest was {}, at {}", counted(dropouts.size(), "receiver"),
                                             in_words(worst->second.longest), worst->first));
  if (const auto& open = field.still_running; !open.empty()) {
    figures.emplace_back(
        "No clean stop",
        fmt::format("{}: still running, or killed. The last second or so is not here",
                    open.size() > kMostNames ? counted(open.size(), "node") : fmt::to_string(fmt::join(open, ", "))));
  }
  if (const auto& measured = report.manifest.measured) {
    for (const std::string& warning : measured->warnings) figures.emplace_back("Warning", warning);
  }
  return figures;
}

std::string where(const evidence::Manifest& run) {
  if (run.world == "native") return "network namespaces";
  if (run.world == "installed") return "installed nodes";
  return run.world == "lockstep" ? run.world : "the " + run.world;
}

/// What a native rehearsal cannot show, and what it measured instead.
void add_native_figures(const Report& report, std::vector<std::pair<std::string, std::string>>& figures) {
  const ClockFigures& clocks = report.clocks;
  figures.emplace_back("Software stamps",
                       "no lock is asked for, and outputs marked unlocked are not held to one sample");
  figures.emplace_back("Outputs apart", clocks.widest_echo
                                            ? fmt::format("by up to {}, and by over a sample for {}",
                                                          in_words(*clocks.widest_echo), in_words(clocks.echo))
                                            : "never by over a sample");
  if (has_free_running_switches(report.manifest)) {
    figures.emplace_back("Boundary clocks",
                         "all serve this machine's clock, so alignment looks better than it would be");
  }
  figures.emplace_back("Wall clock", "all nodes share this machine, and its stalls are not excused");
}

}  // namespace

std::string headline(const Report& report) {
  const evidence::Manifest& run = report.manifest;
  if (report.field) {
    return fmt::format("{}: {} of a real show from {}, by the evidence of {}, without true time", run.show.name,
                       in_words(run.measured.value_or(evidence::Measurements{}).duration), report.field->began,
                       counted(run.machines, "node"));
  }
  return fmt::format("{}{}{}: {:g} s in {} with {} stamps, seed {}, {}, latency {}", run.show.name,
                     run.scenario.empty() ? "" : " with ", run.scenario,
                     run.measured ? std::round(seconds(run.measured->duration) * 10) / 10 : 0, where(run),
                     run.timestamps, run.seed, counted(run.show.routes.size(), "route"), in_words(run.show.latency));
}

std::string_view meaning(Promise promise) {
  constexpr std::array kMeanings{"every packet owed plays once, on time", "every gap is reported, and no other",
                                 "locked clocks agree within 1 µs",       "outputs fire within one sample",
                                 "one new grandmaster within 2 s",        "no clock jumps by over 1 µs",
                                 "devices lock, or say that they cannot", "a cut-off device returns harmlessly",
                                 "an acknowledged route is in force",     "acknowledged routes survive restarts"};
  return kMeanings.at(static_cast<std::size_t>(promise));
}

std::string measure(const Report& report, Promise promise) {
  if (report.field) return (*report.field)[promise].judged;
  if (report.evidence.violations > 0 && report[promise].violations == 0) return "cannot be shown without the evidence";
  if (!report[promise].exercised) return std::string(why_untested(report, promise));
  const MediaFigures& media = report.media;
  const ClockFigures& clocks = report.clocks;
  switch (promise) {
    case Promise::play:
      return fmt::format("{} played, {}", counted(media.packets_played, "packet"),
                         counted(media.avoidable_gaps, "avoidable gap"));
    case Promise::gaps:
      return fmt::format("{} missed, {} reported", counted(media.gaps_true, "packet"),
                         counted(media.gaps_reported, "packet")) +
             (media.damaged_frames > 0 ? "; " + counted(media.damaged_frames, "damaged picture") : "");
    case Promise::time:
      return worst("at worst", clocks.spread) + worst(", and when settled", clocks.spread_settled);
    case Promise::align:
      return worst("at worst", clocks.alignment) + (clocks.echo > 0ns ? "; echo for " + in_words(clocks.echo) : "");
    case Promise::election:
      return worst("at worst", clocks.election);
    case Promise::slew:
      return worst("at worst", clocks.largest_step) + " in a millisecond";
    case Promise::status:
      return fmt::format("locked {:.1f}% of the time, {:.1f} device-seconds unexcused", 100 * clocks.locked_share(),
                         seconds(clocks.unexcused_unlocked));
    case Promise::rejoin:
      return counted(clocks.returns, "return");
    case Promise::ack:
      return fmt::format("{} of {}", report.routes.acknowledged, counted(report.routes.requests, "request")) +
             (report.route_ack ? worst(", typically in", report.route_ack->p50) : "");
    case Promise::keep:
      return counted(report.routes.outlived, "change") + " met a restart";
  }
  return "";
}

std::string unjudged(const Report& report, Promise promise) {
  return report.field && !(*report.field)[promise].unjudged.empty() ? "not judged: " + (*report.field)[promise].unjudged
                                                                    : "";
}

std::vector<std::string> details(const Finding& finding) {
  std::vector<std::string> lines;
  for (const Violation& violation : finding.first) {
    lines.push_back(
        fmt::format("at {:.3f} s, {}: {}", seconds(violation.at - TrueTime{}), violation.who, violation.what));
  }
  if (finding.violations > lines.size()) lines.push_back(fmt::format("and {} more", finding.violations - lines.size()));
  return lines;
}

std::vector<std::pair<std::string, std::string>> other_figures(const Report& report) {
  if (report.field) return field_figures(report, *report.field);
  std::vector<std::pair<std::string, std::string>> figures;
  if (report.manifest.world == "lockstep") {
    figures.emplace_back("Lockstep", "time waited for the slowest process, so this run says nothing about speed");
  }
  if (has_coarse_stamps(report.manifest)) add_native_figures(report, figures);
  if (const auto& needed = report.media.latency_needed) {
    figures.emplace_back("Latency needed",
                         fmt::format("{} typically, {} for 99.99%, {} at worst", in_words(needed->p50),
                                     in_words(needed->p99_99), in_words(needed->max)));
    const bool too_short = report.media.avoidable_gaps > 0 && needed->max > report.manifest.show.latency;
    if (too_short && report.manifest.world == "rig")
      figures.emplace_back("Advice", "raise --latency-ms: `corvane plan SHOW --measure` finds what this machine needs");
  }
  const bool must_lock = !has_coarse_stamps(report.manifest);
  const char* reached = must_lock ? " until all were locked and playing" : " until all were playing";
  const char* missed = must_lock ? "some device never locked, or some route never played" : "some route never played";
  figures.emplace_back("Cold start", report.cold_start ? in_words(*report.cold_start) + reached : missed);
  if (report.power_on_to_playing) {
    std::string words = in_words(*report.power_on_to_playing) + " from power to playing, at worst";
    if (report.power_on_to_last_route > report.power_on_to_playing)
      words += "; " + in_words(*report.power_on_to_last_route) + " with the wait for an absent controller";
    figures.emplace_back("Restart", std::move(words));
  }
  if (report.clocks.bounds_claimed > 0) {
    figures.emplace_back("Error bounds",
                         fmt::format("{} of {} fell short of the true error", report.clocks.bounds_exceeded,
                                     counted(report.clocks.bounds_claimed, "claim")));
  }
  if (const auto& measured = report.manifest.measured; measured && measured->cores && measured->memory_mib) {
    figures.emplace_back(report.manifest.machines > 1 ? counted(report.manifest.machines, "machine") : "Machine",
                         fmt::format("{:.1f} cores and {:.0f} MiB for {}{}", *measured->cores, *measured->memory_mib,
                                     in_words(measured->wall), worst("; it stalled for up to", measured->host_stall)));
    if (measured->switch_cores && measured->launcher_cores) {
      const double nodes = *measured->cores - *measured->switch_cores - *measured->launcher_cores;
      figures.emplace_back("Cores", fmt::format("{:.1f} for hosts, {:.1f} for switches, {:.1f} for the launcher", nodes,
                                                *measured->switch_cores, *measured->launcher_cores));
    }
  }
  std::ranges::copy(in_words(report.fleet, report.manifest.show), std::back_inserter(figures));
  if (const auto& measured = report.manifest.measured) {
    for (const std::string& warning : measured->warnings) figures.emplace_back("Warning", warning);
  }
  return figures;
}

std::vector<std::array<std::string, 4>> exemptions_used(const Report& report) {
  std::vector<std::array<std::string, 4>> lines;
  for (const ExemptionRow& row : kExemptions) {
    const auto used = report.excused.find(row.name);
    if (used == report.excused.end()) continue;
    const std::string amount = row.unit == Unit::time
                                   ? in_words(Duration(used->second))
                                   : counted(used->second, row.unit == Unit::packets ? "packet" : "case");
    lines.push_back({std::string(name(row.promise)), std::string(row.name), amount, std::string(row.reason)});
  }
  return lines;
}

std::string conclusion(const Report& report) {
  if (report.evidence.violations > 0 && !report.field)
    return "Evidence is missing, so no promise can be shown to have held.";
  std::vector<std::string_view> broken;
  for (const Promise promise : kPromises) {
    if (report.verdict(promise) == Verdict::broken) broken.push_back(name(promise));
  }
  if (broken.empty() && report.field)
    return "No promise is known to have broken. Those that are untested could not be judged in full.";
  return broken.empty() ? "No promise broke." : fmt::format("Broken: {}.", fmt::join(broken, ", "));
}

}  // namespace corvane::checker

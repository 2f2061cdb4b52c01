// report.json. Outside scripts depend on its names; a figure that the run did not measure is null.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "checker/exemptions.hpp"
#include "checker/publish.hpp"

namespace corvane::checker {
namespace {

using Json = nlohmann::ordered_json;

Json in_s(std::optional<Duration> span) { return span ? Json(seconds(*span)) : Json(); }
Json in_ms(std::optional<Duration> span) { return span ? Json(milliseconds(*span)) : Json(); }
Json in_ns(std::optional<Duration> span) { return span ? Json(span->count()) : Json(); }
Json or_null(std::optional<double> value) { return value ? Json(*value) : Json(); }

Json in_ms(const std::optional<Percentiles>& all) {
  const auto one = [&](Duration Percentiles::*which) { return all ? in_ms((*all).*which) : Json(); };
  return {{"p50", one(&Percentiles::p50)},
          {"p99", one(&Percentiles::p99)},
          {"p99_99", one(&Percentiles::p99_99)},
          {"max", one(&Percentiles::max)}};
}

Json in_s(const Spans& times) {
  Json list = Json::array();
  for (const Span span : times) list.push_back({in_s(start_of(span) - TrueTime{}), in_s(end_of(span) - TrueTime{})});
  return list;
}

Json what_ran(const evidence::Manifest& run, const evidence::Measurements& measured) {
  const auto nodes = [&](show::Role role) { return std::ranges::count(run.show.nodes, role, &show::Node::role); };
  const auto video = std::ranges::count_if(run.show.streams, [](const show::Stream& stream) {
    return std::holds_alternative<media::VideoFormat>(stream.media.format);
  });
  return {{"show", run.show.name},
          {"scenario", run.scenario},
          {"world", run.world},
          {"timestamps", run.timestamps},
          {"machines", run.machines},
          {"seed", run.seed},
          {"duration_s", in_s(measured.duration)},
          {"wall_s", in_s(measured.wall)},
          {"began_unix_s", in_s(measured.began_unix)},
          {"latency_ms", in_ms(run.show.latency)},
          {"processes", measured.processes},
          {"devices", nodes(show::Role::device)},
          {"switches", nodes(show::Role::network_switch)},
          {"audio_streams", std::ssize(run.show.streams) - video},
          {"video_streams", video},
          {"routes", run.show.routes.size()}};
}

/// From when until when packets were missed. Misses that lie under half a second apart count as one burst.
Json bursts_of(const Spans& missed) {
  constexpr std::size_t kMostBursts = 100;
  constexpr double kQuietS = 0.5;
  std::vector<std::array<double, 2>> bursts;
  for (const Span& span : missed) {
    const double from = seconds(start_of(span) - TrueTime{});
    if (bursts.empty() || (from - bursts.back()[1] >= kQuietS && bursts.size() < kMostBursts))
      bursts.push_back({from, from});
    bursts.back()[1] = seconds(end_of(span) - TrueTime{});
  }
  return bursts;
}

Json figures(const Report& report, const evidence::Measurements& measured) {
  const MediaFigures& media = report.media;
  const ClockFigures& clocks = report.clocks;
  return {{"packets_played", media.packets_played},
          {"avoidable_gaps", media.avoidable_gaps},
          {"missed_deadlines_s", in_s(media.missed_deadlines)},
          {"missed_bursts_s", bursts_of(media.missed_deadlines)},
          {"gaps_true", media.gaps_true},
          {"gaps_reported", media.gaps_reported},
          {"damaged_frames", media.damaged_frames},
          {"clock_spread_ns", in_ns(clocks.spread)},
          {"clock_spread_settled_ns", in_ns(clocks.spread_settled)},
          {"alignment_ns", in_ns(clocks.alignment)},
          {"echo_s", in_s(clocks.echo)},
          {"widest_echo_ns", in_ns(clocks.widest_echo)},
          {"largest_step_ns", in_ns(clocks.largest_step)},
          {"election_s", in_s(clocks.election)},
          {"cold_start_s", in_s(report.cold_start)},
          {"all_playing_s", in_s(report.all_playing)},
          {"last_started_s", in_s(measured.last_started)},
          {"power_on_to_playing_s", in_s(report.power_on_to_playing)},
          {"power_on_to_last_route_s", in_s(report.power_on_to_last_route)},
          {"unexcused_unlocked_s", in_s(clocks.unexcused_unlocked)},
          {"locked_share", clocks.locked_share()},
          {"all_locked_at_end", clocks.all_locked_at_end},
          {"bounds_claimed", clocks.bounds_claimed},
          {"bounds_exceeded", clocks.bounds_exceeded},
          {"requests", report.routes.requests},
          {"requests_acknowledged", report.routes.acknowledged},
          {"requests_pending", report.routes.pending},
          {"route_ack_ms", in_ms(report.route_ack)},
          {"latency_needed_ms", in_ms(media.latency_needed)},
          {"host_stall_ms", in_ms(measured.host_stall)},
          {"host_withheld_s", in_s(measured.host_withheld)},
          {"deliveries_per_s", static_cast<double>(media.deliveries) / seconds(measured.duration)},
          {"datagrams_lost", measured.datagrams_lost ? Json(*measured.datagrams_lost) : Json()},
          {"warnings", measured.warnings},
          {"cores", or_null(measured.cores)},
          {"switch_cores", or_null(measured.switch_cores)},
          {"launcher_cores", or_null(measured.launcher_cores)},
          {"memory_mib", or_null(measured.memory_mib)}};
}

Json path_figures(const evidence::PathLog& path) {
  return {
      {"datagrams", path.datagrams},
      {"bytes", path.bytes},
      {"lost", path.lost},
      {"unrepaired", path.unrepaired},
      {"unheard", path.unheard},
      {"detoured", path.detoured},
      {"delay_ms", {{"p50", in_ms(path.delay_p50)}, {"p99", in_ms(path.delay_p99)}, {"max", in_ms(path.delay_max)}}},
      {"disagreement_ns", in_ns(path.disagreement)},
      {"disagreement_doubt_ns", in_ns(path.doubt)}};
}

Json between_machines(const FleetFigures& fleet, const show::Show& show) {
  if (fleet.paths.empty()) return {};
  Json out{{"judged_in", "rig time"}, {"junk_datagrams", fleet.junk}, {"machines_lost", Json::array()}};
  out.update(path_figures(fleet.over_all_paths()));
  for (const LostMachine& lost : fleet.lost) {
    Json entry{{"machine", lost.name},
               {"at_s", in_s(lost.at - TrueTime{})},
               {"died", lost.died},
               {"evidence_lost_s", in_s(lost.evidence)}};
    for (const NodeId node : lost.nodes) entry["nodes"].push_back(show.nodes[node].name);
    out["machines_lost"].push_back(entry);
  }
  for (const RealPath& path : fleet.paths) {
    Json entry{{"from", path.from}, {"to", path.to}};
    entry.update(path_figures(path.log));
    out["paths"].push_back(entry);
  }
  return out;
}

/// What a real show's evidence cannot give is null, and not zero.
void add_field_account(Json& out, const FieldAccount& field) {
  for (const char* unknown :
       {"timestamps", "seed", "wall_s", "switches", "audio_streams", "video_streams", "routes", "damaged_frames",
        "echo_s", "unexcused_unlocked_s", "all_locked_at_end", "bounds_claimed", "bounds_exceeded", "deliveries_per_s"})
    out[unknown] = nullptr;
  if (!field.packets_owed) out["avoidable_gaps"] = out["missed_deadlines_s"] = out["missed_bursts_s"] = nullptr;
  out["packets_owed"] = field.packets_owed ? Json(*field.packets_owed) : Json();
  out["gaps_sent"] = field.gaps_sent;
  out["gaps_not_sent"] = field.gaps_not_sent;
  out["packets_compared"] = field.packets_compared;
  out["no_clean_stop"] = field.still_running;
  out["not_judged"] = Json::object();
  for (const Promise promise : kPromises) {
    if (!field[promise].unjudged.empty()) out["not_judged"][std::string(name(promise))] = field[promise].unjudged;
  }
}

Json exemptions(const Report& report) {
  Json all = Json::object();
  for (const ExemptionRow& row : kExemptions) {
    const std::uint64_t amount = report.excused.contains(row.name) ? report.excused.at(row.name) : 0;
    all[std::string(row.name)] = {{"promise", name(row.promise)},
                                  {"excused", row.unit == Unit::time ? in_s(Duration(amount)) : Json(amount)},
                                  {"unit", row.unit == Unit::time      ? "s"
                                           : row.unit == Unit::packets ? "packets"
                                                                       : "cases"},
                                  {"reason", row.reason}};
  }
  return all;
}

void add_violations(Json& all, std::string_view name, const Finding& finding) {
  if (finding.violations == 0) return;
  Json& entry = all[std::string(name)] = {
      {"count", finding.violations}, {"for_gaps", finding.for_gaps}, {"overdue", finding.overdue}};
  for (const Violation& each : finding.first) {
    entry["first"].push_back({{"at_s", in_s(each.at - TrueTime{})}, {"who", each.who}, {"what", each.what}});
  }
}

}  // namespace

std::string as_json(const Report& report) {
  const evidence::Measurements measured = report.manifest.measured.value_or(evidence::Measurements{});
  Json out = what_ran(report.manifest, measured);
  Json violations = Json::object();
  add_violations(violations, "evidence", report.evidence);
  for (const Promise promise : kPromises) {
    out["promises"][std::string(name(promise))] = name(report.verdict(promise));
    add_violations(violations, name(promise), report[promise]);
  }
  out["evidence_complete"] = report.evidence.violations == 0;
  out.update(figures(report, measured));
  out["between_machines"] = between_machines(report.fleet, report.manifest.show);
  if (report.field) add_field_account(out, *report.field);
  out["violations"] = violations;
  out["exemptions"] = report.field ? Json() : exemptions(report);
  return out.dump(2) + '\n';
}

}  // namespace corvane::checker

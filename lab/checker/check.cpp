#include "checker/check.hpp"

#include <algorithm>

#include "checker/absences.hpp"
#include "checker/controllers.hpp"
#include "checker/judge_set.hpp"
#include "checker/labels.hpp"
#include "checker/machine_attendance.hpp"
#include "checker/names.hpp"
#include "checker/outside_faults.hpp"
#include "checker/passage.hpp"
#include "checker/running_versions.hpp"
#include "evidence/layout.hpp"
#include "evidence/text_file.hpp"

namespace corvane::checker {
namespace {

using Folders = std::vector<std::filesystem::path>;

constexpr Duration kStride = 1s;

/// A witness's file lies with the machine that ran it.
evidence::FileReader open_in(const Folders& runs, auto file_in) {
  const auto holder = std::ranges::find_if(runs, [&](const auto& run) { return exists(file_in(run)); });
  return evidence::FileReader(file_in(holder == runs.end() ? runs.front() : *holder));
}

/// The folders of a run, on one machine or several.
struct Dossier {
  const Folders& runs;
  std::optional<MachineAttendance> roll;

  std::vector<evidence::FileReader> conductors_files() const {
    return roll ? roll->conductors_files() : std::vector{open_in(runs, evidence::conductor_file)};
  }
  std::vector<evidence::FileReader> first_conductors_files() const {
    return roll ? roll->first_conductors_files() : conductors_files();
  }
  std::vector<evidence::FileReader> files_of(const show::Node& node, NodeId id) const {
    if (roll) return roll->files_of(node, id);
    return {open_in(runs, [&](const auto& run) { return evidence::node_file(run, node); })};
  }
};

Result<evidence::Manifest> joint_manifest(const Folders& runs) {
  if (runs.empty()) return fail("name the folder of a run");
  Result<evidence::Manifest> joint = evidence::load_manifest(evidence::manifest_file(runs.front()));
  for (std::size_t i = 1; joint && i < runs.size(); ++i) {
    Result<evidence::Manifest> other = evidence::load_manifest(evidence::manifest_file(runs[i]));
    if (!other) return other;
    if (other->seed != joint->seed || other->show.name != joint->show.name || other->show.start != joint->show.start) {
      return fail("{} and {} are not parts of one run; check each by itself", runs.front().string(), runs[i].string());
    }
  }
  return joint;
}

History read_history(const Folders& runs, Report& report) {
  evidence::FileReader reader = open_in(runs, evidence::conductor_file);
  std::vector<evidence::Record> records;
  while (const auto record = reader.next_before(TrueTime::never())) records.push_back(*record);

  const bool ended = !records.empty() && std::holds_alternative<evidence::End>(records.back().fact);
  const TrueTime last = records.empty() ? TrueTime{} : records.back().at;
  const auto& measured = report.manifest.measured;
  if (reader.damage()) {
    report.evidence.add({reader.sound_until(), "the conductor's file", *reader.damage()});
  } else if (!ended || !measured) {
    report.evidence.add({last, "the run", "never ended in good order"});
  }
  if (measured) {
    for (const std::string& failure : measured->failures) report.evidence.add({last, "the run", failure});
  }

  History history(report.manifest.show, measured ? TrueTime{} + measured->duration : last);
  for (const evidence::Record& record : records) {
    if (!history.add(record)) report.evidence.add({record.at, "the conductor's file", "a record makes no sense"});
  }
  history.close(history.end());
  return history;
}

/// A node had nothing to record while it was frozen, which is known only once every fault has been read.
void weigh_lost_evidence(const History& history, LostMachine& lost) {
  for (const NodeId id : lost.nodes) {
    const NodeHistory& node = history.node(id);
    const auto last = node.unwitnessed.find(lost.at.ns - 1);
    if (last == node.unwitnessed.end()) continue;
    lost.evidence = std::max(lost.evidence, Duration(count(Spans(*last) - node.frozen)));
  }
}

/// Damage to these files is reported when they are read for their other records.
void read_requests(const Dossier& dossier, CheckContext& context) {
  std::vector<evidence::Record> records;
  const auto read = [&](std::vector<evidence::FileReader> files, std::optional<NodeId> controller) {
    for (evidence::FileReader& file : files) {
      while (const auto record = file.next_before(TrueTime::never())) {
        if (Requests::concerns(*record)) records.push_back(*record);
        if (ShowVersions::concerns(*record)) context.versions.hear(*record);
        if (Lineage::concerns(*record)) context.lineage.hear(controller, *record, context.history);
        if (const auto* order = std::get_if<evidence::Ordered>(&record->fact))
          context.history.add_order(record->at, *order);
        context.has_separate_stores |= std::holds_alternative<evidence::SeparateStores>(record->fact);
      }
    }
  };
  read(dossier.conductors_files(), std::nullopt);
  for (const NodeId node : controllers_of(context.show)) {
    read(dossier.files_of(context.show.nodes[node], node), node);
  }
  context.versions.start_from_kept();
  context.lineage.finish();
  context.requests.hear_all(std::move(records));
  match_applies_with_versions(context);
}

/// What each box said of its table and its show, and the show times by which cues fall due.
void read_steps(const Dossier& dossier, CheckContext& context) {
  if (context.requests.all().empty() && context.kept_tables.empty() && context.versions.empty()) return;
  // An apply can give the tries of one request different meanings, and only their dates tell them apart.
  const auto has_a_straggler = [](const Request& it) {
    return std::ranges::any_of(it.settled, [](const auto& each) { return each.second.late; });
  };
  const bool needs_times =
      std::ranges::any_of(context.requests.all(), has_a_straggler) ||
      (!context.versions.empty() && std::ranges::any_of(context.requests.all(), &Request::is_retry)) ||
      std::ranges::any_of(context.requests.all(), [](const Request& it) { return it.head.ahead.has_value(); }) ||
      std::ranges::any_of(context.kept_tables, [](const auto& it) { return !it.second.armed.empty(); });
  for (NodeId node = 0; node < context.node_count(); ++node) {
    if (!context.is_device(node) && !context.is_grandmaster(node)) continue;
    for (evidence::FileReader& file : dossier.files_of(context.show.nodes[node], node)) {
      if (!needs_times) file.read_only({"table-step", "runs"});
      while (const auto record = file.next_before(TrueTime::never())) {
        if (needs_times && context.is_device(node)) context.show_times.hear(node, *record);
        if (const auto* runs = std::get_if<evidence::Runs>(&record->fact)) context.said_runs[node][record->at] = *runs;
        if (const auto* step = std::get_if<control::TableChange>(&record->fact))
          context.table_steps[node].emplace_back(record->at, *step);
      }
    }
  }
}

/// A real process is frozen without notice, and so writes down its open runs only at the thaw.
TrueTime after_any_freeze(const CheckContext& context, NodeId node, TrueTime time) {
  const Spans& frozen = context.history.node(node).frozen;
  if (context.report.manifest.world == "sim" || !context.is_device(node)) return time;
  return intersects(frozen, between(time - 1s, time)) ? first_clear(frozen, time - 1s, 1s) : time;
}

void hear_nodes(const Dossier& dossier, CheckContext& context) {
  std::vector<std::vector<evidence::FileReader>> readers;
  for (NodeId id = 0; id < context.node_count(); ++id) readers.push_back(dossier.files_of(context.show.nodes[id], id));
  JudgeSet panel(context);
  const auto hear_until = [&](TrueTime limit) {
    for (NodeId node = 0; node < readers.size(); ++node) {
      const TrueTime its_limit = after_any_freeze(context, node, limit);
      for (evidence::FileReader& file : readers[node]) {
        while (const auto record = file.next_before(its_limit)) panel.hear(node, *record);
      }
    }
  };
  for (TrueTime until; until < context.history.end();) {
    until += kStride;
    hear_until(until < context.history.end() ? until + panel.lead() : TrueTime::never());
    panel.judge(until);
  }
  panel.finish();

  for (NodeId node = 0; node < readers.size(); ++node) {
    for (const evidence::FileReader& file : readers[node]) {
      if (!file.damage() || context.history.node(node).lives.empty()) continue;
      context.report.evidence.add({file.sound_until(), context.name(node) + "'s file", *file.damage()});
    }
  }
}

}  // namespace

Result<Report> check(const Folders& runs, const std::filesystem::path& outside_faults) {
  Result<evidence::Manifest> manifest = joint_manifest(runs);
  if (!manifest) return tl::unexpected(manifest.error());
  Result<std::optional<MachineAttendance>> roll = MachineAttendance::take(runs, outside_faults);
  if (!roll) return tl::unexpected(roll.error());
  const Dossier dossier{runs, std::move(*roll)};
  Report report{.manifest = std::move(*manifest)};
  if (dossier.roll) dossier.roll->sum_up(report);
  CheckContext context(report, dossier.roll ? dossier.roll->history(report) : read_history(runs, report));
  if (!outside_faults.empty()) {
    const Result<> added = add_outside_faults(outside_faults, report.manifest, context.history);
    if (!added) return tl::unexpected(added.error());
  }
  for (LostMachine& lost : report.fleet.lost) weigh_lost_evidence(context.history, lost);
  for (evidence::FileReader& file : dossier.first_conductors_files())
    read_kept_tables(file, context.kept_tables, report);
  for (evidence::FileReader& file : dossier.first_conductors_files()) {
    const auto first = file.next_before(TrueTime{1});
    context.has_leased_store |= first && std::holds_alternative<evidence::LeasedStore>(first->fact);
  }
  read_requests(dossier, context);
  read_steps(dossier, context);
  work_out_absences(context);
  reread_names(context);
  judge_labels(context);
  judge_controllers(context);
  hear_nodes(dossier, context);
  // Turns take no time in lockstep, so these would flatter.
  if (report.manifest.world == "lockstep") report.media.latency_needed = report.route_ack = std::nullopt;
  return report;
}

}  // namespace corvane::checker

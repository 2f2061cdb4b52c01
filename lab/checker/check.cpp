#include "checker/check.hpp"

#include <algorithm>

#include "checker/absences.hpp"
#include "checker/judge_set.hpp"
#include "checker/machine_attendance.hpp"
#include "checker/names.hpp"
#include "checker/outside_faults.hpp"
#include "checker/passage.hpp"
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
void read_requests(const Dossier& dossier, CheckContext& hearing) {
  std::vector<evidence::Record> records;
  const auto read = [&](std::vector<evidence::FileReader> files) {
    for (evidence::FileReader& file : files) {
      while (const auto record = file.next_before(TrueTime::never())) {
        if (Requests::concerns(*record)) records.push_back(*record);
        if (ShowVersions::concerns(*record)) hearing.versions.hear(*record);
      }
    }
  };
  read(dossier.conductors_files());
  for (const NodeId node : controllers_of(hearing.show)) {
    read(dossier.files_of(hearing.show.nodes[node], node));
  }
  hearing.versions.start_from_kept();
  hearing.requests.hear_all(std::move(records));
}

void read_show_times(const Dossier& dossier, CheckContext& hearing) {
  if (std::ranges::none_of(hearing.requests.all(), [](const Request& it) { return it.head.ahead.has_value(); }) &&
      std::ranges::all_of(hearing.kept_tables, [](const auto& it) { return it.second.armed.empty(); }))
    return;
  for (NodeId node = 0; node < hearing.node_count(); ++node) {
    if (!hearing.is_device(node)) continue;
    for (evidence::FileReader& file : dossier.files_of(hearing.show.nodes[node], node)) {
      while (const auto record = file.next_before(TrueTime::never())) hearing.show_times.hear(node, *record);
    }
  }
}

void hear_nodes(const Dossier& dossier, CheckContext& hearing) {
  std::vector<std::vector<evidence::FileReader>> readers;
  for (NodeId id = 0; id < hearing.node_count(); ++id) readers.push_back(dossier.files_of(hearing.show.nodes[id], id));
  JudgeSet panel(hearing);
  const auto hear_until = [&](TrueTime limit) {
    for (NodeId node = 0; node < readers.size(); ++node) {
      for (evidence::FileReader& file : readers[node]) {
        while (const auto record = file.next_before(limit)) panel.hear(node, *record);
      }
    }
  };
  for (TrueTime until; until < hearing.history.end();) {
    until += kStride;
    hear_until(until < hearing.history.end() ? until + panel.lead() : TrueTime::never());
    panel.judge(until);
  }
  panel.finish();

  for (NodeId node = 0; node < readers.size(); ++node) {
    for (const evidence::FileReader& file : readers[node]) {
      if (!file.damage() || hearing.history.node(node).lives.empty()) continue;
      hearing.report.evidence.add({file.sound_until(), hearing.name(node) + "'s file", *file.damage()});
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
  CheckContext hearing(report, dossier.roll ? dossier.roll->history(report) : read_history(runs, report));
  if (!outside_faults.empty()) {
    const Result<> added = add_outside_faults(outside_faults, report.manifest, hearing.history);
    if (!added) return tl::unexpected(added.error());
  }
  for (LostMachine& lost : report.fleet.lost) weigh_lost_evidence(hearing.history, lost);
  for (evidence::FileReader& file : dossier.first_conductors_files())
    read_kept_tables(file, hearing.kept_tables, report);
  for (evidence::FileReader& file : dossier.first_conductors_files()) {
    const auto first = file.next_before(TrueTime{1});
    hearing.has_leased_store |= first && std::holds_alternative<evidence::LeasedStore>(first->fact);
  }
  read_requests(dossier, hearing);
  reread_repeated_applies(hearing);
  read_show_times(dossier, hearing);
  work_out_absences(hearing);
  reread_names(hearing);
  hear_nodes(dossier, hearing);
  // Turns take no time in lockstep, so these would flatter.
  if (report.manifest.world == "lockstep") report.media.latency_needed = report.route_ack = std::nullopt;
  return report;
}

}  // namespace corvane::checker

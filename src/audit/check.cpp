#include "audit/check.hpp"

#include <algorithm>

#include "audit/outside_faults.hpp"
#include "audit/panel.hpp"
#include "audit/passage.hpp"
#include "evidence/layout.hpp"
#include "evidence/text_file.hpp"

namespace corvane::audit {
namespace {

using Folders = std::vector<std::filesystem::path>;

constexpr Duration kStride = 1s;

/// A witness's file lies with the machine that ran it.
evidence::FileReader open_in(const Folders& runs, auto file_in) {
  const auto holder = std::ranges::find_if(runs, [&](const auto& run) { return exists(file_in(run)); });
  return evidence::FileReader(file_in(holder == runs.end() ? runs.front() : *holder));
}

Result<evidence::Manifest> joint_manifest(const Folders& runs) {
  if (runs.empty()) return fail("name the folder of a run");
  Result<evidence::Manifest> joint = evidence::load_manifest(evidence::manifest_file(runs.front()));
  for (std::size_t i = 1; joint && i < runs.size(); ++i) {
    const Result<evidence::Manifest> other = evidence::load_manifest(evidence::manifest_file(runs[i]));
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
  history.close();
  return history;
}

/// Damage to these files is reported when they are read for their other records.
void read_requests(const Folders& runs, Hearing& hearing) {
  std::vector<evidence::Record> records;
  const auto read = [&](evidence::FileReader reader) {
    while (const auto record = reader.next_before(TrueTime::never())) {
      if (Requests::concerns(*record)) records.push_back(*record);
    }
  };
  read(open_in(runs, evidence::conductor_file));
  for (const NodeId node : controllers_of(hearing.show)) {
    read(open_in(runs, [&](const auto& run) { return evidence::node_file(run, hearing.show.nodes[node]); }));
  }
  hearing.requests.hear_all(std::move(records));
}

void hear_nodes(const Folders& runs, Hearing& hearing) {
  std::vector<evidence::FileReader> readers;
  for (const show::Node& node : hearing.show.nodes) {
    readers.push_back(open_in(runs, [&](const auto& run) { return evidence::node_file(run, node); }));
  }
  Panel panel(hearing);
  const auto hear_until = [&](TrueTime limit) {
    for (NodeId node = 0; node < readers.size(); ++node) {
      while (const auto record = readers[node].next_before(limit)) panel.hear(node, *record);
    }
  };
  for (TrueTime until; until < hearing.history.end();) {
    until += kStride;
    hear_until(until < hearing.history.end() ? until + panel.lead() : TrueTime::never());
    panel.judge(until);
  }
  panel.finish();

  for (NodeId node = 0; node < readers.size(); ++node) {
    if (!readers[node].damage() || hearing.history.node(node).lives.empty()) continue;
    hearing.report.evidence.add({readers[node].sound_until(), hearing.name(node) + "'s file", *readers[node].damage()});
  }
}

}  // namespace

Result<Report> check(const Folders& runs, const std::filesystem::path& outside_faults) {
  Result<evidence::Manifest> manifest = joint_manifest(runs);
  if (!manifest) return tl::unexpected(manifest.error());
  Report report{.manifest = std::move(*manifest)};
  Hearing hearing(report, read_history(runs, report));
  if (!outside_faults.empty()) {
    const Result<> added = add_outside_faults(outside_faults, report.manifest, hearing.history);
    if (!added) return tl::unexpected(added.error());
  }
  read_requests(runs, hearing);
  hear_nodes(runs, hearing);
  return report;
}

}  // namespace corvane::audit

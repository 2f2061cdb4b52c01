#include "checker/machine_attendance.hpp"

#include <algorithm>
#include <set>

#include "checker/limits.hpp"
#include "evidence/layout.hpp"
#include "scenario/load.hpp"

namespace corvane::checker {
namespace {

using Kind = show::MachineFault::Kind;

bool hits(const show::MachineFault& fault, show::MachineId machine) {
  return std::ranges::count(fault.machines, machine) > 0;
}

void add_up(evidence::Measurements& sum, const evidence::Measurements& more, const std::string& machine) {
  sum.wall = std::max(sum.wall, more.wall);
  sum.cores = sum.cores.value_or(0) + more.cores.value_or(0) * seconds(more.duration) / seconds(sum.duration);
  sum.memory_mib = sum.memory_mib.value_or(0) + more.memory_mib.value_or(0);
  sum.host_stall = std::max(sum.host_stall, more.host_stall);
  sum.datagrams_lost = sum.datagrams_lost.value_or(0) + more.datagrams_lost.value_or(0);
  for (const std::string& warning : more.warnings) sum.warnings.push_back(fmt::format("{}: {}", machine, warning));
}

}  // namespace

// ---- Who was there

Result<std::optional<MachineAttendance>> MachineAttendance::take(const std::vector<std::filesystem::path>& runs,
                                                                 const std::filesystem::path& outside_faults) {
  if (std::ranges::none_of(runs, [](const auto& run) { return exists(evidence::machine_file(run)); }))
    return std::nullopt;
  MachineAttendance roll;
  for (const std::filesystem::path& run : runs) {
    const Result<evidence::Manifest> manifest = evidence::load_manifest(evidence::manifest_file(run));
    if (!manifest) return tl::unexpected(manifest.error());
    if (!exists(evidence::machine_file(run)))
      return fail("{} never joined the others' run; leave it out", run.string());
    const Result<evidence::MachineLog> log = evidence::load_machine_log(evidence::machine_file(run));
    if (!log) return tl::unexpected(log.error());
    const evidence::MachineLog& first = roll.stays_.empty() ? *log : roll.stays_.front().log;
    if (log->run != first.run || log->machines != first.machines ||
        log->placement.size() != manifest->show.nodes.size()) {
      return fail("{} and {} are not parts of one run; check each by itself", runs.front().string(), run.string());
    }
    roll.stays_.push_back({run, *log, manifest->measured});
  }
  const auto order = [](const Stay& stay) { return std::pair(stay.log.machine, stay.log.joined); };
  std::ranges::sort(roll.stays_, {}, order);
  if (const auto twice = std::ranges::adjacent_find(roll.stays_, {}, order); twice != roll.stays_.end()) {
    return fail("{} and {} hold the same evidence; name only one", twice->folder.string(), twice[1].folder.string());
  }
  if (!outside_faults.empty()) {
    const evidence::MachineLog& log = roll.stays_.front().log;
    auto faults =
        show::load_machine_faults(outside_faults, log.machines, std::chrono::system_clock::time_point(log.began_unix));
    if (!faults) return tl::unexpected(faults.error());
    roll.faults_ = std::move(*faults);
  }
  for (auto stay = roll.stays_.begin(); stay != roll.stays_.end(); ++stay) {
    const bool came_back = stay + 1 != roll.stays_.end() && stay[1].log.machine == stay->log.machine;
    if (stay->measured) stay->until = TrueTime{} + stay->measured->duration;
    if (!stay->measured) roll.date_death(*stay, came_back ? stay[1].log.joined : TrueTime::never());
    roll.end_ = std::max(roll.end_, stay->until);
  }
  return roll;
}

void MachineAttendance::date_death(Stay& stay, TrueTime next_stay) const {
  for (const show::MachineFault& fault : faults_) {
    if (fault.kind != Kind::power_off || !hits(fault, stay.log.machine)) continue;
    stay.until = start_of(span_of(fault, stay.log.machine));
    if (stay.until >= stay.log.joined && stay.until < next_stay) return;
  }
  stay.explained = false;
  stay.until = stay.log.joined;
  for (const Stay& other : stays_) {
    for (const evidence::PathLog& path : other.log.paths) {
      for (const evidence::Silence& silence : path.silences) {
        if (path.from == stay.log.machine && silence.from < next_stay) stay.until = std::max(stay.until, silence.from);
      }
    }
  }
}

// ---- Dating what was done from outside

std::vector<evidence::Silence> MachineAttendance::silences_near(const show::MachineFault& fault, show::MachineId of,
                                                                std::optional<show::MachineId> heard_by) const {
  std::vector<evidence::Silence> found;
  for (const Stay& stay : stays_) {
    if (heard_by ? stay.log.machine != *heard_by : hits(fault, stay.log.machine)) continue;
    const auto path = std::ranges::find(stay.log.paths, of, &evidence::PathLog::from);
    if (path == stay.log.paths.end()) continue;
    const auto distance = [&](const evidence::Silence& silence) { return abs(silence.from - TrueTime{} - fault.at); };
    const auto nearest = std::ranges::min_element(path->silences, {}, distance);
    if (nearest != path->silences.end() && distance(*nearest) <= kOutsideDating) found.push_back(*nearest);
  }
  return found;
}

// From the last word that anyone had of the machine to the first, but never much longer than the record says.
Span MachineAttendance::span_of(const show::MachineFault& fault, show::MachineId of,
                                std::optional<show::MachineId> heard_by) const {
  const TrueTime at = TrueTime{} + fault.at;
  const TrueTime until = fault.length ? at + *fault.length : TrueTime::never();
  const std::vector<evidence::Silence> silences = silences_near(fault, of, heard_by);
  if (silences.empty()) return between(at, until);
  return between(std::ranges::max(silences, {}, &evidence::Silence::from).from,
                 std::min(std::ranges::min(silences, {}, &evidence::Silence::until).until, until + kOutsideDating));
}

// Each node meets its disk at its first power-up once the machine is back, which the scenario may put off.
void MachineAttendance::add_lost_disks(const show::MachineFault& fault, History& history) const {
  for (NodeId node = 0; node < placement().size(); ++node) {
    if (!hits(fault, placement()[node])) continue;
    const TrueTime died = start_of(span_of(fault, placement()[node]));
    const auto back = std::ranges::find_if(
        stays_, [&](const Stay& stay) { return stay.log.machine == placement()[node] && stay.log.joined > died; });
    if (back == stays_.end()) continue;
    const std::vector<Span>& lives = history.node(node).lives;
    const auto life = std::ranges::lower_bound(lives, back->log.joined, {}, start_of);
    if (life != lives.end()) history.note_disk(node, {.disk = fault.disk}, start_of(*life));
  }
}

void MachineAttendance::add_fault(const show::MachineFault& fault, const show::Show& show, History& history) const {
  for (NodeId node = 0; node < placement().size() && fault.kind == Kind::pause; ++node) {
    if (hits(fault, placement()[node])) history.add_outside(node, show::Freeze{}, span_of(fault, placement()[node]));
  }
  if (fault.disk != show::DiskState::kept) add_lost_disks(fault, history);
  // A frame is stamped by the time that it bears, so a slow path between machines never reaches a clock.
  const show::TrafficSet untimed{static_cast<std::uint8_t>(~show::TrafficSet::only(wire::Traffic::timing).bits)};
  const Span as_recorded = between(TrueTime{} + fault.at, fault.length ? TrueTime{} + fault.at + *fault.length : end_);
  for (LinkId link = 0; link < show.links.size(); ++link) {
    for (const show::Direction way : {show::Direction::down, show::Direction::up}) {
      const show::MachineId from = placement()[show.links[link].from(way).node];
      const show::MachineId to = placement()[show.links[link].to(way).node];
      if (fault.kind == Kind::partition && hits(fault, from) != hits(fault, to)) {
        history.add_outside(link, {show::Cut{}, way}, span_of(fault, from, to));
      } else if (fault.kind == Kind::delay && hits(fault, from) && from != to) {
        history.add_outside(link, {show::Delay{fault.delay, fault.delay}, way, untimed}, as_recorded);
      }
    }
  }
}

// ---- One history

History MachineAttendance::history(Report& report) const {
  History history(report.manifest.show, end_);
  for (const Stay& stay : stays_) {
    add_conducted(stay, history, report);
    const bool left_early = !stay.measured || end_ - stay.until > kRaggedEnd;
    history.close(left_early ? stay.until : end_);
    if (left_early) add_loss(stay, history, report);
  }
  for (const show::MachineFault& fault : faults_) add_fault(fault, report.manifest.show, history);
  return history;
}

void MachineAttendance::add_conducted(const Stay& stay, History& history, Report& report) const {
  const std::string who = name_of(stay) + "'s conductor";
  evidence::FileReader reader = stay.open(evidence::conductor_file(stay.folder));
  bool ended = false;
  while (const auto record = reader.next_before(stay.measured ? TrueTime::never() : stay.until)) {
    ended = std::holds_alternative<evidence::End>(record->fact);
    if (!history.add(*record)) report.evidence.add({record->at, who, "a record makes no sense"});
  }
  if (reader.damage()) {
    report.evidence.add({reader.sound_until(), who, *reader.damage()});
  } else if (stay.measured && !ended) {
    report.evidence.add({stay.until, who, "never ended in good order"});
  }
}

void MachineAttendance::add_loss(const Stay& stay, History& history, Report& report) const {
  const show::Show& show = report.manifest.show;
  LostMachine& lost = report.fleet.lost.emplace_back(LostMachine{name_of(stay), stay.until, !stay.measured});
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const std::vector<Span>& lives = history.node(node).lives;
    if (placement()[node] != stay.log.machine || lives.empty() || lives.back().upper() != kForever) continue;
    const TrueTime born = start_of(lives.back());
    history.add({stay.until, evidence::NodeFaultBegan{0, node, show::PowerOff{}}});
    lost.nodes.push_back(node);
    if (stay.measured || !show::keeps_time(show.nodes[node].role)) continue;

    evidence::FileReader file(evidence::node_file(stay.folder, show.nodes[node]));
    const TrueTime kept = std::clamp(file.stop_at_last_seal().value_or(born), born, stay.until);
    history.note_unwitnessed(node, between(kept, stay.until), show);
  }
}

void MachineAttendance::sum_up(Report& report) const {
  const evidence::MachineLog& any = stays_.front().log;
  evidence::Measurements sum{.duration = end_ - TrueTime{},
                             .began_unix = any.began_unix,
                             .processes = static_cast<std::uint32_t>(any.placement.size())};
  std::set<show::MachineId> present;
  for (const Stay& stay : stays_) {
    present.insert(stay.log.machine);
    for (const evidence::PathLog& path : stay.log.paths) {
      report.fleet.paths.push_back({any.machines[path.from], name_of(stay), path});
    }
    report.fleet.junk += stay.log.junk;
    if (!stay.explained) {
      report.evidence.add({stay.until, name_of(stay), "its evidence stops, and --faults records no power-off for it"});
    }
    if (!stay.measured) continue;
    add_up(sum, *stay.measured, name_of(stay));
    for (const std::string& failure : stay.measured->failures)
      report.evidence.add({stay.until, name_of(stay), failure});
  }
  for (show::MachineId machine = 0; machine < any.machines.size(); ++machine) {
    if (present.contains(machine)) continue;
    const auto nodes = std::ranges::count(any.placement, machine);
    report.evidence.add({{}, any.machines[machine], fmt::format("its folder is missing, and with it {} nodes", nodes)});
  }
  report.manifest.machines = static_cast<std::uint32_t>(any.machines.size());
  report.manifest.measured = sum;
}

// ---- Files

evidence::FileReader MachineAttendance::Stay::open(const std::filesystem::path& file) const {
  evidence::FileReader reader(file);
  if (!measured) reader.stop_at_last_seal();
  return reader;
}

// One that has no file in a folder had no power then, or else will be missed by the judge of continuity.
std::vector<evidence::FileReader> MachineAttendance::files_of(const show::Node& node, NodeId id) const {
  std::vector<evidence::FileReader> files;
  for (const Stay& stay : stays_) {
    const std::filesystem::path file = evidence::node_file(stay.folder, node);
    if (placement()[id] == stay.log.machine && exists(file)) files.push_back(stay.open(file));
  }
  return files;
}

std::vector<evidence::FileReader> MachineAttendance::first_conductors_files() const {
  std::vector<evidence::FileReader> files;
  std::set<show::MachineId> seen;
  for (const Stay& stay : stays_) {
    if (seen.insert(stay.log.machine).second) files.push_back(stay.open(evidence::conductor_file(stay.folder)));
  }
  return files;
}

std::vector<evidence::FileReader> MachineAttendance::conductors_files() const {
  std::vector<evidence::FileReader> files;
  for (const Stay& stay : stays_) files.push_back(stay.open(evidence::conductor_file(stay.folder)));
  return files;
}

}  // namespace corvane::checker

#include "checker/fleet_figures.hpp"

#include <fmt/format.h>

#include "checker/words.hpp"

namespace corvane::checker {
namespace {

constexpr std::size_t kMostNamed = 6;

std::string belongings(const LostMachine& lost, const show::Show& show) {
  std::vector<std::string> named;
  std::size_t devices = 0;
  for (const bool switches : {false, true}) {
    for (const NodeId node : lost.nodes) {
      const show::Role role = show.nodes[node].role;
      if (role == show::Role::device) devices += switches;
      if (role != show::Role::device && (role == show::Role::network_switch) == switches)
        named.push_back(show.nodes[node].name);
    }
  }
  if (const std::size_t all = named.size(); all > kMostNamed + 1) {
    named.resize(kMostNamed);
    named.push_back(fmt::format("{} more switches", all - kMostNamed));
  }
  named.push_back(counted(devices, "device"));
  if (lost.died) named.push_back(fmt::format("and up to {} of their evidence", in_words(lost.evidence)));
  return fmt::to_string(fmt::join(named, ", "));
}

}  // namespace

evidence::PathLog FleetFigures::over_all_paths() const {
  using evidence::PathLog;
  PathLog all;
  for (const RealPath& path : paths) {
    for (const auto count : {&PathLog::datagrams, &PathLog::bytes, &PathLog::lost, &PathLog::unrepaired,
                             &PathLog::unheard, &PathLog::detoured}) {
      all.*count += path.log.*count;
    }
    for (const auto time :
         {&PathLog::delay_p50, &PathLog::delay_p99, &PathLog::delay_max, &PathLog::disagreement, &PathLog::doubt}) {
      all.*time = std::max(all.*time, path.log.*time);
    }
  }
  return all;
}

std::vector<std::pair<std::string, std::string>> in_words(const FleetFigures& fleet, const show::Show& show) {
  if (fleet.paths.empty()) return {};
  const evidence::PathLog all = fleet.over_all_paths();
  std::vector<std::pair<std::string, std::string>> rows{
      {"Rig time", fmt::format("clocks and alignment are judged in it; the machines really differed by up to {} (± {})",
                               in_words(all.disagreement), in_words(all.doubt))},
      {"Real paths",
       fmt::format(
           "lost {} of {}, {} for good, and {} took a detour; the slowest took {} typically, {} for 99%, {} at worst",
           all.lost, counted(all.datagrams + all.unrepaired, "datagram"), all.unrepaired, all.detoured,
           in_words(all.delay_p50), in_words(all.delay_p99), in_words(all.delay_max))}};
  for (const LostMachine& lost : fleet.lost) {
    rows.emplace_back("Machine lost",
                      fmt::format("{} {} at {:.3f} s, and took {}", lost.name, lost.died ? "died" : "was stopped",
                                  seconds(lost.at - TrueTime{}), belongings(lost, show)));
  }
  if (fleet.junk > 0) rows.emplace_back("Warning", counted(fleet.junk, "datagram") + " came without the show's key");
  return rows;
}

}  // namespace corvane::checker

#include "commands/check.hpp"

#include <memory>

#include "checker/check.hpp"
#include "checker/field/check.hpp"
#include "checker/publish.hpp"
#include "deploy/folder.hpp"
#include "deploy/written_trees.hpp"
#include "evidence/layout.hpp"

namespace corvane::cli {
namespace {

namespace fs = std::filesystem;

Result<> read_hubs(const fs::path& deployment, checker::field::FaultRecord& record) {
  for (show::MachineId hub = 0; hub < record.machines.size(); ++hub) {
    for (const Leg leg : kLegs) {
      const Result<std::vector<std::string>> below = deploy::read_machines_below(deployment, record.machines[hub], leg);
      if (!below) return tl::unexpected(below.error());
      for (show::MachineId machine = 0; machine < record.machines.size(); ++machine) {
        if (std::ranges::count(*below, record.machines[machine]) > 0) record.hubs[leg][machine] = hub;
      }
    }
  }
  return {};
}

Result<checker::Report> check_real_show(const std::vector<fs::path>& folders, const fs::path& faults,
                                        const fs::path& deployment) {
  if (faults.empty()) return checker::field::check(folders);
  if (deployment.empty()) return fail("--faults names machines; add --deployment, with the --out of `corvane deploy`");
  return deploy::read_placement(deployment).and_then([&](const auto& placement) {
    checker::field::FaultRecord record{faults};
    for (const auto& [machine, nodes] : placement) {
      for (const std::string& node : nodes) record.homes[node] = static_cast<show::MachineId>(record.machines.size());
      record.machines.push_back(machine);
    }
    return read_hubs(deployment, record).and_then([&] { return checker::field::check(folders, record); });
  });
}

}  // namespace

Action declare_check(CLI::App& options) {
  struct Arguments {
    std::vector<std::string> runs;
    std::string faults;
    std::string deployment;
  };
  const auto arguments = std::make_shared<Arguments>();
  options
      .add_option("DIR", arguments->runs,
                  "A rehearsal's folder, or one for each of its machines; or folders with a real show's evidence")
      ->required();
  options.add_option("--faults", arguments->faults, "A timed record of faults made from outside")->type_name("FILE");
  options
      .add_option("--deployment", arguments->deployment, "For a real show's --faults: the --out of `corvane deploy`")
      ->type_name("DIR")
      ->needs("--faults");
  return [arguments] {
    return judge({arguments->runs.begin(), arguments->runs.end()}, arguments->faults, arguments->deployment);
  };
}

Result<Exit> judge(const std::vector<std::filesystem::path>& runs, const std::filesystem::path& outside_faults,
                   const std::filesystem::path& deployment) {
  const bool rehearsed = exists(evidence::manifest_file(runs.front()));
  const auto from_nodes = rehearsed ? std::vector<std::filesystem::path>() : checker::field::find_evidence(runs);
  for (const std::filesystem::path& folder : runs) {
    if (!from_nodes.empty() && !is_directory(folder)) return fail("{} is not a folder", folder.string());
  }
  const Result<checker::Report> report = from_nodes.empty() ? checker::check(runs, outside_faults)
                                                            : check_real_show(from_nodes, outside_faults, deployment);
  if (!report) return tl::unexpected(report.error());
  fmt::print("{}", checker::as_table(*report));
  return checker::publish(*report, runs.front()).map([&] { return report->any_broken() ? Exit::failed : Exit::ok; });
}

}  // namespace corvane::cli

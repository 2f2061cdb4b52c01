#include "commands/check.hpp"

#include <memory>

#include "checker/check.hpp"
#include "checker/field/check.hpp"
#include "checker/publish.hpp"
#include "evidence/layout.hpp"

namespace corvane::cli {

Action declare_check(CLI::App& options) {
  struct Arguments {
    std::vector<std::string> runs;
    std::string faults;
  };
  const auto arguments = std::make_shared<Arguments>();
  options
      .add_option("DIR", arguments->runs,
                  "A rehearsal's folder, or one for each of its machines; or folders with a real show's evidence")
      ->required();
  options.add_option("--faults", arguments->faults, "A timed record of faults made from outside")->type_name("FILE");
  return [arguments] { return judge({arguments->runs.begin(), arguments->runs.end()}, arguments->faults); };
}

Result<Exit> judge(const std::vector<std::filesystem::path>& runs, const std::filesystem::path& outside_faults) {
  const bool rehearsed = exists(evidence::manifest_file(runs.front()));
  const auto from_nodes = rehearsed ? std::vector<std::filesystem::path>() : checker::field::find_evidence(runs);
  if (!from_nodes.empty() && !outside_faults.empty())
    return fail("--faults needs true time, which a real show's evidence lacks");
  for (const std::filesystem::path& folder : runs) {
    if (!from_nodes.empty() && !is_directory(folder)) return fail("{} is not a folder", folder.string());
  }
  const Result<checker::Report> report =
      from_nodes.empty() ? checker::check(runs, outside_faults) : checker::field::check(from_nodes);
  if (!report) return tl::unexpected(report.error());
  fmt::print("{}", checker::as_table(*report));
  return checker::publish(*report, runs.front()).map([&] { return report->any_broken() ? Exit::failed : Exit::ok; });
}

}  // namespace corvane::cli

#include "cli/check.hpp"

#include <memory>

#include "audit/check.hpp"
#include "audit/publish.hpp"

namespace corvane::cli {

Action declare_check(CLI::App& options) {
  struct Arguments {
    std::vector<std::string> runs;
    std::string faults;
  };
  const auto arguments = std::make_shared<Arguments>();
  options.add_option("DIR", arguments->runs, "The run's folder, or one for each of its machines")->required();
  options.add_option("--faults", arguments->faults, "A timed record of faults made from outside")->type_name("FILE");
  return [arguments] { return judge({arguments->runs.begin(), arguments->runs.end()}, arguments->faults); };
}

Result<Exit> judge(const std::vector<std::filesystem::path>& runs, const std::filesystem::path& outside_faults) {
  const Result<audit::Report> report = audit::check(runs, outside_faults);
  if (!report) return tl::unexpected(report.error());
  fmt::print("{}", audit::as_table(*report));
  return audit::publish(*report, runs.front()).map([&] { return report->any_broken() ? Exit::failed : Exit::ok; });
}

}  // namespace corvane::cli

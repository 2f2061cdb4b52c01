#include "cli/deploy.hpp"

#include <fmt/format.h>

#include <memory>

#include "cli/plan.hpp"
#include "cli/show_options.hpp"
#include "deploy/folder.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  PlanArguments show;
  std::filesystem::path machines;
  std::filesystem::path out;
  bool is_first = false;
};

Exit print_next_steps(const deploy::Deployment& deployment, const std::filesystem::path& out) {
  for (std::size_t machine = 0; machine < deployment.placement.size(); ++machine) {
    const std::size_t nodes = deployment.placement[machine].size();
    fmt::print("{}: {} node{}\n", (out / deployment.machines.list[machine].name).string(), nodes,
               nodes == 1 ? "" : "s");
  }
  fmt::print(
      "On each machine, install the package, copy its folder's contents to /, and run\n"
      "  systemctl daemon-reload && systemctl enable --now corvane.target\n"
      "The console is then at {}, with the token in {}.\n"
      "Have browsers trust {}, and give it to commands on other machines as --ca.\n",
      fmt::join(deployment.controller_urls(), " or "), (out / "tokens").string(), (out / "authority.crt").string());
  if (deployment.etcd_members() > 0) fmt::print("The first three machines also need etcd-server and curl.\n");
  return Exit::ok;
}

}  // namespace

Action declare_deploy(CLI::App& options) {
  const auto given = std::make_shared<Arguments>();
  options.add_option("show", given->show.show, "The show file")->required();
  options.add_option("--machines", given->machines, "The list of machines")->type_name("FILE")->required();
  options.add_option("--out", given->out, "A new folder, or that of an earlier deployment")
      ->type_name("DIR")
      ->required();
  options.add_flag("--first", given->is_first, "The keys that are in --out have never been deployed");
  declare_show_options(options, given->show.reading);
  return [given] {
    return given->show.load().and_then([&](const show::Show& show) {
      return show::load_machines(given->machines)
          .and_then([&](const show::Machines& machines) {
            return deploy::write_deployment(show, machines, given->out, given->is_first);
          })
          .map([&](const deploy::Deployment& deployment) { return print_next_steps(deployment, given->out); });
    });
  };
}

}  // namespace corvane::cli

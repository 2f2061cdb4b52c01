#include "cli/deploy.hpp"

#include <fmt/format.h>

#include <memory>

#include "cli/node.hpp"
#include "cli/plan.hpp"
#include "cli/show_options.hpp"
#include "deploy/folder.hpp"
#include "deploy/tree.hpp"
#include "deploy/trunk_loads.hpp"
#include "launch/config_file.hpp"
#include "show/words.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  PlanArguments show;
  std::filesystem::path machines;
  std::filesystem::path out;
  deploy::Choices choices;
};

/// As each node would when it starts.
Result<> check_options(const show::Show& show, const show::Machines& machines) {
  for (const show::Node& node : show.nodes) {
    if (node.role == show::Role::network_switch || node.role == show::Role::wall_socket) continue;
    const Result<std::vector<std::string>> lines = deploy::options_of(machines, node.name);
    if (!lines) return tl::unexpected(lines.error());
    if (lines->empty()) continue;
    CLI::App command("", std::string(show::word_for(node.role, show::kRoleWords)));
    const Action unused = declare_node(command);
    for (const std::string& line : *lines) {
      if (const Result<> read = read_config_line(line, command); !read)
        return fail("the options of {}: {}", node.name, read.error().message);
    }
  }
  return {};
}

void print_restarts(const deploy::Deployment& deployment) {
  if (deployment.was_joined_otherwise) {
    fmt::print(
        "The machines were joined in another way before. Stop corvane.target on all of them, before you copy "
        "the folders.\n");
  } else if (!deployment.changed_switches.empty()) {
    fmt::print(
        "The switches have changed on {}. After copying, restart corvane-switch@red on each, and once red is whole "
        "again, corvane-switch@blue. If only red is whole now, begin with blue.\n",
        fmt::join(deployment.changed_switches, ", "));
  }
}

Exit print_next_steps(const deploy::Deployment& deployment, const std::filesystem::path& out) {
  const bool has_trunks = deploy::joining_of(deployment.machines) == deploy::Joining::trunks;
  const deploy::TrunkLoads loads(deployment.show, deployment.machines, deployment.placement);
  for (show::MachineId machine = 0; machine < deployment.placement.size(); ++machine) {
    const std::size_t nodes = deployment.placement[machine].size();
    fmt::print("{}: {} node{}", (out / deployment.machines.list[machine].name).string(), nodes, nodes == 1 ? "" : "s");
    if (has_trunks)
      fmt::print(", {:.0f} Mb/s out and {:.0f} in", std::abs(loads.of(machine).bits_out) / 1e6,
                 std::abs(loads.of(machine).bits_in) / 1e6);
    fmt::print("\n");
  }
  fmt::print(
      "On each machine, install the package, copy its folder's contents to /, and run\n"
      "  systemctl daemon-reload && systemctl enable --now corvane.target\n"
      "The console is then at {}, with the token in {}.\n"
      "Have browsers trust {}, and give it to commands on other machines as --ca.\n",
      fmt::join(deployment.controller_urls(), " or "), (out / "tokens").string(), (out / "authority.crt").string());
  if (deployment.etcd_members() > 0) fmt::print("The first three machines also need etcd-server and curl.\n");
  if (deployment.has_test_signal) fmt::print("For the test signal, each machine also needs the package corvane-lab.\n");
  print_restarts(deployment);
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
  options.add_flag("--first", given->choices.is_first, "The keys that are in --out have never been deployed");
  options.add_flag("--test-signal", given->choices.has_test_signal,
                   "For a rehearsal: devices send a test signal, and check every sample that they play");
  declare_show_options(options, given->show.reading);
  return [given] {
    return given->show.load().and_then([&](const show::Show& show) {
      return show::load_machines(given->machines)
          .and_then([&](const show::Machines& machines) {
            return check_options(show, machines).and_then([&] {
              return deploy::write_deployment(show, machines, given->out, given->choices);
            });
          })
          .map([&](const deploy::Deployment& deployment) { return print_next_steps(deployment, given->out); });
    });
  };
}

}  // namespace corvane::cli

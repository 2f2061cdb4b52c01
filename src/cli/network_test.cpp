#include "cli/network_test.hpp"

#include <algorithm>
#include <csignal>
#include <memory>

#include "show/load.hpp"
#include "venue/findings.hpp"
#include "venue/responder.hpp"
#include "venue/tester.hpp"

namespace corvane::cli {
namespace {

using Json = nlohmann::ordered_json;
using venue::Finding;
using venue::Verdict;

struct Arguments {
  PerLeg<std::string> interfaces;
  std::filesystem::path show;
  double query_interval_s = 125;
  int load_mbit = 0;
  bool respond = false;
  bool json = false;
};

volatile std::sig_atomic_t interrupted = 0;

Result<venue::Settings> settings_of(const Arguments& arguments) {
  venue::Settings settings{from_seconds(arguments.query_interval_s), arguments.load_mbit};
  const Result<show::Show> show = arguments.show.empty() ? show::Show{} : show::load_show(arguments.show);
  if (!show) return tl::unexpected(show.error());
  const wire::Marks marks = show->marks();
  settings.marks = {marks.timing, marks.control, marks.audio, marks.video};
  if (!arguments.show.empty()) settings.show = show->timing;
  settings.groups = show->groups.value_or(show::kUsualGroups);
  return settings;
}

Json as_json(const std::vector<Finding>& findings, Verdict worst) {
  Json checks = Json::array();
  for (const Finding& finding : findings) {
    checks.push_back({{"check", finding.check},
                      {"network", finding.network ? Json(name(*finding.network)) : Json()},
                      {"verdict", name(finding.verdict)},
                      {"found", finding.found},
                      {"advice", finding.advice}});
    checks.back().update(finding.details);
  }
  return {{"verdict", name(worst)}, {"checks", std::move(checks)}};
}

/// Advice that holds for red and for blue is given once.
void print(const std::vector<Finding>& findings) {
  for (std::size_t at = 0; at < findings.size(); ++at) {
    const Finding& it = findings[at];
    fmt::print("  {:<9} {:<13} {:<5} {}\n", it.verdict == Verdict::fail ? "FAIL" : name(it.verdict), it.check,
               it.network ? name(*it.network) : "both", it.found);
    const bool comes_again = at + 1 < findings.size() && findings[at + 1].advice == it.advice;
    if (!it.advice.empty() && !comes_again) fmt::print("{:32}{}\n", "", it.advice);
  }
  const auto count = [&](Verdict verdict) { return std::ranges::count(findings, verdict, &Finding::verdict); };
  fmt::print("\n{} Checks: {} failed, {} with a warning, {} untested, {} passed.\n",
             count(Verdict::fail) > 0 ? "This network is not ready for a show." : "No check failed.",
             count(Verdict::fail), count(Verdict::warning), count(Verdict::untested), count(Verdict::pass));
}

Result<Exit> run(const Arguments& arguments) {
  const Result<venue::Settings> settings = settings_of(arguments);
  if (!settings) return tl::unexpected(settings.error());
  const PerLeg<std::string>& names = arguments.interfaces;
  if (names.red == names.blue) return fail("--red and --blue are both {}; give two interfaces", names.red);
  Result<venue::ProbePort> red = venue::ProbePort::open(names.red);
  if (!red) return fail("--red: {}", red.error().message);
  Result<venue::ProbePort> blue = venue::ProbePort::open(names.blue);
  if (!blue) return fail("--blue: {}", blue.error().message);
  PerLeg<venue::ProbePort> ports{std::move(*red), std::move(*blue)};
  const auto tell = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  if (arguments.respond) {
    for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { interrupted = 1; });
    tell("Responding until Ctrl-C. Now run `corvane network-test` on another machine.");
    venue::respond(ports, [] { return interrupted != 0; });
    return Exit::ok;
  }
  tell(arguments.load_mbit > 0 ? "Testing. A load test comes last, after a warning."
                               : "Testing, with a few small packets and no load.");
  return venue::test_networks(ports, *settings, tell).map([&](const PerLeg<venue::Observations>& seen) {
    const std::vector<Finding> findings = venue::judge(seen, *settings);
    const Verdict worst = std::ranges::max(findings, {}, &Finding::verdict).verdict;
    arguments.json ? fmt::print("{}\n", as_json(findings, worst).dump(2)) : print(findings);
    return worst == Verdict::fail ? Exit::failed : Exit::ok;
  });
}

}  // namespace

Action declare_network_test(CLI::App& options) {
  const auto arguments = std::make_shared<Arguments>();
  options.add_option("--red", arguments->interfaces.red, "The interface on the red network")->required();
  options.add_option("--blue", arguments->interfaces.blue, "The interface on the blue network")->required();
  auto* respond =
      options.add_flag("--respond", arguments->respond, "Be the far end of another machine's test, until Ctrl-C");
  options.add_option("--show", arguments->show, "Test for this show's PTP domain, election and DSCP marks")
      ->type_name("FILE")
      ->excludes(respond);
  options
      .add_option("--query-interval", arguments->query_interval_s,
                  "The longest time between IGMP queries to wait for; else 125")
      ->type_name("SECONDS")
      ->check(CLI::Range(1.0, 3600.0))
      ->excludes(respond);
  options
      .add_option("--load", arguments->load_mbit,
                  "Also test priority, by sending this much for 2 s on each network. Never in a show")
      ->type_name("MBIT")
      ->check(CLI::Range(1, 10'000))
      ->excludes(respond);
  options.add_flag("--json", arguments->json, "Print the findings as JSON")->excludes(respond);
  return [arguments] { return run(*arguments); };
}

}  // namespace corvane::cli

#include "commands/crew.hpp"

#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "commands/api_intercom.hpp"
#include "deploy/folder.hpp"
#include "evidence/histogram.hpp"
#include "native/host_clock.hpp"
#include "scenario/load.hpp"
#include "show/load.hpp"
#include "worlds/conductor.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  std::filesystem::path plant;
  std::filesystem::path scenario;
  std::uint64_t seed = std::random_device()();
  double wait_s = 10;
  bool json = false;
};

/// The machines are their owner's to start and to break.
class OutOfReach final : public worlds::Plant {
  void power_on(NodeId /*node*/, const physics::PowerUp& /*power_up*/) override {}
  void power_off(NodeId /*node*/) override {}
  void set_frozen(NodeId /*node*/, bool /*frozen*/) override {}
  void order(NodeId /*node*/, const physics::Order& /*order*/) override {}
};

struct Tally final : evidence::Sink {
  void write(const evidence::Record& record) override {
    const auto* told = std::get_if<evidence::Told>(&record.fact);
    if (told == nullptr) return;
    ++outcomes[std::string(name(told->outcome))];
    took.add(told->took);
  }

  std::map<std::string, std::uint64_t> outcomes;
  evidence::Histogram took;
};

void print(const Tally& tally, std::size_t unanswered, const Arguments& arguments) {
  const auto ms_at = [&](double share) { return milliseconds(tally.took.at(share)); };
  if (arguments.json) {
    const nlohmann::ordered_json all{{"seed", arguments.seed},
                                     {"outcomes", tally.outcomes},
                                     {"unanswered", unanswered},
                                     {"answer_ms", {{"p50", ms_at(0.5)}, {"p99", ms_at(0.99)}, {"max", ms_at(1)}}}};
    return fmt::print("{}\n", all.dump(2));
  }
  for (const auto& [outcome, count] : tally.outcomes) fmt::print("{} {}, ", count, outcome);
  fmt::print("{} unanswered, with seed {}. Answers took {:.0f} ms at the median, {:.0f} at p99 and {:.0f} at worst.\n",
             unanswered, arguments.seed, ms_at(0.5), ms_at(0.99), ms_at(1));
}

Result<Exit> run(const Arguments& arguments) {
  const Result<deploy::CrewAccess> access = deploy::read_crew_access(arguments.plant);
  if (!access) return tl::unexpected(access.error());
  const Result<show::Show> show = show::load_show(access->show, {.any_address = true});
  if (!show) return tl::unexpected(show.error());
  Result<show::Scenario> scenario = show::load_scenario(arguments.scenario, *show);
  if (!scenario) return tl::unexpected(scenario.error());
  if (scenario->hardware)
    return fail("{} names other show files; apply those with `corvane show apply`", arguments.scenario.string());
  const auto faults = std::erase_if(scenario->events, [](const show::Event& event) {
    return !std::holds_alternative<show::CrewEvent>(event.action);
  });
  if (faults > 0)
    fmt::print(stderr, "corvane: {} of its events are not the crew's requests, and are left out\n", faults);

  ApiIntercom intercom(access->controllers, access->tokens, access->authority);
  OutOfReach plant;
  Tally tally;
  worlds::Conductor conductor(*show, *scenario, arguments.seed, plant, tally, &intercom);
  const TrueTime began = native::machine_now();
  for (Duration now{};; now = native::machine_now() - began) {
    const TrueTime next = conductor.advance(TrueTime{} + now);
    const bool is_waiting = intercom.unanswered() > 0 && now < scenario->duration + from_seconds(arguments.wait_s);
    if (now >= scenario->duration && !is_waiting) break;
    std::this_thread::sleep_for(std::min<Duration>(next - TrueTime{} - now, 50ms));
  }
  print(tally, intercom.unanswered(), arguments);
  return intercom.unanswered() == 0 ? Exit::ok : Exit::failed;
}

}  // namespace

Action declare_crew(CLI::App& options) {
  const auto arguments = std::make_shared<Arguments>();
  options.add_option("plant", arguments->plant, "The folder that `corvane deploy` wrote")->required();
  options.add_option("scenario", arguments->scenario, "A scenario file, whose times count from now")->required();
  options.add_option("--seed", arguments->seed, "For what the events leave open; else a fresh one");
  options.add_option("--wait", arguments->wait_s, "Seconds to wait for answers after the scenario's end")
      ->check(CLI::Range(0.0, 1e6))
      ->capture_default_str();
  options.add_flag("--json", arguments->json, "Print the result as JSON");
  return [arguments] { return run(*arguments); };
}

}  // namespace corvane::cli

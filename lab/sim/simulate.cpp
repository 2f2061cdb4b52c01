#include "sim/simulate.hpp"

#include <sys/resource.h>

#include <fmt/format.h>
#include "assembly/timing_settings.hpp"
#include "base/assert.hpp"
#include "sim/box_round.hpp"
#include "sim/desk_intercom.hpp"
#include "sim/huge_pages.hpp"
#include "sim/virtual_plant.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane::worlds {
namespace {

using WallClock = std::chrono::steady_clock;

constexpr Duration kProgressInterval = 200ms;
constexpr std::size_t kLargePlant = 200;  // nodes
constexpr Duration kLongRun = 10min;

struct Usage {
  WallClock::time_point at = WallClock::now();
  double processor_s = 0;
  double peak_mib = 0;
};

Usage usage_now() {
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  const auto in_seconds = [](timeval time) {
    return static_cast<double>(time.tv_sec * 1'000'000 + time.tv_usec) / 1e6;
  };
  return {.processor_s = in_seconds(used.ru_utime) + in_seconds(used.ru_stime),
          .peak_mib = static_cast<double>(used.ru_maxrss) / 1024};
}

/// Returns the true time at which the run ended.
TrueTime play(const show::Show& show, const physics::Sources& sources, const show::Scenario& scenario,
              const RunOptions& options, Recorder& recorder, std::vector<std::string>* unanswered) {
  std::optional<Conductor> conductor;
  sim::VirtualPlant plant(show, scenario.inventory, sources, options, recorder,
                          [&](NodeId node, const timing::ClockStatus& status) { conductor->observe(node, status); });
  sim::DeskIntercom intercom(plant);
  intercom.send_late_copies(TrueTime{} + options.late_copies_until, Random(options.seed).fork(60));
  intercom.send_mutes_ahead(TrueTime{} + options.mutes_ahead_until, Random(options.seed).fork(61));
  conductor.emplace(show, scenario, options.seed, plant, recorder.conductor(), &intercom);

  int sent = 0;
  sim::AdviceToFollow advice;
  std::vector<std::string> replies;
  const auto check_boxes = [&](const control::ControllerApi& desk) {
    if (desk.ticket() == 0 || (replies.empty() && !sim::lacks_the_spares_votes(desk))) return;
    sim::BoxRound found = sim::check_boxes(desk, replies, plant, show, scenario.inventory,
                                           scenario.duration - (plant.now() - TrueTime{}));
    intercom.hurry();
    intercom.add_switched_off(found.switched_off);
    for (const NodeId node : found.missing) conductor->install(node);
    for (control::Action& action : found.actions)
      conductor->send({fmt::format("round-{}", ++sent), "crew", std::move(action)});
  };
  auto round = options.box_rounds.begin();

  const TrueTime end = TrueTime{} + scenario.duration;
  WallClock::time_point progress_due = WallClock::now() + kProgressInterval;
  while (plant.now() < end) {
    const TrueTime round_due = round == options.box_rounds.end() ? end : TrueTime{} + *round;
    if (plant.now() >= round_due) {
      replies = advice.in_next_round(intercom.unanswered());
      for (const NodeId controller : plant.controllers()) plant.at_desk(controller, check_boxes);
      ++round;
      continue;
    }
    // The wall clock decides only when people hear of progress, never where a window ends.
    const TrueTime cue = std::min({end, round_due, conductor->advance(plant.now())});
    for (int windows = 0; windows < 256 && plant.now() < cue; ++windows) plant.step(cue);
    if (!options.on_progress || WallClock::now() < progress_due) continue;
    if (!options.on_progress(conductor->progress(plant.now()))) break;
    progress_due = WallClock::now() + kProgressInterval;
  }
  if (unanswered) *unanswered = intercom.unanswered();
  conductor->finish(plant.now());
  plant.finish();
  return plant.now();
}

}  // namespace

Result<RunOutcome> simulate(const show::Show& show, const show::Scenario& scenario, const RunOptions& options,
                            std::vector<std::string>* unanswered) {
  CORVANE_ASSERT(!scenario.hardware || scenario.hardware->nodes.size() == show.nodes.size());
  if (options.stamps == physics::Stamps::kernel) {
    RunOptions modelled = options;
    modelled.stamps = physics::Stamps::modelled_kernel;
    return simulate(allowing_for(modelled.stamps, show), allowing_for(modelled.stamps, scenario), modelled, unanswered);
  }
  if (show.nodes.size() >= kLargePlant || scenario.duration >= kLongRun) sim::prefer_huge_pages(256 << 20);
  const Usage before = usage_now();
  Result<physics::Sources> sources = physics::Sources::load(show, options.keys.plant_id);
  if (!sources) return tl::unexpected(sources.error());
  sources->model_feeds(show);
  const auto recorder = Recorder::open("sim", show, scenario, options);
  if (!recorder) return tl::unexpected(recorder.error());

  RunOptions own = with_keys_for(scenario, options);
  own.has_separate_stores = scenario.has_separate_stores;
  const TrueTime ended = play(show, *sources, scenario, own, **recorder, unanswered);

  const Usage after = usage_now();
  RunOutcome outcome{.duration = ended - TrueTime{},
                     .wall = after.at - before.at,
                     .cores = (after.processor_s - before.processor_s) / seconds(after.at - before.at),
                     .memory_mib = after.peak_mib};
  if (options.stamps != physics::Stamps::phy) {
    outcome.warnings.emplace_back("the kernel stamps are a model of measured noise; leave out --sim for real ones");
  }
  return (*recorder)->finish(outcome).map([&] { return outcome; });
}

}  // namespace corvane::worlds

#include "commands/measure.hpp"

#include <nlohmann/json.hpp>

#include "checker/check.hpp"
#include "commands/control_room.hpp"
#include "commands/progress_line.hpp"
#include "rig/run_rig.hpp"
#include "worlds/scratch.hpp"

namespace corvane::cli {
namespace {

/// The rig wakes its nodes often at the first and seldom at the second, which a slow machine may need.
constexpr std::array<Duration, 2> kTrialLatencies{45ms, 500ms};

/// A night holds worse stalls than a trial does.
constexpr int kSlack = 2;

/// The worst that the promises allow: after the cold start, only blue carries media, and it is 2 ms late.
constexpr const char* kTrial = R"(
duration = "{}ms"
event = [
  {{ at = "6s", do = "delay", role = "sender", network = "blue", direction = "up", traffic = "media", by = "2ms" }},
  {{ at = "6.5s", do = "cut", role = "sender", network = "red", direction = "up", traffic = "media" }},
])";

Result<checker::Report> try_show(const PlantArguments& plant, Duration length) {
  const Result<show::Show> show = plant.load_show();
  if (!show) return tl::unexpected(show.error());
  const Result<show::Scenario> scenario = show::parse_scenario(fmt::format(kTrial, length / 1ms), *show, "trial");
  if (!scenario) return tl::unexpected(scenario.error());

  const evidence::Scratch folder;
  worlds::RunOptions options{.out = folder.path(), .seed = plant.seed};
  rig::Settings settings = plant.rig;
  const auto room = ControlRoom::open(plant, *show, options, settings);
  if (!room) return tl::unexpected(room.error());
  ProgressLine line(*show, length);
  options.on_progress = [&line](const worlds::Progress& progress) { return line.update(progress); };
  return worlds::run_rig(*show, *scenario, options, settings).and_then([&](const worlds::RunOutcome& outcome) {
    return outcome.duration < length ? fail("the trial was stopped early, so it shows nothing")
                                     : checker::check({folder.path()});
  });
}

void recommend(const checker::Report& report, bool as_json) {
  const checker::Percentiles& needed = *report.media.latency_needed;
  const evidence::Measurements& measured = *report.manifest.measured;
  const double stall_ms = milliseconds(measured.host_stall.value_or(0ns));
  const auto latency = std::chrono::ceil<std::chrono::milliseconds>(kSlack * needed.max);
  if (as_json) {
    const nlohmann::ordered_json figures{{"recommended_latency_ms", latency.count()},
                                         {"latency_needed_ms",
                                          {{"p50", milliseconds(needed.p50)},
                                           {"p99_99", milliseconds(needed.p99_99)},
                                           {"max", milliseconds(needed.max)}}},
                                         {"host_stall_ms", stall_ms},
                                         {"cores", measured.cores.value_or(0)},
                                         {"duration_s", seconds(measured.duration)}};
    return fmt::print("{}\n", figures.dump(2));
  }
  fmt::print("{} ran here for {:.0f} s on {:.1f} cores, with red's media cut and blue's 2 ms late.\n",
             report.manifest.show.name, seconds(measured.duration), measured.cores.value_or(0));
  fmt::print("  Half of its packets were ready in {:.1f} ms, 99.99% in {:.1f} ms, and the slowest in {:.1f} ms.\n",
             milliseconds(needed.p50), milliseconds(needed.p99_99), milliseconds(needed.max));
  fmt::print("  The host took a core away for up to {:.1f} ms.\n", stall_ms);
  fmt::print("Recommended: latency = \"{}ms\", twice the slowest. A longer trial (--for) catches rarer stalls.\n",
             latency.count());
}

}  // namespace

Result<Exit> measure_machine(PlantArguments plant, Duration length, bool as_json) {
  for (const Duration latency : kTrialLatencies) {
    plant.reading.latency = latency;
    const Result<checker::Report> report = try_show(plant, length);
    if (!report) return tl::unexpected(report.error());
    if (!report->media.latency_needed) return fail("{} played no audio, so there is nothing to measure", plant.show);
    if (report->verdict(checker::Promise::play) == checker::Verdict::held) {
      recommend(*report, as_json);
      return Exit::ok;
    }
    fmt::print(stderr, "corvane: at {} ms, {} packets were late or lost\n", latency / 1ms,
               report->media.avoidable_gaps);
  }
  fmt::print(stderr, "corvane: this machine cannot carry the show. Quieten it, or spread the show with --machines\n");
  return Exit::failed;
}

}  // namespace corvane::cli

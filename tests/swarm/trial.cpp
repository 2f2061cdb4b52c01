#include "swarm/trial.hpp"

#include <fstream>

#include "checker/check.hpp"
#include "scenario/load.hpp"
#include "sim/simulate.hpp"
#include "swarm/backups.hpp"
#include "swarm/crew.hpp"
#include "swarm/feeds.hpp"
#include "swarm/plant.hpp"
#include "swarm/schedule.hpp"
#include "swarm/settings.hpp"
#include "swarm/show_changes.hpp"
#include "swarm/voter_trouble.hpp"

namespace corvane::swarm {
namespace {

std::filesystem::path saved(const std::filesystem::path& file, const std::string& text) {
  std::ofstream(file) << text;
  return file;
}

std::string more_settings(const Draws& draws, const Random& random, const std::filesystem::path& folder) {
  return (draws.wide ? more_outputs(Dice(random.fork(1))) : "") +
         (draws.wavs ? more_from_a_file(folder, Dice(random.fork(2))) : "") +
         (draws.card_inputs ? more_from_a_card(Dice(random.fork(3))) : "");
}

Result<checker::Report> play(const show::Show& show, const Schedule& schedule, std::uint64_t seed, Draws draws,
                             const std::filesystem::path& folder) {
  const std::string night = fmt::format("duration = {}\n{}{}", quoted(schedule.length),
                                        draws.two_stores ? "separate_stores = true\n" : "", schedule.text);
  std::vector<std::string> unanswered;
  return show::load_scenario(saved(folder / "scenario.toml", night), show)
      .and_then([&](const show::Scenario& scenario) {
        return worlds::simulate(
            scenario.hardware.value_or(show), scenario,
            {.out = folder,
             .seed = seed,
             .threads = 1,
             .late_copies_until = draws.copies ? schedule.healed : 0s,
             .mutes_ahead_until = draws.mutes_ahead ? schedule.healed : 0s,
             .has_second_sender = draws.second_sender,
             .box_rounds = {schedule.healed + 5s, schedule.healed + 7s, schedule.healed + 9s, schedule.healed + 11s}},
            &unanswered);
      })
      .and_then([&](const worlds::RunOutcome&) { return checker::check({folder}); })
      .map([&](checker::Report report) {
        // The evidence has no record of a request that was always `unavailable`.
        for (const std::string& each : unanswered)
          report[checker::Promise::ack].add({TrueTime{} + schedule.healed, "all was healed, but",
                                             "a request was still pending: " + each, false, true});
        return report;
      });
}

}  // namespace

Result<checker::Report> run_trial(std::uint64_t seed, Draws draws, const std::filesystem::path& folder) {
  const Random random(seed);
  const Temper temper = draws.temper;
  Dice quorum(random.fork(20), temper);
  const show::Voters voters = !draws.all_devices_vote && quorum.chance(0.6) ? show::Voters::few : show::Voters::devices;
  const std::optional<Dice> partial =
      !draws.all_devices_vote && quorum.chance(0.2) ? std::optional(quorum) : std::nullopt;
  const std::optional<Dice> clocks =
      draws.all_devices_vote ? std::nullopt : std::optional(Dice(random.fork(30), temper));
  const double referenced = clocks && random.fork(31).chance(0.3) ? 0.8 : 0;
  const bool has_crew =
      random.fork(3).chance(0.5) || draws.outputs || draws.two_stores || draws.wide || draws.many_scenes;
  std::optional<Meeting> meeting = draws.meeting;
  if (!meeting && !draws.all_devices_vote) meeting = draw_meeting(Dice(random.fork(40)));
  const std::string plant = std::string(draws.stock_election ? "election = \"stock\"\n" : "") +
                            random_plant(Dice(random.fork(1), temper), voters, referenced, draws.own_latencies) +
                            (has_crew ? more_to_patch(Dice(random.fork(4)), draws.two_stores) : "") +
                            (meeting ? more_to_align(Dice(random.fork(41))) : "") +
                            (draws.backups ? more_to_back_up(Dice(random.fork(110))) : "") +
                            (draws.feeds ? more_to_take_in(Dice(random.fork(690)), draws.second_sender) : "") +
                            more_settings(draws, random.fork(700), folder);
  const auto show = show::load_show(saved(folder / "show.toml", plant));
  if (!show) return tl::unexpected(show.error());
  Schedule schedule = random_schedule(*show, Dice(random.fork(2), temper), partial, clocks, draws.unseen_delays);
  // A crew that accepted a cable with a delay one way would excuse the night.
  if (draws.asymmetry && schedule.text.find("accept-cable") == std::string::npos)
    schedule.text += random_asymmetries(*show, schedule.healed, Dice(random.fork(60), temper));
  if (has_crew) schedule.text += random_crew(1s, schedule.healed, Dice(random.fork(5)));
  Dice keys(random.fork(16));
  for (int changes = draws.keys ? keys.between(1, 2) : 0; changes > 0; --changes) {
    const Duration at = from_seconds(keys.uniform() * seconds(schedule.healed));
    schedule.text += fmt::format("\n[[event]]\nat = {}\ndo = \"change-keys\"\n", quoted(at));
  }
  const Stores stores = draws.stores ? Stores::any : partial ? Stores::none : Stores::kept;
  if (draws.edits)
    schedule.text += random_show_changes(
        *show, schedule.healed,
        {stores, draws.names, draws.latency, draws.splits, draws.voters, draws.venues, draws.own_latencies}, folder,
        Dice(random.fork(15)));
  if (draws.voters) schedule.text += random_voter_trouble(*show, schedule.healed, folder, Dice(random.fork(80)));
  if (draws.sick_leaders) schedule.text += random_sick_leaders(*show, schedule.healed, Dice(random.fork(81)));
  // Parts that restart apart may each found a time, and a sick leader may have set clocks some milliseconds out.
  if (draws.voters || draws.sick_leaders) schedule.length += 25s;
  // A split at the very start keeps the show from being founded, as a partial start does.
  const bool all_start =
      !partial && schedule.text.find(fmt::format("at = {}\ndo = \"cut\"", quoted(1ms))) == std::string::npos;
  if (draws.stores && !draws.two_stores)
    schedule.text += random_wrong_controllers(*show, schedule.healed, all_start, folder, Dice(random.fork(17)));
  if (draws.two_stores) schedule.text += random_commands_to_lead(schedule.healed, Dice(random.fork(19)));
  if (draws.forks) schedule.text += random_forks(*show, schedule.healed, folder, Dice(random.fork(18)));
  if (draws.stores || (draws.edits && draws.two_stores)) schedule.text += ending_of_forks(schedule.healed);
  if (has_crew && draws.outputs) schedule.text += random_output_settings(schedule.healed, Dice(random.fork(452)));
  if (has_crew && draws.ranges) schedule.text += random_ranges(schedule.healed, Dice(random.fork(52)));
  if (draws.backups) schedule.text += random_backup_events(schedule.healed, has_crew, Dice(random.fork(111)));
  if (draws.feeds) schedule.text += random_feed_faults(schedule.healed, Dice(random.fork(691)));
  if (draws.wide) schedule.text += random_wide_edits(schedule.healed, Dice(random.fork(701)));
  if (draws.many_scenes) schedule.text += random_scenes(schedule.healed, Dice(random.fork(702)));
  if (has_crew && draws.restores) schedule.text += random_restores(schedule.healed, Dice(random.fork(450)));
  if (has_crew && draws.armed) schedule.text += random_armed_changes(schedule.healed, Dice(random.fork(50)));
  if (has_crew && draws.copies) schedule.text += random_armed_edits(schedule.healed, Dice(random.fork(51)));
  // Parts that start apart may each found a time, and need as long to slew as after a blackout.
  if (partial && !meeting && voters == show::Voters::devices) schedule.length += 25s;
  if (meeting) schedule = with_meeting(*show, schedule, *meeting, Dice(random.fork(42), temper));
  if (meeting && has_crew) schedule.text += random_crew(schedule.met - 4s, schedule.met + 2s, Dice(random.fork(43)));
  return play(*show, schedule, seed, draws, folder);
}

bool passed(const checker::Report& report) {
  const bool few_voters = std::ranges::any_of(report.manifest.show.nodes, [](const show::Node& node) {
    return node.role == show::Role::grandmaster && node.votes();
  });
  const bool settled = few_voters ? report.clocks.all_locked_or_slewing_at_end : report.clocks.all_locked_at_end;
  return !report.any_broken() && settled && report.routes.pending == 0;
}

std::optional<WrongAnswer> wrong_answer(const checker::Report& report) {
  if (!report.evidence.first.empty()) return WrongAnswer{"evidence", report.evidence.first.front()};
  for (const checker::Promise promise : checker::kPromises) {
    const checker::Finding& finding = report[promise];
    if (finding.first_wrong) return WrongAnswer{name(promise), *finding.first_wrong};
    // A report that is overdue has left its gap unreported, and an echo is heard whether or not it is marked.
    const bool is_never_late = promise == checker::Promise::gaps || promise == checker::Promise::align;
    if (is_never_late && !finding.first.empty()) return WrongAnswer{name(promise), finding.first.front()};
  }
  return std::nullopt;
}

}  // namespace corvane::swarm

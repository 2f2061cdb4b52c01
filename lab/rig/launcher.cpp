#include "rig/launcher.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace corvane::rig {
namespace {

constexpr Duration kRound = 10ms;
constexpr Duration kBetweenProgress = 250ms;

/// In lockstep, so that no ring of evidence overflows, and the conductor knows who leads.
constexpr Duration kOldestUncopiedEvidence = 100ms;

/// A host's stalls make a few turns late. This many means that the cores cannot keep up.
constexpr double kOverloadedShare = 0.05;

/// In less, one freeze or one pause of the host would pass for a habit.
constexpr double kShortestRunToJudgeS = 10;

std::vector<std::string> overload_warnings(const show::Show& show, const ProcessPlant& plant) {
  const auto late_share = [&](NodeId node) {
    const Vitals& vitals = plant.channel(node).vitals();
    return static_cast<double>(vitals.late_turns) / static_cast<double>(vitals.turns + 1);
  };
  const auto worst = std::ranges::max_element(plant.nodes(), {}, late_share);
  std::vector<std::string> warnings;
  if (worst != plant.nodes().end() && late_share(*worst) > kOverloadedShare) {
    warnings.push_back(fmt::format("overloaded: {} was over 5 ms late for {:.0f}% of its turns",
                                   show.nodes[*worst].name, 100 * late_share(*worst)));
  }
  const auto lenient = [&](NodeId node) { return plant.channel(node).vitals().lenient.load(); };
  const auto laxest = std::ranges::max_element(plant.nodes(), {}, lenient);
  const double run_s = std::max(seconds(plant.clock().now() - TrueTime{}), kShortestRunToJudgeS);
  if (laxest != plant.nodes().end() && seconds(lenient(*laxest)) > kOverloadedShare * run_s) {
    warnings.push_back(fmt::format("{} was so often late that its buffers went untested for {:.0f}% of the run",
                                   show.nodes[*laxest].name, 100 * seconds(lenient(*laxest)) / run_s));
  }
  if (plant.datagrams_lost() > 0) {
    warnings.push_back(fmt::format("overloaded: {} datagrams or frames found their cable full, most on the way to {}",
                                   plant.datagrams_lost(), plant.most_overrun()));
  }
  return warnings;
}

}  // namespace

Launcher::Launcher(const show::Show& show, const show::Scenario& scenario, const worlds::RunOptions& options,
                   ProcessPlant& plant, worlds::Recorder* recorder, worlds::Intercom* intercom, fleet::Fleet* fleet,
                   std::span<const os::Core> cores)
    : show_(show),
      scenario_(scenario),
      options_(options),
      plant_(plant),
      recorder_(recorder),
      fleet_(fleet),
      clock_(plant.clock()),
      board_(show.nodes.size()),
      evidence_writers_(show, options, plant, recorder, board_, fleet != nullptr),
      stalls_(plant.lockstep() ? cores.first(0) : cores, clock_),
      memory_(plant.nodes().size() + 1),
      evidence_(recorder != nullptr ? recorder->conductor() : unrecorded_),
      share_(fleet ? std::make_unique<fleet::Share>(show, fleet->slot(), plant, evidence_, intercom) : nullptr),
      conductor_(share_ ? worlds::Conductor(show, scenario, options.seed, *share_, *share_, share_.get())
                        : worlds::Conductor(show, scenario, options.seed, plant, evidence_, intercom)),
      requests_({show, plant, conductor_, board_, [this] { return measure(clock_.now()); },
                 std::bind_front(&Launcher::inject, this)}) {
  if (plant.lockstep()) stepper_.emplace(plant, lockstep_step(show));
  if (fleet) deputy_.emplace(show, scenario, fleet->slot(), fleet->gateway(), *share_, conductor_);
}

Result<evidence::Measurements> Launcher::run(bool rehearsal) {
  if (const Result<> opened = requests_.listen(rehearsal); !opened) return tl::unexpected(opened.error());

  if (!stepper_) os::set_priority(os::Priority::conductor);
  conduct();
  core_balancer_.reset();
  requests_.close();
  const TrueTime ended = clock_.now();
  evidence::Measurements measured = measure(ended);
  conductor_.finish(ended);
  plant_.finish();
  dispatchers_.reset();
  os::set_priority(os::Priority::ordinary);

  evidence_writers_.finish();
  if (!stepper_) measured.cores = seconds(cpu_time_used()) / seconds(measured.duration);
  measured.failures = plant_.failures();
  std::ranges::copy(evidence_writers_.failures(), std::back_inserter(measured.failures));
  return measured;
}

void Launcher::conduct() {
  if (deputy_) deputy_->join(clock_, fleet_->joined());
  advance();
  const TrueTime end = TrueTime{} + scenario_.duration;
  for (TrueTime now = clock_.now(); now < end && show_progress(now); now = clock_.now()) {
    for (const auto& [node, status] : board_.take_clock_news()) conductor_.observe(node, status);
    requests_.answer_waiting();
    const TrueTime due = advance();
    plant_.tend();
    if (due - now > MemoryGauge::kTimeToRead) weigh_next_process();
    wait_until(std::min({due, end, next_tick(now, kRound)}));
  }
}

void Launcher::wait_until(TrueTime time) {
  if (!stepper_) return clock_.sleep_until(time);
  stepper_->run_until(time);
  evidence_writers_.await_copied(time - kOldestUncopiedEvidence);
}

TrueTime Launcher::advance() {
  if (!deputy_) return conductor_.advance(clock_.now());
  const TrueTime due = deputy_->advance(clock_.now());
  if (recorder_) recorder_->seal_conductor();
  return due;
}

bool Launcher::show_progress(TrueTime now) {
  if (!options_.on_progress || now < next_progress_) return true;
  next_progress_ = now + kBetweenProgress;
  return options_.on_progress(conductor_.progress(now));
}

void Launcher::weigh_next_process() {
  if (const std::optional<std::size_t> slot = memory_.next_slot(clock_.now() - TrueTime{}))
    memory_.read(*slot, *slot < plant_.nodes().size() ? plant_.process_of(plant_.nodes()[*slot]) : getpid());
}

Result<PlantRequests::Injected> Launcher::inject(const std::vector<std::string>& words, const show::Event& event) {
  const TrueTime now = clock_.now();
  return deputy_ ? deputy_->call(words, event, now, options_.seed) : std::pair(now, conductor_.inject(event, now));
}

evidence::Measurements Launcher::measure(TrueTime ended) const {
  evidence::Measurements measured{.duration = ended - TrueTime{},
                                  .processes = static_cast<std::uint32_t>(plant_.nodes().size()),
                                  .memory_mib = memory_.peak_mib()};
  if (!stepper_) measured.host_stall = stalls_.worst();
  if (!stepper_) measured.host_withheld = stalls_.withheld();
  measured.datagrams_lost = plant_.datagrams_lost();
  measured.failures = plant_.failures();
  measured.warnings = overload_warnings(show_, plant_);
  return measured;
}

}  // namespace corvane::rig

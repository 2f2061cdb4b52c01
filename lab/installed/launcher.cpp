#include "installed/launcher.hpp"

#include <unistd.h>

#include "installed/collector.hpp"
#include "installed/host_threads.hpp"
#include "installed/profiler.hpp"
#include "installed/shared_doubt.hpp"
#include "installed/switch_mover.hpp"
#include "rig/plant_requests.hpp"
#include "rig/stall_watch.hpp"
#include "rig/usage.hpp"
#include "show/latency.hpp"

namespace corvane::installed {
namespace {

constexpr Duration kRound = 10ms;
constexpr Duration kBetweenProgress = 250ms;

/// To wake every core each millisecond takes over one of them. A stall is understated by up to this.
Duration watch_interval(const show::Show& show) {
  return std::clamp<Duration>(std::chrono::floor<std::chrono::milliseconds>(show::latencies(show).shortest / 5), 1ms,
                              4ms);
}

class Launcher {
 public:
  Launcher(NativePlant& plant, worlds::Recorder* recorder, Profiler* profiler)
      : plant_(plant),
        profiler_(profiler),
        parts_(plant.parts()),
        clock_(plant.clock()),
        board_(parts_.show.nodes.size()),
        collector_(plant, recorder, board_),
        faults_(plant, recorder ? recorder->conductor() : unrecorded_),
        conductor_(parts_.show, parts_.scenario, parts_.options.seed, plant, faults_, parts_.crew.intercom),
        memory_(parts_.show.nodes.size() + 1),
        stalls_(parts_.cores.all, rig::RigClock(rig::host_now()), watch_interval(parts_.show)),
        requests_({parts_.show, plant, conductor_, board_, [this] { return measure(clock_.now()); },
                   [this](const auto& /*words*/, const show::Event& event) { return inject(event); }}) {}

  Result<worlds::RunOutcome> run() {
    if (const Result<> opened = requests_.listen(parts_.crew.rehearsal); !opened) return tl::unexpected(opened.error());
    os::set_priority(os::Priority::conductor);
    while (clock_.now() < TrueTime{}) std::this_thread::sleep_for(TrueTime{} - clock_.now());
    const Duration own_time_before = rig::cpu_time_of(getpid());
    conduct();
    requests_.close();
    const TrueTime ended = clock_.now();
    const Duration stall = stalls_.worst();
    if (profiler_ != nullptr) profiler_->stop();
    conductor_.finish(ended);
    plant_.finish();
    os::set_priority(os::Priority::ordinary);
    const std::vector<std::string> losses = collector_.finish();

    worlds::RunOutcome measured = measure(ended);
    measured.began_unix = std::chrono::system_clock::now().time_since_epoch() - (clock_.now() - TrueTime{});
    measured.host_stall = stall;
    measured.cores = seconds(rig::cpu_time_used() - own_time_before) / seconds(measured.duration);
    measured.launcher_cores = seconds(rig::cpu_time_of(getpid()) - own_time_before) / seconds(measured.duration);
    std::ranges::copy(losses, std::back_inserter(measured.failures));
    std::uint64_t went_round = 0;
    for (NodeId node = 0; node < parts_.show.nodes.size(); ++node)
      went_round += plant_.channel(node).header().went_round;
    if (went_round > 0)
      measured.warnings.push_back(
          fmt::format("{} frames went round a queue, because the host held a switch up", went_round));
    return measured;
  }

 private:
  struct Unrecorded final : evidence::Sink {
    void write(const evidence::Record& /*record*/) override {}
  };

  void conduct() {
    const SwitchMover mover(plant_);
    const HostThreads host_threads(plant_);
    const TrueTime end = TrueTime{} + parts_.scenario.duration;
    for (TrueTime now = clock_.now(); now < end && show_progress(now); now = clock_.now()) {
      for (const auto& [node, status] : board_.take_clock_news()) {
        conductor_.observe(node, status);
        if (profiler_ != nullptr) profiler_->note(node, status);
      }
      requests_.answer_waiting();
      const TrueTime due = conductor_.advance(clock_.now());
      plant_.settle(now);
      weigh_next_process();
      std::this_thread::sleep_for(std::min({due, end, now + kRound}) - clock_.now());
    }
  }

  bool show_progress(TrueTime now) {
    if (!parts_.options.on_progress || now < progress_due_) return true;
    progress_due_ = now + kBetweenProgress;
    return parts_.options.on_progress(conductor_.progress(now));
  }

  void weigh_next_process() {
    if (const std::optional<std::size_t> slot = memory_.next_slot(clock_.now() - TrueTime{}))
      memory_.read(*slot, *slot < parts_.show.nodes.size() ? plant_.child_of(static_cast<NodeId>(*slot)) : getpid());
  }

  Result<rig::PlantRequests::Injected> inject(const show::Event& event) {
    return plant_.check(event).map([&] {
      const TrueTime now = clock_.now();
      return std::pair(now, conductor_.inject(event, now));
    });
  }

  worlds::RunOutcome measure(TrueTime ended) const {
    worlds::RunOutcome measured{.duration = ended - TrueTime{},
                                .memory_mib = memory_.peak_mib(),
                                .host_stall = stalls_.worst(),
                                .host_withheld = stalls_.withheld()};
    plant_.measure(measured);
    return measured;
  }

  NativePlant& plant_;
  Profiler* profiler_;
  const NativePlant::Parts& parts_;
  RunClock clock_;
  rig::LatestStatus board_;
  Collector collector_;
  Unrecorded unrecorded_;
  SharedDoubt faults_;
  worlds::Conductor conductor_;
  rig::MemoryGauge memory_;
  rig::StallWatch stalls_;
  rig::PlantRequests requests_;
  TrueTime progress_due_;
};

}  // namespace

Result<worlds::RunOutcome> play(NativePlant& plant, worlds::Recorder* recorder) {
  const Result<std::unique_ptr<Profiler>> profiler = plant.parts().crew.profile ? Profiler::start(plant) : nullptr;
  if (!profiler) return tl::unexpected(profiler.error());
  const std::vector<os::Core> cores = os::allowed_cores();
  os::keep_to(plant.parts().cores.launcher);
  Result<worlds::RunOutcome> measured = Launcher(plant, recorder, profiler->get()).run();
  os::keep_to(cores);
  if (!measured || !*profiler) return measured;
  return (*profiler)->write(plant.parts().options.out / "profile.json").map([&] { return *measured; });
}

}  // namespace corvane::installed

#include "worlds/rig/launcher.hpp"

#include "show/load.hpp"
#include "worlds/rig/control_socket.hpp"
#include "worlds/rig/plant_status.hpp"

namespace corvane::rig {
namespace {

constexpr Duration kRound = 10ms;
constexpr Duration kBetweenProgress = 250ms;

/// Reading a process's memory is slow, so it is put off when the scenario is about to need this thread.
constexpr Duration kTimeToWeigh = 100ms;
constexpr Duration kBetweenWeighings = 5s;

/// A host's stalls make a few turns late. This many means that the cores cannot keep up.
constexpr double kOverloadedShare = 0.05;

std::vector<std::string> overload_warnings(const show::Show& show, const ProcessPlant& plant) {
  const auto late_share = [&](NodeId node) {
    const Vitals& vitals = plant.umbilical(node).vitals();
    return static_cast<double>(vitals.late_turns) / static_cast<double>(vitals.turns + 1);
  };
  NodeId worst = 0;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (late_share(node) > late_share(worst)) worst = node;
  }
  std::vector<std::string> warnings;
  if (late_share(worst) > kOverloadedShare) {
    warnings.push_back(fmt::format("overloaded: {} was over 5 ms late for {:.0f}% of its turns", show.nodes[worst].name,
                                   100 * late_share(worst)));
  }
  if (plant.datagrams_lost() > 0) {
    warnings.push_back(
        fmt::format("overloaded: {} datagrams or frames found their cable full", plant.datagrams_lost()));
  }
  return warnings;
}

}  // namespace

Launcher::Launcher(const show::Show& show, const show::Scenario& scenario, const worlds::RunOptions& options,
                   ProcessPlant& plant, worlds::Recorder* recorder, worlds::Intercom* intercom,
                   std::span<const Core> cores)
    : show_(show),
      scenario_(scenario),
      options_(options),
      plant_(plant),
      clock_(plant.clock()),
      board_(show.nodes.size()),
      scribes_(show, options, plant, recorder, board_),
      stalls_(cores, clock_),
      memory_(show.nodes.size() + 1),
      conductor_(show, scenario, options.seed, plant, recorder != nullptr ? recorder->conductor() : unrecorded_,
                 intercom) {}

Result<evidence::Measurements> Launcher::run(bool rehearsal) {
  const auto control = ControlSocket::open({getpid(), rehearsal, show_.name}, [this](const std::string& request) {
    return errands_.await([&] { return answer(request); });
  });
  if (!control) return tl::unexpected(control.error());

  set_priority(Priority::conductor);
  conduct();
  errands_.close();
  const TrueTime ended = clock_.now();
  evidence::Measurements measured = measure(ended);
  conductor_.finish(ended);
  plant_.finish();
  set_priority(Priority::ordinary);

  scribes_.finish();
  measured.cores = seconds(cpu_time_used()) / seconds(measured.duration);
  measured.failures = plant_.failures();
  std::ranges::copy(scribes_.failures(), std::back_inserter(measured.failures));
  return measured;
}

void Launcher::conduct() {
  conductor_.advance(clock_.now());
  const TrueTime end = TrueTime{} + scenario_.duration;
  for (TrueTime now = clock_.now(); now < end && show_progress(now); now = clock_.now()) {
    for (const auto& [node, status] : board_.take_clock_news()) conductor_.observe(node, status);
    errands_.run_waiting();
    const TrueTime due = conductor_.advance(clock_.now());
    plant_.tend();
    if (due - now > kTimeToWeigh) weigh_next_process();
    clock_.sleep_until(std::min({due, end, next_tick(now, kRound)}));
  }
}

bool Launcher::show_progress(TrueTime now) {
  if (!options_.on_progress || now < next_progress_) return true;
  next_progress_ = now + kBetweenProgress;
  return options_.on_progress(conductor_.progress(now));
}

void Launcher::weigh_next_process() {
  const std::size_t processes = show_.nodes.size() + 1;
  if (clock_.now() < TrueTime{} + kBetweenWeighings * (weighed_ / processes)) return;
  const auto slot = static_cast<NodeId>(weighed_++ % processes);
  memory_.read(slot, slot < show_.nodes.size() ? plant_.process_of(slot) : getpid());
}

std::string Launcher::answer(const std::string& request) {
  const auto words = Json::parse(request, nullptr, false);
  Json reply{{"error", "the plant did not understand the request"}};
  if (words == Json::array({"status"})) {
    reply = plant_status(show_, conductor_, plant_, board_, measure(clock_.now()));
  } else if (words == Json::array({"controllers"})) {
    reply = {{"controllers", controllers_json(show_, plant_.controllers())}};
  } else if (words.is_array() && words.size() > 1 && words[0] == "fault" &&
             std::ranges::all_of(words, &Json::is_string)) {
    const Result<show::Event> event =
        show::parse_event(std::vector<std::string>(words.begin() + 1, words.end()), show_);
    const TrueTime now = clock_.now();
    reply = event ? Json{{"event", event->note},
                         {"at_s", seconds(now - TrueTime{})},
                         {"targets", conductor_.inject(*event, now)}}
                  : Json{{"error", event.error().message}};
  }
  return reply.dump(-1, ' ', false, Json::error_handler_t::replace);
}

evidence::Measurements Launcher::measure(TrueTime ended) const {
  evidence::Measurements measured{.duration = ended - TrueTime{},
                                  .processes = static_cast<std::uint32_t>(show_.nodes.size()),
                                  .memory_mib = memory_.peak_mib(),
                                  .host_stall = stalls_.worst()};
  measured.datagrams_lost = plant_.datagrams_lost();
  measured.failures = plant_.failures();
  measured.warnings = overload_warnings(show_, plant_);
  return measured;
}

}  // namespace corvane::rig

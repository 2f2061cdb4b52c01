#include "rig/launcher.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "os/control_socket.hpp"
#include "rig/plant_status.hpp"
#include "scenario/load.hpp"
#include "show/tree.hpp"

namespace corvane::rig {
namespace {

constexpr Duration kRound = 10ms;
constexpr Duration kBetweenProgress = 250ms;

/// In lockstep, so that no ring of evidence overflows, and the conductor knows who leads.
constexpr Duration kOldestUncopiedEvidence = 100ms;

/// Reading a process's memory is slow, so it is put off when the scenario is about to need this thread.
constexpr Duration kTimeToWeigh = 100ms;

/// A round of a big plant takes a second of processor time, and memory is level once every node has booted.
/// A process cannot grow its heap while it is weighed, so the first round waits until the routes have started.
Duration start_of_weighing(std::int64_t round, std::int64_t processes) {
  return processes * 4ms + round * std::min<Duration>(round * 5s, 20s);
}

/// A host's stalls make a few turns late. This many means that the cores cannot keep up.
constexpr double kOverloadedShare = 0.05;

/// In less, one freeze or one pause of the host would pass for a habit.
constexpr double kShortestRunToJudgeS = 10;

/// `boxes` has a name for each, with commas between. The rig knows a box only by the name that it was started with, so
/// a name that an apply may have changed is followed by a space and the node's uid. A spare is found on
/// whichever cables it has. Empty if a box is missing because another's spare has its cables.
std::vector<std::string> names_of_boxes(const show::Show& hardware, const ProcessPlant& plant,
                                        const worlds::Conductor& conductor, const std::string& boxes) {
  std::map<NodeId, control::Holder> spares;
  for (const NodeId node : plant.nodes()) {
    if (const control::Holder spare = plant.umbilical(node).vitals().spare) spares[node] = spare;
  }
  std::vector<std::string> names;
  std::istringstream list(boxes);
  for (std::string box; std::getline(list, box, ',');) {
    std::istringstream words(box);
    std::string name;
    Uid uid = 0;
    const bool has_uid = static_cast<bool>(words >> name >> uid);
    std::optional<NodeId> cables;
    for (const auto& [node, spare] : spares) {
      if (spare == control::holder_of(name) && (!cables || conductor.has_power(node))) cables = node;
    }
    const auto own = std::ranges::find(hardware.nodes, uid, &show::Node::uid);
    if (!cables && has_uid && own != hardware.nodes.end()) {
      cables = static_cast<NodeId>(own - hardware.nodes.begin());
      if (spares.contains(*cables)) return {};
    }
    names.push_back(cables ? hardware.nodes[*cables].name : name);
  }
  return names;
}

std::string target_of_order(const std::vector<std::string>& names) {
  return names.size() == 1 ? "node=" + names.front() : fmt::format("node={{{}}}", fmt::join(names, ","));
}

/// An order for many clocks goes to every switch besides, and does not wait for those.
bool can_take_order(const show::Show& hardware, const worlds::Conductor& conductor,
                    const std::vector<std::string>& names) {
  return std::ranges::all_of(names, [&](const std::string& name) {
    const std::optional<NodeId> node = show::find_node(hardware, name);
    if (!node || (names.size() > 1 && hardware.nodes[*node].role == show::Role::network_switch)) return true;
    return conductor.has_power(*node) && !conductor.is_frozen(*node);
  });
}

std::vector<std::string> overload_warnings(const show::Show& show, const ProcessPlant& plant) {
  const auto late_share = [&](NodeId node) {
    const Vitals& vitals = plant.umbilical(node).vitals();
    return static_cast<double>(vitals.late_turns) / static_cast<double>(vitals.turns + 1);
  };
  const auto worst = std::ranges::max_element(plant.nodes(), {}, late_share);
  std::vector<std::string> warnings;
  if (worst != plant.nodes().end() && late_share(*worst) > kOverloadedShare) {
    warnings.push_back(fmt::format("overloaded: {} was over 5 ms late for {:.0f}% of its turns",
                                   show.nodes[*worst].name, 100 * late_share(*worst)));
  }
  const auto lenient = [&](NodeId node) { return plant.umbilical(node).vitals().lenient.load(); };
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
      memory_(show.nodes.size() + 1),
      evidence_(recorder != nullptr ? recorder->conductor() : unrecorded_),
      share_(fleet ? std::make_unique<fleet::Share>(show, fleet->berth(), plant, evidence_, intercom) : nullptr),
      conductor_(share_ ? worlds::Conductor(show, scenario, options.seed, *share_, *share_, share_.get())
                        : worlds::Conductor(show, scenario, options.seed, plant, evidence_, intercom)) {
  if (plant.lockstep()) stepper_.emplace(plant, lockstep_step(show));
  if (fleet) deputy_.emplace(show, scenario, fleet->berth(), fleet->gateway(), *share_, conductor_);
}

Result<evidence::Measurements> Launcher::run(bool rehearsal) {
  const auto control = os::ControlSocket::open({getpid(), rehearsal, show_.name}, [this](const std::string& request) {
    return errands_.await([&] { return answer(request); });
  });
  if (!control) return tl::unexpected(control.error());

  if (!stepper_) os::set_priority(os::Priority::conductor);
  conduct();
  core_balancer_.reset();
  errands_.close();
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
    errands_.run_waiting();
    const TrueTime due = advance();
    plant_.tend();
    if (due - now > kTimeToWeigh) weigh_next_process();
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
  const std::size_t processes = plant_.nodes().size() + 1;
  if (clock_.now() < TrueTime{} + start_of_weighing(static_cast<std::int64_t>(weighed_ / processes),
                                                    static_cast<std::int64_t>(processes)))
    return;
  const auto slot = static_cast<NodeId>(weighed_++ % processes);
  memory_.read(slot, slot < plant_.nodes().size() ? plant_.process_of(plant_.nodes()[slot]) : getpid());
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
    reply = inject({words.begin() + 1, words.end()});
  } else if (words.is_array() && words.size() > 3 && words[0] == "order" &&
             std::ranges::all_of(words, &Json::is_string)) {
    const auto id = words[1].get<std::string>();
    std::vector<std::string> event(words.begin() + 3, words.end());
    const std::vector<std::string> names = names_of_boxes(show_, plant_, conductor_, words[2].get<std::string>());
    event.push_back(target_of_order(names));
    const bool is_due = !names.empty() && !orders_.contains(id) && can_take_order(show_, conductor_, names);
    reply = is_due ? inject(event) : Json{{"targets", orders_.count(id)}};
    if (reply.contains("targets") && reply["targets"] != 0) orders_.insert(id);
  }
  return reply.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Json Launcher::inject(const std::vector<std::string>& words) {
  const Result<show::Event> event = show::parse_event(words, show_);
  if (!event) return {{"error", event.error().message}};
  if (const Result<> possible = conductor_.check(*event); !possible) return {{"error", possible.error().message}};
  const TrueTime now = clock_.now();
  const auto [at, targets] =
      deputy_ ? deputy_->call(words, *event, now, options_.seed) : std::pair(now, conductor_.inject(*event, now));
  return {{"event", event->note}, {"at_s", seconds(at - TrueTime{})}, {"targets", targets}};
}

evidence::Measurements Launcher::measure(TrueTime ended) const {
  evidence::Measurements measured{.duration = ended - TrueTime{},
                                  .processes = static_cast<std::uint32_t>(plant_.nodes().size()),
                                  .memory_mib = memory_.peak_mib()};
  if (!stepper_) measured.host_stall = stalls_.worst();
  measured.datagrams_lost = plant_.datagrams_lost();
  measured.failures = plant_.failures();
  measured.warnings = overload_warnings(show_, plant_);
  return measured;
}

}  // namespace corvane::rig

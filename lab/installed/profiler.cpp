#include "installed/profiler.hpp"

#include <fstream>
#include <nlohmann/json.hpp>

#include "installed/switch_groups.hpp"
#include "rig/threads.hpp"

namespace corvane::installed {
namespace {

using nlohmann::json;

constexpr Duration kRound = 20ms;

/// The threads' accounts are of the show, and not of the boot.
constexpr Duration kColdStart = 4s;
constexpr std::size_t kLooksInARound = 4;

/// Nothing shorter is named, or listed slot by slot.
constexpr Duration kNotable = 1ms;

constexpr std::array kKindNames{"idle",    "switch",  "desk",   "sender",   "receiver",
                                "standby", "control", "writer", "launcher", "other"};

std::string first_line_of(const std::string& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

json notable_slots(const TurnTimes& times) {
  json slots = json::array();
  for (std::size_t slot = 0; slot < kProfileSlots; ++slot) {
    const auto ms = [&](TurnTimes::Measure which) { return milliseconds(times.worst[slot][which] * TurnTimes::kUnit); };
    if (std::ranges::max(times.worst[slot]) * TurnTimes::kUnit >= kNotable)
      slots.push_back({slot, ms(TurnTimes::late), ms(TurnTimes::length), ms(TurnTimes::waited)});
  }
  return slots;
}

}  // namespace

Result<std::unique_ptr<Profiler>> Profiler::start(const NativePlant& plant) {
  std::vector<Core> cores;
  for (const os::Core core : plant.parts().cores.all) {
    Result<CoreTrace> trace = CoreTrace::open(core);
    if (!trace) return fail("--profile: {}", trace.error().message);
    cores.push_back({core, std::move(*trace)});
  }
  return std::unique_ptr<Profiler>(new Profiler(plant, std::move(cores)));
}

Profiler::Profiler(const NativePlant& plant, std::vector<Core> cores)
    : plant_(plant), show_(plant.parts().show), cores_(std::move(cores)) {
  const std::vector<double> frames = frames_per_second(show_);
  for (NodeId id = 0; id < show_.nodes.size(); ++id) {
    const show::Node& node = show_.nodes[id];
    const bool sends = std::ranges::count(show_.streams, id, &show::Stream::sender) > 0;
    const Kind lane = frames[id] >= kFramesOfADesk ? desk : sends ? sender : receiver;
    kinds_.push_back({node.role == show::Role::network_switch ? network_switch : control, lane, standby});
    for (std::size_t thread = 0; thread < native::kMostThreads; ++thread)
      plant.channel(id).turn_times(thread).epoch = plant.clock().epoch;
  }
  thread_ = std::jthread(std::bind_front(&Profiler::run, this));
}

void Profiler::note(NodeId node, const timing::ClockStatus& status) {
  if (status.state == timing::LockState::locked) locked_.try_emplace(node, native::machine_now());
}

void Profiler::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "profiler");
  os::keep_to(plant_.parts().cores.launcher);
  os::set_priority(kLowestRealTime);
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kRound)) {
    find_threads();
    for (Core& core : cores_) core.trace.read([&](const CoreTrace::Slice& slice) { take(core, slice); });
    read_stolen_time();
    for (std::size_t look = 0; look < kLooksInARound && plant_.clock().now() > TrueTime{} + kColdStart; ++look)
      look_at_next_process();
  }
}

void Profiler::find_threads() {
  for (NodeId node = 0; node < kinds_.size(); ++node) {
    if (const int process = plant_.channel(node).header().process) known_processes_[process] = node;
    for (std::size_t thread = 0; thread < native::kMostThreads; ++thread) {
      if (const int id = plant_.channel(node).turn_times(thread).thread)
        known_threads_.try_emplace(id, kinds_[node][thread], node);
    }
  }
}

Profiler::Kind Profiler::kind_of(int process, int thread) const {
  static const int own = getpid();
  if (thread == 0) return idle;
  if (const auto known = known_threads_.find(thread); known != known_threads_.end()) return known->second.first;
  return process == own ? launcher : known_processes_.contains(process) ? writer : other;
}

Profiler::Slot& Profiler::slot_at(Core& core, TrueTime at) const {
  const auto slot = static_cast<std::size_t>(std::max(at - plant_.clock().epoch, 0ns) / kProfileSlot);
  if (slot >= core.slots.size()) core.slots.resize(slot + 1);
  return core.slots[slot];
}

void Profiler::take(Core& core, const CoreTrace::Slice& slice) {
  const Kind kind = kind_of(slice.process, slice.thread);
  const Duration length = slice.until - slice.from;
  Slot& slot = slot_at(core, slice.until);
  slot.ran[kind] += length;
  // The launcher's watcher interrupts everything, and so ends no spell.
  core.busy = kind >= network_switch && kind <= control ? core.busy + length : kind == launcher ? core.busy : 0ns;
  slot.longest_busy = std::max(slot.longest_busy, core.busy);
  if (length <= slot.longest_slice) return;
  slot.longest_slice = length;
  slot.longest_by = kKindNames[kind];
  if (length >= kNotable && kind >= writer)
    slot.longest_by += ":" + first_line_of(fmt::format("/proc/{}/task/{}/comm", slice.process, slice.thread));
}

void Profiler::read_stolen_time() {
  constexpr int kStealColumn = 8;
  std::ifstream stat("/proc/stat");
  const TrueTime now = native::machine_now();
  for (std::string name; stat >> name && name.starts_with("cpu"); stat.ignore(INT_MAX, '\n')) {
    const auto core =
        std::ranges::find_if(cores_, [&](const Core& it) { return name == fmt::format("cpu{}", it.number); });
    if (core == cores_.end()) continue;
    std::int64_t ticks = 0;
    for (int column = 0; column < kStealColumn; ++column) stat >> ticks;
    const Duration before = std::exchange(core->stolen, ticks * (Duration{1s} / sysconf(_SC_CLK_TCK)));
    if (before > 0ns) slot_at(*core, now).stolen += core->stolen - before;
  }
}

void Profiler::look_at_next_process() {
  const NodeId node = looks_++ % kinds_.size();
  const int process = plant_.channel(node).header().process;
  for (const int thread : process != 0 ? rig::threads_of(process) : std::vector<int>{}) {
    const std::string folder = fmt::format("/proc/{}/task/{}/", process, thread);
    std::int64_t ran_ns = 0;
    std::int64_t waited_ns = 0;
    if (!(std::ifstream(folder + "schedstat") >> ran_ns >> waited_ns)) continue;
    Account& account = accounts_[thread];
    account.kind = kind_of(process, thread);
    account.node = node;
    for (std::size_t end = account.looks++ == 0 ? 0 : 1; end < 2; ++end) {
      account.at[end] = native::machine_now();
      account.ran[end] = Duration{ran_ns};
      account.waited[end] = Duration{waited_ns};
    }
    account.looks_on_disk += first_line_of(folder + "stat").find(") D ") != std::string::npos;
  }
}

json Profiler::describe_threads() const {
  const auto since_start = [this](TrueTime at) {
    return at == TrueTime{} ? json() : json(seconds(at - plant_.clock().epoch));
  };
  json threads = json::array();
  for (NodeId node = 0; node < kinds_.size(); ++node) {
    const CorePlan::Place& place = plant_.parts().cores.places[node];
    for (std::size_t thread = 0; thread < native::kMostThreads; ++thread) {
      const TurnTimes& times = plant_.channel(node).turn_times(thread);
      if (times.thread == 0) continue;
      threads.push_back({{"node", show_.nodes[node].name},
                         {"kind", kKindNames[kinds_[node][thread]]},
                         {"cores", thread == 2 ? place.standby : place.cores},
                         {"first_turn_s", since_start(times.first_turn)},
                         {"first_packet_s", since_start(times.first_packet)},
                         {"locked_s", since_start(locked_.contains(node) ? locked_.at(node) : TrueTime{})},
                         {"counts", times.counts},
                         {"worst_ms", notable_slots(times)}});
    }
  }
  return threads;
}

json Profiler::describe_cores() const {
  json cores = json::array();
  for (const Core& core : cores_) {
    json slots = json::array();
    json longest_by = json::array();
    for (const Slot& slot : core.slots) {
      json& row = slots.emplace_back(json{slot.stolen / 1us, slot.longest_busy / 1us, slot.longest_slice / 1us});
      for (const Duration ran : slot.ran) row.push_back(ran / 1us);
      longest_by.push_back(slot.longest_by);
    }
    cores.push_back({{"core", core.number}, {"lost", core.trace.lost()}, {"us", slots}, {"longest_by", longest_by}});
  }
  return cores;
}

json Profiler::describe_accounts() const {
  json accounts = json::array();
  for (const auto& [thread, it] : accounts_) {
    accounts.push_back({{"node", show_.nodes[it.node].name},
                        {"kind", kKindNames[it.kind]},
                        {"s", seconds(it.at[1] - it.at[0])},
                        {"ran_s", seconds(it.ran[1] - it.ran[0])},
                        {"runnable_s", seconds(it.waited[1] - it.waited[0])},
                        {"looks", it.looks},
                        {"looks_on_disk", it.looks_on_disk}});
  }
  return accounts;
}

Result<> Profiler::write(const std::filesystem::path& file) const {
  json bins = json::array();
  for (std::size_t bin = 1; bin <= TurnTimes::kBins; ++bin) bins.push_back(TurnTimes::least_us_of(bin));
  const json profile{{"slot_s", seconds(kProfileSlot)}, {"kinds", kKindNames},       {"bin_ends_us", bins},
                     {"threads", describe_threads()},   {"cores", describe_cores()}, {"accounts", describe_accounts()}};
  std::ofstream out(file);
  if (!(out << profile.dump(-1, ' ', false, json::error_handler_t::replace)).flush())
    return fail("cannot write {}", file.string());
  return {};
}

}  // namespace corvane::installed

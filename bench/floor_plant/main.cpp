// The floor: a plant whose nodes only copy a show's frames, each in its own process, on two networks.
//   floor_plant SECONDS < SHAPE
// It has no clocks, keys, control or evidence, and shares no code with corvane. It prints its figures as JSON.
// bench/floor writes the shape and runs it. It needs real-time priority, and uses the cores of its affinity mask.
#include <sys/wait.h>

#include <iostream>
#include <numeric>

#include "network.hpp"

namespace floor_plant {
namespace {

constexpr Ns kPeriod = kMs;
constexpr Ns kReadAfter = 600 * kUs;  ///< the start of each period, when all have sent
constexpr Ns kWarmUp = kSecond;
constexpr Ns kDrain = 300 * kMs;
constexpr std::uint8_t kFilling = 0x55;

enum Priority : int { listener = 10, sender = 30, network_switch = 40 };

/// In steps of 10 µs up to 10 ms, and then of 1 ms.
struct Histogram {
  static constexpr Ns kFine = 1000;
  std::array<std::uint32_t, 2000> bins{};

  void add(Ns time) {
    ++bins[std::clamp<Ns>(time < 10 * kMs ? time / (10 * kUs) : kFine - 10 + time / kMs, 0, std::ssize(bins) - 1)];
  }
  long count() const { return std::accumulate(bins.begin(), bins.end(), 0L); }
  double ms_at(double share) const {
    const double wanted = share * count();
    Ns bin = 0;
    for (long seen = 0; seen < wanted;) seen += bins[bin++];
    return bin <= kFine ? bin / 100.0 : bin - kFine + 10;
  }
};

struct Board {
  Ns length;  ///< of the counted part
  std::atomic<Ns> start;
  std::atomic<std::size_t> ready;
  Histogram delays;  ///< of each packet, from its period's start until the receiver had its first copy

  long periods() const { return (kWarmUp + length) / kPeriod; }
  Ns end() const { return start + kWarmUp + length + kDrain; }

  void await_start(Priority priority) {
    ++ready;
    while (start == 0) sleep_until(now() + 100 * kMs);
    const sched_param wanted{priority};
    require(sched_setscheduler(0, SCHED_FIFO, &wanted) == 0, "have real-time priority");
  }
};

long packets_before(const Flow& flow, long period) { return period * kPeriod * flow.per_second / kSecond; }

class Node {
 public:
  Node(const Shape& shape, std::span<Network> networks, int id)
      : shape_(shape), networks_(networks), id_(id), seen_(shape.flows.size()) {
    for (std::uint32_t flow = 0; flow < shape.flows.size(); ++flow) {
      if (shape.flows[flow].from == id) sends_.push_back({flow, std::vector(shape.flows[flow].bytes, kFilling)});
      if (std::ranges::count(shape.flows[flow].to, id) == 0) continue;
      seen_[flow].resize(kWindow);
      plays_ = true;
    }
    for (const Network& network : networks) network.touch(id);
  }

  void run(Board& board) {
    board.await_start(sends_.empty() ? listener : sender);
    start_ = board.start;
    const Ns end = board.end();
    const long periods = sends_.empty() ? 0 : board.periods();
    Ns read_due = plays_ ? start_ + kReadAfter : end;
    for (long period = 0; now() < end;) {
      const Ns send_due = period < periods ? start_ + period * kPeriod : end;
      sleep_until(std::min(read_due, send_due));
      const Ns woke = now();
      if (woke >= send_due && period < periods) send(period++);
      if (woke < read_due) continue;
      const Ns turn = now();
      for (Network& network : networks_) network.receive(id_, [&](const Ring::Entry& entry) { take(entry, turn); });
      for (const Ns done = now(); read_due <= done;) read_due += kPeriod;
    }
    for (std::size_t bin = 0; bin < delays_.bins.size(); ++bin)
      std::atomic_ref(board.delays.bins[bin]) += delays_.bins[bin];
  }

 private:
  static constexpr std::size_t kWindow = 256;

  struct Sending {
    std::uint32_t flow;
    std::vector<std::uint8_t> frame;
  };

  void send(long period) {
    for (Network& network : networks_) {
      for (auto& [id, frame] : sends_) {
        const Flow& flow = shape_.flows[id];
        for (long number = packets_before(flow, period); number < packets_before(flow, period + 1); ++number) {
          const Label label{id, static_cast<std::uint32_t>(period), static_cast<std::uint32_t>(number)};
          std::memcpy(frame.data(), &label, sizeof label);
          network.send(id_, frame);
        }
      }
      network.flush(id_);
    }
  }

  /// Like a real receiver, it reads the payload of the first copy only.
  void take(const Ring::Entry& entry, Ns turn) {
    const Label label = Label::in(entry);
    std::uint32_t& seen = seen_[label.flow].at(label.number % kWindow);
    if (seen > label.number) return;
    seen = label.number + 1;
    std::memcpy(samples_.data(), entry.frame(), entry.bytes);
    require(samples_[entry.bytes - 1] == kFilling, "keep a frame whole");
    const Ns sent = label.period * kPeriod;
    if (sent >= kWarmUp) delays_.add(std::max(turn, entry.arrives) - start_ - sent);
  }

  const Shape& shape_;
  std::span<Network> networks_;
  int id_;
  std::vector<Sending> sends_;
  std::vector<std::vector<std::uint32_t>> seen_;  ///< by flow
  bool plays_ = false;
  Ns start_ = 0;
  Histogram delays_;
  std::array<std::uint8_t, kLongestFrame> samples_{};
};

/// Each node's core. The heaviest node goes first, to the core that has least so far.
std::vector<int> place_nodes(const Shape& shape, std::span<const int> cores) {
  constexpr long kFramesForAWake = 20'000;
  std::vector<long> sent(shape.nodes());
  std::vector<long> taken(shape.nodes());
  for (const Flow& flow : shape.flows) {
    sent[flow.from] += flow.per_second;
    for (const int node : flow.to) taken[node] += flow.per_second;
  }
  const auto weigh = [](long frames) { return frames > 0 ? kFramesForAWake + frames : 0; };
  const auto weight = [&](int node) { return weigh(sent[node]) + weigh(taken[node]); };
  std::vector<int> order(shape.nodes());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{}, weight);
  std::vector<int> places(shape.nodes());
  std::vector<long> loads(cores.size());
  for (const int node : order) {
    const auto least = std::ranges::min_element(loads);
    *least += weight(node);
    places[node] = cores[least - loads.begin()];
  }
  return places;
}

/// Each network's switches have a core to themselves.
std::vector<pid_t> start_processes(const Shape& shape, std::span<Network> networks, Board& board) {
  std::vector<int> cores = allowed_cores();
  require(cores.size() > networks.size(), "run on so few cores");
  std::vector<pid_t> processes;
  for (Network& network : networks) {
    processes.push_back(spawn(cores.back(), [&] {
      for (int node = 0; node < shape.nodes(); ++node) network.touch(node);
      board.await_start(network_switch);
      while (now() < board.end()) network.take_turn();
    }));
    cores.pop_back();
  }
  const std::vector<int> places = place_nodes(shape, cores);
  for (int node = 0; node < shape.nodes(); ++node)
    processes.push_back(spawn(places[node], [&] { Node(shape, networks, node).run(board); }));
  for (; board.ready < processes.size(); sleep_until(now() + 20 * kMs))
    require(waitpid(-1, nullptr, WNOHANG) == 0, "start every process");
  return processes;
}

Ns time_used_by(std::span<const pid_t> processes) {
  Ns sum = 0;
  for (const pid_t process : processes) {
    if (clockid_t clock = 0; clock_getcpuclockid(process, &clock) == 0) sum += now(clock);
  }
  return sum;
}

void play(const Shape& shape, Ns length) {
  std::array networks{Network(shape), Network(shape)};
  Board& board = *shared<Board>();
  board.length = length;
  const std::vector<pid_t> processes = start_processes(shape, networks, board);
  board.start = (now() / kPeriod + 1) * kPeriod + 500 * kMs;
  sleep_until(board.start + kWarmUp);
  const Ns used_before = time_used_by(processes);
  sleep_until(board.start + kWarmUp + length);
  const double cores = static_cast<double>(time_used_by(processes) - used_before) / length;
  for (int status = 0; wait(&status) > 0;) require(status == 0, "run every process to its end");

  long owed = 0;
  for (const Flow& flow : shape.flows)
    owed += std::ssize(flow.to) * (packets_before(flow, board.periods()) - packets_before(flow, kWarmUp / kPeriod));
  const Histogram& delays = board.delays;
  std::printf(R"({"cores": %.2f, "packets": %ld, "lost": %ld, "p50": %.2f, "p99_99": %.2f, "max": %.2f})", cores, owed,
              owed - delays.count(), delays.ms_at(0.5), delays.ms_at(0.9999), delays.ms_at(1));
}

}  // namespace
}  // namespace floor_plant

int main(int count, char** arguments) {
  using namespace floor_plant;
  const long seconds = count == 2 ? std::strtol(arguments[1], nullptr, 10) : 0;
  require(seconds > 0, "run without a number of seconds");
  play(read_shape(std::cin), seconds * kSecond);
}

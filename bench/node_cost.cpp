// The processor time that chosen nodes' own code takes in a simulated run: how near each is to filling a core.
//   node_cost SHOW SCENARIO OUT NODE...
#include <fmt/format.h>

#include <ctime>
#include <map>
#include <span>

#include "assembly/assemble.hpp"
#include "scenario/load.hpp"
#include "show/tree.hpp"
#include "sim/simulate.hpp"
#include "worlds/modelled_node.hpp"

namespace {

using namespace corvane;

struct Cost {
  Duration total{};
  Duration longest{};
  std::uint64_t frames = 0;
};

/// This thread's own, so that a busy machine does not add to it.
Duration processor_time() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1s + Duration{now.tv_nsec};
}

class Timed final : public platform::Node {
 public:
  Timed(std::unique_ptr<platform::Node> node, Cost& cost) : node_(std::move(node)), cost_(cost) {}

  void on_frame(PortId port, Bytes frame, LocalTime arrived) override {
    ++cost_.frames;
    timed([&] { node_->on_frame(port, frame, arrived); });
  }
  void on_departure(PortId port, platform::StampTag tag, LocalTime left) override {
    timed([&] { node_->on_departure(port, tag, left); });
  }
  void on_carrier(PortId port, bool up) override { node_->on_carrier(port, up); }
  LocalTime run() override {
    LocalTime next;
    timed([&] { next = node_->run(); });
    return next;
  }

 private:
  void timed(auto call) {
    const Duration began = processor_time();
    call();
    const Duration took = processor_time() - began;
    cost_.total += took;
    cost_.longest = std::max(cost_.longest, took);
  }

  std::unique_ptr<platform::Node> node_;
  Cost& cost_;
};

}  // namespace

int main(int count, char** words) {
  if (count < 5) return std::fputs("usage: node_cost SHOW SCENARIO OUT NODE...\n", stderr), 2;
  const show::Show show = show::load_show(words[1]).value();
  const show::Scenario scenario = show::load_scenario(words[2], show).value();
  std::map<NodeId, Cost> costs;
  for (const char* name : std::span(words, count).subspan(4)) costs[show::find_node(show, name).value()] = {};

  worlds::RunOptions options{.out = words[3]};
  options.assemble = [&](const show::Show& whole, NodeId id, const platform::Platform& platform, platform::Ports& ports,
                         control::ControllerApi** desk) {
    std::unique_ptr<platform::Node> node = worlds::assemble_node(whole, id, platform, ports, desk);
    if (costs.contains(id)) node = std::make_unique<Timed>(std::move(node), costs.at(id));
    return node;
  };
  const double duration = seconds(worlds::simulate(show, scenario, options).value().duration);
  for (const auto& [node, cost] : costs) {
    fmt::print("{}: {:.0f} frames a second in, {:.1f}% of a core, {:.1f} ms in its longest call\n",
               show.nodes[node].name, static_cast<double>(cost.frames) / duration, seconds(cost.total) / duration * 100,
               seconds(cost.longest) * 1000);
  }
}

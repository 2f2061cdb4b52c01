// What `corvane switch` costs under a show's whole load on red, from nodes that only send and read.
// Usage: switch_load SHOW SOCKETS SECONDS PID...   with the switches running already, in those processes.
#include <fmt/core.h>

#include <deque>
#include <fstream>
#include <thread>

#include "base/key_value.hpp"
#include "native/host_clock.hpp"
#include "os/scheduling.hpp"
#include "show/load.hpp"
#include "switch_hosts.hpp"

namespace corvane {
namespace {

constexpr std::size_t kThreads = 4;
constexpr Duration kWarmUp = 2s;

/// Counts what it sends and gets between `from` and `until`.
Tally play(const std::vector<Host*>& hosts, TrueTime from, TrueTime until) {
  os::set_priority(os::Priority::host);
  Tally counted;
  Tally warming_up;
  for (TrueTime due = from - kWarmUp; due < until; due += kTurn) {
    std::this_thread::sleep_for(due - native::machine_now());
    Tally& tally = due < from ? warming_up : counted;
    for (Host* host : hosts) host->send(native::machine_now(), tally);
    for (std::size_t n = (due - TrueTime{}) / kTurn % 2; n < hosts.size(); n += 2)
      hosts[n]->read(native::machine_now(), tally);
  }
  return counted;
}

double seconds_run_by(const std::string& process) {
  double nanoseconds = 0;
  std::ifstream("/proc/" + process + "/schedstat") >> nanoseconds;
  return nanoseconds / 1e9;
}

}  // namespace
}  // namespace corvane

int main(int count, char** words) {
  using namespace corvane;
  if (count < 5) return 2;
  os::raise_descriptor_limit();
  const show::Show show = show::load_show(words[1]).value();
  std::deque<Host> hosts = hosts_of(show, words[2]);
  std::array<std::vector<Host*>, kThreads> shares;
  for (NodeId node = 0; node < hosts.size(); ++node) {
    if (is_host(show.nodes[node])) shares.at(node % kThreads).push_back(&hosts[node]);
  }
  const Duration length = from_seconds(std::stod(words[3]));
  const TrueTime from = native::machine_now() + kWarmUp;
  std::array<Tally, kThreads> tallies;
  std::vector<std::jthread> threads;
  for (std::size_t n = 0; n < kThreads; ++n)
    threads.emplace_back([&, n] { tallies.at(n) = play(shares.at(n), from, from + length); });

  const std::vector<std::string> processes(words + 4, words + count);
  std::this_thread::sleep_for(kWarmUp);
  std::vector<double> before;
  for (const std::string& process : processes) before.push_back(seconds_run_by(process));
  threads.clear();
  double used = 0;
  for (std::size_t n = 0; n < processes.size(); ++n) {
    const double own = seconds_run_by(processes[n]) - before[n];
    fmt::print("{:.2f} ", own / seconds(length));
    used += own;
  }
  Tally all;
  for (const Tally& each : tallies) all = {all.sent + each.sent, all.owed + each.owed, all.delivered + each.delivered};
  const auto delivered = static_cast<double>(all.delivered);
  fmt::print(
      "= {:.2f} cores, {:.0f} ns a delivery. {:.2f} M sent and {:.2f} M delivered a second, {:.2f}% of those owed\n",
      used / seconds(length), used * 1e9 / delivered, static_cast<double>(all.sent) / seconds(length) / 1e6,
      delivered / seconds(length) / 1e6, 100 * delivered / static_cast<double>(all.owed));
}

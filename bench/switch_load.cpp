// What `corvane switch` costs under a show's whole load on red, from nodes that only send and read.
// Usage: switch_load SHOW SOCKETS SECONDS PID...   with the switches running already, in those processes.
#include <fmt/core.h>

#include <deque>
#include <fstream>
#include <set>
#include <thread>

#include "base/key_value.hpp"
#include "fabric/subscriber.hpp"
#include "media/packetiser.hpp"
#include "native/host_clock.hpp"
#include "os/scheduling.hpp"
#include "ports/plug.hpp"
#include "show/load.hpp"
#include "wire/frame.hpp"

namespace corvane {
namespace {

constexpr std::size_t kThreads = 4;
constexpr Duration kWarmUp = 2s;

/// Each node reads at every second one of its turns.
constexpr Duration kTurn = 1ms;

struct Feed {
  Blob frame;
  double each_turn;
  std::size_t listeners;
  double owed = 0;
};

struct Tally {
  std::uint64_t sent = 0;
  std::uint64_t owed = 0;
  std::uint64_t delivered = 0;
};

class Host final : fabric::IgmpPorts {
 public:
  explicit Host(std::filesystem::path jack) : plug_(std::move(jack)) {}

  fabric::Subscriber subscriber{0, *this};
  std::vector<Feed> feeds;

  void send(TrueTime now, Tally& tally) {
    if (!plug_.link()) return subscriber.on_carrier(plug_.attend());
    if (subscriber.due() <= LocalTime{now.ns}) subscriber.run(LocalTime{now.ns});
    for (Feed& feed : feeds) {
      for (feed.owed += feed.each_turn; feed.owed >= 1; --feed.owed) {
        plug_.link()->out().media.write(now, feed.frame);
        ++tally.sent;
        tally.owed += feed.listeners;
      }
    }
    if (!feeds.empty()) plug_.link()->media_bell().ring();
  }

  void read(TrueTime now, Tally& tally) {
    if (!plug_.link()) return;
    auto& in = plug_.link()->in();
    wire::FrameBuffer buffer;
    while (in.media.take(buffer, now)) ++tally.delivered;
    while (in.control.take(buffer, now)) continue;
    in.media.commit();
    in.control.commit();
  }

 private:
  void send_igmp(PortId /*port*/, wire::Ipv4 destination, Bytes message) override {
    wire::FrameBuffer buffer;
    plug_.link()->out().control.write(native::machine_now(),
                                      wire::build_igmp_frame(buffer, plug_.address(), destination, message));
  }

  ports::Plug plug_;
};

Feed feed_of(const show::Stream& stream, std::size_t listeners) {
  const media::Packetiser packetiser(stream.media);
  const media::Flow& flow = stream.media.flows.red;
  const wire::Traffic traffic = packetiser.cadence().is_video() ? wire::Traffic::video : wire::Traffic::audio;
  wire::FrameBuffer buffer;
  const Bytes frame = wire::build_udp_frame(
      buffer, {{flow.source, 5004}, flow.group, wire::dscp_of(traffic), Blob(packetiser.largest_packet(), 0x5a)});
  return {{frame.begin(), frame.end()}, packetiser.cadence().packets_per_second() * seconds(kTurn), listeners};
}

std::deque<Host> hosts_of(const show::Show& show, const std::filesystem::path& sockets) {
  std::deque<Host> hosts;
  for (const show::Node& node : show.nodes) hosts.emplace_back(sockets / (node.name + ".red"));
  std::vector<std::set<NodeId>> listeners(show.streams.size());
  for (const show::Route& route : show.routes) {
    const media::Flow& flow = show.streams[route.media.stream.id].media.flows.red;
    hosts[route.receiver].subscriber.set({flow.group.address, flow.source}, true);
    listeners[route.media.stream.id].insert(route.receiver);
  }
  for (const show::Stream& stream : show.streams)
    hosts[stream.sender].feeds.push_back(feed_of(stream, listeners[stream.media.id].size()));
  return hosts;
}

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
    const show::Role role = show.nodes[node].role;
    if (role != show::Role::network_switch && role != show::Role::wall_socket)
      shares.at(node % kThreads).push_back(&hosts[node]);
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

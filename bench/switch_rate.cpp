// How many frames one switch sends each second on one core: checksums, lookup, queues and cables, but no sockets.
// Given a show's file, it also measures that show's own switches, under its own routes.
#include <fmt/core.h>

#include <chrono>
#include <map>
#include <set>

#include "assembly/assemble.hpp"
#include "media/packetiser.hpp"
#include "physics/chassis.hpp"
#include "platform/absent_disk.hpp"
#include "scenario/load.hpp"
#include "show/addresses.hpp"
#include "show/tree.hpp"
#include "wire/frame.hpp"
#include "wire/igmp.hpp"
#include "worlds/modelled_node.hpp"

namespace corvane {
namespace {

constexpr PortId kPorts = 48;
constexpr StreamId kStreams = 420;
constexpr int kMilliseconds = 3'000;

constexpr const char* kShow = R"(
name = "One switch"
switch = [{ name = "core" }]
grandmaster = [{ name = "gm", switch = "core" }]
device = [{ name = "desk-{1..47}", kind = "console", switch = "core", link = { rate = "10G" } }]
)";

/// One stream's way through one switch.
struct Crossing {
  PortId in = 0;
  std::set<PortId> out;
  media::Flow flow;
  std::size_t bytes = 0;
  double packets_each_millisecond = 1;
  wire::Traffic traffic = wire::Traffic::audio;
};

struct Tally {
  double received = 0;
  double sent = 0;
  Duration took{};

  void print(std::string_view what) const {
    fmt::print("{:<28} fan-out {:5.2f}: {:5.1f} M frames/s\n", what, sent / received, sent / seconds(took) / 1e6);
  }
};

NodeId neighbour(const show::Show& show, NodeId node, PortId port) {
  const show::Link& link = show.links[show.nodes[node].ports[port]];
  return (link.upper.node == node ? link.lower : link.upper).node;
}

class Bench final : physics::Surroundings, evidence::Sink {
 public:
  Bench(const show::Show& show, NodeId node, const std::vector<Crossing>& crossings)
      : sources_(physics::Sources::load(show).value()), chassis_(show, sources_, {.node = node}, *this, *this, pool_) {
    chassis_.seat(worlds::assemble_node(show, node, chassis_.platform(), chassis_.ports()));
    for (PortId port = 0; port < chassis_.ports().count(); ++port) chassis_.obey(physics::SetCarrier{port, true}, now_);
    for (const Crossing& crossing : crossings) add(show, node, crossing);
  }

  /// Each frame is copied in, as from a socket.
  Tally run() {
    turn();
    std::uint64_t received = 0;
    std::uint64_t wanted = 0;
    const auto began = std::chrono::steady_clock::now();
    for (int millisecond = 0; millisecond < kMilliseconds; ++millisecond) {
      for (Feed& feed : feeds_) {
        for (feed.owed += feed.each_millisecond; feed.owed >= 1; --feed.owed, ++received, wanted += feed.listeners) {
          chassis_.receive(feed.port, pool_.copy(feed.frame), now_);
        }
      }
      turn();
    }
    const Duration took = std::chrono::steady_clock::now() - began;
    CORVANE_ASSERT(sent_ == wanted);
    return {static_cast<double>(received), static_cast<double>(sent_), took};
  }

 private:
  struct Feed {
    PortId port;
    std::vector<std::uint8_t> frame;
    std::size_t listeners;
    double each_millisecond;
    double owed = 0;
  };

  void add(const show::Show& show, NodeId node, const Crossing& crossing) {
    const media::Flow& flow = crossing.flow;
    const std::vector<std::uint8_t> payload(crossing.bytes, 0x5a);
    wire::FrameBuffer buffer;
    const Bytes frame =
        wire::build_udp_frame(buffer, {{flow.source, 5004}, flow.group, wire::dscp_of(crossing.traffic), payload});
    feeds_.push_back(
        {crossing.in, {frame.begin(), frame.end()}, crossing.out.size(), crossing.packets_each_millisecond});

    for (const PortId port : crossing.out) {
      wire::ReportBuilder report;
      report.add({flow.group.address, flow.source}, wire::ReportBuilder::Says::joined);
      const wire::Ipv4 asker = show::address_of(neighbour(show, node, port), Leg::red);
      const Bytes join = wire::build_igmp_frame(buffer, asker, wire::kAllIgmpRouters, report.finish(0));
      chassis_.receive(port, pool_.copy(join), now_);
    }
  }

  void turn() {
    now_ += 1ms;
    chassis_.turn(now_, now_ + 1ms);
  }

  control::KeyStore& keys() override {
    static control::KeyStore none;
    return none;
  }
  platform::Disk& disk() override {
    static platform::AbsentDisk none;
    return none;
  }
  void carry(PortId, physics::Departure&& departure) override { sent_ += departure.frame.is_media() ? 1 : 0; }
  TrueTime fresh_time(TrueTime turn_began) override { return turn_began; }
  void tap(PortId, TrueTime, Bytes) override {}
  void write(const evidence::Record&) override {}

  TrueTime now_;
  std::uint64_t sent_ = 0;
  std::vector<Feed> feeds_;
  physics::Sources sources_;
  fabric::FramePool pool_{4'096};
  physics::Chassis chassis_;
};

/// Each stream has from 1 to 2 × `fan_out` - 1 listeners, and from 1 to 8 channels.
std::vector<Crossing> drawn(const show::Show& show, NodeId node, std::uint64_t fan_out, Random random) {
  std::vector<Crossing> crossings;
  for (StreamId stream = 0; stream < kStreams; ++stream) {
    const auto sender = static_cast<PortId>(1 + stream % (kPorts - 1));
    const media::Flow flow = show::flow_of(stream, neighbour(show, node, sender), Leg::red);
    crossings.push_back({sender, {}, flow, 12 + 144 * (1 + random.below(8))});
    for (std::uint64_t left = 1 + random.below(2 * fan_out - 1), port = random.below(kPorts); left > 0; --left) {
      crossings.back().out.insert(static_cast<PortId>(1 + ++port % (kPorts - 1)));
    }
  }
  return crossings;
}

/// What the show's routes ask of each red switch.
std::map<NodeId, std::vector<Crossing>> routed(const show::Show& show) {
  std::map<std::pair<NodeId, StreamId>, Crossing> found;
  for (const show::Route& route : show.routes) {
    const show::Stream& stream = show.streams[route.media.stream.id];
    const media::Packetiser packetiser(stream.media);
    const std::vector<show::Hop> path = show::path_between(show, stream.sender, route.receiver, Leg::red);
    for (std::size_t hop = 1; hop < path.size(); ++hop) {
      const show::LinkEnd out = show.links[path[hop].link].from(path[hop].direction);
      const show::Link& in = show.links[path[hop - 1].link];
      const Crossing crossing{.in = (in.upper.node == out.node ? in.upper : in.lower).port,
                              .flow = stream.media.flows.red,
                              .bytes = packetiser.largest_packet(),
                              .packets_each_millisecond = packetiser.cadence().packets_per_second() / 1000,
                              .traffic = packetiser.cadence().is_video() ? wire::Traffic::video : wire::Traffic::audio};
      found.try_emplace({out.node, stream.media.id}, crossing).first->second.out.insert(out.port);
    }
  }
  std::map<NodeId, std::vector<Crossing>> by_switch;
  for (const auto& [key, crossing] : found) by_switch[key.first].push_back(crossing);
  return by_switch;
}

void measure(const show::Show& show) {
  Tally all;
  for (const auto& [node, crossings] : routed(show)) {
    const Tally one = Bench(show, node, crossings).run();
    if (!show::uplink_of(show, node, Leg::red)) one.print(show.name + ", its root");
    all = {all.received + one.received, all.sent + one.sent, all.took + one.took};
  }
  all.print(show.name + ", each in turn");
}

}  // namespace
}  // namespace corvane

int main(int count, char** words) {
  using namespace corvane;
  const show::Show one = show::parse_show(kShow).value();
  const NodeId core = *show::find_node(one, "core-red");
  const Random random(std::chrono::system_clock::now().time_since_epoch().count());
  for (const std::uint64_t fan_out : {1, 4, 16}) {
    Bench(one, core, drawn(one, core, fan_out, random)).run().print("48 ports, 420 streams");
  }
  if (count > 1) measure(show::load_show(words[1]).value());
}

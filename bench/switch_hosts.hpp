// Nodes that only send a show's streams on red, and read them, to put its whole load on the switches.
#pragma once

#include <deque>
#include <set>

#include "fabric/subscriber.hpp"
#include "media/packetiser.hpp"
#include "ports/plug.hpp"
#include "show/show.hpp"
#include "wire/frame.hpp"

namespace corvane {

/// Each node reads at every second one of its turns.
inline constexpr Duration kTurn = 1ms;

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
  std::uint64_t digest = 0;  ///< of each delivery's length and stamp
};

class Host final : fabric::IgmpPorts {
 public:
  explicit Host(std::filesystem::path jack) : plug_(std::move(jack)) {}

  fabric::Subscriber subscriber{0, *this};
  std::vector<Feed> feeds;

  void send(TrueTime now, Tally& tally) {
    now_ = now;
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
    while (const auto frame = in.media.take(buffer, now)) {
      ++tally.delivered;
      tally.digest += frame->bytes.size() * static_cast<std::uint64_t>(frame->at.ns);
    }
    while (in.control.take(buffer, now)) continue;
    in.media.commit();
    in.control.commit();
  }

 private:
  void send_igmp(PortId /*port*/, wire::Ipv4 destination, Bytes message) override {
    wire::FrameBuffer buffer;
    plug_.link()->out().control.write(now_, wire::build_igmp_frame(buffer, plug_.address(), destination, message));
  }

  ports::Plug plug_;
  TrueTime now_;
};

inline Feed feed_of(const show::Stream& stream, std::size_t listeners) {
  const media::Packetiser packetiser(stream.media);
  const media::Flow& flow = stream.media.flows.red;
  const wire::Traffic traffic = packetiser.cadence().is_video() ? wire::Traffic::video : wire::Traffic::audio;
  wire::FrameBuffer buffer;
  const Bytes frame = wire::build_udp_frame(
      buffer, {{flow.source, 5004}, flow.group, wire::dscp_of(traffic), Blob(packetiser.largest_packet(), 0x5a)});
  return {{frame.begin(), frame.end()}, packetiser.cadence().packets_per_second() * seconds(kTurn), listeners};
}

inline std::deque<Host> hosts_of(const show::Show& show, const std::filesystem::path& sockets) {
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

inline bool is_host(const show::Node& node) {
  return node.role != show::Role::network_switch && node.role != show::Role::wall_socket;
}

}  // namespace corvane

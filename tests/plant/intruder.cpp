#include "plant/intruder.hpp"

#include "control/outlet.hpp"
#include "show/addresses.hpp"
#include "show/tree.hpp"
#include "wire/igmp.hpp"

namespace corvane::test {
namespace {

namespace ptp = wire::ptp;
using wire::Traffic;

constexpr PortId kRed = port_of(Leg::red);
constexpr Duration kRound = 1ms;
constexpr int kFramesInRound = 100;

}  // namespace

Intruder::Intruder(const show::Show& show, NodeId place, std::vector<Attack> attacks, Duration wait,
                   const platform::Platform& platform, platform::Ports& ports, std::unique_ptr<platform::Node> rightful)
    : show_(show),
      attacks_(std::move(attacks)),
      clock_(platform.clock),
      ports_(ports),
      rightful_(std::move(rightful)),
      address_(show.nodes[place].role == show::Role::wall_socket ? wire::Ipv4::of(10, 1, 200, 1)
                                                                 : show::address_of(place, Leg::red)),
      begins_(clock_.now() + wait),
      due_(begins_) {}

bool Intruder::uses(Attack attack) const { return clock_.now() >= begins_ && std::ranges::count(attacks_, attack) > 0; }

void Intruder::send(wire::Ipv4 from, wire::Endpoint to, Traffic traffic, Bytes payload) {
  wire::FrameBuffer buffer;
  ports_.send(kRed, wire::build_udp_frame(buffer, {{from, to.port}, to, dscp_of(traffic), payload}),
              platform::kNoStamp);
}

void Intruder::on_frame(PortId port, Bytes frame, LocalTime arrived) {
  rightful_->on_frame(port, frame, arrived);
  const std::optional<wire::Frame> heard = wire::parse_frame(frame);
  if (port != kRed || !heard || heard->content != wire::Content::udp) return;
  const wire::Datagram& datagram = heard->datagram;
  if (datagram.dscp == dscp_of(Traffic::audio) && uses(Attack::media)) forestall(datagram);
  if (datagram.destination.port == control::kUdpPort) {
    overheard_control_.assign(datagram.payload.begin(), datagram.payload.end());
  }
  const auto asked = datagram.destination.port == ptp::kEventPort ? ptp::parse(datagram.payload) : std::nullopt;
  if (asked && asked->type == ptp::Type::delay_req && (uses(Attack::time) || uses(Attack::stock_time))) {
    speak_as_leader({.type = ptp::Type::delay_resp, .sequence = asked->sequence, .target = asked->source}, arrived);
  }
}

void Intruder::forestall(const wire::Datagram& heard) {
  Blob packet(heard.payload.begin(), heard.payload.end());
  store_be<std::uint16_t>(&packet[2], load_be<std::uint16_t>(&packet[2]) + 2);
  store_be(&packet[4], load_be<std::uint32_t>(&packet[4]) + 96);
  std::fill(packet.begin() + 12, packet.end(), 0x55);
  for (const wire::Ipv4 from : {heard.source.address, address_}) send(from, heard.destination, Traffic::audio, packet);
}

void Intruder::speak_as_leader(ptp::Message message, LocalTime at) {
  const LocalTime now = clock_.now();
  const ptp::Dataset best{0, 6, 0x20, 1, 0, kIdentity};
  timing::AnnounceData claim{.reign = {.id = 666,
                                       .office = timing::LeaderKind::grandmaster,
                                       .backed = true,
                                       .held = true,
                                       .seniority = show_.start + 1h,
                                       .support = 1000,
                                       .leader = best},
                             .pulse = {now.ns}};
  claim.estimate = {{now, clock_.calendar() + 5ms}, {.as_of = now}, now, now};
  message.source = {kIdentity, 1};
  message.grandmaster = best;
  wire::FrameBuffer buffer;
  ByteWriter out(buffer);
  ptp::begin(out, message);
  if (uses(Attack::time)) {
    write(out, timing::Reading{1, {at.ns}});
    if (message.type == ptp::Type::announce) write(out, claim);
  }
  send(address_, {ptp::kGroup, is_event(message.type) ? ptp::kEventPort : ptp::kGeneralPort}, Traffic::timing,
       ptp::finish(out));
}

void Intruder::report(bool joins_nonsense) {
  using Says = wire::ReportBuilder::Says;
  wire::ReportBuilder builder;
  for (const show::Stream& stream : show_.streams) {
    const media::Flow& flow = stream.media.flows.red;
    builder.add({flow.group.address, flow.source}, joins_nonsense ? Says::left : Says::joined);
  }
  while (joins_nonsense && !builder.full()) {
    builder.add({{0xef80'0000 + static_cast<std::uint32_t>(random_.below(30'000))}, address_}, Says::joined);
  }
  wire::FrameBuffer buffer;
  const Bytes message = builder.finish(static_cast<wire::Challenge>(random_.next()));
  ports_.send(kRed, wire::build_igmp_frame(buffer, address_, wire::kAllIgmpRouters, message), platform::kNoStamp);
}

void Intruder::forge_control() {
  const NodeId controller = show::find_node(show_, "controller").value();
  const auto victim = static_cast<NodeId>(random_.below(show_.nodes.size()));
  Blob message(100, 1);
  store_be<std::uint32_t>(&message[0], 0x43'56'52'01);
  store_be(&message[4], controller);
  store_be(&message[8], victim);
  store_be<std::uint32_t>(&message[20], 1);
  if (!overheard_control_.empty() && random_.below(2) == 0) message = overheard_control_;
  send(random_.below(2) == 0 ? show::address_of(controller, Leg::red) : address_,
       {show::address_of(victim, Leg::red), control::kUdpPort}, Traffic::control, message);
}

LocalTime Intruder::run() {
  const LocalTime now = clock_.now();
  if (now < due_) return std::min(due_, rightful_->run());
  due_ = now + kRound;
  const auto round = static_cast<std::uint16_t>(rounds_++);
  if ((uses(Attack::time) || uses(Attack::stock_time)) && round % 20 == 0) {
    for (const ptp::Type type : {ptp::Type::announce, ptp::Type::sync}) {
      speak_as_leader({.type = type, .sequence = round}, now);
    }
  }
  if ((uses(Attack::media) || uses(Attack::listening)) && round % 100 == 0) report(false);
  if (uses(Attack::membership)) report(true);
  for (int frame = 0; frame < kFramesInRound; ++frame) {
    if (uses(Attack::control)) forge_control();
    if (!uses(Attack::broadcast)) continue;
    for (const std::uint8_t host : {1, 251})
      send(address_, {wire::Ipv4::of(224, 0, 0, host), ptp::kEventPort}, Traffic::timing, Blob(300));
  }
  return std::min(due_, rightful_->run());
}

}  // namespace corvane::test

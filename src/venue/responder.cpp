#include "venue/responder.hpp"

#include "venue/listener.hpp"
#include "venue/test_sync.hpp"
#include "wire/classify.hpp"
#include "wire/ptp.hpp"

namespace corvane::venue {
namespace {

using enum Message::Kind;

struct Joined {
  wire::Ipv4 group;
  Descriptor membership;
};

/// A transparent clock may have passed it on from its own address, so the answer goes to everybody.
void answer_ptp(const ProbePort& port, Leg leg, const wire::Datagram& datagram) {
  const std::optional<wire::ptp::Message> ptp = wire::ptp::parse(datagram.payload);
  if (!ptp || ptp->source.clock >> 32 != kTestClock >> 32 || ptp->source.number != kFromTester) return;
  const Message answer{.kind = heard_ptp,
                       .session = static_cast<std::uint32_t>(ptp->source.clock),
                       .group = datagram.destination.port,
                       .corrected = ptp->correction != 0,
                       .sent_on = leg};
  port.send(Station::everybody(), kProbePort, 0, answer.bytes());
}

void answer_frame(const ProbePort& port, Leg leg, Bytes frame, Observations& seen, Joined& joined) {
  overhear(frame, seen);
  const std::optional<wire::Datagram> datagram = wire::peek_udp(frame);
  if (!datagram || source_mac(frame).is_group()) return;
  const std::optional<Message> asked = Message::parse(datagram->payload);
  if (!asked) return answer_ptp(port, leg, *datagram);
  const Station asker{source_mac(frame), datagram->source.address};
  Message answer{.session = asked->session, .tag = asked->tag, .sent_on = leg};
  if (asked->kind == hello) {
    answer.kind = here;
    port.send(asker, kProbePort, 0, answer.bytes());
  } else if (asked->kind == probe) {
    answer.kind = heard;
    answer.dscp = datagram->dscp;
    port.send(asker, kProbePort, asked->dscp, answer.bytes());
  } else if (asked->kind == send_probe) {
    answer.kind = probe;
    const auto [address, udp_port] = asked->to;
    port.send(address.is_multicast() ? Station::group(address) : asker, udp_port, 0, answer.bytes());
  } else if (asked->kind == join && asked->to.address != joined.group) {
    if (Result<Descriptor> membership = port.join(asked->to.address))
      joined = {asked->to.address, std::move(*membership)};
  } else if (asked->kind == send_sync || asked->kind == send_follow_up) {
    Message order = *asked;
    order.group = free_domain(seen, static_cast<std::uint8_t>(order.group));
    send_test_ptp(port, order, kFromResponder);
  }
}

}  // namespace

void respond(PerLeg<ProbePort>& ports, const std::function<bool()>& stop) {
  PerLeg<Observations> seen;
  PerLeg<Joined> joined;
  while (!stop())
    receive_for(ports, 100ms,
                [&](Leg leg, Bytes frame) { answer_frame(ports[leg], leg, frame, seen[leg], joined[leg]); });
}

}  // namespace corvane::venue

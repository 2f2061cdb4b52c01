#include "venue/listener.hpp"

#include <algorithm>

#include "show/identity.hpp"
#include "venue/message.hpp"
#include "venue/probe_port.hpp"
#include "wire/classify.hpp"

namespace corvane::venue {
namespace {

/// Of masters, or of switches: a network that sends junk must not fill the memory.
constexpr std::size_t kMostKept = 1000;

/// The first TLV is the chassis ID (IEEE 802.1AB 8.2).
void overhear_lldp(Bytes body, Observations& seen) {
  ByteReader in(body);
  std::uint16_t type_and_length = 0;
  in(type_and_length);
  const Bytes chassis = in.take(type_and_length & 0x1ff);
  if (in.ok() && type_and_length >> 9 == 1 && seen.chassis.size() < kMostKept)
    seen.chassis.emplace(chassis.begin(), chassis.end());
}

/// A query's version is told by its length and its Max Resp Code (RFC 3376 7.1).
void overhear_igmp(Bytes frame, Observations& seen) {
  constexpr std::uint8_t kQuery = 0x11;
  const std::optional<wire::Frame> opened = wire::parse_frame(frame);
  if (!opened || opened->content != wire::Content::igmp) return;
  const Bytes igmp = opened->datagram.payload;
  if (igmp.size() < 8 || igmp[0] != kQuery || load_be<std::uint32_t>(&igmp[4]) != 0) return;
  const int version = igmp.size() >= 12 ? 3 : igmp[1] == 0 ? 1 : 2;
  if (!seen.querier || version < seen.querier->version) seen.querier = {opened->datagram.source.address, version};
}

void overhear_ptp(Bytes payload, Observations& seen) {
  using wire::ptp::Type;
  constexpr Type kPdelayReq{2};
  seen.ptp_version_1 |= payload.size() > 1 && (payload[1] & 0xf) == 1;
  const std::optional<wire::ptp::Message> message = wire::ptp::parse(payload);
  if (!message || message->source.clock >> 32 == kTestClock >> 32) return;
  seen.peer_delay |= message->type == kPdelayReq;
  const bool from_master =
      message->type == Type::announce || message->type == Type::sync || message->type == Type::follow_up;
  if (!from_master || seen.masters.size() >= kMostKept) return;

  Master& master = seen.masters[message->source];
  if (message->type != Type::announce) {
    master.corrected |= message->correction != 0;
    if (message->type == Type::sync) master.log_sync_interval = message->log_interval;
    return;
  }
  master.domain = message->domain;
  master.grandmaster = message->grandmaster;
  master.steps_removed = message->steps_removed;
  master.log_announce_interval = message->log_interval;
  master.is_ours = show::is_host_identity(message->source.clock);
  seen.show_runs |= master.is_ours || show::is_host_identity(message->grandmaster.identity);
}

}  // namespace

void overhear(Bytes frame, Observations& seen) {
  const auto ether_type = load_be<std::uint16_t>(&frame[12]);
  seen.ptp_over_ethernet |= ether_type == kEtherTypePtp;
  if (ether_type == kEtherTypeLldp) return overhear_lldp(frame.subspan(wire::kEthernetHeaderSize), seen);
  // No checksum is looked at, because a sender on a virtual cable leaves it unfinished.
  const std::optional<wire::Datagram> datagram = wire::peek_udp(frame);
  if (!datagram) return overhear_igmp(frame, seen);
  if (!Message::parse(datagram->payload)) overhear_ptp(datagram->payload, seen);
}

std::uint8_t free_domain(const Observations& seen, std::uint8_t domain) {
  const auto has_it = [&](const auto& each) { return each.second.domain == domain; };
  for (int tried = 0; tried < 128 && std::ranges::any_of(seen.masters, has_it); ++tried) domain = (domain + 1) % 128;
  return domain;
}

}  // namespace corvane::venue

#include "timing/message_writer.hpp"

namespace corvane::timing {

namespace ptp = wire::ptp;

constexpr std::size_t kLongestSignature = 10 + 16 * kMostKeys;

// A stock boundary clock drops the path trace and the pulse's age. If a host passed another clock's identity from one
// network to the other, a dead leader's dataset would circle through red and blue until stepsRemoved reached 255.
// So where stock clocks are followed, a host is an ordinary clock on each network: it announces itself or nothing.
std::optional<AnnouncedLeader> MessageWriter::announced_leader() const {
  const AnnouncedLeader followed{claim().reign.leader, claim().steps_removed};
  if (settings_.profile.election == ElectionKind::show) return followed;
  if (settings_.role == ClockRole::boundary) return claim().reign.has_time() ? std::optional(followed) : std::nullopt;
  return candidacy_ ? std::optional(AnnouncedLeader{*candidacy_}) : std::nullopt;
}

void MessageWriter::announce(PortId port, std::uint16_t sequence, const AnnouncedLeader& leader, LocalTime now) {
  ptp::Message announce = message(ptp::Type::announce, port, sequence);
  announce.log_interval = settings_.profile.log_announce();
  announce.flags = claim().time.flags;
  announce.utc_offset = claim().time.utc_offset;
  announce.time_source = claim().time.source;
  announce.grandmaster = leader.dataset;
  announce.steps_removed = leader.steps_removed;
  ByteWriter out = begin(announce);
  write_stance(out, port, now, {});
  write(out, stamps_[port]);
  write_seats(out, !settings_.ports[port].unaware_between, now);
  send(out, announce);
}

void MessageWriter::announce_privately(PortId port, std::uint16_t sequence, LocalTime now) {
  ptp::Message signal = message(ptp::Type::signaling, port, sequence);
  signal.target = ptp::kEveryPort;
  ByteWriter out = begin(signal);
  write_stance(out, port, now, {});
  write(out, claim().time);
  write(out, stamps_[port]);
  write_seats(out, true, now);
  send(out, signal);
}

void MessageWriter::sync(PortId port, std::uint64_t count, LocalTime now) {
  ptp::Message sync = message(ptp::Type::sync, port, static_cast<std::uint16_t>(count));
  sync.flags = ptp::kTwoStep;
  sync.timestamp = served(now);  // an estimate, as 9.5.9.4 allows, which tells a live Sync from a recording
  if (!keys_.empty()) sync.timestamp = with_nonce(sync.timestamp, sync_nonce(port, count));
  ByteWriter out = begin(sync);
  transmit(ptp::finish(out), sync);
}

void MessageWriter::follow_up(PortId port, std::uint64_t count, LocalTime departed) {
  ptp::Message follow_up = message(ptp::Type::follow_up, port, static_cast<std::uint16_t>(count));
  follow_up.timestamp = served(departed);
  ByteWriter out = begin(follow_up);
  write(out, Reading{life(port), {departed.ns}});
  if (!keys_.empty()) write_sync_nonce(out, sync_nonce(port, count));
  send(out, follow_up);
}

void MessageWriter::plain_delay_req(PortId port, std::uint16_t sequence) {
  const ptp::Message request = message(ptp::Type::delay_req, port, sequence);
  ByteWriter out = begin(request);
  transmit(ptp::finish(out), request);
}

void MessageWriter::delay_req(PortId port, std::uint16_t sequence, LocalTime now, const std::optional<Echo>& echo,
                              RoundTrip round_trip, wire::Ipv4 to, const std::optional<CablingQuery>& query) {
  constexpr std::size_t kQuerySize = 18;
  ptp::Message request = message(ptp::Type::delay_req, port, sequence);
  if (to != ptp::kGroup) request.flags |= ptp::kUnicast;
  ByteWriter out = begin(request);
  write_stance(out, port, now, round_trip);
  write_ballot(out, layout(port, now));
  if (echo) write(out, *echo);
  if (query && out.written().size() + kQuerySize + kLongestSignature <= buffer_.size()) write(out, *query);
  write_seats(out, false, now);
  send(out, request, to);
}

void MessageWriter::delay_resp(PortId port, const ptp::Message& request, wire::Ipv4 to, LocalTime arrived,
                               RoundTrip round_trip, const std::optional<Reading>& asked,
                               const std::optional<CablingAnswer>& cabling) {
  ptp::Message response = message(ptp::Type::delay_resp, port, request.sequence);
  response.flags = request.flags & ptp::kUnicast;
  response.correction = request.correction;
  response.timestamp = served(arrived);
  response.target = request.source;
  ByteWriter out = begin(response);
  const std::uint16_t venue = asked && asked->knows_only_first_layout ? 0 : short_venue(settings_.profile);
  write(out, Reading{life(port), {arrived.ns}, round_trip, venue});
  if (asked) write(out, Answer{asked->life, {asked->oscillator.ns}});
  if (cabling) write(out, *cabling);
  send(out, response, response.flags != 0 ? to : ptp::kGroup);
}

void MessageWriter::signal(PortId port, std::uint16_t sequence, LocalTime now) {
  ptp::Message signal = message(ptp::Type::signaling, port, sequence);
  signal.target = ptp::kEveryPort;
  ByteWriter out = begin(signal);
  write_stance(out, port, now, {});
  write_ballot(out, layout(port, now));
  write(out, stamps_[port]);
  write_seats(out, false, now);
  send(out, signal);
}

void MessageWriter::course(PortId port, std::uint16_t sequence, const Course& course, LocalTime now) {
  ptp::Message signal = message(ptp::Type::signaling, port, sequence);
  signal.target = {~std::uint64_t{0}, 0xffff};
  ByteWriter out = begin(signal);
  write(out, Reading{life(port), {now.ns}});
  write(out, course);
  send(out, signal);
}

void MessageWriter::vote(PortId port, const StockVote& vote, LocalTime now) {
  ptp::Message signal = message(ptp::Type::signaling, port, 0);
  signal.target = ptp::kEveryPort;
  ByteWriter out = begin(signal);
  write(out, vote);
  write(out, stance_.declaration, now);
  write_seats(out, true, now);
  send(out, signal, ptp::kVoteGroup.address);
}

void MessageWriter::challenge(PortId port, std::uint16_t sequence, ptp::PortIdentity whom, LocalTime now) {
  ptp::Message challenge = message(ptp::Type::signaling, port, sequence);
  challenge.target = whom;
  ByteWriter out = begin(challenge);
  write(out, Reading{life(port), {now.ns}});
  send(out, challenge);
}

void MessageWriter::prove(PortId port, const ptp::Message& challenge, const Reading& asked, LocalTime now) {
  ptp::Message proof = message(ptp::Type::signaling, port, challenge.sequence);
  proof.target = challenge.source;
  ByteWriter out = begin(proof);
  write_stance(out, port, now, {});
  write_ballot(out, layout(port, now));
  write(out, Answer{asked.life, {asked.oscillator.ns}});
  write(out, stamps_[port]);
  write_seats(out, true, now);
  send(out, proof);
}

ptp::Message MessageWriter::message(ptp::Type type, PortId port, std::uint16_t sequence) const {
  ptp::Message header{.type = type,
                      .domain = settings_.profile.domain,
                      .source = {settings_.identity, static_cast<std::uint16_t>(port + 1)},
                      .sequence = sequence};
  if (type != ptp::Type::delay_req && type != ptp::Type::signaling) header.log_interval = kLogInterval;
  return header;
}

ByteWriter MessageWriter::begin(const ptp::Message& message) {
  ByteWriter out(buffer_);
  ptp::begin(out, message);
  return out;
}

/// A follower speaks at every pulse, and one that cannot read its master soon speaks as a master itself.
Layout MessageWriter::layout(PortId port, LocalTime now) const {
  constexpr Duration kEarlierBuildLasts = 10s;
  const auto heard = port < earlier_build_heard_.size() ? earlier_build_heard_[port] : std::nullopt;
  return heard && now - *heard < kEarlierBuildLasts ? Layout::first : Layout::present;
}

void MessageWriter::write_stance(ByteWriter& out, PortId port, LocalTime now, RoundTrip round_trip) const {
  write(out, stance_.path);
  const Reading reading{life(port), {now.ns}, round_trip, short_venue(settings_.profile)};
  if (layout(port, now) == Layout::first)
    return write_in_first_layout(out, reading, stance_.claim, stance_.declaration, now);
  write(out, reading);
  write(out, stance_.claim);
  write(out, stance_.declaration, now);
}

/// The first layout is longer, and has no room for the very longest ballot at the end of the very longest path.
void MessageWriter::write_ballot(ByteWriter& out, Layout layout) const {
  constexpr std::size_t kHeadAndEcho = 30 + 50;
  const std::size_t rest = kHeadAndEcho + stance_.ballot.voters.bits().size() + kLongestSignature;
  if (layout == Layout::present || out.written().size() + rest <= buffer_.size()) write(out, stance_.ballot, layout);
}

/// Only a ballot of thousands of devices, at the end of a very long path, leaves no room.
void MessageWriter::write_seats(ByteWriter& out, bool always, LocalTime now) const {
  if (!stance_.seats || !(always || stance_.seats->has_news(now))) return;
  if (out.written().size() + kLongestSeatTable + kLongestSignature <= buffer_.size())
    write(out, stance_.seats->table());
}

void MessageWriter::send(ByteWriter& out, const ptp::Message& message, wire::Ipv4 to) {
  transmit(keys_.empty() ? ptp::finish(out) : sign(out, keys_), message, to);
}

void MessageWriter::transmit(Bytes payload, const ptp::Message& message, wire::Ipv4 to) {
  std::uint16_t udp_port = ptp::is_event(message.type) ? ptp::kEventPort : ptp::kGeneralPort;
  if (to == ptp::kVoteGroup.address) udp_port = ptp::kVoteGroup.port;
  transmitter_.transmit(message.source.number - 1, {{{}, udp_port}, {to, udp_port}, 0, payload},
                        ticket_of(message.type, message.sequence));
}

}  // namespace corvane::timing

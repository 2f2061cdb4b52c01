#include "timing/extensions.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

using wire::ptp::TlvType;

/// A locally administered organizationId, "CV", and then our subtypes.
enum class Tag : std::uint64_t {
  reading = 0x024356'000001,
  claim,
  echo,
  ballot,
  declaration,
  answer,
  stamps,
  serving,
  course,
  seats,
  vote,
  lengthened_link,  // only earlier builds send it
  cabling_query,
  cabling_answer,
  sync_nonce
};
constexpr std::size_t kTagSize = 6;

/// With its padding, as an earlier build writes it and as a later one does. No other layout may have these sizes.
constexpr std::size_t kFirstClaimSize = 174;
constexpr std::size_t kLongerFirstClaimSize = 190;

/// An earlier build's declaration never lapses, so it may be of any age. It can add voters, and begins none.
constexpr std::uint16_t kOldestAgeMs = 0xffff;

/// In the first layout the venue's place is the upper half of the acceptances, so it must be zero.
void reading_fields(auto& field, auto& reading) {
  field(reading.life, reading.oscillator, reading.venue, reading.round_trip.acceptances,
        reading.round_trip.shortest_ns);
}

/// Several flags in one byte, since the longest message must fit a datagram.
void flag_fields(ByteWriter& out, auto... flags) {
  unsigned bits = 0;
  ((bits = bits << 1 | unsigned{flags}), ...);
  out(static_cast<std::uint8_t>(bits));
}

void flag_fields(ByteReader& in, auto&... flags) {
  std::uint8_t bits = 0;
  in(bits);
  std::size_t left = sizeof...(flags);
  ((flags = (bits >> --left & 1) != 0), ...);
}

void wide_field(ByteWriter& out, float value) { out(double{value}); }

void wide_field(ByteReader& in, float& value) {
  double wide = 0;
  in(wide);
  value = wide >= 0 && wide < square(kUnknownNs) ? static_cast<float>(wide) : -1;
}

void claim_fields(auto& field, auto& claim, Layout layout) {
  auto& [id, office, backed, held, provisional, seniority, rivals_end, support, voter_list, pledger_list, leader,
         predecessor, released, failing, is_guess, has_rival, has_doubted_voters, replaced_seats, pulsed_at] =
      claim.reign;
  bool unused = false;
  if (layout == Layout::present)
    flag_fields(field, has_rival, is_guess, unused, backed, held, provisional, released, failing);
  field(id, office);
  if (layout == Layout::first) field(backed, held, provisional);
  field(seniority, rivals_end, support, voter_list, pledger_list);
  field(leader.priority1, leader.clock_class, leader.accuracy, leader.variance, leader.priority2, leader.identity);
  if (layout == Layout::present) field(predecessor, replaced_seats);
  field(claim.pulse, claim.steps_removed, claim.cost);
  auto& [timeline, error, heard_at, confirmed_at, pull_ppb] = claim.estimate;
  field(timeline.anchor, timeline.reading, timeline.rate, heard_at, confirmed_at);
  field(error.inherited, error.doubt, error.dispute);
  for (auto* variance : {&error.offset_variance, &error.rate_variance})
    layout == Layout::present ? field(*variance) : wide_field(field, *variance);
  field(error.reach, error.surprise, error.as_of, error.linked_at, error.steered, pull_ppb);
  if (layout == Layout::present) flag_fields(field, error.crosses_trunk, error.is_coarse, has_doubted_voters);
}

/// What a later build adds to a claim in the first layout.
void later_fields(auto& field, auto& reign, auto& venue, auto& declaration_age_ms) {
  bool unused = false;
  flag_fields(field, reign.is_guess, unused, reign.released, reign.failing);
  field(reign.predecessor, reign.replaced_seats, venue, declaration_age_ms);
}

/// An earlier build's course ends before these.
void slew_fields(auto& field, auto& course) { field(course.rank.slews, course.time.slew_ends, course.time.final_rate); }

void course_fields(auto& field, auto& course) {
  auto& [rank, serial, time, error] = course;
  field(rank.grade, rank.clock, serial, time.anchor, time.reading, time.rate, error);
}

void seat_fields(auto& field, auto& seat, bool is_open) {
  flag_fields(field, seat.settled, seat.away, seat.defended, is_open);
  field(seat.generation, seat.holder);
  if (is_open) field(seat.request, seat.known_to);
}

void read_seats(ByteReader& in, SeatTable& table) {
  std::uint8_t count = 0;
  in(table.voter_list, table.confirmed, count);
  for (Seat& seat : std::span(table.seats).first(std::min<std::size_t>(count, kMostHeldSeats)))
    seat_fields(in, seat, false);
}

void vote_fields(auto& field, auto& vote) {
  field(vote.voter_list, vote.leader, vote.cast_at, vote.seat, vote.stands_alone);
}

void span_field(ByteWriter& out, Duration span) { out(span.count()); }

void span_field(ByteReader& in, Duration& span) {
  Duration::rep count = 0;
  in(count);
  span = Duration{count};
}

void cabling_fields(auto& field, auto& answer) {
  for (auto* span : {&answer.round_trip, &answer.calibration, &answer.to_third.round_trip}) span_field(field, *span);
  field(answer.third, answer.to_third.is_accepted);
}

void echo_fields(auto& field, auto& echo) {
  auto& exchange = echo.exchange;
  field(echo.master, exchange.they_sent, exchange.we_received, exchange.we_sent, exchange.they_received);
}

/// Small enough that no sum or difference of a few can overflow.
bool in_range(auto... times) {
  constexpr std::int64_t kLimit = std::int64_t{1} << 61;
  return ((times.ns > -kLimit / 16 && times.ns < kLimit) && ...);
}

bool are_sizes(auto... values) { return ((values >= 0 && values < square(kUnknownNs)) && ...); }

bool is_sane(const AnnounceData& claim) {
  const auto& [timeline, error, heard_at, confirmed_at, pull_ppb] = claim.estimate;
  return claim.reign.office <= LeaderKind::grandmaster && std::abs(timeline.rate) < 0.01 &&
         std::abs(pull_ppb / 1e9) < 0.01 &&
         in_range(claim.pulse, timeline.anchor, heard_at, confirmed_at, error.as_of, error.linked_at) &&
         in_range(ShowTime{timeline.reading.ns / 2}, ShowTime{claim.reign.seniority.ns / 2},
                  ShowTime{claim.reign.rivals_end.ns / 2}) &&
         are_sizes(error.inherited, error.surprise, error.doubt, error.dispute, error.offset_variance,
                   error.rate_variance, error.reach);
}

bool is_sane(const Course& course) {
  const LocalTime ends = course.time.slew_ends;
  return std::abs(course.time.rate) < kWidestRate + kFastestSlew && are_sizes(course.error) &&
         std::abs(course.time.final_rate) < kWidestRate + kFastestSlew &&
         (ends == LocalTime::never() || in_range(ends)) &&
         in_range(course.time.anchor, ShowTime{course.time.reading.ns / 2});
}

bool is_sane(const CablingAnswer& answer) {
  const auto is_short = [](Duration span) { return span > -1s && span < 1s; };
  return is_short(answer.round_trip) && is_short(answer.calibration) && is_short(answer.to_third.round_trip);
}

bool read_ballot(ByteReader& in, BallotView& ballot, Layout layout) {
  in(ballot.reign, ballot.pulse);
  flag_fields(in, ballot.doubts_voters, ballot.has_listened, ballot.hears_rival, ballot.has_device);
  if (layout == Layout::present) in(ballot.released);
  in(ballot.first);
  ballot.bits = in.rest();
  return in_range(ballot.pulse);
}

bool read_claim(ByteReader& in, Extensions& into, std::uint16_t& declaration_age_ms) {
  const std::size_t size = in.rest().size();
  into.layout = size == kFirstClaimSize || size == kLongerFirstClaimSize ? Layout::first : Layout::present;
  claim_fields(in, into.claim.emplace(), into.layout);
  if (into.layout == Layout::first) {
    if (!into.reading) return false;
    into.reading->knows_only_first_layout = size == kFirstClaimSize;
    if (size != kFirstClaimSize) later_fields(in, into.claim->reign, into.reading->venue, declaration_age_ms);
  }
  return is_sane(*into.claim);
}

bool parse_ours(Tag tag, ByteReader& in, Extensions& into, std::uint16_t& declaration_age_ms) {
  const Layout layout = into.layout;
  switch (tag) {
    case Tag::reading:
      reading_fields(in, into.reading.emplace());
      return in_range(into.reading->oscillator);
    case Tag::claim:
      return read_claim(in, into, declaration_age_ms);
    case Tag::course:
      course_fields(in, into.course.emplace());
      if (const Bytes rest = in.rest(); rest.size() > 1) {
        in = ByteReader(rest);
        slew_fields(in, *into.course);
      }
      return is_sane(*into.course);
    case Tag::seats:
      read_seats(in, into.seats.emplace());
      return true;
    case Tag::vote:
      vote_fields(in, into.vote.emplace());
      return in_range(ShowTime{into.vote->cast_at.ns / 2});
    case Tag::echo: {
      echo_fields(in, into.echo.emplace());
      const Exchange& exchange = into.echo->exchange;
      return in_range(exchange.they_sent, exchange.we_received, exchange.we_sent, exchange.they_received);
    }
    case Tag::stamps: {
      std::uint32_t noise = 0;
      std::uint32_t bias = 0;
      in(noise, bias, into.stamps.far_from_wire);
      into.stamps.noise = Duration{noise};
      into.stamps.bias = Duration{bias};
      return true;
    }
    case Tag::serving:
      into.serving.emplace();
      in(into.serving->flags, into.serving->utc_offset, into.serving->source);
      return true;
    case Tag::answer:
      into.answer.emplace();
      in(into.answer->life, into.answer->asked_at);
      return in_range(into.answer->asked_at);
    case Tag::lengthened_link:
      into.has_lengthened_link = true;
      return true;
    case Tag::cabling_query:
      in(into.cabling_query.emplace().third);
      return true;
    case Tag::cabling_answer:
      cabling_fields(in, into.cabling_answer.emplace());
      if (!is_sane(*into.cabling_answer)) into.cabling_answer.reset();
      return true;
    case Tag::sync_nonce:
      in(into.sync_nonce.emplace());
      return true;
    case Tag::ballot:
      return read_ballot(in, into.ballot.emplace(), layout);
    case Tag::declaration: {
      DeclarationView& declaration = into.declaration.emplace();
      declaration.age_ms = declaration_age_ms;
      in(declaration.serial);
      if (layout == Layout::present) in(declaration.age_ms);
      in(declaration.first);
      declaration.bits = in.rest();
      return true;
    }
  }
  return true;
}

void write_ours(ByteWriter& out, Tag tag, auto fill) {
  wire::ptp::write_tlv(out, TlvType::organization_extension, [&] {
    out.sized<kTagSize>(tag);
    fill();
  });
}

std::uint16_t age_ms_of(const Declaration& declaration, LocalTime now) {
  return static_cast<std::uint16_t>(std::clamp<std::int64_t>((now - declaration.renewed_at) / 1ms, 0, kOldestAgeMs));
}

void write_declaration(ByteWriter& out, const Declaration& declaration, LocalTime now, Layout layout) {
  if (declaration.serial == 0) return;
  write_ours(out, Tag::declaration, [&] {
    out(declaration.serial);
    if (layout == Layout::present) out(age_ms_of(declaration, now));
    out(static_cast<std::uint16_t>(declaration.on.first()));
    out.append(declaration.on.bits());
  });
}

}  // namespace

bool parse_extensions(Bytes tlvs, Extensions& into) {
  std::uint16_t declaration_age_ms = kOldestAgeMs;
  while (const auto tlv = wire::ptp::next_tlv(tlvs)) {
    if (tlv->type == TlvType::path_trace) into.path_trace = tlv->value;
    if (tlv->type != TlvType::organization_extension) continue;
    ByteReader in(tlv->value);
    Tag tag{};
    in.sized<kTagSize>(tag);
    if (!parse_ours(tag, in, into, declaration_age_ms) || !in.ok()) return false;
  }
  return true;
}

void write(ByteWriter& out, const Reading& reading) {
  write_ours(out, Tag::reading, [&] { reading_fields(out, reading); });
}

void write(ByteWriter& out, const AnnounceData& claim) {
  write_ours(out, Tag::claim, [&] { claim_fields(out, claim, Layout::present); });
}

void write_in_first_layout(ByteWriter& out, Reading reading, const AnnounceData& claim, const Declaration& declaration,
                           LocalTime now) {
  const std::uint16_t venue = std::exchange(reading.venue, 0);
  write(out, reading);
  write_ours(out, Tag::claim, [&] {
    const std::uint16_t age_ms = declaration.serial == 0 ? 0 : age_ms_of(declaration, now);
    claim_fields(out, claim, Layout::first);
    later_fields(out, claim.reign, venue, age_ms);
  });
  write_declaration(out, declaration, now, Layout::first);
}

void write(ByteWriter& out, const Course& course) {
  write_ours(out, Tag::course, [&] {
    course_fields(out, course);
    slew_fields(out, course);
  });
}

void write(ByteWriter& out, const Echo& echo) {
  write_ours(out, Tag::echo, [&] { echo_fields(out, echo); });
}

void write(ByteWriter& out, const StampQuality& stamps) {
  if (stamps == StampQuality{.lateness = stamps.lateness}) return;
  write_ours(out, Tag::stamps, [&] {
    out(static_cast<std::uint32_t>(stamps.noise.count()), static_cast<std::uint32_t>(stamps.bias.count()),
        stamps.far_from_wire);
  });
}

void write(ByteWriter& out, const Answer& answer) {
  write_ours(out, Tag::answer, [&] { out(answer.life, answer.asked_at); });
}

void write(ByteWriter& out, const Ballot& ballot, Layout layout) {
  const bool has_listened = ballot.has_listened && layout == Layout::present;
  const bool hears_rival = ballot.hears_rival && layout == Layout::present;
  const bool doubts_voters = ballot.doubts_voters && layout == Layout::present;
  const bool has_flag = ballot.has_device || ballot.released || has_listened || hears_rival || doubts_voters;
  if (ballot.voters.bits().empty() && !has_flag) return;
  write_ours(out, Tag::ballot, [&] {
    const Pulse pulse = ballot.voters.bits().empty() ? Pulse{} : ballot.pulse;
    out(ballot.reign, pulse);
    flag_fields(out, doubts_voters, has_listened, hears_rival, ballot.has_device);
    if (layout == Layout::present) out(ballot.released);
    out(static_cast<std::uint16_t>(ballot.voters.first()));
    out.append(ballot.voters.bits());
  });
}

void write(ByteWriter& out, const Declaration& declaration, LocalTime now) {
  write_declaration(out, declaration, now, Layout::present);
}

void write(ByteWriter& out, const wire::ptp::TimeProperties& serving) {
  write_ours(out, Tag::serving, [&] { out(serving.flags, serving.utc_offset, serving.source); });
}

void write(ByteWriter& out, const SeatTable& table) {
  std::span<const Seat> seats = table.seats;
  while (!seats.empty() && seats.back() == Seat{}) seats = seats.first(seats.size() - 1);
  write_ours(out, Tag::seats, [&] {
    out(table.voter_list, table.confirmed, static_cast<std::uint8_t>(seats.size()));
    for (const Seat& seat : seats) seat_fields(out, seat, seat.is_open());
  });
}

void write(ByteWriter& out, const StockVote& vote) {
  write_ours(out, Tag::vote, [&] { vote_fields(out, vote); });
}

void write(ByteWriter& out, const CablingQuery& query) {
  write_ours(out, Tag::cabling_query, [&] { out(query.third); });
}

void write(ByteWriter& out, const CablingAnswer& answer) {
  write_ours(out, Tag::cabling_answer, [&] { cabling_fields(out, answer); });
}

void write_sync_nonce(ByteWriter& out, SyncNonce nonce) {
  write_ours(out, Tag::sync_nonce, [&] { out(nonce); });
}

void write(ByteWriter& out, const PathTrace& path) {
  wire::ptp::write_tlv(out, TlvType::path_trace, [&] {
    for (const ClockIdentity clock : path.clocks()) out(clock);
  });
}

}  // namespace corvane::timing

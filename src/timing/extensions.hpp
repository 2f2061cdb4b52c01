// What our clocks add to PTP's messages, in TLVs that other clocks skip (IEEE 1588 14.3).
#pragma once

#include <optional>

#include "timing/announce_data.hpp"
#include "timing/cabling_query.hpp"
#include "timing/course.hpp"
#include "timing/electorate.hpp"
#include "timing/link.hpp"
#include "timing/signature.hpp"
#include "timing/votes.hpp"

namespace corvane::timing {

/// Tells one power-up of a clock from another.
using Life = std::uint64_t;

/// Four TLVs have had two layouts under the same subtypes. The length of a message's claim says which it has.
enum class Layout : std::uint8_t { first, present };

/// The sender's oscillator: at the event that a Follow_Up or a Delay_Resp reports, else at the time of writing.
struct Reading {
  Life life = 0;
  PeerTime oscillator;
  RoundTrip round_trip;                  ///< to the one addressed
  std::uint16_t venue = 0;               ///< where that round trip was measured: see short_venue()
  bool knows_only_first_layout = false;  ///< its sender does. Only a message with a claim shows that
};

inline std::uint16_t short_venue(const Profile& profile) { return static_cast<std::uint16_t>(profile.venue); }

/// A follower's last exchange, sent back so that its master has a model of the link too.
struct Echo {
  Life master = 0;
  Exchange exchange;  ///< as the master sees it
};

/// Repeats the Reading of the message that this one answers. No recording can, so it proves that the sender is live.
struct Answer {
  Life life = 0;
  LocalTime asked_at;  ///< by the oscillator of the one addressed
};

struct BallotView {
  TermId reign = 0;
  Pulse pulse;
  bool has_device = false;
  bool released = false;
  bool hears_rival = false;
  bool has_listened = false;
  bool doubts_voters = false;
  std::uint16_t first = 0;
  Bytes bits;
};

/// A vote that travels outside PTP: see StockVoteCollector.
struct StockVote {
  static constexpr std::uint16_t kNoSeat = 0xffff;

  std::uint32_t voter_list = 0;
  ClockIdentity leader = 0;
  ShowTime cast_at;
  std::uint16_t seat = kNoSeat;  ///< if its sender is a voter, and free to vote for that leader
  bool stands_alone = false;
};

/// What one message carried. A stock clock's has none of it, but for a path trace.
struct Extensions {
  Layout layout = Layout::present;
  std::optional<Reading> reading;
  std::optional<AnnounceData> claim;
  std::optional<Course> course;
  std::optional<Echo> echo;
  std::optional<Answer> answer;
  StampQuality stamps;  ///< the sender's, in an Announce or a Signaling
  std::optional<BallotView> ballot;
  std::optional<DeclarationView> declaration;
  std::optional<SeatTable> seats;
  std::optional<StockVote> vote;
  std::optional<CablingQuery> cabling_query;
  std::optional<CablingAnswer> cabling_answer;
  std::optional<SyncNonce> sync_nonce;  ///< in a signed Follow_Up: that of its Sync
  bool has_lengthened_link = false;  ///< an earlier build says so of its path, and its bound does not cover that delay
  Bytes path_trace;

  /// In a Signaling that a master port sends in place of an Announce, which has these in its own fields.
  std::optional<wire::ptp::TimeProperties> serving;
};

/// The most that a SeatTable adds to a message.
inline constexpr std::size_t kLongestSeatTable = 16 + 17 * kMostHeldSeats;

/// False when one of ours is cut short or holds numbers that no clock would send.
bool parse_extensions(Bytes tlvs, Extensions& into);

void write(ByteWriter& out, const Reading& reading);
void write(ByteWriter& out, const AnnounceData& claim);
void write(ByteWriter& out, const Course& course);
void write(ByteWriter& out, const Echo& echo);
void write(ByteWriter& out, const Answer& answer);
void write(ByteWriter& out, const StampQuality& stamps);
void write(ByteWriter& out, const Ballot& ballot, Layout layout = Layout::present);
void write(ByteWriter& out, const Declaration& declaration, LocalTime now);
void write(ByteWriter& out, const SeatTable& table);
void write(ByteWriter& out, const StockVote& vote);
void write(ByteWriter& out, const CablingQuery& query);
void write(ByteWriter& out, const CablingAnswer& answer);
void write(ByteWriter& out, const PathTrace& path);
void write(ByteWriter& out, const wire::ptp::TimeProperties& serving);
void write_sync_nonce(ByteWriter& out, SyncNonce nonce);

/// A reading, a claim and a declaration in the first layout. What that has no place for comes at the end of the claim,
/// where an earlier build does not look.
void write_in_first_layout(ByteWriter& out, Reading reading, const AnnounceData& claim, const Declaration& declaration,
                           LocalTime now);

}  // namespace corvane::timing

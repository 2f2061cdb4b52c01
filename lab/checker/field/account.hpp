// What one node's evidence from a real show comes to. Nobody there has true time, so all is dated by the node's own
// show time, or by its machine's time of day until it has any. Streams are known by their keys.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "checker/report.hpp"
#include "evidence/histogram.hpp"
#include "evidence/records.hpp"
#include "evidence/segment.hpp"
#include "media/cadence.hpp"
#include "wire/ptp.hpp"

namespace corvane::checker::field {

inline constexpr Duration kUtcOffset = 1s * wire::ptp::TimeProperties{}.utc_offset;

/// One stream on one output, through a stretch of unbroken evidence. The sets are of packets.
struct RouteAccount {
  media::OutputId output = 0;
  StreamId stream = 0;
  media::Cadence cadence;
  Spans running{};  ///< due while the route was in force, and long enough before the evidence ends
  Spans played{};
  Spans covered{};  ///< samples that the route's other source played in its place
  Spans reported{};
  Spans reported_twice{};
  Spans overrun{};  ///< by their reports. A sound card that stalls loses what it had already been given
  Spans played_twice{};
  Spans compared{};                                 ///< with the test signal, by the receiver
  Spans wrong{};                                    ///< of those
  std::map<std::int64_t, Spans> played_by_shift{};  ///< the sender's number for a packet is less by the shift
  Duration renumbering{};
  Duration ahead_of_calendar{};  ///< the receiver's show time, of its machine's time of day

  TrueTime time_of(media::PacketNumber packet) const {
    return {(media::time_of(cadence.stamp(packet)) + renumbering).ns};
  }
};

/// What each audio channel or display plays.
struct Feed {
  StreamId stream = 0;
  int channel = 0;
  std::int32_t delay_samples = 0;
  std::optional<std::pair<StreamId, int>> backup{};  ///< its stream and channel

  bool operator==(const Feed&) const = default;
};
using Outputs = std::map<int, Feed>;

void add_route(Outputs& outputs, const auto& route, const std::optional<evidence::OtherSource>& other) {
  for (int each = 0; each < route.channels; ++each) {
    Feed& feed = outputs[route.output + each] = {route.stream, route.first_channel + each, route.delay_samples};
    if (other) feed.backup = {other->stream, other->first_channel + each};
    if (other && other->is_first)
      feed = {other->stream, feed.backup->second, feed.delay_samples, {{feed.stream, feed.channel}}};
  }
}

/// A device's routes stayed so for long enough that no switch can still have been under way.
struct SettledState {
  Span when;
  TrueTime booted;
  control::TableStatus table;
  Outputs outputs;
  std::uint64_t life = 0;  ///< the id of that start of the box
  bool has_left = false;   ///< the box had given up this place
};

struct Answer {
  TrueTime at;
  evidence::Answered what;
};

struct Acknowledged {
  TrueTime at;
  Uid receiver = 0;
  control::Version version = 0;
  Outputs outputs;
};

/// One start of a node, dated by its machine's time of day.
struct Life {
  TrueTime booted;
  std::optional<TrueTime> had_time{};
  std::optional<TrueTime> stopped{};  ///< cleanly
};

struct Account {
  evidence::SegmentHeader header;  ///< the latest
  std::vector<TrueTime> boots;
  std::vector<Life> lives;
  Spans covered;
  Spans stopped;                 ///< from a clean stop until the next start
  std::vector<Violation> holes;  ///< what is missing from the evidence
  bool has_open_end = false;     ///< its last start has no clean stop

  std::vector<RouteAccount> routes;
  std::map<StreamId, Spans> captured;
  std::map<StreamId, Spans>
      sending;  ///< from the first packet to the last of each stretch, so all of `captured` is known
  std::vector<SettledState> states;
  evidence::Histogram ready;

  std::vector<Violation> steps;
  std::optional<Duration> largest_step;  ///< in a millisecond, against the machine's crystal
  bool outputs_moved = false;
  bool declared_voters_off = false;
  Spans leading;
  Spans leading_locked;
  Spans leading_locked_by_calendar;
  std::map<timing::ClockIdentity, Spans> locked_to;
  std::optional<Duration> widest_bound;  ///< that it claimed while it played

  std::vector<Answer> answers;
  std::vector<Acknowledged> tables;

  const std::string& name() const { return header.node.name; }
  show::Role role() const { return header.node.role; }
};

/// "2027-01-05 21:30:05 UTC".
std::string time_of_day(TrueTime at);

}  // namespace corvane::checker::field

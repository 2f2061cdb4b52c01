// One route from its first stamp to its last: it hands its stream's blocks over, and reports what was missed.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "base/published.hpp"
#include "base/relaxed.hpp"
#include "media/claims.hpp"
#include "media/copy.hpp"
#include "media/merge.hpp"
#include "media/meter.hpp"
#include "media/misses.hpp"
#include "media/player_actions.hpp"

namespace corvane::media {

/// Later than any stamp.
inline constexpr SampleTime kNoStamp{std::numeric_limits<std::int64_t>::max()};

/// The packets for which a route waited, before it began at the end of `stamps`.
Gap gap_before(const Route& route, SampleSpan stamps);

/// How many packets of a stream Claims must remember, if they may have waited so long.
std::size_t claims_to_keep(const Stream& stream, Duration wait);

struct PatchHeader;
struct PatchedRoute;
class MergedStream;
class SourcePair;

/// A playout can be in its stream's list and in one of the patcher's, with no allocation.
template <class Owner>
using PlayoutHook = boost::intrusive::list_base_hook<boost::intrusive::tag<Owner>,
                                                     boost::intrusive::link_mode<boost::intrusive::normal_link>>;

/// Safe in real time, once it is made.
class Playout : public PlayoutHook<MergedStream>, public PlayoutHook<class Patcher> {
 public:
  Playout(PatchedRoute& whole, Duration latency, const Merge& merge, PlayerActions& actions);

  /// Gives it `channels` of the route's outputs, after the first `skipped`. It then waits, silent and without counting,
  /// until begin() or until a copy comes in time.
  void assign(std::ptrdiff_t skipped, std::ptrdiff_t channels, SampleTime not_before);

  /// For a turn that plays `packet` and those after it, or settles the packets before.
  void forecast(Forecast& forecast, PacketNumber packet, bool settles) const;

  PatchedRoute& whole() const { return *whole_; }
  const Route& route() const { return route_; }
  Duration latency() const { return latency_; }
  bool begun() const { return begun_; }
  bool stopped() const { return until_.has_value(); }
  bool covers(PacketNumber packet) const { return packet >= first_ && packet < end_; }

  /// Samples from a stamp until it fires on this route's outputs.
  std::int64_t fire_offset() const { return fire_offset_; }

  /// The earliest stamp that it may play.
  SampleTime earliest() const { return earliest_; }

  /// Its first stamp, once it has begun.
  SampleTime from() const { return from_; }
  bool ends_after(SampleTime stamp) const { return until_ && *until_ > stamp; }

  /// For a route that has waited for show time. Its stream has long been joined, so it is owed from `not_before` on.
  void hold_until(SampleTime not_before) {
    earliest_ = std::max(earliest_, not_before);
    has_joined_ = true;
  }

  /// Plays from `from`, or from its earliest stamp if that is later.
  void begin(SampleTime from);

  /// Plays nothing stamped `from` or later. Returns when its outputs fall silent.
  SampleTime stop(SampleTime from);

  /// For the first source of a pair: the backup reports the route from `from` on.
  void give_way(SampleTime from);

  /// Whether it was stopped before its first stamp, and so never plays.
  bool is_empty() const { return until_ == from_ && newest() < 0; }

  /// Makes a stopped route's last reports once no copy can matter to it, and returns never. From then on it does not
  /// read the merge. Until then, returns when to try again.
  ShowTime try_to_retire(ShowTime now);

  /// Takes the first copy of a packet to come in time. True if it will sound. Its block is marked if `is_astray`.
  bool play(const Copy& copy, bool is_astray, ShowTime now);

  enum class Grouped : std::uint8_t { played, late, left_to_routes };

  /// The same for all of a `group`, whose first route this is.
  Grouped play_for(const RouteGroup& group, const Copy& copy, bool is_astray);

  /// In place of play(), for a packet that was late for all of its group.
  void note_late(PacketNumber packet);

  /// From which it plays each packet uncut on all the route's outputs, as far as is known. RouteGroup::kNever if none.
  PacketNumber first_whole_packet() const;

  /// A group may play its packets from that one on.
  void join_group(PacketNumber packet);

  /// Counts a copy that was not its leg's first of an open packet.
  void count_unusual(const Copy& copy, const Merge::Outcome& outcome);

  /// A late output moves to its place: it goes on with `copy`, which it would have played as `kept`.
  void count_again(const Copy& copy, const Copy& kept);

  /// The first packet whose fate is still open, once it has begun.
  PacketNumber unsettled() const { return unsettled_; }

  /// The earliest stamp of which it has neither reported a gap nor given up waiting.
  SampleTime first_open() const { return begun_ ? cadence_.stamp(unsettled_) : earliest_; }

  /// Whether every open packet of its own before `end` has come in time.
  bool has_all_in_time_before(PacketNumber end) const;

  /// The packets that should have fired in this time are gaps: all outputs were `muted`, or the sound card `overrun`.
  void note_outage(SampleSpan outage, GapCause cause);

  /// When a stopped route's outputs have fired the last that they were given.
  SampleTime silent_from() const { return *until_ + fire_offset_; }

  /// The first packet whose deadline is after `time`.
  PacketNumber first_due_after(ShowTime time) const;

  /// The first stamp after all that either source of its route has handed over, and whose deadline is still to come.
  SampleTime first_awaited(ShowTime now) const;

  /// Gives notice of the gaps whose deadlines have passed, ahead of their reports.
  void notice_gaps(ShowTime now) {
    if (unheard_since_ && sample_at(now - kRoutePatience) >= *unheard_since_) [[unlikely]]
      report_wait();
    notice_gaps_before(first_due_after(now));
  }

  /// Reports the gaps whose deadlines are at or before `time`.
  void settle(ShowTime time) { settle_before(first_due_after(time)); }
  void settle_before(PacketNumber end);
  void report_stats();

 private:
  void begin_alone(SampleTime from);
  bool may_begin_sooner() const;
  void begin_with(const Copy& copy, ShowTime now);
  bool has_waited(const Copy& copy, ShowTime now) const;
  SampleTime first_owed(const Copy& copy, ShowTime now) const;
  PacketNumber newest() const;
  HandOver hand_over(const Copy& copy, bool is_astray, Precedence precedence, const RouteGroup* group = nullptr,
                     bool* is_late_for_all = nullptr);
  HandOver hand_over_unless_claimed(const Copy& copy, bool is_astray, Precedence precedence);
  std::size_t part() const;
  void tell_standby() const;
  bool take_back(PacketNumber packet, HandOver outcome);
  void notice_gaps_before(PacketNumber end);
  void report(const Gap& gap);
  template <class Visit>
  void for_each_gap(const Merge::Run& run, const Visit& visit);

  // In playout_pair.cpp.
  Playout* other() const;
  bool is_selected() const;
  void join_pair();
  void report_start(SampleTime from) const;
  void doubt_wait(const Copy& copy, ShowTime now);
  void report_wait();
  HandOver hand_over_in_pair(const Copy& copy, bool is_astray, ShowTime now);
  bool other_has_played(PacketNumber packet, bool is_final) const;
  void claim_covered_before(PacketNumber end);

  PacketNumber first_ = std::numeric_limits<PacketNumber>::max();
  PacketNumber end_ = std::numeric_limits<PacketNumber>::max();
  PacketNumber unsettled_ = std::numeric_limits<PacketNumber>::max();
  PacketNumber noticed_until_ = 0;  ///< the end of the last gap of which it has given notice
  PacketNumber newest_ = -1;        ///< that it has handed over itself
  PacketNumber grouped_from_ = std::numeric_limits<PacketNumber>::max();
  std::int64_t fire_offset_ = 0;
  PlayerActions* actions_;
  PatchedRoute* whole_;
  Claims* claims_ = nullptr;
  Route route_;
  const Merge* merge_;
  Cadence cadence_;
  Duration latency_;
  SampleTime earliest_;
  SampleTime from_;
  std::optional<SampleTime> until_;
  bool begun_ = false;
  bool has_joined_ = false;
  Misses misses_;
  PacketNumber taken_back_until_ = 0;
  std::int64_t last_damaged_frame_ = -1;
  Duration least_margin_ = Duration::max();
  RouteStats stats_;

  // Only in a pair. It reports the gaps of the packets for which it is the selected source.
  PacketNumber reports_from_ = 0;
  PacketNumber reports_until_ = std::numeric_limits<PacketNumber>::max();
  PacketNumber covered_until_ = 0;
  PacketNumber recounted_until_ = 0;  ///< a move has given the numbers before this to other packets
  std::int64_t others_lag_ = 0;       ///< the other source's shorter packets may be due so many samples after its own

  /// The route began with the first packet that the other source sent. Its wait from this stamp until then is a gap,
  /// unless this source's sender proves to have only just started too.
  std::optional<SampleTime> unheard_since_;
};

template <class Owner>
using PlayoutList = boost::intrusive::list<Playout, boost::intrusive::base_hook<PlayoutHook<Owner>>>;

/// A route that a patch has `ended` on an output, where it fires until so many samples after that patch's stamp.
struct Tail {
  std::shared_ptr<const PatchHeader> ended;  ///< null for an earlier receiver's route, whose `offset` is from zero
  std::int64_t offset = 0;

  bool operator==(const Tail&) const = default;
};

/// Outputs of a route that fall free together. Control plans them, so that either lane can begin them alone.
struct PlannedPart {
  Route route;
  std::vector<Tail> tails;  ///< that may outlast the route's first samples
};

/// All the memory that one route of a patch will need. Control makes it, and frees it once the engine has let it go.
struct PatchedRoute {
  enum class Stage : std::uint8_t {
    playing,
    sounding_out,  ///< it no longer needs its stream, but its delayed samples have yet to fire
    ended,         ///< the engine will not touch it again
  };

  PatchedRoute(const Route& asked, Duration in_force, MergedStream& source, PlayerActions& actions);

  /// Gives each part its Claims, for packets that have waited so long, unless it has them.
  void keep_claims(Duration wait);

  const Route route;
  const Duration latency;
  MergedStream& stream;
  Meter meter;

  /// One for each output, since each may fall free at a time of its own. As a rule, the first plays them all.
  std::vector<Playout> parts;
  std::size_t parts_used = 0;
  std::size_t parts_playing = 0;
  std::size_t parts_sounding = 0;
  std::atomic<Stage> stage = Stage::playing;
  std::vector<Published<RouteStats>> stats;  ///< of each part, for control

  SourcePair* pair = nullptr;  ///< if it is one of a route's two sources

  /// It is a member of its stream's RouteGroup, from its patch until its removal.
  bool is_grouped = false;
  std::shared_ptr<Claims> group_claims;

  /// For the first lane.
  void set_in_table_from(SampleTime stamp);

  /// The route is silent before this stamp. The device had no table that it could trust, and the crew may have muted,
  /// turned down or removed the route.
  Shared<SampleTime> in_table_from{SampleTime{}};

  // Only with two lanes, or in a pair.
  std::vector<Claims> claims;                  ///< of each part
  Shared<SampleTime> all_play_from{kNoStamp};  ///< once every part has begun
  std::vector<PlannedPart> planned;            ///< only with two lanes
};

}  // namespace corvane::media

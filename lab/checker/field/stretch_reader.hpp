// Adds the records of one start of a node to its account, in stretches between the holes in its evidence.
#pragma once

#include <deque>
#include <set>
#include <utility>

#include "checker/field/account.hpp"

namespace corvane::checker::field {

class StretchReader {
 public:
  StretchReader(const evidence::SegmentHeader& header, Account& account);

  /// A `carried` record repeats what was in force before this stretch.
  void read(const evidence::Record& record, bool carried);

  /// Call it at each hole, and after the last record.
  void end_stretch();

  /// After a hole, the next segment repeats the routes that are still in force.
  void forget_routes() { open_.clear(); }

  TrueTime now() const { return at_ + offset_; }
  bool has_ended() const { return ended_; }

 private:
  struct Reading {
    TrueTime at;
    ShowTime value;
  };
  using Readings = std::deque<Reading>;

  struct OpenRoute {
    evidence::RouteStarted route;
    std::optional<media::SampleTime> from;  ///< empty until its first packet, if it began before this stretch
    std::optional<evidence::OtherSource> other{};
    std::optional<std::int64_t> fire_offset{};
  };

  void take(const evidence::Boot&);
  void take(const evidence::End&);
  void take(const evidence::Lost& lost);
  void take(const evidence::Placed& place);
  void take(const evidence::ClockReading& clock);
  void take(const evidence::SampleClockReading& clock);
  void take(const evidence::Renumbered& move);
  void take(const evidence::Obeyed& order);
  void take(const timing::ClockStatus& status);
  void take(const evidence::Described& stream);
  void take(const evidence::Captured& captured);
  void take(const evidence::OtherSource& source) { other_source_ = source; }
  void take(const evidence::RouteStarted& route);
  void take(const evidence::RouteStopped& route);
  void take(const evidence::RouteRenumbered& route);
  void take(const evidence::Played& played);
  void take(const evidence::Shown& shown);
  void take(const evidence::Muted& muted) { has_muted_ |= muted.on; }
  void take(const media::Gap& gap);
  void take(const evidence::ReadyTally& tally) { account_.ready.add(tally.ready, tally.packets); }
  void take(const control::TableStatus& table);
  void take(const evidence::Answered& answer) { account_.answers.push_back({now(), answer}); }
  void take(const evidence::AcknowledgedRoute& route) { listed_.emplace_back(route, std::exchange(other_source_, {})); }
  void take(const evidence::AcknowledgedTable& table);
  void take(const auto& /*other*/) {}

  void read_sample_clock(ShowTime count);
  void look_for_step(Readings& readings, ShowTime value, std::string_view clock);
  void close_status();
  void close_state();
  void close_route(const OpenRoute& open, media::SampleTime until);
  void note_content(RouteAccount& route, Span packets, evidence::Outcome outcome) const;
  void note_played(RouteAccount& route, Span packets, const media::Displacement& displacement);
  void note_first_packet(const RouteAccount& route, media::PacketNumber packet);
  RouteAccount* route_of(media::OutputId output, StreamId stream);
  StreamId key_of(StreamId stream) const;
  timing::ClockIdentity identity_of(timing::ClockIdentity numbered) const;

  evidence::SegmentHeader header_;
  Account& account_;
  Duration calendar_offset_;
  Duration offset_;  ///< from the dates of the records to the dates of the account
  TrueTime at_;
  std::optional<TrueTime> began_;  ///< this stretch, as the records date it
  bool carried_ = false;
  bool ended_ = false;
  bool has_left_ = false;
  bool knows_routes_ = true;

  Readings clock_;
  Readings sample_clock_;
  TrueTime running_;  ///< a clock that stands still while the node is paused
  TrueTime read_at_;
  Readings recent_counts_;               ///< dated by `running_`
  std::optional<TrueTime> separate_at_;  ///< when the sample clock was last read by itself
  std::optional<TrueTime> may_step_until_;
  Duration renumbering_{};
  bool is_committed_ = false;  ///< it has locked or played, and may no longer be set
  std::optional<timing::ClockStatus> status_;
  TrueTime status_at_;

  std::map<StreamId, media::Format> formats_;
  std::map<media::OutputId, OpenRoute> open_;
  std::optional<evidence::OtherSource> other_source_;  ///< of the next route
  std::map<std::pair<media::OutputId, StreamId>, std::set<StreamId>> paired_with_;
  std::map<std::pair<media::OutputId, StreamId>, RouteAccount> routes_;
  std::map<std::tuple<media::OutputId, StreamId, std::int64_t>, Spans> samples_;  ///< played, by their fire offset too
  std::map<StreamId, Spans> captured_;
  std::map<StreamId, media::PacketNumber> held_by_lanes_;  ///< at most
  bool has_muted_ = false;
  /// Muted, or missed by a sound card. These never fired, even if they were handed over.
  std::map<std::pair<media::OutputId, StreamId>, Spans> unfired_;

  std::optional<control::TableStatus> table_;
  TrueTime state_began_;  ///< by `running_`
  std::optional<TrueTime> settled_at_;
  std::vector<std::pair<evidence::AcknowledgedRoute, std::optional<evidence::OtherSource>>> listed_;
};

}  // namespace corvane::checker::field

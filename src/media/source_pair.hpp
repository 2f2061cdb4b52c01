// A route's two sources, and the rule by which it fails over from the first to the backup.
//
// Both are handed to the converter as they come, each with its Precedence. So no content is held, and nothing has to
// wake just before a deadline to fill a hole. See journal/backup-source.md.
#pragma once

#include <array>
#include <atomic>

#include "media/packetiser.hpp"
#include "media/playout.hpp"

namespace corvane::media {

/// In place of kFailOverAfter, if the first source has never come. Two desks do not get show time at the same instant.
inline constexpr Duration kFirstSourcePatience = 2s;

/// Each source is a route of its own on the same outputs. They begin and stop together, and only the selected one
/// reports. It fails over once at most: a revert is a patch, which makes a new pair. Safe in real time, once it is
/// made.
class SourcePair {
 public:
  /// It sets `news` when it fails over.
  SourcePair(const Route& route, Duration latency, MergedStream& first_stream, MergedStream& backup_stream,
             PlayerActions& actions, std::atomic<bool>& news);

  PatchedRoute first;
  PatchedRoute backup;
  Route known;  ///< control's own: the route as it last told the table

  // For any thread.
  PatchedRoute& other_than(const PatchedRoute& source) { return &source == &first ? backup : first; }
  bool is_on_backup() const { return backup_from_.get() != kNoStamp; }
  bool is_selected(const PatchedRoute& source) const { return (&source == &backup) == is_on_backup(); }
  /// True while the other source lacks an input of the route that the selected one has.
  bool unselected_lacks_input() const;
  Precedence precedence(const PatchedRoute& source, SampleTime stamp) const {
    return (&source == &backup) == (stamp >= backup_leads_from_.get()) ? Precedence::selected : Precedence::fallback;
  }

  /// With both sources, on the outputs of `part`.
  Route route_on(const Route& part) const;

  /// For control. Whether it has failed over on some outputs of `route`, which has the same two sources, and the first
  /// still lacks an input of that route.
  bool would_fail_again(const Route& route) const;

  // For the first lane. Each is told of the first copy of a packet to come in time.
  // They judge by when it arrived, so a lane that reads it late comes to the same answer.
  void before_first_plays(const Copy& copy);
  void after_backup_came(const Copy& copy, bool has_played);

 private:
  ShowTime time_of_judging(const Copy& copy) const { return std::min(copy.arrived, actions_.heard_until()); }
  std::optional<SampleTime> failure_within(SampleSpan stamps) const;
  void count_stand_in(const Copy& copy);
  void weigh_missing_channels(const Copy& copy);
  bool awaits_slower_leg(ShowTime now) const;
  SampleTime first_stamp_for_backup() const;
  void wait_for_backlog(const Copy& copy);
  void end_wait_for_backlog(ShowTime now);
  void forget_failure();
  bool can_fail_over() const;
  void fail_over(ShowTime now);

  Shared<SampleTime> backup_from_;
  Shared<SampleTime> backup_leads_from_;  ///< the same, or `failed_` while the first source's backlog may still come
  Shared<bool> would_fail_again_;
  std::atomic<bool>& news_;
  const PlayerActions& actions_;
  SampleTime first_until_;  ///< the end of its newest packet
  SampleTime backup_until_;
  PacketNumber counted_ = -1;          ///< each part of the route tells of the same packet
  std::int64_t alone_ = 0;             ///< samples that the backup has played since the first last came
  std::optional<SampleTime> failed_;   ///< the stamp at which those were enough
  std::optional<ShowTime> returned_;   ///< when the first source came again, with a stamp beyond that
  Shared<std::uint64_t> first_lacks_;  ///< the channels of its stream that have no input
  Shared<std::uint64_t> backup_lacks_;
  std::optional<SampleTime> first_lacks_from_;  ///< some of the route's channels
  SampleTime backup_is_whole_from_;
  SampleTime backup_heard_until_;
  std::array<SampleTime, kMaxChannels> backup_sounds_from_{};  ///< by channel of the route
};

}  // namespace corvane::media

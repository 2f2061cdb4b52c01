// One route from its first stamp to its last: it merges the copies, hands blocks over, and reports what was missed.
#pragma once

#include <optional>

#include "media/alignment.hpp"
#include "media/cadence.hpp"
#include "media/merge.hpp"
#include "media/receiver_actions.hpp"
#include "media/route.hpp"

namespace corvane::media {

/// How long after its deadline a packet is settled. A copy that comes within this makes its gap late and not lost.
inline constexpr Duration kSettleAfter = 50ms;
/// The same, once both legs have brought a later packet.
inline constexpr Duration kSettleOvertakenAfter = 10ms;

/// The least silence between two positions of an output.
inline constexpr Duration kRestartPause = 2ms;

/// A sound packet that has been placed in the receiver's count.
struct Copy {
  Leg leg = Leg::red;
  PacketNumber packet = 0;
  SampleTime stamp;
  Duration margin{};  ///< from its arrival to its deadline
  Bytes content;
  ShowTime arrived;
  Duration shift{};          ///< that placed it: see Alignment
  bool unsettled = false;    ///< no output may begin to sound with it: see is_unsettled()
  bool just_parted = false;  ///< but for one that begins in the old place: see has_just_parted()

  Duration senders_latency{};     ///< zero if the packet does not tell, or is known to agree
  Duration excess{};              ///< by which `stamp` was rounded up to a whole picture
  bool follows_others = true;     ///< unless its sender says that it has sent nothing before
  bool shares_time = false;       ///< sender and receiver both know show time, or may be near the same leader
  bool shares_founding = false;   ///< their times may have been founded as one
  bool has_new_founding = false;  ///< the receiver has just left a time for one that was founded apart
  Duration clock_error{};         ///< how far the receiver's own estimate may be from its leader's time

  /// `packet` is in the sender's count.
  static Copy place(const Cadence& cadence, Duration latency, Leg leg, PacketNumber packet, Duration shift,
                    ShowTime arrived, Bytes content) {
    if (shift != 0ns) [[unlikely]]
      packet += cadence.packets_in(shift);
    const SampleTime stamp = cadence.stamp(packet);
    const Duration margin = time_of(stamp + cadence.playout_offset(latency)) - arrived;
    const Duration excess = shift == 0ns ? 0ns : cadence.excess_over(shift);
    return {leg, packet, stamp, margin - excess, content, arrived, shift, false, false, 0ns, excess};
  }

  bool is_stray(ShowTime now) const { return time_of(stamp) - excess > now + kMostEarly || content.empty(); }
};

class Playout {
 public:
  /// It waits, silent and without counting, until begin() or until a copy comes in time.
  /// `route` is all of `asked`, or those of its outputs that fall free at the same time.
  Playout(const Route& asked, const Route& route, Duration latency, SampleTime not_before, ReceiverActions& actions);

  const Route& asked() const { return asked_; }
  const Route& route() const { return route_; }
  Duration latency() const { return latency_; }
  bool begun() const { return begun_; }
  bool stopped() const { return until_.has_value(); }

  /// Samples from a stamp until it fires on this route's outputs.
  std::int64_t fire_offset() const { return cadence_.playout_offset(latency_) + route_.delay_samples; }

  /// The earliest stamp that it may play.
  SampleTime earliest() const { return earliest_; }

  /// For a route that has waited for show time. Its stream has long been joined, so it is owed from `not_before` on.
  void hold_until(SampleTime not_before) {
    earliest_ = std::max(earliest_, not_before);
    has_joined_ = true;
  }

  /// Plays from `from`, or from its earliest stamp if that is later.
  void begin(SampleTime from);

  /// Plays nothing stamped `from` or later. Returns when its outputs fall silent.
  SampleTime stop(SampleTime from);

  /// Whether it was stopped before its first stamp, and so never plays.
  bool is_empty() const { return until_ == from_ && newest_ < 0; }

  /// Makes a stopped route's last reports once no copy can matter to it. Until then, returns when to try again.
  ShowTime try_to_retire(ShowTime now);
  bool retired() const { return retired_; }

  /// True if the copy came in time for this route.
  bool offer(const Copy& copy, ShowTime now);
  /// The same, for a silent output, which begins where `old_shift` puts the copy.
  bool offer_in_old_place(const Copy& copy, Duration old_shift, ShowTime now);
  void prefetch_slots() const { merge_.prefetch(); }

  /// A packet of another stream has just come in place of this one's, which is the cause of any gap at that time.
  void note_wrong_stream(ShowTime now) { wrong_until_ = cadence_.first_from(sample_at(now)); }

  const Alignment& alignment() const { return alignment_; }
  void inherit(const Alignment& alignment) { alignment_ = alignment; }

  /// The latest packet that it has handed over, or passed over in a move.
  PacketNumber newest() const { return newest_; }

  /// The earliest stamp of which it has neither reported a gap nor given up waiting.
  SampleTime first_open() const { return begun_ ? cadence_.stamp(merge_.unsettled()) : earliest_; }

  /// The packets that should have fired in this time are gaps: all outputs were `muted`, or the sound card `overrun`.
  void note_outage(SampleSpan outage, GapCause cause);

  /// When a stopped route's outputs have fired the last that they were given.
  SampleTime silent_from() const { return *until_ + fire_offset(); }

  /// Gives notice of the gaps whose deadlines have passed, ahead of their reports.
  void notice_gaps(ShowTime now);

  /// Reports the gaps whose deadlines are at or before `time`.
  void settle(ShowTime time);
  void settle_overtaken(ShowTime time);
  void report_stats();

 private:
  Copy moved(const Copy& copy, Duration shift) const;
  bool offer_while_astray(const Copy& copy, ShowTime now);
  bool merge(const Copy& copy, ShowTime now);
  void restart(const Copy& copy, const Copy& kept, ShowTime now);
  void count_again(const Copy& copy, const Copy& kept);
  bool may_begin_sooner() const;
  SampleTime first_owed(const Copy& copy, ShowTime now) const;
  HandOver hand_over(const Copy& copy, ShowTime now);
  void notice_gaps_before(PacketNumber end);
  void settle_before(PacketNumber end);
  PacketNumber first_due_after(ShowTime time) const;
  void describe(Gap& gap) const;

  PacketNumber first_ = std::numeric_limits<PacketNumber>::max();
  PacketNumber end_ = std::numeric_limits<PacketNumber>::max();
  PacketNumber newest_ = -1;
  PacketNumber resume_from_ = 0;                                        ///< after a restart
  PacketNumber moved_from_ = std::numeric_limits<PacketNumber>::max();  ///< the first that a move left unplayed
  Duration longest_margin_;  ///< that a packet from a sender on the same time can have
  Alignment alignment_;
  SampleTime earliest_;
  SampleTime from_;
  std::optional<SampleTime> until_;
  bool begun_ = false;
  bool has_joined_ = false;
  bool retired_ = false;
  Route asked_;
  Route route_;
  Cadence cadence_;
  Duration latency_;
  ReceiverActions* actions_;
  Merge merge_;
  PacketNumber wrong_until_ = std::numeric_limits<PacketNumber>::min();
  PacketNumber taken_back_until_ = 0;
  PacketNumber noticed_until_ = 0;  ///< the end of the last gap of which it has given notice
  ShowTime last_late_;              ///< when a copy last came after its deadline
  std::int64_t last_damaged_frame_ = -1;
  std::uint64_t damaged_frames_ = 0;
};

}  // namespace corvane::media

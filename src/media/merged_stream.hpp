// One stream at a receiver: it places each copy, merges the legs once, and gives the first copy to all its routes.
#pragma once

#include "media/alignment.hpp"
#include "media/group_schedule.hpp"
#include "media/playout.hpp"

namespace corvane::media {

/// The least silence between two positions of an output.
inline constexpr Duration kRestartPause = 2ms;

/// Safe in real time, once it is made.
class MergedStream {
 public:
  MergedStream(const Stream& stream, Duration latency);

  const Merge& merge() const { return merge_; }
  const Alignment& alignment() const { return alignment_; }
  PlayoutList<MergedStream>& playouts() { return playouts_; }
  GroupSchedule& groups() { return groups_; }

  /// Copies are to be placed by this.
  Duration latency() const { return latency_; }

  /// The same, but for routes that are playing out their last stamps under an old latency.
  Duration latency_of(PacketNumber packet) const;

  /// The end of the pause after the last move.
  PacketNumber resumes_from() const { return resume_from_; }

  /// For the stamps from `from` on. Earlier ones keep the latency of the routes that play them.
  void set_latency(Duration latency, SampleTime from);

  /// Makes room for a longer latency. See Merge::grow().
  void grow(Merge& longer) { merge_.grow(longer, first_unsettled()); }

  /// The shift at which its outputs are sounding, if they are.
  std::optional<Duration> shift_in_use(ShowTime now) const {
    return alignment_.is_sounding(now) && !playouts_.empty() ? std::optional(alignment_.shift()) : std::nullopt;
  }

  /// The latest packet that it has given to its routes, or passed over in a move. Negative if there is none.
  PacketNumber newest() const { return playouts_.empty() ? -1 : newest_; }

  /// The earliest stamp of which no route has reported a gap or given up waiting.
  SampleTime first_open() const;

  /// Adds a route that may play from `from` on. The first route begins afresh, or in the place that is `kept`.
  void add(Playout& playout, SampleTime from, const Alignment* kept);
  void remove(Playout& playout) { playouts_.erase(playouts_.iterator_to(playout)); }

  /// True if the copy came in time. The stream must have a route.
  bool offer(const Copy& copy, ShowTime now);

  /// Whether offer() would only count the copy, as one that came after another of its packet.
  bool would_only_count(const Copy& copy) const {
    if (!alignment_.is_steady(copy.shift)) return false;
    return margin_of(copy) > 0ns ? merge_.is_in_time(copy.packet) : merge_.has_seen(copy.packet);
  }

  /// The same as offer(), for silent outputs, which begin where `old_shift` puts the copy.
  bool offer_in_old_place(const Copy& copy, Duration old_shift, ShowTime now);

  /// A packet of another stream has just come in place of this one's, which is the cause of any gap at that time.
  void note_wrong_stream(ShowTime now) { merge_.note_wrong_stream(cadence_.first_from(sample_at(now))); }

  /// The device itself may have dropped the packets with these stamps, on these legs.
  void note_overflow(SampleSpan stamps, PerLeg<bool> legs) {
    merge_.note_overflow(cadence_.first_heard(stamps.from), cadence_.first_from(stamps.until), legs);
  }

  /// Has its routes report and notice their gaps. Returns when the first that is still waiting will give up.
  ShowTime sweep(ShowTime now);
  void report_stats();

  /// What it points to, for a turn that plays the next packets, and may sweep too.
  void forecast(Forecast& forecast, bool sweeps) const;

  /// A route has begun to count from `packet`.
  void note_open(PacketNumber packet) {
    open_from_ = std::min(open_from_, packet);
    begun_from_ = std::min(begun_from_, packet);
  }

  /// A route has settled its packets before `end`.
  void note_settled(PacketNumber end) {
    settled_until_ = std::max(settled_until_, end);
    groups_.note_judged(end);
  }

 private:
  /// Under the latency of the routes that play it.
  Duration margin_of(const Copy& copy) const {
    if (copy.packet < latency_from_) [[unlikely]]
      return copy.margin + latency_of(copy.packet) - latency_;
    return copy.margin;
  }

  Copy moved(const Copy& copy, Duration shift) const;
  bool offer_while_astray(const Copy& copy, ShowTime now);
  bool is_handing_over(SampleTime stamp, ShowTime now) const;
  void restart(const Copy& copy, const Copy& kept, ShowTime now);
  bool merge_in(const Copy& copy, ShowTime now);
  bool play(const Copy& copy, ShowTime now);
  void make_room(PacketNumber packet);
  PacketNumber first_unsettled() const;
  void count_unusual(const Copy& copy, const Merge::Outcome& outcome);

  PlayoutList<MergedStream> playouts_;  ///< those that are in no group come first
  PacketNumber newest_ = -1;
  PacketNumber resume_from_ = 0;    ///< after a restart
  PacketNumber open_from_ = 0;      ///< no route has an open packet before this
  PacketNumber settled_until_ = 0;  ///< no route has settled a packet from this on
  PacketNumber latency_from_ = 0;   ///< the first packet that has `latency_` on every route
  Duration latency_{};
  Duration longest_margin_{};  ///< that a packet from a sender on the same time can have
  Alignment alignment_;
  Merge merge_;
  Cadence cadence_;
  bool is_foreign_;
  ShowTime last_late_;  ///< when a copy last came after its deadline
  GroupSchedule groups_;
  PacketNumber begun_from_ = 0;  ///< since the last change of latency, no route has begun before this packet
  Duration longest_before_{};    ///< the longest latency that a route had at that change
};

}  // namespace corvane::media

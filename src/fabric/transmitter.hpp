// The sending side of one port: frames wait in its egress queue, beside any flood of junk, and leave on its line.
#pragma once

#include <array>

#include "fabric/egress_queue.hpp"
#include "fabric/frame_pool.hpp"
#include "fabric/line.hpp"
#include "fabric/port_spec.hpp"
#include "fabric/timed_queue.hpp"

namespace corvane::fabric {

/// A frame that is offered this far behind the queue's own time was held up by a real-time world's host. Its moment in
/// the queue has been played without it, and a stall's whole backlog would overflow a buffer that the modelled switch
/// never filled. So it goes round the queue, and is only late (journal/rig-stalls.md).
inline constexpr Duration kMissedItsMoment = 5ms;

/// When a tagged frame left its port.
struct DepartureStamp {
  TrueTime at;
  PortId port = 0;
  std::uint32_t tag = 0;
};

/// Offers are only noted down, and the queue is played through afterwards in order of time. So frames may be offered
/// out of order, and none needs an event of its own, yet each waits exactly as long as it would have.
class alignas(64) Transmitter {
 public:
  /// `line`, `frames` and `stamps` outlive the transmitter.
  Transmitter(PortId port, const PortSpec& spec, Line& line, FramePool& frames, TimedQueue<DepartureStamp>& stamps);

  void reserve(std::size_t frames);

  /// See EgressQueue::set_line().
  bool set_spec(const PortSpec& spec) {
    timing_priority_ = spec.timing_priority;
    return queue_.set_line(spec.bits_per_second, spec.buffer_bytes);
  }

  void offer(Frame&& frame, TrueTime ready, std::uint32_t tag, std::uint32_t lag_ns = 0) {
    add_to_burst({wire::stored_size(frame.size()), class_of(frame)});
    offers_.push({ready, std::move(frame), tag, lag_ns});
  }

  /// What some frames come to.
  struct Burst {
    std::size_t bytes = 0;  ///< as stored
    Rank most_urgent = wire::Traffic::other;
  };

  /// The same for one of the many copies of a frame that is_stream(), which comes to `alone`.
  [[gnu::always_inline]] void offer_stream(Frame&& frame, TrueTime ready, Burst alone) {
    add_to_burst(alone);
    offers_.push({ready, std::move(frame)});
  }
  static Burst burst_of_stream(const Frame& frame) { return {wire::stored_size(frame.size()), frame.traffic()}; }

  /// What a frame that need not wait in the buffer touches.
  void list_lines(LineList& lines) const {
    lines.add(this, &queue_.counters().bytes);
    offers_.list_lines(lines);
    lines.add(&line_, sizeof line_);
    if (const Inbox* far_end = line_.short_cut()) far_end->list_lines(lines);
  }

  Line& line() { return line_; }

  /// For a PTP message that is passed on with no correction, and so must be held up by the model alone. If a real-time
  /// world has played this queue beyond `ready`, it waits as long as it would now, counted from `ready`.
  void offer_at_own_time(Frame&& frame, TrueTime ready) {
    const Duration lag = played_to_ - ready;
    if (lag <= 0ns || lag > 1s) return offer(std::move(frame), ready, 0);
    offer(std::move(frame), played_to_, 0, static_cast<std::uint32_t>(lag.count()));
  }

  /// Sends off every frame that starts to leave by `horizon`, and returns when there will next be work to do.
  TrueTime transmit(TrueTime horizon);

  /// A real-time world's host has stalled. What the senders then catch up on comes in bursts that the modelled plant
  /// never made, so until `until` a frame that finds the buffer full goes round it, unless a flood is what filled it.
  void allow_for_stall(TrueTime until) { lenient_until_ = std::max(lenient_until_, until); }

  void set_carrier(bool up);

  /// The end. A flood's delay is recorded as a frame leaves, and those that still wait never will.
  void abandon_queue();

  bool carrier() const { return carrier_; }
  void count_into(evidence::PortCounters& counters) const;

  /// The frames that have missed their moment, or found the buffer full after a stall.
  std::uint64_t went_round() const { return went_round_; }

 private:
  struct Offer {
    TrueTime at;
    Frame frame;
    std::uint32_t tag = 0;
    std::uint32_t lag_ns = 0;  ///< it goes on the line this long before it leaves the queue
  };

  void add_to_burst(Burst more) {
    if (!offers_.empty()) more = {burst_.bytes + more.bytes, std::min(burst_.most_urgent, more.most_urgent)};
    burst_ = more;
  }
  static Rank rank_of(const Frame& frame) { return frame.is_bulk() ? Rank::bulk() : frame.traffic(); }
  Rank class_of(const Frame& frame) const {
    return frame.traffic() == wire::Traffic::timing && !timing_priority_ ? wire::Traffic::other : rank_of(frame);
  }
  void send_unhindered(TrueTime horizon);
  bool goes_round(const Offer& offer) const;
  void admit(Offer&& offer);
  void enqueue(Offer&& offer, std::size_t size);
  void pour_junk();
  bool is_flooded() const { return line_.next_junk() != TrueTime::never(); }
  void leave(Offer&& offer, TrueTime start);
  void leave_queue(TrueTime undisturbed_until);

  TimedQueue<Offer> offers_;
  Burst burst_;  ///< all that has been offered since no offer was last waiting to be played
  TrueTime played_to_;
  bool carrier_ = false;
  bool line_stamps_;
  bool timing_priority_;
  PortId port_;
  Line& line_;

  // By class, with the junk of that class and of all more urgent ones. Junk of a lower class excuses nothing: keeping
  // it out of the way is what the priorities are for.
  std::array<TrueTime, Rank::kCount> junk_sent_{};

  EgressQueue<Offer, TrueTime> queue_;
  TimedQueue<DepartureStamp>& stamps_;
  FramePool& frames_;
  std::uint64_t no_carrier_ = 0;
  std::uint64_t went_round_ = 0;
  TrueTime lenient_until_;
};

}  // namespace corvane::fabric

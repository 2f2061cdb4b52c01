// What the frames of one egress queue leave on: an outward port, another switch's inbox, or a modelled cable.
#pragma once

#include <cstdint>

#include "evidence/records.hpp"
#include "fabric/inbox.hpp"

namespace corvane::fabric {

class Line {
 public:
  /// Full-sized frames that take up the buffer and the line, and that the far end never sees.
  struct Junk {
    wire::Traffic traffic = wire::Traffic::other;
    std::uint32_t frames = 0;
  };

  virtual ~Line() = default;

  /// `leaves` is when the frame's first bit enters the line. `tag` is zero unless stamps_departures().
  virtual void send(Frame&& frame, TrueTime leaves, std::uint32_t tag) = 0;

  /// True if the line finds out when a tagged frame really left, and calls PortBank::stamp_departure(). Otherwise the
  /// stamp is the instant at which the frame leaves the queue. Asked once.
  virtual bool stamps_departures() const { return false; }

  /// The queue has lost `frame`, or junk has delayed it.
  virtual void record(const Frame& /*frame*/, evidence::Harm /*harm*/, Duration /*delay*/) {}

  /// Says where send() puts a frame. While the line does nothing else to it, its queue can then do that itself.
  void lead_to(Inbox& far_end) { far_end_ = &far_end; }

  /// Null unless all that send() would do now is to put the frame there, length() later.
  Inbox* short_cut() const { return is_clear_ ? far_end_ : nullptr; }
  Duration length() const { return length_; }

  // Only a modelled cable holds frames back, or has a flood of junk.

  TrueTime next_release() const { return next_release_; }
  virtual void release(TrueTime /*horizon*/) {}

  TrueTime next_junk() const { return next_junk_; }

  /// The burst that joins the queue at next_junk().
  virtual Junk take_junk() { return {}; }

 protected:
  TrueTime next_release_ = TrueTime::never();
  TrueTime next_junk_ = TrueTime::never();
  Inbox* far_end_ = nullptr;
  Duration length_{};
  bool is_clear_ = true;  ///< it has no fault and no tap
};

}  // namespace corvane::fabric

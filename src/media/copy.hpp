// One leg's copy of a packet, placed in the receiver's count.
#pragma once

#include "base/bytes.hpp"
#include "media/cadence.hpp"
#include "media/renumbering.hpp"

namespace corvane::media {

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

  Duration senders_latency{};  ///< zero if the packet does not tell, or is known to agree
  Duration excess{};           ///< by which `stamp` was rounded up to a whole picture
  bool follows_others = true;  ///< unless its sender says that it has sent nothing before
  bool shares_time = false;    ///< sender and receiver both know show time, or their times may have been founded as one
  Duration clock_error{};      ///< how far the receiver's own estimate may be from its leader's time
  Duration parted_for{};       ///< while `just_parted`: since one end was renumbered
  Bytes datagram{};            ///< all of it, unless the stream is foreign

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

}  // namespace corvane::media

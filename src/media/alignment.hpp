// Where one route puts its sender's packets in the receiver's own count, and how that changes when two times meet.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "media/cadence.hpp"
#include "media/renumbering.hpp"

namespace corvane::media {

/// A *shift* is what must be added to the sender's count to get the receiver's. The right one is the sender's
/// renumbering less the receiver's. A silent output takes the right one at once. One that is sounding keeps its own,
/// so nothing is heard when both ends are renumbered alike. If the right one then stays different, the output pauses
/// and takes it. Shifts are whole milliseconds, and to slew even one would echo for over 2 s.
class Alignment {
 public:
  enum class Move : std::uint8_t {
    stay,     ///< it keeps its shift
    leave,    ///< it has only just begun, or cannot move: it falls silent, and then begins as any silent output does
    restart,  ///< it takes the right shift after a pause
  };

  Duration shift() const { return shift_; }
  bool is_sounding(ShowTime now) const { return now - last_sound_ < kSilence; }

  /// Whether a later stamp has sounded, on this route or on one that it replaced.
  bool has_passed(SampleTime stamp) const { return stamp < last_stamp_; }

  /// Whether a packet with this right shift needs no thought.
  bool is_steady(Duration right) const { return right == shift_ && !is_astray(); }

  /// Whether the output is not where its stamps say.
  bool is_astray() const { return wanted_ != shift_; }

  /// Takes the right shift from a packet that is newer than any played. If the shift is new, it became right at
  /// `since`.
  void want(Duration right, ShowTime since) {
    if (std::exchange(wanted_, right) != right) wanted_since_ = since;
  }

  /// What to do about that packet. `playable` says if it is in time under the right shift, which may be out by
  /// `clock_error`.
  Move decide(bool playable, Duration clock_error, ShowTime now);

  /// Whether a move has been wanted for so long that it may wait no more for a good moment.
  bool is_overdue(ShowTime now) const { return now - wanted_since_ > kAgreement + 100ms; }

  void restart(Duration right, ShowTime now);

  /// Whether a silent output should leave a packet unplayed, because it came before it can have been captured. Its
  /// sender is then on another time, and the clocks will soon agree. If they do not, late sound is better than none.
  bool holds_back_early_packet(ShowTime now);

  /// Notes a packet that came before it can have been captured, were its sender on the time of this output's place.
  void note_early_packet() { sender_is_elsewhere_ = true; }

  /// Notes a packet whose sender may be on another time than the receiver.
  void note_doubt(ShowTime now) { doubted_at_ = now; }

  void note_sound(SampleTime stamp, ShowTime now) {
    if (!is_sounding(now)) {
      sounding_since_ = now;
      sender_is_elsewhere_ = false;
    }
    last_sound_ = now;
    last_stamp_ = stamp;
  }

 private:
  /// Longer than the pause between two pictures.
  static constexpr Duration kSilence = 150ms;

  bool leaving_ = false;
  bool sender_is_elsewhere_ = false;  ///< than in the time of this place
  Duration shift_{};
  Duration wanted_{};  ///< the right shift, as the newest packet had it
  ShowTime last_sound_;
  ShowTime sounding_since_;
  ShowTime wanted_since_;
  ShowTime doubted_at_;
  SampleTime last_stamp_;
  ShowTime early_since_;
  ShowTime last_early_;
};

}  // namespace corvane::media

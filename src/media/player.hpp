// The receiving half of the media engine: the stages that a packet and a patch pass through.
#pragma once

#include "base/published.hpp"
#include "media/change_hold.hpp"
#include "media/gap_sweeper.hpp"
#include "media/packet_intake.hpp"
#include "media/patcher.hpp"

namespace corvane::media {

/// It never allocates, frees, locks or waits. Its Receiver tells it what to play, from any one thread.
/// A turn is move_to(), any number of on_datagram() calls, and then run().
class Player {
 public:
  Player(Duration latency, PlayerActions& actions)
      : latency_(latency),
        patcher_(clock_),
        fence_(clock_, steps_, patcher_),
        intake_(clock_, index_, fence_, actions),
        sweeper_(clock_, index_, patcher_, actions) {}

  /// Reads the time through the newest clock mapping.
  void move_to(LocalTime now);
  const MediaClock& clock() const { return clock_; }

  // See platform::MediaTask.
  void read_until(LocalTime time);
  void note_stall(LocalTime from);
  ChangeHold& hold() { return hold_; }

  void foresee(std::span<const Bytes> payloads) { intake_.foresee(payloads); }
  Verdict on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
    return intake_.on_datagram(leg, datagram, arrived);
  }

  /// Carries out a few steps of a patch, and reports gaps and statistics. Says when it next needs a turn, unless it
  /// has_steps(), and so needs one at once.
  ShowTime run();
  void expect_rest(Duration rest) { sweeper_.expect_rest(rest); }
  bool has_steps() const { return steps_.has_work(); }

  /// After a turn, for the next.
  void forecast(Forecast& forecast);

  /// For a StandbyPlayer.
  const Shared<std::uint64_t>& patches_posted() const { return fence_.posted; }

  Duration latency() const { return latency_; }

  /// How far ahead the outputs are muted, so that an undelayed one fires all that it was given before.
  Duration mute_notice() const { return std::min(latency_, kMuteNotice); }

  /// From the sample `from` on, the outputs do not fire what they have been given; or else they do again.
  void note_muted(bool muted, SampleTime from) { sweeper_.note_muted(muted, from); }

 private:
  friend class Receiver;

  void take_mapping(LocalTime now);

  MediaClock clock_;
  Duration latency_;
  ShowTime next_prefetch_;
  bool is_forecast_ = false;  ///< all that the index would prefetch
  SubscriptionIndex index_;
  StepQueue steps_;
  Patcher patcher_;
  PatchFence fence_;
  PacketIntake intake_;
  GapSweeper sweeper_;
  Published<ClockMapping> mapping_;
  ChangeHold hold_;
  Relaxed<LocalTime> heard_until_;  ///< for control
};

}  // namespace corvane::media

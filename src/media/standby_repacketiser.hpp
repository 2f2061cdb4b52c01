// Lets the second lane cut a foreign stream's sound into packets of ours, on the terms that the first lane has found.
#pragma once

#include "base/published.hpp"
#include "media/repacketiser.hpp"

namespace corvane::media {

/// It learns nothing of the sender itself, so the two lanes cannot disagree. Safe in real time, once it is made.
class StandbyRepacketiser {
 public:
  explicit StandbyRepacketiser(const Stream& stream) : own_(stream, kLatency) {}

  /// For the first lane, after each packet.
  void follow(const Repacketiser& first) { terms_.publish(first.terms()); }

  /// For the standby. See Repacketiser::take(). `serial` numbers the datagrams, so that it may ask about one again.
  std::span<const Repacketiser::Whole> take(std::uint64_t serial, Leg leg, Bytes packet, ShowTime arrival,
                                            Duration shift) {
    if (std::exchange(serial_, serial) == serial) return completed_;
    terms_.update();
    const std::optional<Repacketiser::Terms>& terms = terms_.get();
    const bool may_take = terms && terms->shift == shift && own_.is_sound(packet);
    return completed_ = may_take ? own_.take_on_terms(*terms, leg, packet, arrival) : decltype(completed_){};
  }

 private:
  /// That its buffer is made for. It covers only short stalls, so a longer latency needs no more.
  static constexpr Duration kLatency = 30ms;

  Published<std::optional<Repacketiser::Terms>> terms_;
  Repacketiser own_;
  std::uint64_t serial_ = 0;
  std::span<const Repacketiser::Whole> completed_;
};

}  // namespace corvane::media

// Everything that can be done to a link or to a node.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>

#include "base/time.hpp"
#include "platform/panel.hpp"
#include "show/show.hpp"
#include "wire/datagram.hpp"

namespace corvane::show {

struct Cut {
  bool carrier_down = false;  ///< else silent: both ends still see a link
};

/// Cut for `down`, whole for `up`, and so on.
struct Flap {
  Duration down{};
  Duration up{};
  bool carrier_down = false;
};

/// Loses `share` of the frames at random, in bursts with a mean length of `burst`.
struct RandomLoss {
  double share = 0;
  double burst = 1;
};

/// Loses frame n when bit (n mod length) is set. Media counts by its RTP sequence number, the same on both legs.
struct PatternLoss {
  std::uint64_t bits = 0;
  std::uint8_t length = 1;
};

/// Moves from `from` to `to` over `ramp`, then stays there.
struct Delay {
  Duration from{};
  Duration to{};
  Duration ramp{};
};

/// Delays each frame by a random amount, and so reorders them.
struct Jitter {
  Duration most{};
};

struct Duplicate {
  double share = 1;
};

/// Sends frames a second time, `after` the first.
struct Replay {
  Duration after{};
  double share = 1;
};

struct Corrupt {
  double share = 0;
};

/// Offers junk to the egress queue at `load` times the line rate, in the fault's class or else the lowest.
struct Flood {
  double load = 1;
  std::uint32_t burst_frames = 1;
};

using Impairment = std::variant<Cut, Flap, RandomLoss, PatternLoss, Delay, Jitter, Duplicate, Replay, Corrupt, Flood>;

/// A set of traffic classes. Scenarios say one class, "media" for audio and video, or nothing for all.
struct TrafficSet {
  std::uint8_t bits = 0xff;

  static constexpr TrafficSet only(wire::Traffic traffic) {
    return {static_cast<std::uint8_t>(1 << static_cast<int>(traffic))};
  }
  /// Timing, with a spare bit that says to leave Announces alone.
  static constexpr TrafficSet timing_except_announce() {
    return {static_cast<std::uint8_t>(only(wire::Traffic::timing).bits | 0x40)};
  }
  constexpr bool has(wire::Traffic traffic) const { return (bits & only(traffic).bits) != 0; }
  bool operator==(const TrafficSet&) const = default;
};

/// Faults on one link add up.
struct LinkFault {
  Impairment impairment;
  std::optional<Direction> direction;  ///< else both
  TrafficSet traffic;
};

/// A `foreign` disk has served another show.
enum class DiskState : std::uint8_t { kept, empty, older, foreign };

struct PowerOff {};

struct PowerOn {
  DiskState disk = DiskState::kept;
  Duration clock_error{};  ///< of its calendar
};

struct Freeze {};

/// Moves the oscillator's rate by `ppm` over `ramp`, and back as slowly when the fault ends.
struct Heat {
  double ppm = 0;
  Duration ramp{};
};

/// Puts `share` of the node's PTP stamps out by a random amount of up to `most`, either way, on top of their noise.
struct BadStamps {
  Duration most{};
  double share = 1;
};

/// A grandmaster's reference gives no time, or a wrong one: out by `step`, and by a rate that grows to `ppm` over
/// `ramp`.
struct ReferenceFault {
  bool lost = false;
  Duration step{};
  double ppm = 0;
  Duration ramp{};
};

/// No fault, but done to a node like one: an operator presses a button on its front panel.
struct Press {
  platform::Button button{};
};

/// The crew's word that the cable at one of a node's ports, or else at all of them, is sound.
struct AcceptCable {
  std::optional<PortId> port;
};

using NodeFault = std::variant<PowerOff, PowerOn, Freeze, Heat, Press, BadStamps, ReferenceFault, AcceptCable>;

/// True of a fault that is in force until it is ended, as against a change of power or an order.
constexpr bool lasts(const NodeFault& fault) {
  return std::holds_alternative<Freeze>(fault) || std::holds_alternative<Heat>(fault) ||
         std::holds_alternative<BadStamps>(fault) || std::holds_alternative<ReferenceFault>(fault);
}

}  // namespace corvane::show

// Why some sound was missing, as far as the observations show.
#pragma once

#include <compare>
#include <string_view>
#include <vector>

#include "report/account.hpp"

namespace corvane::report {

enum class Cause : std::uint8_t { unknown, sender, cable, receiver, clock, command };

constexpr std::string_view name(Cause cause) {
  constexpr std::string_view kNames[] = {"unknown", "sender", "cable", "receiver", "clock", "command"};
  return kNames[static_cast<int>(cause)];
}

/// Where one network failed.
struct Place {
  enum class Fault : std::uint8_t {
    unplaced,  ///< on one of `suspects`, if there are any
    unused,    ///< the stream has no copy on this network
    no_link,   ///< this and the next three are of the cable from `node` towards the root
    carried_nothing,
    lost_packets,
    had_an_alarm,  ///< the switches say nothing, but the controller's alarm named it at the time
    restarted,     ///< this and the rest are of the switch `node`
    stalled,
    no_links,  ///< it is off, or its cables are out
  };

  Fault fault = Fault::unplaced;
  Uid node = 0;
  std::vector<Uid> suspects{};  ///< cables, each by its lower end

  bool is_named() const { return fault >= Fault::no_link; }
  bool is_switch() const { return fault >= Fault::restarted; }
};

struct Finding {
  enum class Reason : std::uint8_t {
    lost,  ///< this and the next three are all that is known
    late,
    wrong_stream,
    unheard,  ///< `node` is off, or cut off

    unsent,  ///< these three are of the sender
    sent_late,
    not_in_its_show,

    network,

    restart,  ///< of the sender or of the receiver. A first start counts too

    overrun,  ///< these three are of the receiver
    stalled,
    no_table,

    no_time,  ///< these three are of the clock
    unlocked_mute,
    times_differ,

    mute,  ///< the rest are commands
    delay,
    show_change,
    new_box,
    patch,
  };

  Reason reason = Reason::lost;
  Uid node = 0;
  std::uint64_t life = 0;  ///< that a restart began
  PerLeg<Place> places{};

  /// Equal for two findings of one fault, however it showed itself.
  auto culprit() const {
    const auto of = [](const Place& it) { return std::pair(it.is_named() ? it.node : 0, it.is_switch()); };
    return std::tuple(reason, node, life, of(places.red), of(places.blue));
  }
};

}  // namespace corvane::report

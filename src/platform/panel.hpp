// A node's front panel, where an operator gives the orders that must work when the network does not.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.hpp"

namespace corvane::platform {

enum class Button : std::uint8_t {
  take_over,         ///< a grandmaster that follows is to lead
  found,             ///< a grandmaster is to set the clocks by its provisional time, without a quorum
  declare_off,       ///< the voters that this clock cannot reach have no power, and are not to count
  set_clock,         ///< the clock is to be set again, as at a restart, instead of slewing
  accept_cable,      ///< a round trip that has grown is a longer cable, and not a fault
  accept_reference,  ///< a grandmaster's reference is sound, whatever the oscillators say
};

/// By Button: the word for each in scenarios, commands, the API and the evidence.
inline constexpr std::array kButtonWords{"take-over", "found",        "declare-off",
                                         "set-clock", "accept-cable", "accept-reference"};

constexpr std::string_view name(Button button) { return kButtonWords[static_cast<std::size_t>(button)]; }

struct Press {
  Button button{};
  std::optional<PortId> port;  ///< for an order about one cable. Without it, the order is about them all
};

class Panel {
 public:
  void press(Press press) { pressed_.push_back(press); }

  /// The node gets a turn after each press.
  std::vector<Press> take() { return std::exchange(pressed_, {}); }

 private:
  std::vector<Press> pressed_;
};

}  // namespace corvane::platform

// A node's front panel, where an operator gives the orders that must work when the network does not.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

namespace corvane::platform {

enum class Button : std::uint8_t {
  take_over,    ///< a grandmaster that follows is to lead
  found,        ///< a grandmaster is to set the clocks by its provisional time, without a quorum
  declare_off,  ///< the voters that this clock cannot reach have no power, and are not to count
  set_clock,    ///< the clock is to be set again, as at a restart, instead of slewing
};

/// By Button: the word for each in scenarios, commands, the API and the evidence.
inline constexpr std::array kButtonWords{"take-over", "found", "declare-off", "set-clock"};

constexpr std::string_view name(Button button) { return kButtonWords[static_cast<std::size_t>(button)]; }

class Panel {
 public:
  void press(Button button) { pressed_ = button; }

  /// The node gets a turn after each press.
  std::optional<Button> take() { return std::exchange(pressed_, std::nullopt); }

 private:
  std::optional<Button> pressed_;
};

}  // namespace corvane::platform

// Asks an interface's driver for its card's clock, and turns on the card's stamping of PTP.
#pragma once

#include <cstdint>
#include <future>
#include <optional>
#include <string>

#include "base/result.hpp"

namespace corvane::native {

struct CardOffer {
  Result<std::optional<int>> clock;  ///< its number. Empty if the driver offers none
  bool is_virtual_cable = false;  ///< one end of a veth pair: no card and no interrupt lies before the kernel's stamp
};

/// Some drivers reset the link when their stamping is set, so a routine check sets it only if it is off.
enum class CardSetup : std::uint8_t { always, if_off };

/// On a thread of its own, since it takes a lock that the kernel may hold for as long as another card's reset.
std::future<CardOffer> ask_for_card(const std::string& interface, CardSetup setup);

}  // namespace corvane::native

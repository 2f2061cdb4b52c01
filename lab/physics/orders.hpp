// What a world tells a node's hardware: how it powers up, and what is done to it afterwards.
#pragma once

#include <array>
#include <cstdint>
#include <type_traits>
#include <variant>

#include "control/keyring.hpp"
#include "evidence/records.hpp"
#include "show/fault.hpp"

namespace corvane::physics {

struct PowerUp {
  TrueTime at;
  std::uint32_t life = 0;     ///< how many power-ups came before this one
  Duration calendar_error{};  ///< the battery clock's own, plus any that the scenario adds
  show::DiskState disk = show::DiskState::kept;
  std::uint32_t file = 0;                               ///< that it boots with: a position in the run's inventory
  std::array<char, control::kLongestName + 1> spare{};  ///< its name, if it is a spare and so has no file
};

struct SetCarrier {
  PortId port = 0;
  bool up = false;
};

/// Acts on the frames that leave `port`. Ramps and flaps count from `since`, which may be before the power-up.
struct BeginLinkFault {
  evidence::FaultId id = 0;
  PortId port = 0;
  TrueTime since;
  show::Impairment impairment;
  show::TrafficSet traffic;
};

struct BeginHeat {
  evidence::FaultId id = 0;
  TrueTime since;
  show::Heat heat;
};

struct BeginBadStamps {
  evidence::FaultId id = 0;
  show::BadStamps bad;
};

struct BeginReferenceFault {
  evidence::FaultId id = 0;
  TrueTime since;
  show::ReferenceFault fault;
};

/// Ends a fault of the node's own, or a link fault on every port that has it.
struct EndFault {
  evidence::FaultId id = 0;
};

/// All that the crew has done to a controller's key file since the run began.
struct EditKeys {
  std::uint32_t changes = 0;
  std::uint32_t retired = 0;  ///< how many of those changes had been made when the older keys were last retired
};

/// A show's keys after `edit`. `newest_given` is the number of their newest generation when the run began.
control::Keyring edited(control::Keyring ring, std::uint32_t newest_given, const EditKeys& edit);

using Order = std::variant<SetCarrier, BeginLinkFault, BeginHeat, EndFault, platform::Press, EditKeys, BeginBadStamps,
                           BeginReferenceFault>;

static_assert(std::is_trivially_copyable_v<Order> && std::is_trivially_copyable_v<PowerUp>,
              "these cross between processes as bytes");

}  // namespace corvane::physics

// What a device tells the controller about its health, once a second.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "control/request.hpp"
#include "media/route.hpp"
#include "timing/status.hpp"

namespace corvane::control {

/// Which table a device plays.
struct TableStatus {
  Version version = 0;
  bool confirmed = false;  ///< by a controller, since power-up. Until then it may be stale

  bool operator==(const TableStatus&) const = default;
};

struct Health {
  timing::ClockStatus clock;
  PerLeg<bool> carrier;
  std::vector<media::RouteStats> routes;
};

struct PoweredUp {};

struct CarrierChanged {
  Leg leg = Leg::red;
  bool up = false;
};

/// So many incidents did not fit in the device's buffer while no controller took them.
struct IncidentsLost {
  std::uint64_t count = 0;
};

/// Something that the show's log should have. A device keeps each until a controller has taken it.
struct Incident {
  std::optional<ShowTime> at;  ///< empty while the device had no show time
  std::variant<PoweredUp, timing::ClockStatus, CarrierChanged, media::Gap, IncidentsLost> what;
};

/// On a device's disk, while no controller takes them.
struct SavedGaps {
  Uid receiver = 0;
  std::vector<Incident> gaps;
};

}  // namespace corvane::control

// Everything that a node is given besides its network. A node can reach nothing else, least of all true time.
#pragma once

#include <cstdint>

#include "control/keyring.hpp"
#include "platform/clock.hpp"
#include "platform/converters.hpp"
#include "platform/disk.hpp"
#include "platform/panel.hpp"
#include "platform/reporter.hpp"

namespace corvane::platform {

class MediaThread;

struct Platform {
  Clock& clock;
  Converters& converters;
  Reporter& reporter;
  Disk& disk;
  control::KeyStore& keys;
  std::uint64_t entropy;  ///< different at each power-up
  Panel* panel = nullptr;
  Disk* link_disk = nullptr;  ///< for the clock's round trips, apart so that their writes never hold up a route's
  std::uint64_t serial = 0;   ///< of the hardware. It outlasts the disk, and a copy of the box has another
  MediaThread* media_thread = nullptr;  ///< without one, a device's engine takes its turns within the device's own
  std::string_view build{};             ///< names the program, for people
};

}  // namespace corvane::platform

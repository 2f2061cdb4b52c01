// A switch's port on a memory link: a jack for a node or a lower switch, or a plug into the switch above.
#pragma once

#include "ports/jack.hpp"
#include "ports/poller.hpp"
#include "ports/port.hpp"

namespace corvane::ports {

/// It has carrier while something is plugged in. Between two plugs it has none for at least one turn.
Result<std::unique_ptr<Port>> open_jack_port(Poller& poller, const std::filesystem::path& path, JackOptions options);

/// It has carrier once the switch above is there, and finds that switch again after a restart.
std::unique_ptr<Port> open_plug_port(Poller& poller, const std::filesystem::path& path);

}  // namespace corvane::ports

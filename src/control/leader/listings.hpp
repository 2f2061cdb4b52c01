// The lists of routes, scenes and armed changes, as the mirrors and the mailboxes have them.
#pragma once

#include <vector>

#include "control/leader/receivers.hpp"
#include "control/leader/request_log.hpp"

namespace corvane::control {

std::vector<ListedDevice> list_devices(const Receivers& receivers, const std::vector<std::string>& unheard_keepers,
                                       const Outlet& outlet, LocalTime now);
SceneSnapshot snapshot_scenes(const Receivers& receivers);
std::vector<ArmedChange> list_armed(const Receivers& receivers, const RequestLog& log, LocalTime now);

}  // namespace corvane::control

// Which machine forwards to which, as the switches' files in a deployment's folder have it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "show/machines.hpp"

namespace corvane::deploy {

/// The machines that call `machine` on that network. None if the deployment in `out` gave it no switches.
Result<std::vector<std::string>> read_machines_below(const std::filesystem::path& out, const std::string& machine,
                                                     Leg leg);

/// Gives each hub the network that it had in `out`. Its running switch has the port, which both networks would need.
show::Machines with_hubs_kept(show::Machines machines, const std::filesystem::path& out);

}  // namespace corvane::deploy

// Writes a deployment to a folder, with one tree of files for each machine.
#pragma once

#include <filesystem>

#include "deploy/services.hpp"

namespace corvane::deploy {

/// `out` is new, or holds an earlier deployment, whose keys, tokens and placement are then kept. A new folder may hold
/// keys only if `is_first` says that they have never been deployed.
Result<Deployment> write_deployment(const show::Show& show, const show::Machines& machines,
                                    const std::filesystem::path& out, bool is_first);

}  // namespace corvane::deploy

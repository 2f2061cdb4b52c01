// Writes a deployment to a folder, with one tree of files for each machine.
#pragma once

#include <filesystem>

#include "deploy/services.hpp"

namespace corvane::deploy {

/// `out` is new, or holds an earlier deployment, whose keys, tokens and placement are then kept.
Result<Deployment> write_deployment(const show::Show& show, const show::Machines& machines,
                                    const std::filesystem::path& out);

}  // namespace corvane::deploy

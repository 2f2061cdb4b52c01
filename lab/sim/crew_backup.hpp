// Backs up and restores straight at a controller, as its API does.
#pragma once

#include <memory>

#include "patch_files/backup_file.hpp"

namespace corvane::worlds::sim {

/// Null if the API would answer "try again".
std::shared_ptr<const patch_files::Backup> back_up(const control::ControllerApi& desk);

control::Reply restore(control::ControllerApi& desk, control::Request request, const patch_files::Backup& backup);

}  // namespace corvane::worlds::sim

// Writes down the tables that the devices' disks have from an earlier run, before any node has power.
#pragma once

#include <filesystem>

#include "evidence/records.hpp"
#include "show/show.hpp"

namespace corvane::worlds {

/// A disk that is missing, damaged or of another show adds nothing.
void write_kept_tables(const show::Show& hardware, const std::filesystem::path& disks, evidence::Sink& evidence);

}  // namespace corvane::worlds

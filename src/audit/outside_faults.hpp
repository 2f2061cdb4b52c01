// Reads a record of faults made from outside the product. docs/scenarios.md gives its form.
#pragma once

#include <filesystem>

#include "audit/history.hpp"
#include "base/result.hpp"
#include "evidence/manifest.hpp"

namespace corvane::audit {

Result<> add_outside_faults(const std::filesystem::path& file, const evidence::Manifest& manifest, History& history);

}  // namespace corvane::audit

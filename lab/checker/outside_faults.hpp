// Reads a record of faults made from outside the product. docs/lab/scenarios.md gives its form.
#pragma once

#include <filesystem>

#include "base/result.hpp"
#include "checker/history.hpp"
#include "evidence/manifest.hpp"

namespace corvane::checker {

Result<> add_outside_faults(const std::filesystem::path& file, const evidence::Manifest& manifest, History& history);

}  // namespace corvane::checker

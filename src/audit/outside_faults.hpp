// Reads a record of faults made from outside the product. docs/evidence.md gives its form.
#pragma once

#include <filesystem>

#include "audit/history.hpp"
#include "base/result.hpp"

namespace corvane::audit {

Result<> add_outside_faults(const std::filesystem::path& file, const show::Show& show, History& history);

}  // namespace corvane::audit

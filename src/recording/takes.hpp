// Keeps a device's earlier recording from being overwritten by its next.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.hpp"

namespace corvane::recording {

/// Moves the sound and pictures that `folder` has of `device` into a new folder there: DEVICE.take-1, or the next
/// number. A recording with no sample and no picture is left where it is.
Result<> keep_earlier_take(const std::filesystem::path& folder, const std::string& device);

}  // namespace corvane::recording

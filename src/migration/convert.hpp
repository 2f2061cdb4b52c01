// Converts what release 0.1.0 stored, in format 3, to the present format. docs/design/formats.md says what becomes of
// each part.
#pragma once

#include <filesystem>

#include "base/bytes.hpp"
#include "base/key_value.hpp"
#include "base/result.hpp"

namespace corvane::migration {

/// Follows the name of a disk or a store, for the copy that is kept of it as it was.
inline constexpr char kBackupSuffix[] = ".format-3";

bool needs_converting(const Contents& contents);

/// All the records of a store or of any disk, in the present format. It is an error if anything sound would be lost.
Result<Contents> converted(Contents contents);

/// What a node's disk file holds, in the present format. The file is only read. Empty if it cannot be.
Contents read_disk(const std::filesystem::path& file);

/// The encoded RegisterValue for a box's decrypted copy of the show. Empty if that is not of format 3.
Blob converted_copy(Bytes decrypted);

}  // namespace corvane::migration

// Refuses the sound files that libsndfile opens, but would read wrongly or only in part.
#pragma once

#include <filesystem>
#include <sndfile.hh>

#include "base/result.hpp"

namespace corvane::show {

/// `sound` is the file at `path`, opened with no error. Returns how many frames it has.
Result<std::int64_t> check_sound(const std::filesystem::path& path, const SndfileHandle& sound);

enum class FileEnd : std::uint8_t {
  whole,
  cut,       ///< it holds less than it says, as while it is being copied
  unstated,  ///< nothing in it says how long it should be
};

/// An MP3 that states its length counts as whole, since check_sound() compares that.
FileEnd end_of_file(const std::filesystem::path& path);

}  // namespace corvane::show

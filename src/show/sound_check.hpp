// Refuses the sound files that libsndfile opens, but would read wrongly or only in part.
#pragma once

#include <filesystem>
#include <sndfile.hh>

#include "base/result.hpp"

namespace corvane::show {

/// `sound` is the file at `path`, opened with no error. Returns how many frames it has.
Result<std::int64_t> check_sound(const std::filesystem::path& path, const SndfileHandle& sound);

/// Whether it is a FLAC that lacks its last frame. A plan refuses that, but a sender plays what it can.
bool is_cut_flac(const std::filesystem::path& path);

}  // namespace corvane::show
